package own

import (
	"slices"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/protocol/wal"
)

const (
	// maxLateBytes is how much the pages of late writes hold together before they are closed.
	maxLateBytes = 4 << 20
	// Closed pages wait in memory to be added up. Past slowBacklog of them receipts wait too, and past maxBacklog late writes are turned away.
	slowBacklog, maxBacklog = maxLateBytes, 4 * maxLateBytes
	// maxWaiting is the memory of closed epochs' readings that may wait to be added to their rows.
	maxWaiting = 96 << 20
	// maxLateWrites ends a late row. Each adds at most summary.MaxObservations, so no sum of a row's pages overflows.
	maxLateWrites = summary.MaxNodes / 2
)

// Page is the part of a row that one epoch adds.
type Page struct {
	book  *Book
	row   *row
	epoch int64
	// place is as it was when the epoch opened.
	place body.Place
	// follows is the row's last number before this page, and weight the row's once it has this page.
	follows, weight uint64
	ticket          wal.Ticket
	// entries are the writes of a late page. Those of any other are in the node's Readings.
	entries [][]byte
	// bytes is the memory that those take.
	bytes int
	// held is the memory of the readings of any other page.
	held int
	// unawaited counts the page's undated writes that windows may not have waited for.
	unawaited int
	marks     []body.Mark
	tenure    body.Tenure
	claims    []body.Claim
	// figures is set by the close. It runs beside the node.
	figures func() *body.Body
}

// Begin returns the page of an epoch that has just opened. The pages before it take no more writes, and each must be closed sooner or later.
func (b *Book) Begin(epoch int64) *Page {
	if b.seal(b.unsealed); b.open == 0 {
		b.check.began, b.check.firstEpoch = b.host.Now.Mono, epoch
	}
	b.closeLate()
	b.attendance.begin(epoch)
	minute := settle.MinuteOf(b.host.Epochs, epoch)
	if minute != b.minute {
		b.minute = minute
		b.endRows()
	}
	p := b.newPage(b.rowFor(minute, false), epoch)
	b.open, b.unsealed = epoch, p
	p.place = b.host.Place()
	p.place.Expected = max(p.place.Expected, 1)
	return p
}

func (b *Book) endRows() {
	for _, r := range b.rows {
		r.ended = true
	}
}

func (b *Book) newPage(r *row, epoch int64) *Page {
	r.last = max(r.last, r.closedAt)
	p := &Page{book: b, row: r, epoch: epoch, follows: r.last, weight: r.last + 1}
	r.pages, r.closedAt = append(r.pages, p), p.weight
	return p
}

// Log logs a write that the epoch's Readings have taken.
func (p *Page) Log(w *Write) wal.Ticket {
	if w.IsBlank() {
		return wal.Needless
	}
	p.book.markMove(w)
	p.unawaited += w.amends()
	var room [64]byte
	p.append(w.head(room[:0], p.epoch, p.epoch, p.place), w.Encoded, p.book.noteBatchCheckpoint(w.BatchCheckpoint))
	p.book.take(w, p, p.epoch)
	if len(p.book.batchCheckpoints.unsaved) > batchCheckpointFileBytes {
		p.book.saveIndexes()
	}
	return p.ticket
}

// Holds notes how much memory the epoch's readings take. They wait from the close until the page is in its row.
func (p *Page) Holds(bytes int) {
	bytes = min(bytes, maxWaiting) // To add up one epoch is not to be behind.
	p.book.waiting, p.held = p.book.waiting+bytes-p.held, bytes
}

// IsBehind reports whether so much of the epochs before this one waits to be added to their rows that writes must be turned away for now.
func (p *Page) IsBehind() bool { return p.book.waiting-p.held > maxWaiting }

func (p *Page) hasWrites() bool { return p.ticket.Written != nil }

func (p *Page) needsSync() bool {
	return p.hasWrites() || slices.ContainsFunc(p.marks, func(m body.Mark) bool { return m.Feeder != lastMark })
}

func (p *Page) append(parts ...[]byte) {
	r := p.row
	r.last++
	p.weight, r.closedAt = r.last+1, r.last+1
	p.ticket = p.book.log.Append(r.stream, r.last, parts...)
}

// Close ends a page whose epoch counts the node. The function returns the node's summary of itself, and may take long.
func (p *Page) Close(leaf func() *summary.Summary) {
	p.book.seal(p)
	ids, again := p.book.attend(p.epoch)
	if ids == nil {
		p.CloseUncounted(leaf, false)
		return
	}
	if p.book.sign(p); again { // The clock has gone back.
		p.closeBeside(p.book.vouching()(body.Nothing(p.epoch).Covering(ids)), leaf)
		return
	}
	place, vouch := p.book.host.Place(), p.book.vouching()
	p.figures = func() *body.Body { return vouch(body.Counted(leaf(), place).Covering(ids)) }
}

// CloseUncounted ends a page whose epoch the node sits out. The summary has what it had confirmed before it knew that.
// Unless its clock is sure, it does not say yet that it sat out, since this may not be the epoch that the fleet is in.
func (p *Page) CloseUncounted(leaf func() *summary.Summary, clockIsSure bool) {
	p.book.seal(p)
	var satOut *body.Body
	if clockIsSure {
		if ids, again := p.book.attend(p.epoch); !again {
			satOut = p.book.vouching()(p.book.attendance.satOut(p.epoch, p.epoch).Covering(ids))
		} else if ids != nil {
			satOut = p.book.vouching()(body.Nothing(p.epoch).Covering(ids))
		}
	}
	if satOut != nil || p.book.host.IsLast(p.epoch) {
		p.book.sign(p)
	}
	p.closeBeside(satOut, leaf)
}

// closeBeside ends a page with what it says of the node, which may be nil, and with readings that it is not counted for.
func (p *Page) closeBeside(attendance *body.Body, leaf func() *summary.Summary) {
	p.figures = func() *body.Body {
		if !p.hasWrites() {
			return attendance
		}
		return sum(attendance, body.Uncounted(leaf(), p.place.Region))
	}
}

// LogLate takes a write that only settles, in any epoch. Its gauges are left out. It must be encoded.
func (b *Book) LogLate(epoch int64, w *Write) wal.Ticket {
	if w.IsBlank() {
		return wal.Needless
	}
	b.markMove(w)
	p := b.logLate(epoch, slices.Concat(w.head(nil, epoch, b.open, body.Place{}), w.Encoded, b.noteBatchCheckpoint(w.BatchCheckpoint)))
	b.take(w, p, epoch)
	b.boundLate()
	return p.ticket
}

func (b *Book) logLate(epoch int64, entry []byte) *Page {
	r := b.rowFor(settle.MinuteOf(b.host.Epochs, epoch), true)
	if len(r.pages) == 0 || r.pages[len(r.pages)-1].figures != nil {
		b.newPage(r, epoch)
	}
	p := r.pages[len(r.pages)-1]
	p.append(entry)
	size := len(entry) + entryOverhead
	p.entries, p.bytes, b.lateBytes = append(p.entries, entry), p.bytes+size, b.lateBytes+size
	return p
}

// AdmitLate holds late writes to their ceiling on names, which begins anew in each hour. The error is a *summary.RefusedError.
func (b *Book) AdmitLate(w *Write, established *summary.Roster) error {
	if hour := b.minute.In(settle.Hour); hour != b.namedIn {
		b.lateNames, b.namedIn = summary.DatedNames{}, hour
	}
	return b.lateNames.Admit(established, w.Batches)
}

// KnownLate returns those of some metrics that take no room under that ceiling.
func (b *Book) KnownLate(keys []summary.Key, established *summary.Roster) []summary.Key {
	return b.lateNames.Known(established, keys)
}

// Backlog reports whether late writes come faster than they are added up, and whether more must be turned away for now.
func (b *Book) Backlog() (isLong, isFull bool) {
	return b.backlog > slowBacklog, b.backlog > maxBacklog
}

func (b *Book) boundLate() {
	if b.lateBytes > maxLateBytes {
		b.closeLate()
		b.Step()
	}
}

// closeLate also ends the late rows of past minutes, or a long backlog would keep all its figures in memory.
func (b *Book) closeLate() {
	b.lateBytes, b.backlog = 0, b.backlog+b.lateBytes
	for _, r := range b.rows {
		r.ended = r.ended || r.late && (r.key.Period != b.minute || r.last > maxLateWrites)
		if at := slices.IndexFunc(r.pages, func(p *Page) bool { return p.figures == nil }); r.late && at >= 0 {
			r.pages[at].closeLate()
		}
	}
}

func (p *Page) closeLate() {
	region := p.book.host.Place().Region
	p.figures = func() *body.Body {
		again := newReplay(summary.Origin{ID: p.row.key.ID, Name: p.book.host.Name}, p.row.key, region, p.book.host.Epochs)
		for _, encoded := range p.entries {
			if e, err := readEntry(encoded); err == nil {
				again.add(e)
			} else {
				again.lose(p.epoch)
			}
		}
		return again.end()
	}
}
