package settle

import (
	"slices"
	"time"
	"unsafe"
)

// The sides of a cut add their own dated writes to the same minutes. Until their rows have met at the foot of the tree, a sum from the
// smaller side may be served or spread in place of one that the majority has called final. That sum covers every node, so it looks whole.
// So a node that has been apart marks its sums as one-sided. A peer that takes them keeps the mark, and passes it on to the sums that it makes of them.
// So it is with its live answers, which reach the history ahead of the rows that say what they add to a final minute.
// A node that has been down or paused was a side by itself.
//
// A mark travels with the time that it has left. If each receiver restarted that time, steady dated writes would keep marks going round for ever.

const (
	// A node's sums are one-sided until followsIn after it was last apart, and those that have changed meanwhile until mergesIn.
	followsIn, mergesIn = 4 * beat, 8 * beat
)

// sides records which of the node's sums are one-sided: all of them until allUntil, and each marked one until its mark ends.
type sides struct {
	allUntil time.Duration
	// marks has each shard's in the order of their keys. A shard that changes hands may have one for each of its rows.
	marks map[Shard][]mark
}

type mark struct {
	Key
	until time.Duration
}

func (v *sides) search(key Key) (marks []mark, at int, found bool) {
	marks = v.marks[key.Shard()]
	at, found = slices.BinarySearchFunc(marks, key, func(m mark, key Key) int { return m.Compare(key) })
	return marks, at, found
}

// until returns when a row's mark ends, or 0 if it has none.
func (v *sides) until(key Key) time.Duration {
	if marks, at, found := v.search(key); found {
		return marks[at].until
	}
	return 0
}

// memory is what the marks add to the index of rows.
func (v *sides) memory() (bytes int) {
	for _, marks := range v.marks {
		bytes += cap(marks) * int(unsafe.Sizeof(mark{}))
	}
	return bytes
}

func (s *Service) noteSide() {
	isApart := s.IsApart != nil && s.IsApart()
	if isApart {
		s.sides.allUntil = s.Now.Mono + followsIn
	}
	for name, marks := range s.sides.marks {
		for i := 0; isApart && i < len(marks); i++ {
			marks[i].until = s.Now.Mono + mergesIn
		}
		if s.sides.marks[name] = slices.DeleteFunc(marks, func(m mark) bool { return m.until <= s.Now.Mono }); len(s.sides.marks[name]) == 0 {
			delete(s.sides.marks, name)
		}
	}
}

// isSum reports whether a row adds up several nodes for the history.
func (k Key) isSum() bool { return Process < k.Level && k.Level <= Live }

// oneSidedFor returns for how much longer any of some rows is one-sided.
func (s *Service) oneSidedFor(rows []Row) (left time.Duration) {
	for _, row := range rows {
		if row.isSum() {
			left = max(left, max(s.sides.allUntil, s.sides.until(row.Key))-s.Now.Mono)
		}
	}
	return left
}

func (v *sides) mark(key Key, until time.Duration) {
	if v.marks == nil {
		v.marks = map[Shard][]mark{}
	}
	if marks, at, found := v.search(key); found {
		marks[at].until = max(marks[at].until, until)
	} else {
		v.marks[key.Shard()] = slices.Insert(marks, at, mark{key, until})
	}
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
		if until := v.until(part); until > 0 {
			v.mark(sum, until)
		}
	}
}

// readsOneSided reports whether a query of the node's own rows may use a one-sided sum.
func (s *Service) readsOneSided(q Query) bool {
	s.noteSide()
	for _, m := range s.sides.marks[q.Shard] {
		if m.Start < q.To && q.From < m.End() {
			return true
		}
	}
	return s.Now.Mono < s.sides.allUntil && (q.Shard.Level == History || q.Shard.Level == Group)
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
