package settle

import (
	"maps"
	"slices"
	"time"
)

// The sides of a cut add their own dated writes to the same minutes. Until their rows have met at the foot of the tree, a sum of the
// smaller side's may be served or spread in place of one that the majority has called final. It covers every node, so it looks whole.
// So such a node says that its sums are one-sided, and those who take them say so of these and of what they make from them.
// A node that has been down or paused was a side by itself.
//
// A mark travels with the time that it has left. If each taker began that anew, steady dated writes would keep marks going round for ever.

const (
	// A node's sums are one-sided until followsIn after it was last apart, and those that have changed meanwhile until mergesIn.
	followsIn, mergesIn = 4 * beat, 8 * beat
)

// sides has until when all the node's sums are one-sided, and until when single ones are.
type sides struct {
	allUntil time.Duration
	until    map[Key]time.Duration
}

func (s *Service) noteSide() {
	if s.IsApart != nil && s.IsApart() {
		s.sides.allUntil = s.Now.Mono + followsIn
		for key := range s.sides.until {
			s.sides.until[key] = s.Now.Mono + mergesIn
		}
	}
	maps.DeleteFunc(s.sides.until, func(_ Key, until time.Duration) bool { return until <= s.Now.Mono })
}

func (k Key) isSum() bool { return Process < k.Level && k.Level < Live }

// oneSidedFor returns for how much longer any of some rows is one-sided.
func (s *Service) oneSidedFor(rows []Row) (left time.Duration) {
	for _, row := range rows {
		if row.isSum() {
			left = max(left, max(s.sides.allUntil, s.sides.until[row.Key])-s.Now.Mono)
		}
	}
	return left
}

func (v *sides) mark(key Key, until time.Duration) {
	if v.until == nil {
		v.until = map[Key]time.Duration{}
	}
	v.until[key] = max(v.until[key], until)
}

// noteChange is told of each row that is stored.
func (s *Service) noteChange(key Key) {
	if key.isSum() && s.Now.Mono < s.sides.allUntil {
		s.sides.mark(key, s.sides.allUntil-followsIn+mergesIn)
	}
}

// takeOneSided is told of a peer's row. Even the first of its key is marked, since a stand-in may have nothing else of that minute.
func (s *Service) takeOneSided(row Row, left time.Duration) {
	if left > 0 && row.isSum() {
		s.sides.mark(row.Key, s.Now.Mono+left)
	}
}

// inherit makes a sum one-sided for as long as any of its parts is.
func (v *sides) inherit(sum Key, parts []Key) {
	for _, part := range parts {
		if until, ok := v.until[part]; ok {
			v.mark(sum, until)
		}
	}
}

// readsOneSided reports whether a query of the node's own rows may use a one-sided sum.
func (s *Service) readsOneSided(q Query) bool {
	s.noteSide()
	for key := range s.sides.until {
		if key.Shelf() == q.Shelf && key.Start < q.To && q.From < key.End() {
			return true
		}
	}
	return s.Now.Mono < s.sides.allUntil && (q.Shelf.Level == History || q.Shelf.Level == Group)
}

// AnyOneSided reports whether a read's result is.
func AnyOneSided(rows []Row) bool {
	return slices.ContainsFunc(rows, func(row Row) bool { return row.OneSided })
}

func setOneSided(rows []Row, is bool) []Row {
	for i := range rows {
		rows[i].OneSided = is
	}
	return rows
}
