package own

import (
	"slices"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// The table of feeders and the marks of later rows list every number that was taken, those of a damaged row too.
// So after damage a number passes for taken only if something that has its write shows it: an entry, or a mark in that row or before it.
// A feeder's last write is taken again if it is gone. Other numbers that nothing shows are forgotten, so that their retries are refused.

// A start checks the newest finished rows, up to checkedRows or checkedBytes. Any others are checked as they are read.
const checkedRows, checkedBytes = 256, 16 << 20

// damagedRow is one that may have lost writes, which were taken from some epoch on.
type damagedRow struct {
	key  settle.Key
	from int64
}

// survivors is what the log's rows show of the named writes.
type survivors struct {
	shown feeders
	// logged has each feeder's entries, in the order of the rows, until they are in shown. ids are in the order of their first.
	logged map[string]*loggedWrites
	ids    []string
	// closed has each row as of its last checkpoint or snapshot that could be read, and covered that one's number, by stream.
	closed  []settle.Row
	covered map[string]uint64
}

func newSurvivors() survivors {
	return survivors{covered: map[string]uint64{}, logged: map[string]*loggedWrites{}}
}

type loggedWrites struct {
	feeder
	top uint64
	// all has its numbers in order. The table of those that are shown has no room for every feeder.
	all feeder
}

// hasEntries reports whether the log has an entry for each of a run of writes.
func (s *survivors) hasEntries(id string, numbers run) bool {
	return s.logged[id] != nil && s.logged[id].all.hasAll(numbers)
}

// mayHave reports whether a checkpoint or a snapshot in the log may have a run of writes. Of some unread rows nothing is known.
func (s *survivors) mayHave(u unsent, unread []settle.Key) bool {
	isRow := func(key settle.Key) bool { return key.Boot == u.boot && key.Start == u.start }
	if at := slices.IndexFunc(s.closed, func(r settle.Row) bool { return isRow(r.Key) }); at >= 0 {
		return s.covered[streamOf(s.closed[at].Key)] >= u.entry
	}
	return !u.namesRow() || slices.ContainsFunc(unread, isRow)
}

// take notes an entry. Another row may have the numbers on both sides of it.
func (s *survivors) take(e entry, ref entryRef) {
	id, sequence := e.Feeder.ID, e.Feeder.Sequence
	if id == "" {
		return
	}
	if s.logged[id] == nil {
		s.logged[id], s.ids = new(loggedWrites), append(s.ids, id)
	}
	l := s.logged[id]
	if l.runs, l.at = append(l.runs, run{sequence, sequence}), max(l.at, e.epoch+e.late); sequence > l.top {
		l.top, l.position, l.epoch, l.entry = sequence, e.Feeder.Position, e.epoch, ref
	}
}

func (s *survivors) add(row settle.Row, covered uint64) {
	s.closed, s.covered[streamOf(row.Key)] = append(s.closed, row), covered
}

// noteDamage flags a row's minute or hour as incomplete. The flag has a key of its own, since a replica may have an earlier copy of the row.
func (b *Book) noteDamage(key settle.Key, epochs clock.Epochs) {
	first, last := epochs.OfMinutes(key.Start/60, key.Span.Seconds()/60)
	b.damaged = append(b.damaged, damagedRow{key, first})
	key.Boot = uint32(ident.Mix(uint64(key.Boot), 0, 1))
	lost := newReplay(summary.Origin{ID: key.ID}, key, "", epochs)
	for epoch := first; epoch <= max(first, last); epoch++ {
		lost.lose(epoch)
	}
	b.Inherit([]settle.Row{{Key: key, Weight: 1, Body: lost.end().Bytes()}})
}

func (b *Book) isDamaged(key settle.Key) bool {
	return slices.ContainsFunc(b.damaged, func(d damagedRow) bool { return d.key == key })
}

// mayListLostWrites reports whether a list of numbers as of some epoch may have those of a damaged row, other than the one that it is in.
func (b *Book) mayListLostWrites(epoch int64, in settle.Key) bool {
	return slices.ContainsFunc(b.damaged, func(d damagedRow) bool { return d.key != in && epoch >= d.from })
}

// recallFeeders brings the table up to date. A feeder whose last write is missing is known only as far as the rows show it,
// and the replicas are asked as on an empty disk.
func (b *Book) recallFeeders(found *survivors, epochs clock.Epochs) {
	t, hasTable := &b.feeders, b.feeders.byID != nil
	for _, id := range found.ids {
		l := found.logged[id]
		found.shown.recall(id, &l.feeder)
		l.all.absorb(&l.feeder)
	}
	for _, id := range t.ids() {
		if f := t.byID[id]; !found.shown.of(id).has(f.highest()) && b.hasLost(f.entry, found.covered, epochs) {
			delete(t.byID, id)
			t.sound = false
		}
	}
	for _, key := range t.unsent.keys() { // An entry may have missed a full disk that later took the table.
		for _, w := range t.unsent[key] {
			if w.namesRow() && !found.hasEntries(w.feeder, w.run) {
				b.hasLost(entryRef{streamOf(key), w.entry}, found.covered, epochs)
			}
		}
	}
	if b.check.covered[t.lastBatchCheckpoint.stream] < t.lastBatchCheckpoint.number {
		b.hasLost(t.lastBatchCheckpoint, found.covered, epochs)
	}
	if b.damaged != nil {
		t.lastBatchCheckpoint = entryRef{} // lostWrites stands for it.
	}
	if b.damaged != nil || !t.sound {
		b.recallMarks(found, hasTable)
	}
	t.adopt(register{found.shown.lostIn, found.shown.retirees()})
	for _, id := range found.shown.ids() {
		t.recall(id, found.shown.byID[id])
	}
	if b.forgetLostWrites(&found.shown); b.damaged != nil && !t.isAnothers {
		t.shown = found.shown.byID
	}
	for _, f := range t.byID {
		f.trim()
	}
}

// hasLost reports whether a write is past what its row is known to cover, and notes that as damage.
func (b *Book) hasLost(write entryRef, covered map[string]uint64, epochs clock.Epochs) bool {
	through, isRead := covered[write.stream]
	key, _ := keyOf(write.stream)
	if through >= write.number || !isRead && slices.Contains(b.unread, key) {
		return false
	}
	if !b.isDamaged(key) {
		b.noteDamage(key, epochs)
	}
	return true
}

// LostWrites reports whether damage may have taken writes that any checkpoint of an earlier process says were taken.
func (b *Book) LostWrites() bool { return b.feeders.lostWrites }

func (b *Book) recallMarks(found *survivors, hasTable bool) {
	for _, row := range found.closed {
		figures, err := body.Decode(row.Body)
		if err != nil {
			continue
		}
		for _, m := range figures.Marks() {
			into := &found.shown
			if b.mayListLostWrites(m.Epoch, row.Key) {
				into = &b.feeders
			}
			// A mark lists the numbers of other rows too, which a full disk may have kept out of the log. Only the table can tell
			// those from rows that peers have taken since. Without it the replicas are asked, as on an empty disk.
			f, others, isMark := readMark(m)
			lacking := slices.DeleteFunc(others, func(u unsent) bool {
				return hasTable || found.hasEntries(m.Feeder, u.run) || found.mayHave(u, b.unread)
			})
			if f.remove(lacking); isMark && f.runs != nil {
				into.recall(m.Feeder, &f)
			}
		}
	}
}

// forgetLostWrites forgets the numbers that a damaged row may have had, unless they are shown.
func (b *Book) forgetLostWrites(shown *feeders) {
	b.feeders.dropRetired(func(r retiree) bool { return b.mayListLostWrites(r.at, settle.Key{}) })
	for id, f := range b.feeders.byID {
		if !b.mayListLostWrites(f.at, settle.Key{}) {
			continue
		}
		known := shown.of(id)
		if key, isKept := keyOf(f.entry.stream); isKept && !b.isDamaged(key) {
			known.add(run{f.highest(), f.highest()})
		}
		f.forgetAllBut(known)
		f.unmarked, b.feeders.changed = true, true
	}
}

// withoutLostWrites leaves out the feeders whose numbers a damaged row may have had.
func (b *Book) withoutLostWrites(all register) register {
	kept := register{lostIn: all.lostIn}
	for _, r := range all.retirees {
		if b.mayListLostWrites(r.at, settle.Key{}) {
			kept.lostIn = max(kept.lostIn, r.at)
		} else {
			kept.retirees = append(kept.retirees, r)
		}
	}
	return kept
}

// forgetAllBut forgets the numbers up to the highest that another account lacks.
func (f *feeder) forgetAllBut(known *feeder) {
	for _, r := range f.runs {
		if at := slices.IndexFunc(known.runs, func(k run) bool { return k.has(r.last) }); at >= 0 {
			r.last = known.runs[at].first - 1
		}
		if r.first <= r.last {
			f.forgotten = max(f.forgotten, r.last)
		}
	}
	f.forgotten = max(f.forgotten, known.forgotten)
}
