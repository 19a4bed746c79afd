package growth

import "peerstat/internal/figures/histogram"

// Total is a running total, or the difference of two.
type Total struct {
	// Value is a counter's value, or a histogram's count.
	Value float64
	// Buckets and Sum are a histogram's. Sum is NaN if the source has none.
	Buckets histogram.Packed
	Sum     float64
}
