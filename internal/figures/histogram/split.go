package histogram

import "math"

// Split returns about this fraction of the readings, from 0 to 1, and the rest. Each bucket is
// divided alike, to within one reading, and merging the two gives h again.
func (h Histogram) Split(fraction float64) (part, rest Histogram) {
	share := func(n uint64) uint64 { return min(uint64(math.Round(float64(n)*fraction)), n) }
	parts, rests := make([]boundary, h.Len()), make([]boundary, h.Len())
	for i, b := range h.boundaries {
		parts[i] = boundary{b.le, share(b.least), share(b.most)}
		rests[i] = boundary{b.le, b.least - parts[i].least, b.most - parts[i].most}
	}
	return newHistogram(share(h.count), parts), newHistogram(h.count-share(h.count), rests)
}
