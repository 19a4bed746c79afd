package histogram

import (
	"cmp"
	"math/bits"
	"slices"
)

// MaxBoundaries is the most boundaries that Prune keeps.
const MaxBoundaries = 512

// usualBoundaries is the room on the stack for a list of unknown length. OpenTelemetry's SDKs keep 160 buckets.
const usualBoundaries = 192

// Merge returns the histogram of all the parts' readings together. It loses nothing,
// so neither the order nor the grouping of parts changes the result.
func Merge(parts ...Histogram) Histogram {
	switch len(parts) {
	case 0:
		return Histogram{}
	case 1:
		return parts[0]
	}
	a, b := Merge(parts[:len(parts)/2]...), Merge(parts[len(parts)/2:]...)
	if a.count == 0 {
		return b
	}
	list := make([]boundary, 0, usualBoundaries)
	align(a, b, func(x, y boundary) {
		list = append(list, boundary{x.le, x.least + y.least, x.most + y.most})
	})
	return newHistogram(a.count+b.count, slices.Clone(list)) // Sums are kept, so they have no room to spare.
}

// Since returns the readings that one source's cumulative histogram has gained since
// earlier, also if it has changed its scale or buckets. It is not ok if any count has
// fallen, as after a reset. Neither histogram has been through Within or Prune.
func (h Histogram) Since(earlier Histogram) (gained Histogram, ok bool) {
	if h.count < earlier.count {
		return Histogram{}, false
	}
	count, ok := h.count-earlier.count, true
	list := make([]boundary, 0, h.Len())
	var last uint64
	align(h, earlier, func(now, then boundary) {
		if now.exact() && then.exact() {
			n := now.least - then.least // wraps around, past count, if it has fallen
			ok = ok && last <= n && n <= count
			list, last = append(list, boundary{now.le, n, n}), n
		}
	})
	if !ok {
		return Histogram{}, false
	}
	return newHistogram(count, list), true
}

// align visits every boundary of either histogram in order, as each of them sees it.
func align(a, b Histogram, visit func(x, y boundary)) {
	for i, j := 0, 0; i < a.Len() || j < b.Len(); {
		var le float64
		if j == b.Len() || i < a.Len() && a.boundaries[i].le < b.boundaries[j].le {
			le = a.boundaries[i].le
		} else {
			le = b.boundaries[j].le
		}
		if i < a.Len() && a.boundaries[i].le == le {
			i++
		}
		if j < b.Len() && b.boundaries[j].le == le {
			j++
		}
		visit(a.before(i, le), b.before(j, le))
	}
}

// before returns the bounds at le, given the index of the first boundary above it.
func (h Histogram) before(next int, le float64) boundary {
	at := boundary{le, 0, h.count}
	if next > 0 {
		if h.boundaries[next-1].le == le {
			return h.boundaries[next-1]
		}
		at.least = h.boundaries[next-1].least
	}
	if next < h.Len() {
		at.most = h.boundaries[next].most
	}
	return at
}

// Prune returns a histogram of the same readings with at most MaxBoundaries.
// Boundaries that only some sources have go first, and among exponential ones the
// finest scale, so that clusters that prune apart keep the same ones.
func (h Histogram) Prune() Histogram {
	if h.Len() <= MaxBoundaries {
		return h
	}
	type candidate struct {
		boundary
		class int // the lowest are kept
	}
	all := make([]candidate, h.Len())
	for i, b := range h.boundaries {
		all[i] = candidate{b, 1 + b.scale()}
		if i == 0 || i == len(all)-1 {
			all[i].class = 0
		} else if !b.exact() {
			all[i].class += 64
		}
	}
	slices.SortStableFunc(all, func(a, b candidate) int { return cmp.Compare(a.class, b.class) })
	// One class fits in part, and is thinned evenly.
	split := all[MaxBoundaries].class
	from := slices.IndexFunc(all, func(c candidate) bool { return c.class == split })
	to := MaxBoundaries
	for to < len(all) && all[to].class == split {
		to++
	}
	kept := make([]boundary, MaxBoundaries)
	for i := range kept {
		if i < from {
			kept[i] = all[i].boundary
		} else {
			kept[i] = all[from+(i-from)*(to-from)/(MaxBoundaries-from)].boundary
		}
	}
	slices.SortFunc(kept, func(a, b boundary) int { return cmp.Compare(a.le, b.le) })
	return newHistogram(h.count, kept)
}

// scale returns the lowest scale that has the boundary, or 0 if it is not exponential.
func (b boundary) scale() int {
	magnitude := b.le
	if b.le < 0 {
		magnitude = -above(b.le)
	}
	if step, ok := stepOf(magnitude); ok {
		return max(maxScale-bits.TrailingZeros64(uint64(step)), 0)
	}
	return 0
}

// Refine returns h with the boundaries of another histogram of the very same readings,
// as when a source keeps both classic and native buckets. If the two disagree it returns h.
func (h Histogram) Refine(other Histogram) Histogram {
	list, agree := make([]boundary, 0, h.Len()+other.Len()), h.count == other.count
	align(h, other, func(x, y boundary) {
		b := boundary{x.le, max(x.least, y.least), min(x.most, y.most)}
		list, agree = append(list, b), agree && b.least <= b.most
	})
	if !agree {
		return h
	}
	return newHistogram(h.count, list)
}
