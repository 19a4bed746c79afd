package settle

import (
	"maps"
	"slices"
	"time"
)

// The sides of a cut add their own dated writes to the same minutes. Until their rows have met at the foot of the tree, a sum of the
// smaller side's may be served or spread in place of one that the majority has called final. It covers every node, so it looks whole.
// So such a node says that its sums are one-sided, and those who take them say so of these and of what they make from them.

const (
	// A node's sums are one-sided until followsIn after it was last apart, and those that have changed meanwhile until mergesIn.
	// A sum of both sides also follows within followsIn on one that is given as one-sided.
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

func (s *Service) isOneSided(row Row) bool {
	return row.isSum() && s.Now.Mono < max(s.sides.allUntil, s.sides.until[row.Key])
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

// takeOneSided is told of such a sum before it is stored. One that is the first of its key displaces nothing.
func (s *Service) takeOneSided(sh *shelf, row Row) {
	if row.isSum() && sh.find(row.Key) != nil {
		s.sides.mark(row.Key, s.Now.Mono+followsIn)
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
