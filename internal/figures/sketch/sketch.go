// Package sketch summarises a multiset of numbers so that any quantile can be
// asked afterwards, with a bound on its rank error that is proved, not estimated.
//
// A Sketch is a sorted list of thresholds. For each it knows at most how many
// readings lie below it and at least how many lie at or below it. Merge adds
// these bounds and loses nothing. Prune drops thresholds, but never so many that
// an error could pass MaxRankError, whatever the data and the order of merges.
// Every threshold, and so every quantile's value, is within 1% of a reading.
//
// Sketches are immutable and safe to share. Equal inputs give equal bytes on
// every platform. Readings must be finite; -0 is read as 0.
package sketch

import (
	"cmp"
	"errors"
	"slices"
)

const (
	// MaxRankError bounds the error of every sketch built from readings.
	MaxRankError = 0.01
	// MaxCount is the most readings a sketch holds. Callers keep sums below it.
	MaxCount = 1<<62 - 1
)

// entry bounds the rank of one threshold.
type entry struct {
	key uint64 // the threshold, see KeyOf
	u   uint64 // at most this many readings lie below it
	l   uint64 // at least this many lie at or below it
}

// Sketch is a rank summary. The zero value holds no readings.
type Sketch struct {
	// Keys increase. The first is the exact minimum, and its u is 0. The last is
	// the exact maximum, and its l is the number of readings.
	entries []entry
}

// Observation is a reading that occurred Weight times.
type Observation struct {
	Value  float64
	Weight uint64
}

// One returns the exact sketch of one reading.
func One(v float64) Sketch { return Sketch{[]entry{{KeyOf(v), 0, 1}}} }

// Exact returns the exact sketch of the observations, which it sorts in place.
func Exact(obs []Observation) Sketch { return Sketch{appendExact(make([]entry, 0, len(obs)), obs)} }

// Sort puts observations in order of value.
func Sort(obs []Observation) {
	slices.SortFunc(obs, func(a, b Observation) int { return cmp.Compare(a.Value, b.Value) })
}

// appendExact fills an empty list with the exact ranks of the observations.
func appendExact(entries []entry, obs []Observation) []entry {
	Sort(obs)
	var n uint64
	for _, o := range obs {
		key := KeyOf(o.Value)
		if last := len(entries) - 1; last >= 0 && entries[last].key == key {
			entries[last].l += o.Weight
		} else if o.Weight > 0 {
			entries = append(entries, entry{key, n, n + o.Weight})
		}
		n += o.Weight
	}
	return entries
}

// Bound says that at most Below readings are less than Value, and that at least
// AtOrBelow are no greater.
type Bound struct {
	Value            float64
	Below, AtOrBelow uint64
}

// FromBounds returns the sketch that states the given bounds, in increasing order
// of value. The first must be the minimum, with Below 0, and the last the maximum,
// with AtOrBelow the number of readings. Its error is whatever the bounds allow:
// check WorstError before promising MaxRankError.
func FromBounds(bounds []Bound) (Sketch, error) {
	entries := make([]entry, len(bounds))
	for i, b := range bounds {
		entries[i] = entry{KeyOf(b.Value), b.Below, b.AtOrBelow}
	}
	if err := check(entries); err != nil {
		return Sketch{}, err
	}
	return Sketch{entries}, nil
}

// check reports whether the entries are consistent with each other.
func check(entries []entry) error {
	if len(entries) == 0 {
		return errors.New("a sketch needs at least one threshold")
	}
	first, last := entries[0], entries[len(entries)-1]
	switch {
	case first.key < minKey || last.key > maxKey:
		return errors.New("a threshold is not finite")
	case first.u != 0:
		return errors.New("readings lie below the minimum")
	case last.l == 0 || last.l > MaxCount || last.u > last.l:
		return errors.New("the number of readings is out of range")
	}
	prev := first
	for _, e := range entries[1:] {
		if e.key <= prev.key {
			return errors.New("thresholds do not increase")
		}
		if e.u < prev.u || e.u < prev.l || e.l < prev.l {
			return errors.New("rank bounds contradict each other")
		}
		prev = e
	}
	return nil
}

// Len returns the number of thresholds.
func (s Sketch) Len() int { return len(s.entries) }

// Count returns the exact number of readings.
func (s Sketch) Count() uint64 { return count(s.entries) }

func count(entries []entry) uint64 {
	if len(entries) == 0 {
		return 0
	}
	return entries[len(entries)-1].l
}

// Min returns the exact lowest reading, or 0 if there is none.
func (s Sketch) Min() float64 {
	if len(s.entries) == 0 {
		return 0
	}
	return ValueOf(s.entries[0].key)
}

// Max returns the exact highest reading, or 0 if there is none.
func (s Sketch) Max() float64 {
	if len(s.entries) == 0 {
		return 0
	}
	return ValueOf(s.entries[len(s.entries)-1].key)
}
