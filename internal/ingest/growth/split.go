package growth

import "math"

// maxOwed bounds the boundaries for which a splitter keeps account. Any others are rounded by chance.
const maxOwed = 1024

// Splitter takes one epoch's parts from the series of one metric, and carries what it rounds off from each to the next.
// If each were rounded by itself, all their lone events would land in the same epoch.
type Splitter struct {
	// hash starts each account somewhere from 0 to 1, so that different nodes round differently.
	hash uint64
	// owed has the accounts by boundary. That of the whole count is at infinity.
	owed map[float64]float64
}

// NewSplitter returns a splitter whose chances come from a hash.
func NewSplitter(hash uint64) *Splitter { return &Splitter{hash, map[float64]float64{}} }

// Owed implements histogram.Rounding.
func (s *Splitter) Owed(le float64) float64 {
	owed, held := s.owed[le]
	if !held {
		s.hash = Mix(s.hash, 0)
		owed = (float64(s.hash>>32) + 0.5) / (1 << 32)
		if len(s.owed) < maxOwed {
			s.owed[le] = owed
		}
	}
	return owed
}

// Owe implements histogram.Rounding.
func (s *Splitter) Owe(le, readings float64) {
	if _, held := s.owed[le]; held {
		s.owed[le] += readings
	}
}

// Split returns about this fraction of some growth, and the rest. Both are whole numbers if t is.
func (s *Splitter) Split(t Total, fraction float64) (part, rest Total) {
	if t.Value == 0 {
		return Total{}, t
	}
	part.Value = t.Value * fraction
	if t.Value == math.Floor(t.Value) {
		due, all := part.Value, math.Inf(1)
		whole, left := math.Modf(due)
		part.Value = whole
		if left > 0 && s.Owed(all)+left >= 1 {
			part.Value++
		}
		s.Owe(all, due-part.Value)
	}
	rest.Value = t.Value - part.Value
	if t.Buckets.Count() > 0 {
		all := t.Buckets.Unpack()
		some, others := all.Split(uint64(part.Value), s)
		part.Buckets, rest.Buckets = some.Pack(), others.Pack()
		part.Sum = all.SumOfPart(some, t.Sum)
		rest.Sum = t.Sum - part.Sum
	}
	return part, rest
}
