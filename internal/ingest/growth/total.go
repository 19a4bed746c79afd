package growth

import (
	"math"

	"peerstat/internal/figures/histogram"
)

// Total is a running total, or the difference of two.
type Total struct {
	// Value is a counter's value, or a histogram's count.
	Value float64
	// Buckets and Sum are a histogram's. Sum is NaN if the source has none.
	Buckets histogram.Histogram
	Sum     float64
}

// Split returns about this fraction of some growth, and the rest. Both are whole numbers if t is.
func (t Total) Split(fraction float64) (part, rest Total) {
	if t.Value == 0 {
		return Total{}, t
	}
	part.Value = t.Value * fraction
	if t.Value == math.Floor(t.Value) {
		part.Value = math.Round(part.Value)
	}
	part.Buckets, rest.Buckets = t.Buckets.Split(fraction)
	part.Sum = t.Sum * (part.Value / t.Value)
	rest.Value, rest.Sum = t.Value-part.Value, t.Sum-part.Sum
	return part, rest
}
