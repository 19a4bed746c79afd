package histogram

import (
	"cmp"
	"math/bits"
	"slices"
)

// A Rounding decides, in one split after another, whether the part gets the reading of which it is due a fraction at a boundary.
type Rounding interface {
	// Owed returns what the earlier parts lack at or below le. The part gets the reading if that and its fraction make a whole one.
	Owed(le float64) float64
	// Owe adds to that.
	Owe(le, readings float64)
}

// Split returns count of the readings, and the rest. Each boundary is divided alike, to within one reading, and merging the two gives h again.
func (h Histogram) Split(count uint64, rounding Rounding) (part, rest Histogram) {
	if count >= h.count {
		return h, Histogram{}
	}
	// A cut gives the part some of the n lowest readings.
	type cut struct {
		n, some uint64
		le      float64
	}
	cuts := make([]cut, 0, 64) // on the stack, as a rule
	for _, b := range h.boundaries {
		cuts = append(cuts, cut{n: b.least, le: b.le})
		if !b.exact() {
			cuts = append(cuts, cut{n: b.most, le: b.le})
		}
	}
	slices.SortStableFunc(cuts, func(a, b cut) int { return cmp.Compare(a.n, b.n) })
	cuts = slices.CompactFunc(cuts, func(a, b cut) bool { return a.n == b.n })
	var last cut
	for i := range cuts {
		c := &cuts[i]
		high, low := bits.Mul64(c.n, count)
		whole, left := bits.Div64(high, low, h.count)
		fraction := float64(left) / float64(h.count)
		c.some = whole
		if left > 0 && rounding.Owed(c.le)+fraction >= 1 {
			c.some++
		}
		c.some = min(max(c.some, last.some), last.some+c.n-last.n) // The part gets no more of a bucket than it holds.
		rounding.Owe(c.le, fraction-float64(c.some-whole))
		last = *c
	}
	share := func(n uint64) uint64 {
		i, _ := slices.BinarySearchFunc(cuts, n, func(c cut, n uint64) int { return cmp.Compare(c.n, n) })
		return cuts[i].some
	}
	parts, rests := make([]boundary, h.Len()), make([]boundary, h.Len())
	for i, b := range h.boundaries {
		parts[i] = boundary{b.le, share(b.least), share(b.most)}
		rests[i] = boundary{b.le, b.least - parts[i].least, b.most - parts[i].most}
	}
	return newHistogram(count, parts), newHistogram(h.count-count, rests)
}

// SumOfPart returns a part's share of the sum of h's readings. It fits the part's buckets, as what is left fits the others.
func (h Histogram) SumOfPart(part Histogram, sum float64) float64 {
	if part.count == h.count {
		return sum
	}
	all, some := h.extent(h), h.extent(part)
	// Every reading is taken to be equally far through its bucket. What the buckets' middles leave over goes to those beyond the last boundary.
	var share float64
	switch excess := sum - all.low; {
	case excess < 0 && all.below > 0:
		share = some.low + excess*(some.below/all.below)
	case excess > all.width/2 && all.above > 0:
		share = some.low + some.width/2 + (excess-all.width/2)*(some.above/all.above)
	default:
		share = some.low + excess*(some.width/all.width)
	}
	if !finite(share) { // The buckets say nothing of the sum.
		return sum * (float64(part.count) / float64(h.count))
	}
	return share
}

// extent is what buckets say of a sum.
type extent struct {
	// low adds up the lower ends of the readings' buckets, and width their widths. The first bucket is taken to begin at 0, if it ends above that.
	low, width float64
	// below and above count the readings in the first and the last bucket, which are open.
	below, above float64
}

// extent returns that of a part of h, in h's buckets.
func (h Histogram) extent(part Histogram) (e extent) {
	var lower float64
	var under uint64
	for i, b := range h.boundaries {
		var least uint64
		if j := after(part.boundaries, b.le); j > 0 {
			least = part.boundaries[j-1].least
		}
		n := float64(least - under)
		if i == 0 {
			lower, e.below = min(0, b.le), n
		}
		e.low, e.width = e.low+n*lower, e.width+n*(b.le-lower)
		lower, under = b.le, least
	}
	e.above = float64(part.count - under)
	e.low += e.above * lower
	return e
}
