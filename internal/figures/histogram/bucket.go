package histogram

import "math"

// Bucket returns the limits nearest to le, below and above it, at which Share is exact.
// An end at which there is none is infinite.
func (h Histogram) Bucket(le float64) (low, high float64) {
	low, high = math.Inf(-1), math.Inf(1)
	for _, b := range h.boundaries {
		switch {
		case !b.exact():
		case b.le <= le:
			low = plain(b.le)
		default:
			return low, plain(b.le)
		}
	}
	return low, high
}
