package settle

import (
	"slices"
	"time"
)

// Weights order two sums, but do not show that one contains the other. If late rows are lost, later ones may weigh as much.
// So a sum that has late rows is first compared with the copy that it is to replace. If that names any which the new one lacks,
// the node holds on to it, and grafts the new one's onto it. The result has both's. Meanwhile the key is one-sided, so no window is final.

const (
	// maxDisplacedBytes bounds the sums that wait to be compared, and also those that wait for grafts. A job counts as jobBytes more.
	maxDisplacedBytes, jobBytes = 16 << 20, 8 << 10
	// A displaced sum is given up once the wait after a failure has reached displacedFor.
	displacedFor = time.Minute
)

// lacking returns the names that are not among some others, which are in order.
func lacking(names, has []Part) []Part {
	return slices.DeleteFunc(slices.Clone(names), func(p Part) bool {
		_, found := slices.BinarySearchFunc(has, p, Part.Compare)
		return found
	})
}

func hasLateRows(figures Figures, row Row) bool {
	names, _ := figures.Late(row)
	return len(names) > 0
}

// rivals reports whether late rows alone could make a sum weigh as much as a copy, or more.
func rivals(row Row, held uint64) bool {
	return row.takesGrafts() && 0 < held && held <= row.Weight && row.Weight < held+OnTime
}

// displacedBy returns the stored copy of a sum if it rivals that and does not contain it, and otherwise a zero Row. It waits for the disk.
func displacedBy(row Row, store Store, figures Figures) Row {
	if !row.takesGrafts() {
		return Row{}
	}
	if has, all := figures.Late(row); all && len(has) > 0 {
		if held, err := store.Get(row.Key); err == nil && rivals(row, held.Weight) {
			if had, all := figures.Late(held); all && len(lacking(had, has)) > 0 {
				return held
			}
		}
	}
	return Row{}
}

// compareFirst reports whether a peer's sum must be compared with the copy held. If so, it calls take once that is done.
func (s *Service) compareFirst(row Row, take func()) bool {
	g := &s.grafts
	if !rivals(row, s.held(row.Shelf()).weight(row.Key)) || g.waitingBytes > maxDisplacedBytes || !hasLateRows(s.Figures, row) {
		return false
	}
	var old Row
	store, figures := s.Store, s.Figures
	g.waitingBytes += len(row.Body) + jobBytes
	s.Offload(func() { old = displacedBy(row, store, figures) }, func() {
		g.waitingBytes -= len(row.Body) + jobBytes
		take()
		s.noteDisplaced(old, row)
	})
	return true
}

// noteDisplaced is told what displacedBy has returned for a row, once that is stored or has been found too light.
func (s *Service) noteDisplaced(old, by Row) {
	if old.Weight == 0 {
		return
	}
	if s.grafts.of[old.Key] != nil && s.grafts.of[old.Key].displaced != nil || s.grafts.displacedBytes() > maxDisplacedBytes {
		return
	}
	if old.Weight == by.Weight && s.held(by.Shelf()).weight(by.Key) == by.Weight {
		s.Store.Put(by) // A tie goes to the newer, whose rows can still be fetched.
	}
	g := s.graftOf(old.Key)
	g.displaced, g.dueAt, g.wait = &old, s.Now.Mono, 0
	if s.sides.mark(old.Key, s.Now.Mono+followsIn); s.Joined() && !s.yields() {
		s.graft()
	}
}

// noteTie is told of a sum for which the node has just stored a part, or a peer's copy. If the copy weighs just what the parts do,
// no sum would be made, so it has their names compared.
func (s *Service) noteTie(key Key, stored Row) {
	if !key.takesGrafts() || s.held(key.Shelf()).find(key) == nil {
		return
	}
	var parts uint64
	for _, e := range s.held(key.below()).of(key.Period) {
		parts += e.weight
	}
	for slice := range key.slices {
		if parts > 0 && s.held(slice.Shelf()).weight(slice) == parts && hasLateRows(s.Figures, stored) {
			g := s.graftOf(slice)
			g.dueAt = min(g.dueAt, s.Now.Mono+graftAfter)
		}
	}
}

func (all *grafts) displacedBytes() (bytes int) {
	for _, g := range all.of {
		if g.displaced != nil {
			bytes += len(g.displaced.Body)
		}
	}
	return bytes
}

// restore grafts onto a displaced sum what the copy held has besides, and then stores it. It calls done as compareNames does.
func (s *Service) restore(key Key, g *graft, done func(ok bool)) {
	var held Row
	var lost, gained []Part
	var missed misses
	sum, store, figures := *g.displaced, s.Store, s.Figures
	s.Offload(func() {
		if rows := missed.get(store, key); rows != nil {
			had, _ := figures.Late(sum)
			has, _ := figures.Late(rows[0])
			held, lost, gained = rows[0], lacking(had, has), lacking(has, had)
		}
	}, func() {
		end := func() {
			g.displaced, g.dueAt = nil, s.Now.Mono
			s.takeGraft(sum, g)
			done(true)
		}
		switch s.missed(missed); {
		case missed.any():
			done(false)
		case held.Weight != s.held(key.Shelf()).weight(key):
			g.dueAt = s.Now.Mono
			done(true)
		case len(lost) == 0 || len(gained) == 0 || g.wait >= displacedFor:
			end()
		default:
			s.fetchScions(sum, gained, func(grown Row, ok bool) {
				if ok && grown.Weight == sum.Weight { // None could be added.
					end()
					return
				}
				if ok {
					g.displaced, g.dueAt = &grown, s.Now.Mono
				} else if s.held(key.below()).first { // If it is the held copy's rows that are lost, the graft must go the other way.
					s.compareNames(key, g, func(bool) { done(false) })
					return
				}
				done(ok)
			})
		}
	})
}
