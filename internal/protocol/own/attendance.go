package own

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/protocol/wal"
)

// Names is what the roster knows of the nodes around this one. See roster.Roster.
type Names interface {
	Knows(epoch int64) bool
	Copied() bool
	Predecessor() (counted int64, sure bool)
	RanBefore(epoch int64) bool
	Earlier(started time.Duration) roster.Earlier
	Vacant(epoch int64, earlier ident.Ranges) (ids ident.Ranges, waits bool)
	VacantAround(id ident.ID, epoch int64, earlier ident.Ranges) (ids ident.Ranges, waits bool)
	Fates() []roster.Fate
}

const (
	attendanceStream = "attendance"
	// newsTakes is how many epochs late a node may learn that its neighbour has stopped or fallen silent.
	newsTakes = 3
	// A fleet that starts has its names within startsWithin.
	startsWithin = 30 * time.Second
)

// attendance makes a node's rows cover, in every epoch, its own id and the vacant ids around it. A window is owed
// until all ids are covered. An epoch's page has what is known at its close, and rows with no figures add the rest later.
// To cover an id twice does no harm, so those rows are not logged: a process that may have lost them makes them again.
type attendance struct {
	// accounted are the epochs whose pages cover the node's id.
	accounted clock.EpochSet
	// next is the epoch from which the node may have been absent. sure is set once next does not rest on an unconfirmed clock.
	next int64
	sure bool
	// relives is set if the last epoch to close, at attendedAt, had closed before.
	relives    bool
	attendedAt time.Duration
	// lacksRow is set if the start could not read one of the latest rows, which may yet be.
	lacksRow bool
	// born is the first epoch of a process that found no log, until it knows whether its name is new.
	born int64
	// elsewhere, if not zero, is the first epoch that the node spent in a fleet with another epoch length. It stayed there until born.
	elsewhere int64
	// first is the earliest epoch that the node accounts for, if that falls to this process.
	first int64
	// vacant is the set of vacant ids that the node covered last. uncovered is the first epoch whose vacant ids it has yet to cover.
	// waiting is the first epoch in which a neighbour has been silent, so that more ids may prove vacant. Either epoch is zero if there is none.
	vacant             ident.Ranges
	uncovered, waiting int64
	// redo is where the next process must begin again after a crash: next and uncovered as they were before any amendment that may not be on a disk.
	// unsaved are the keys of such amendments, once they have been Put.
	redo     struct{ next, uncovered int64 }
	unsaved  []settle.Key
	hold     hold
	small    smallFleet
	absences []absence
	saved    []byte
}

func (a *attendance) begin(epoch int64) {
	if a.next == 0 {
		a.next, a.born = epoch, epoch
		if a.accounted.Last() <= 0 {
			a.first = epoch
		}
	}
}

func (a *attendance) satOut(first, last int64) *body.Body {
	if first == a.first {
		return body.SatOut(first, last).Newborn()
	}
	return body.SatOut(first, last)
}

// attend returns the ids that an epoch's page covers, and whether it has had a page before. It makes up for the epochs before it.
// In the epoch of a restart the page covers none, since the predecessor's may have yet to arrive.
func (b *Book) attend(epoch int64) (ids ident.Ranges, again bool) {
	a := &b.attendance
	b.withdrawAbsences(epoch)
	a.resume(epoch, lateEpochs(b.host.Epochs))
	if a.next < epoch {
		b.makeUp(a.next, epoch-1)
	}
	ids, again = b.host.ID.Range(), a.accounted.Has(epoch)
	if a.lacksRow && a.attendedAt == 0 && !again { // The predecessor may have written in this epoch too.
		b.coverOwnID(epoch, epoch)
		again = true
	}
	if again && a.attendedAt == 0 {
		ids = nil
	} else if again || a.relives {
		b.coverAgain(epoch)
	}
	if ids != nil && b.host.Names.Knows(epoch) {
		b.recordFates()
		b.giveUpNamesakes(epoch)
		ids = ids.Union(b.coverVacant(epoch))
	} else {
		a.uncovered = earliest(a.uncovered, epoch)
	}
	if a.attendedAt == 0 || epoch != a.next {
		b.saveDelivered(epoch)
	}
	a.accounted.Add(epoch, epoch)
	a.next, a.sure, a.relives, a.attendedAt = epoch+1, true, again && ids != nil, b.host.Now.Mono
	b.saveAttendance()
	return ids, again
}

// resume is for a clock that has been over so many epochs behind, and is right again. Nothing is made up across such a gap,
// so the node goes on from where it was before, as if it had crashed there.
func (a *attendance) resume(epoch, late int64) {
	if epoch-a.next <= late {
		return
	}
	if before := a.accounted.Between(epoch-late, epoch-1); before.Last() != 0 {
		a.next, a.uncovered, a.redo.next, a.redo.uncovered = before.Last()+1, before.Last()-1, 0, 0
	}
}

// coverAgain covers the epochs that have passed a second time without a page, just before one. Their replicas may have reopened them.
func (b *Book) coverAgain(epoch int64) {
	a, first := &b.attendance, b.attendance.next
	if first > epoch { // The clock has gone back since the last close.
		first = epoch - int64((b.host.Now.Mono-a.attendedAt)/b.host.Epochs.Length)
	}
	if first < epoch {
		a.uncovered = earliest(a.uncovered, first)
		b.coverOwnID(first, epoch-1)
	}
}

func (b *Book) coverOwnID(first, last int64) {
	b.amend(b.host.ID, first, last, func(first, last int64) *body.Body {
		return body.Cover(first, last, func(int64) ident.Ranges { return b.host.ID.Range() })
	})
}

// makeUp puts rows which say that the node sat out the epochs from first to last, except those that its pages already cover.
func (b *Book) makeUp(first, last int64) {
	a := &b.attendance
	if first > last {
		return
	}
	a.uncovered, a.redo.next = earliest(a.uncovered, first), earliest(a.redo.next, first)
	b.excuse(first, last, func(first, last int64) (absences *body.Body) {
		for from := first; first <= last+1; first++ {
			if first > last || a.accounted.Has(first) {
				if from < first {
					absences = body.Signed(sum(absences, a.satOut(from, first-1).Covering(b.host.ID.Range())), b.tenure(first-1), b.claimsOn(from, first-1)...)
				}
				from = first + 1
			}
		}
		return absences
	})
}

// coverVacant returns an epoch's vacant ids, and covers those of earlier epochs that were not known at the time.
func (b *Book) coverVacant(epoch int64) ident.Ranges {
	a := &b.attendance
	b.noteFleet(epoch)
	vacant, waits := b.host.Names.Vacant(epoch, nil)
	uncovered, gained := earliest(a.uncovered, epoch), vacant.Minus(a.vacant)
	if uncovered < epoch { // A newcomer may have come between the node and a neighbour that had fallen silent.
		then, _ := b.host.Names.Vacant(uncovered, a.vacant)
		gained = gained.Union(then.Minus(a.vacant))
	}
	// Nodes of other regions that cover their own first epochs only now cannot tell that this region had yet to start.
	unborn := int64(0)
	if a.born != 0 && b.hasJoinedOthers() {
		unborn, uncovered = a.born, min(uncovered, a.born-int64(startsWithin/b.host.Epochs.Length)-1)
	}
	if a.born != 0 && a.elsewhere != 0 {
		unborn, uncovered = a.born, min(uncovered, a.elsewhere)
	}
	a.born = 0
	lacking := func(epoch int64) ident.Ranges {
		ids, _ := b.host.Names.Vacant(epoch, a.vacant)
		if epoch < unborn {
			ids = ids.Union(b.host.ID.Range())
		}
		if epoch < uncovered {
			return ids.Intersect(gained)
		}
		return ids
	}
	first, waiting := uncovered, max(earliest(a.waiting, uncovered-newsTakes), epoch-lateEpochs(b.host.Epochs))
	for a.vacant != nil && gained != nil && first > waiting && lacking(first-1) != nil {
		first--
	}
	if first < epoch {
		a.redo.uncovered = earliest(a.redo.uncovered, first)
		b.excuse(first, epoch-1, func(first, last int64) *body.Body { return b.vouching()(body.Cover(first, last, lacking)) })
	}
	if a.vacant, a.uncovered, a.waiting = vacant, 0, 0; waits {
		a.waiting = waiting
	}
	return vacant
}

// hasJoinedOthers reports whether the node's name is new, and other nodes may have run before it.
func (b *Book) hasJoinedOthers() bool {
	earlier, sure := b.host.Names.Predecessor()
	vacant, _ := b.host.Names.Vacant(b.attendance.born-1, nil)
	return sure && earlier == 0 && !vacant.Union(b.host.ID.Range()).IsAll()
}

// lateEpochs is for how many epochs a window can be owed.
func lateEpochs(epochs clock.Epochs) int64 { return int64(settle.OpenFor / epochs.Length) }

// Unlogged says that the node has run without making rows since about an epoch, so that it has none to deliver. Call it before Begin.
// Its neighbours may go by an earlier epoch, so its ids are covered for longer than it says that it sat out.
func (b *Book) Unlogged(since int64) {
	if a, minute := &b.attendance, int64(time.Minute/b.host.Epochs.Length)+1; a.next == 0 {
		a.first, a.next, a.uncovered, a.sure = since-minute, since-minute, since-3*minute, true
		b.check.followsUnlogged = true
		b.noteEnded(a.uncovered, a.next)
	}
}

// RanElsewhere says that the node has run with another epoch length since some time, unless that is zero.
// Peers that changed before it have waited for it meanwhile. Call it before Begin.
func (b *Book) RanElsewhere(since time.Duration) {
	if since > 0 {
		b.attendance.elsewhere = b.host.Epochs.At(since) + 1
	}
}

// amend puts rows of a node for the epochs from first to last.
func (b *Book) amend(id ident.ID, first, last int64, of func(first, last int64) *body.Body) amendment {
	if first > last {
		return amendment{}
	}
	b.madeUp++
	m := amendment{b.madeUpBoot(b.madeUp), first, last, b.host.Now.Wall}
	m.eachRow(id, b.host.Epochs, func(key settle.Key, first, last int64) {
		if figures := of(first, last); figures != nil {
			b.amends = append(b.amends, settle.Row{Key: key, Weight: 1, Body: figures.Bytes()})
		}
	})
	return m
}

// eachRow gives one for each minute that has some of the epochs, or for each hour where minutes had expired.
func (m amendment) eachRow(id ident.ID, epochs clock.Epochs, do func(key settle.Key, first, last int64)) {
	// The second bound keeps a clock that is far ahead from filling its past with hours.
	first, last := max(m.first, m.last-lateEpochs(epochs)), min(m.last, m.first+lateEpochs(epochs))
	for first <= last {
		key := settle.OwnKey(id, m.boot, epochs, first)
		if hour := key.In(settle.Hour); time.Duration(hour.End())*time.Second < m.madeAt-settle.MinutesFor-time.Minute {
			key.Period = hour
		}
		_, end := epochs.OfMinutes(key.Start/60, key.Span.Seconds()/60)
		do(key, first, min(end, last))
		first = end + 1
	}
}

// hasSavedAmends reports whether the rows of all amendments would outlast a crash.
// A process that made them again without need would reopen old minutes, and in a large fleet some node has always just restarted.
func (b *Book) hasSavedAmends() bool {
	a := &b.attendance
	a.unsaved = slices.DeleteFunc(a.unsaved, b.host.IsOnDisk)
	return len(b.amends)+len(a.unsaved) == 0
}

// saveAttendance writes only when something has changed, which on a calm day is never.
func (b *Book) saveAttendance() {
	a := &b.attendance
	if b.hasSavedAmends() {
		a.redo.next, a.redo.uncovered = 0, 0
	}
	b.logAttendance()
}

func (b *Book) logAttendance() {
	a := &b.attendance
	state := a.vacant.Bounded().Append(nil)
	for _, n := range []int64{int64(b.host.Epochs.Length), a.redo.next, earliest(a.redo.uncovered, a.uncovered), a.waiting, a.hold.first} {
		state = binary.AppendVarint(state, n)
	}
	if state = appendAbsences(state, a.absences); !bytes.Equal(state, a.saved) {
		a.saved = state
		b.log.Snapshot(attendanceStream, 1, state)
	}
}

// recallAttendance finds what the node's earlier processes have left to cover.
func (b *Book) recallAttendance(cfg Config) {
	a, id, keys := &b.attendance, ident.Of(cfg.Region, cfg.Name), slices.Clone(b.unread)
	for _, r := range b.rebuilt {
		keys = append(keys, r.Key)
	}
	b.recallFormer(keys, cfg.Epochs)
	_, state, _ := b.log.ReadSnapshot(attendanceStream) // The reader fails too.
	r := wire.NewReader(state)
	vacant, length, redo, uncovered, waiting := ident.ReadRanges(r), r.Varint(), r.Varint(), r.Varint(), r.Varint()
	// A log whose rows are all of another id has moved here. Its node begins as a newcomer, since it cannot speak for its neighbours' past.
	isOwn := b.feeders.sound && (len(keys) == 0 || slices.ContainsFunc(keys, func(k settle.Key) bool { return k.ID == id }))
	isSaved := isOwn && r.Err() == nil && length == int64(cfg.Epochs.Length)
	if isSaved {
		a.vacant, a.waiting, a.hold.first = vacant, waiting, r.Varint() // e10c37fd saved no hold, which reads as zero.
		a.absences = readAbsences(r)
	}
	keys = slices.DeleteFunc(keys, func(k settle.Key) bool {
		_, last := cfg.Epochs.OfMinutes(k.Start/60, 1)
		return k.ID != id || a.isAhead(last)
	})
	slices.SortFunc(keys, settle.Key.Compare)
	var next int64
	for _, key := range slices.Backward(keys) {
		// A power cut may keep a minute's first page, and lose the last of the minute before.
		if next != 0 && key.Start < settle.MinuteOf(cfg.Epochs, a.accounted.Last()-newsTakes).Start {
			break
		}
		_, row, unread := b.readRow(key) // Decode fails too.
		a.lacksRow = a.lacksRow || b.unopened[key] || unread != nil && !errors.Is(unread, wal.ErrDamaged)
		if at := slices.IndexFunc(b.rebuilt, func(r settle.Row) bool { return r.Key == key }); at >= 0 {
			row = b.rebuilt[at]
		}
		figures, err := body.Decode(row.Body)
		for epoch, last := cfg.Epochs.OfMinutes(key.Start/60, 1); err == nil && epoch <= last; epoch++ {
			if figures.Covers(epoch).Has(id) {
				a.accounted.Add(epoch, epoch)
				next = earliest(next, epoch)
			}
		}
	}
	if !isOwn {
		return
	}
	b.recallSmallFleet(cfg.Epochs)
	b.recallDelivered(next, cfg.Epochs)
	next = cmp.Or(next, b.feeders.joinedIn) // A process that closed no epoch has left its own uncovered.
	if b.feeders.crashed {
		a.uncovered = max(a.accounted.Last()-1, next) // Pages that were rebuilt cover the node alone.
	}
	for a.accounted.Has(next) {
		next++
	}
	if isSaved {
		next, a.uncovered, a.redo.next = earliest(next, redo), earliest(a.uncovered, uncovered), redo
	}
	a.next, a.sure = next, next != 0
}

// Uncovered returns the first epoch whose vacant ids the node has yet to cover, or zero.
func (b *Book) Uncovered() int64 { return b.attendance.uncovered }

// LastAttended returns the latest epoch whose page covers the node's id.
func (b *Book) LastAttended() int64 { return b.attendance.accounted.Last() }

// earliest returns the lower of two epochs, of which zero stands for none.
func earliest(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }
