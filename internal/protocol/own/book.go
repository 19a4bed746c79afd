// Package own makes a process's own rows for settlement, and keeps what they are made of in a write-ahead log.
//
// Each row is one stream of the log. A write is an entry, a close uses up one more number, and a row weighs as much
// as its last number. After each close the row so far is a checkpoint of the stream. So the next process rebuilds a
// row from its last checkpoint and the writes after that, and the result never outweighs a copy that has more.
// Where some of those writes are missing, it starts from the replicas' copy (gaps.go).
//
// A write that no live answer will have goes into a row of its own, under a made-up boot, which counts no node.
// If its minute has ended, the key also says when it was booked. Writes that are too old for minutes share a row by the hour.
//
// The package's words:
//
//   - A page is what one epoch adds to a row (page.go).
//   - A row covers an id in an epoch if it accounts for that id's writes. An epoch is open, or owed, until all ids are covered (attendance.go).
//   - A mark, in a row, lists the sequence numbers that were taken from one feeder, so that later processes know its retries (behind.go).
//   - A tenure, in a row, says which process and disk made it. A claim says that some epochs still lack a disk's rows,
//     and a waiver withdraws that claim (namesakes.go, hold.go).
//
// A Book is not safe for concurrent use. Only Open waits for the disk.
package own

import (
	"cmp"
	"encoding/hex"
	"maps"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/protocol/wal"
)

// keptFor is how long a row stays in the log at least, after a peer has taken it. As a rule all its replicas have it by then.
const keptFor = time.Minute

// Host is what a Book needs of its node.
type Host struct {
	ID           ident.ID
	Name, Region string
	Boot         uint32
	// Seat and Ephemeral are as in body.Tenure, and ForgetAfter as in roster.Host.
	Ephemeral   bool
	Seat        uint32
	ForgetAfter time.Duration
	Epochs      clock.Epochs
	Now         *clock.Time
	// Offload runs a long job beside the node, and then done as a call on the node.
	Offload func(job, done func())
	// Turns is shared by all the node's heavy sums.
	Turns *body.Turns
	// Place returns the node's region, and how many nodes are expected.
	Place func() body.Place
	// Stopping reports whether the node has taken its last write.
	Stopping func() bool
	// IsLast reports whether the process takes no write after an epoch.
	IsLast func(epoch int64) bool
	// Leaves reports whether the process has been told to leave for good.
	Leaves func() bool
	// LacksNodes reports whether the latest answer shows any node to be away.
	LacksNodes func() bool
	// MostNodes, if not nil, returns the most that the fleet may ever have had. Outgrew returns the first epoch in which it may have had more than some number.
	MostNodes func() int
	Outgrew   func(nodes int) int64
	Names     Names
	// Put hands a row to settlement.
	Put func(settle.Row)
	// Read, HasRoom, IsOnDisk and IsTooOld are those of settle.Service.
	Read               func(settle.Query, func([]settle.Row, error))
	HasRoom            func() bool
	IsOnDisk, IsTooOld func(settle.Key) bool
}

// Book has the rows that can still grow, and knows which others are in the log.
type Book struct {
	host Host
	log  *wal.Log
	// opened is what Open was given, and recalled the tenure of the log's last process.
	opened   Config
	recalled body.Tenure
	// awaitSync runs beside the node. It returns once an entry is synced, or the disk has had its time.
	awaitSync func(wal.Ticket)

	rows []*row
	// lateBytes is what the open pages of late writes hold, and backlog what the closed ones do.
	lateBytes, backlog int
	// waiting is what the readings of the other pages hold, until those are in their rows.
	waiting int
	// lateNames are those of the late writes that were taken in the hour namedIn.
	lateNames summary.DatedNames
	namedIn   settle.Period
	// minute is that of the open epoch, and minutes have had a row under the process's own boot.
	minute     settle.Period
	minutes    clock.EpochSet
	madeUp     uint64
	attendance attendance
	namesakes  namesakes
	// fates are those of the neighbours that this process has put into rows.
	fates []roster.Fate
	// open is the epoch of the latest page. unsealed is that page, until it has its marks.
	open     int64
	unsealed *Page
	// amends are this process's amendment rows that have yet to be Put. They wait for the rows of earlier processes.
	amends []settle.Row
	// working is set while a job runs. Only it touches the rows' figures.
	working bool

	// untaken has the weight of each row in the log that no peer has taken. taken are the others, oldest first.
	untaken map[settle.Key]uint64
	taken   []takenRow
	// loose are the untaken rows whose entries are still in the log. misses is wal.Log.Misses as of the last close.
	loose    map[settle.Key]settle.Row
	misses   int
	withheld withheld
	// rebuilt, gapped and unread are the rows of earlier processes that have yet to be Put.
	rebuilt []settle.Row
	gapped  []*rebuilding
	mending mending
	unread  []settle.Key
	// unopened are those of the unread that have entries.
	unopened map[settle.Key]bool
	damaged  []damagedRow
	// isUnlisted is set if Open could not list the log's files.
	isUnlisted bool
	// rereadAt is when the unread rows that the log has failed to give are tried again.
	rereadAt time.Duration

	undated          undated
	feeders          feeders
	check            check
	batchCheckpoints batchCheckpoints
	// spanned has, for each metric, the latest loss after which NoteUndated has seen it.
	spanned map[summary.Key]int64
}

// row is one that can still grow.
type row struct {
	key    settle.Key
	stream string
	// last is the number of its last write, and closedAt that of the close which follows.
	last, closedAt uint64
	pages          []*Page // not yet in figures, oldest first
	figures        *body.Body
	// bytes is the encoded size of figures.
	bytes int
	// late is set if it is for writes that no live answer has, and ended once it takes no more pages.
	late, ended bool
}

type takenRow struct {
	key settle.Key
	at  time.Duration
}

// New returns a Book that keeps nothing on disk.
func New() *Book {
	return &Book{
		log: wal.New(nil), awaitSync: func(wal.Ticket) {}, untaken: map[settle.Key]uint64{}, loose: map[settle.Key]settle.Row{},
		unopened: map[settle.Key]bool{}, check: check{arrived: map[arrival]uint64{}},
	}
}

// Start gives the Book its node. Call it before any other method.
func (b *Book) Start(host Host) {
	b.host = host
	b.beginTenure()
	b.beginLife()
	b.beginUnchecked()
	if b.feeders.crashed { // This process may stop before it has covered what the crash has left.
		b.logAttendance()
	}
	b.feeders.save(b.log)
}

// HasDisk reports whether writes are logged.
func (b *Book) HasDisk() bool { return b.log.HasDisk() }

// Fault returns why the log cannot be written, or nil.
func (b *Book) Fault() error { return b.log.Fault() }

func streamOf(key settle.Key) string { return hex.EncodeToString(key.Append(nil)) }

// rowFor returns the row that takes a minute's pages. A key is used only once, since what a row had is forgotten when it ends.
func (b *Book) rowFor(minute settle.Period, late bool) *row {
	key, nth := settle.Key{Source: settle.Source{ID: b.host.ID, Boot: b.host.Boot}, Period: minute}, minute.Start/settle.Minute.Seconds()
	if late {
		key = b.booked(key)
	}
	if at := slices.IndexFunc(b.rows, func(r *row) bool { return r.key.Period == key.Period && r.late == late && !r.ended }); at >= 0 {
		return b.rows[at]
	}
	if late || b.minutes.Has(nth) {
		b.madeUp++
		key.Boot = b.madeUpBoot(b.madeUp)
	} else {
		b.minutes.Add(nth, nth)
	}
	r := &row{key: key, stream: streamOf(key), late: late}
	if !late {
		r.last = settle.OnTime
	}
	b.rows = append(b.rows, r)
	return r
}

// booked returns the key under which a late row is made now.
func (b *Book) booked(key settle.Key) settle.Key {
	return settle.DatedKey(key.Source, key.Period, settle.MinuteOf(b.host.Epochs, b.host.Epochs.At(b.host.Now.Wall)))
}

// Step starts the work that is due. It has no time of its own: a node calls it at each close, and that is often enough.
func (b *Book) Step() {
	b.giveUpUnopened()
	b.dropFormer()
	if b.feeders.lostWrites && b.open != 0 && b.age() > batchCheckpointsLast {
		b.feeders.lostWrites, b.feeders.changed = false, true
		b.saveIndexes()
	}
	for len(b.taken) > 0 && b.host.Now.Mono >= b.taken[0].at+keptFor && !b.working && !b.grows(b.taken[0].key) && b.host.IsOnDisk(b.taken[0].key) {
		b.drop(b.taken[0].key)
		b.taken = b.taken[1:]
	}
	if !b.host.HasRoom() {
		if !b.working {
			b.addPages()
		}
		return
	}
	for _, r := range b.rebuilt {
		b.put(r)
	}
	if b.rebuilt = nil; len(b.unread) == 0 {
		for _, r := range b.amends {
			b.host.Put(r)
			b.attendance.unsaved = append(b.attendance.unsaved, r.Key)
		}
		b.amends = nil
	}
	if !b.working && !b.addPages() && !b.putWithheld() {
		b.readMore()
	}
}

func (b *Book) drop(key settle.Key) {
	b.feeders.release(streamOf(key))
	b.saveIndexes()
	b.log.Drop(streamOf(key))
}

func (b *Book) grows(key settle.Key) bool {
	return slices.ContainsFunc(b.rows, func(r *row) bool { return r.key == key && (!r.ended || len(r.pages) > 0) })
}

func (b *Book) offload(job, done func()) {
	b.working = true
	b.host.Offload(job, func() {
		b.working = false
		done()
		b.Step()
	})
}

// addPages adds the closed pages to their rows, and reports whether there are any.
func (b *Book) addPages() bool {
	type addition struct {
		*row
		closed []*Page
		// isLast is set if the row gets no page after those.
		isLast  bool
		encoded []byte
	}
	var additions []addition
	b.rows = slices.DeleteFunc(b.rows, func(r *row) bool { return r.ended && len(r.pages) == 0 })
	for _, r := range b.rows {
		n := 0
		for n < len(r.pages) && r.pages[n].figures != nil {
			n++
		}
		if n > 0 {
			additions, r.pages = append(additions, addition{row: r, closed: r.pages[:n], isLast: r.ended && n == len(r.pages)}), slices.Clone(r.pages[n:])
		}
	}
	if additions == nil {
		return false
	}
	// Rows leave once their writes are synced. Otherwise a power cut could leave a log that
	// lacks writes which replicas have, but whose later entries outweigh the replicas' copy.
	synced := wal.Needless
	if slices.ContainsFunc(additions, func(a addition) bool { return slices.ContainsFunc(a.closed, (*Page).needsSync) }) {
		synced = b.log.Barrier()
	}
	b.offload(func() {
		for i := range additions {
			a := &additions[i]
			if a.encoded = a.add(a.closed, b.host.Epochs.Length, b.host.Turns); a.isLast {
				a.figures = nil // A backlog has many rows, which take far more memory decoded.
			}
		}
		if synced != wal.Needless {
			b.awaitSync(synced)
		}
	}, func() {
		var rows []settle.Row
		for _, a := range additions {
			for _, p := range a.closed {
				b.backlog, b.waiting, p.entries = b.backlog-p.bytes, b.waiting-p.held, nil
			}
			if a.encoded != nil {
				rows = append(rows, settle.Row{Key: a.key, Weight: a.closed[len(a.closed)-1].weight, Body: a.encoded})
			}
		}
		b.logRows(rows)
		for _, r := range rows {
			b.putOrWithhold(r)
		}
	})
	return true
}

// logRows logs the rows as a close has left them. On a calm day a checkpoint is enough, since a peer soon has the row.
// Otherwise a row gets a snapshot too, which outlasts a file that is cut short, is tried again after a fault, and replaces the row's entries.
func (b *Book) logRows(rows []settle.Row) {
	if !b.HasDisk() {
		return
	}
	misses := b.log.Misses()
	hasFailed := misses != b.misses || b.log.Fault() != nil
	b.misses, b.feeders.changed = misses, b.feeders.changed || hasFailed // If it fails too, the next process knows that the log is behind.
	isCalm := !hasFailed && len(b.untaken) == 0 && !b.host.Stopping()
	if !isCalm {
		b.saveIndexes()
	}
	for _, r := range rows {
		if b.loose[r.Key] = r; !isCalm && !b.grows(r.Key) {
			continue
		}
		if isSmall := b.log.Checkpoint(streamOf(r.Key), r.Weight, r.Body); !isSmall || !isCalm {
			b.saveIndexes()
			b.log.Snapshot(streamOf(r.Key), r.Weight, r.Body)
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(b.loose), settle.Key.Compare) {
		if r := b.loose[key]; !isCalm && !b.grows(key) {
			b.log.Snapshot(streamOf(key), r.Weight+1, r.Body) // which leaves no checkpoint
			delete(b.loose, key)
		}
	}
}

// saveIndexes must come before any entries are removed.
func (b *Book) saveIndexes() {
	b.feeders.save(b.log)
	b.saveBatchCheckpoints()
}

// add returns the row's body with some more pages, or nil if it has nothing.
func (r *row) add(pages []*Page, epoch time.Duration, turns *body.Turns) []byte {
	bytes := r.bytes
	for _, p := range pages {
		bytes += p.bytes + p.held/20 // Series take about that much less encoded.
	}
	defer turns.Take(bytes)()
	for _, p := range pages {
		more := body.Unawaited(p.figures(), p.unawaited)
		p.figures = nil // It keeps the epoch's readings.
		r.figures = body.Marked(sum(r.figures, more), p.epoch, p.marks)
		if p.tenure.Disk != 0 && (r.figures != nil || p.tenure.Ended || p.claims != nil) {
			r.figures = body.Signed(r.figures, p.tenure, p.claims...)
		}
	}
	if r.figures == nil {
		return nil
	}
	r.figures = r.figures.Resent(epoch)
	encoded := r.figures.Bytes()
	r.bytes = len(encoded)
	return encoded
}

// sum adds two bodies that may be nil. The ceilings on writes keep any two of one row within the limits of one.
// Were they not, the sum would say that it has lost input in the second's last epoch.
func sum(all, more *body.Body) *body.Body {
	if all == nil || more == nil {
		return cmp.Or(all, more)
	}
	both, err := body.Sum(all, more)
	if err != nil {
		_, last := more.Span()
		var lost replay
		lost.lose(last)
		both, _ = body.Sum(all, lost.end()) // That has no figures to overflow.
	}
	return cmp.Or(both, all)
}

func (b *Book) put(r settle.Row) {
	b.owe(r)
	delete(b.withheld.keys, r.Key)
	b.host.Put(r)
}

// owe keeps a row in the log until it is Taken.
func (b *Book) owe(r settle.Row) {
	if b.HasDisk() {
		b.untaken[r.Key] = r.Weight
		b.taken = slices.DeleteFunc(b.taken, func(t takenRow) bool { return t.key == r.Key })
	}
}

// Taken notes that a peer has a row with some weight, or that no peer ever will need to.
func (b *Book) Taken(key settle.Key, weight uint64) {
	b.feeders.changed = b.feeders.changed || b.feeders.unsent[key] != nil // The table must not list a row that has left the log.
	b.feeders.unsent.taken(key, weight)
	if held, ok := b.untaken[key]; ok && weight >= held && !b.withheld.keys[key] {
		delete(b.untaken, key)
		delete(b.loose, key)
		b.taken = append(b.taken, takenRow{key, b.host.Now.Mono})
	}
	b.endHold()
}

// Busy reports whether some closed page, or some row of an earlier process, has yet to be Put.
func (b *Book) Busy() bool {
	return b.working || len(b.rebuilt)+len(b.gapped)+len(b.amends)+b.Withheld() > 0
}

// Stop closes the late pages, and notes that the log lacks nothing. The node takes no more writes.
func (b *Book) Stop() {
	if b.feeders.stopped {
		return
	}
	b.closeLate()
	b.releaseGapped()
	b.markLog()
	b.keepLife()
	b.feeders.stopped, b.feeders.changed = true, true
	b.feeders.save(b.log)
}
