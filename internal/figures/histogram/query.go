package histogram

import (
	"math"
	"sort"
	"strconv"

	"peerstat/internal/figures/sketch"
)

// Quantile is the answer to a query. Low and High always hold, and are infinite
// where a bucket is unbounded. Value and RankError hold only if HasValue.
type Quantile struct {
	sketch.Quantile
	// HasValue says that some boundary has a rank within sketch.MaxRankError of q.
	HasValue bool
}

// Query returns the q-quantile, for q from 0 to 1. Without readings it is unbounded.
func (h Histogram) Query(q float64) Quantile {
	got := Quantile{Quantile: sketch.Quantile{Low: math.Inf(-1), High: math.Inf(1)}}
	if h.count == 0 {
		return got
	}
	q = min(q, 1)
	if !(q > 0) {
		q = 0
	}
	list := h.boundaries
	low, high := h.bracket(q)
	if low >= 0 {
		got.Low = plain(list[low].le)
	}
	if high < len(list) {
		got.High = plain(list[high].le)
	}
	// The minimum and the maximum have no use for a number that is merely near in rank.
	if q == 0 || q == 1 {
		return got
	}
	for _, b := range list[max(low, 0):min(high+1, len(list))] {
		// No more lie below the next float up than at or below this one.
		e := sketch.RankError(q, b.most, b.least, h.count)
		if e <= sketch.MaxRankError && (!got.HasValue || e < got.RankError) {
			got.Value, got.RankError, got.HasValue = plain(b.le), e, true
		}
	}
	return got
}

// bracket returns the places of the boundaries around the q-quantile. Either may be just outside the list.
func (h Histogram) bracket(q float64) (low, high int) {
	list := h.boundaries
	first, last := sketch.Bracket(q, h.count)
	return sort.Search(len(list), func(i int) bool { return list[i].most >= first }) - 1,
		sort.Search(len(list), func(i int) bool { return list[i].least >= last })
}

// Share returns the share of the readings at or below le, which may be infinite.
func (h Histogram) Share(le float64) sketch.Share {
	if math.IsInf(le, 1) {
		return sketch.ShareOf(h.count, h.count, h.count)
	}
	b := h.before(after(h.boundaries, le), le)
	return sketch.ShareOf(b.least, b.most, h.count)
}

// after returns the index of the first boundary above le.
func after(list []boundary, le float64) int {
	return sort.Search(len(list), func(i int) bool { return list[i].le > le })
}

func above(v float64) float64 { return math.Nextafter(v, math.Inf(1)) + 0 }

// plain returns the number that a boundary stands for. A bucket that holds its lower
// end, such as -2, has its boundary one float below that. Either serves in a Quantile.
func plain(le float64) float64 {
	digits := func(v float64) int { return len(strconv.FormatFloat(v, 'e', -1, 64)) }
	if up := above(le); finite(up) && digits(up)+4 < digits(le) {
		return up
	}
	return le
}
