package sketch

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

// Above returns the least and the most readings that can lie above v, which may be infinite.
func (s Sketch) Above(v float64) (least, most uint64) {
	es, key, n := s.entries, KeyOf(v), s.Count()
	switch next := sort.Search(len(es), func(i int) bool { return es[i].key > key }); next {
	case 0:
		return n, n
	case len(es):
		return 0, 0
	default:
		return n - es[next].u, n - es[next-1].l
	}
}

// Thresholds yields each threshold in increasing order, with the most readings that can lie above it.
func (s Sketch) Thresholds() iter.Seq2[float64, uint64] {
	return func(yield func(float64, uint64) bool) {
		for _, e := range s.entries {
			if !yield(ValueOf(e.key), s.Count()-e.l) {
				return
			}
		}
	}
}

// Only returns the sketch with no thresholds but its ends and the values of some quantiles.
// Its bounds hold, but the error of any other quantile, or of a merge, may pass MaxRankError.
func (s Sketch) Only(quantiles []float64) Sketch {
	if len(s.entries) <= len(quantiles)+2 {
		return s
	}
	kept := append(make([]entry, 0, len(quantiles)+2), s.entries[0], s.entries[len(s.entries)-1])
	for _, q := range quantiles {
		key := KeyOf(s.Query(q).Value)
		kept = append(kept, s.entries[sort.Search(len(s.entries), func(i int) bool { return s.entries[i].key >= key })])
	}
	slices.SortFunc(kept, func(a, b entry) int { return cmp.Compare(a.key, b.key) })
	return Sketch{slices.Compact(kept)}
}
