package clock

import (
	"cmp"
	"encoding/binary"
	"slices"

	"peerstat/internal/base/wire"
)

// maxRuns is more than an hour of epochs can be split into. Past it a set's two oldest runs are joined.
const maxRuns = 1 << 12

// EpochSet is a set of epochs that takes little room while they are consecutive. The zero value is empty.
type EpochSet struct {
	// runs rise, and none touches the next.
	runs []run
}

type run struct{ first, last int64 }

// find returns the first run that does not end before an epoch.
func (s *EpochSet) find(epoch int64) int {
	at, _ := slices.BinarySearchFunc(s.runs, epoch, func(r run, epoch int64) int { return cmp.Compare(r.last, epoch) })
	return at
}

// Has reports whether an epoch is in the set.
func (s *EpochSet) Has(epoch int64) bool {
	at := s.find(epoch)
	return at < len(s.runs) && s.runs[at].first <= epoch
}

// Add adds the epochs from first to last, which may be none.
func (s *EpochSet) Add(first, last int64) {
	if first > last {
		return
	}
	start := s.find(first - 1)
	end := start
	for ; end < len(s.runs) && s.runs[end].first <= last+1; end++ {
		first, last = min(first, s.runs[end].first), max(last, s.runs[end].last)
	}
	s.runs = slices.Replace(s.runs, start, end, run{first, last})
	if len(s.runs) > maxRuns {
		s.Add(s.runs[0].last, s.runs[1].first)
	}
}

// AddAll adds the epochs of another set.
func (s *EpochSet) AddAll(other EpochSet) {
	for _, r := range other.runs {
		s.Add(r.first, r.last)
	}
}

// HasAll reports whether every epoch of another set is in this one.
func (s *EpochSet) HasAll(other EpochSet) bool {
	return !slices.ContainsFunc(other.runs, func(r run) bool { return !s.Has(r.first) || s.runs[s.find(r.first)].last < r.last })
}

// Last returns the highest epoch, or 0 if there is none.
func (s *EpochSet) Last() int64 {
	if len(s.runs) == 0 {
		return 0
	}
	return s.runs[len(s.runs)-1].last
}

// Between returns the set's epochs from first to last.
func (s *EpochSet) Between(first, last int64) (part EpochSet) {
	for _, r := range s.runs {
		part.Add(max(r.first, first), min(r.last, last))
	}
	return part
}

// RemoveFrom removes the epochs from one on, and returns how many there were.
func (s *EpochSet) RemoveFrom(first int64) (removed int) {
	at := s.find(first)
	gone := slices.Clone(s.runs[at:])
	s.runs = s.runs[:at]
	for _, r := range gone {
		removed += int(r.last + 1 - max(r.first, first))
		s.Add(r.first, first-1)
	}
	return removed
}

// Append appends the set's encoding.
func (s *EpochSet) Append(b []byte) []byte {
	b = wire.AppendInt(b, len(s.runs))
	for _, r := range s.runs {
		b = binary.AppendVarint(binary.AppendVarint(b, r.first), r.last-r.first)
	}
	return b
}

// ReadEpochSet reads what Append wrote.
func ReadEpochSet(r *wire.Reader) (s EpochSet) {
	for range r.Int(maxRuns) {
		first := r.Varint()
		s.Add(first, first+r.Varint())
	}
	return s
}
