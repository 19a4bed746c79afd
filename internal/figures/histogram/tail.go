package histogram

import (
	"iter"
	"math"
	"slices"
)

// Above returns the least and the most readings that can lie above v, which may be infinite.
func (h Histogram) Above(v float64) (least, most uint64) {
	switch {
	case math.IsInf(v, 1):
		return 0, 0
	case math.IsInf(v, -1):
		return h.count, h.count
	}
	b := h.before(after(h.boundaries, v), v)
	return h.count - b.most, h.count - b.least
}

// Thresholds yields each boundary in increasing order, with the most readings that can lie above it.
func (h Histogram) Thresholds() iter.Seq2[float64, uint64] {
	return func(yield func(float64, uint64) bool) {
		for _, b := range h.boundaries {
			if !yield(b.le, h.count-b.least) {
				return
			}
		}
	}
}

// Only returns the histogram with no boundaries but those that bracket some quantiles.
func (h Histogram) Only(quantiles []float64) Histogram {
	var places []int
	for _, q := range quantiles {
		low, high := h.bracket(q)
		places = append(places, low, high)
	}
	only := Histogram{count: h.count}
	for i, b := range h.boundaries {
		if slices.Contains(places, i) {
			only.boundaries = append(only.boundaries, b)
		}
	}
	return only
}
