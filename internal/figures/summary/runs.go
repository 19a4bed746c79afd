package summary

import (
	"iter"
	"slices"
	"strings"
	"sync"
)

// runs is room for finding the equally labelled series of sorted lists. It is what interleave does for
// any items, but series are many, and most recur from list to list: a run, once joined, is compared as one.
type runs struct {
	links []link
	// heads are the first links of the runs, in sorted stretches that end at ends. spare takes the next round's.
	heads, spare []int32
	ends         []int
	parts        []*Figures
}

// link is a series, and the next of its run or -1. Only a run's first link knows the last.
type link struct {
	labels     *Labels
	figures    *Figures
	next, last int32
}

var runPool = sync.Pool{New: func() any { return new(runs) }}

// sumSeries makes one series of all that have equal labels in some sorted lists, for a metric that has so many nodes.
func (p plan) sumSeries(disjoint bool, nodes int, lists ...[]Series) []Series {
	if len(lists) == 2 {
		return p.sumTwo(disjoint, nodes, lists[0], lists[1])
	}
	n := 0
	for _, list := range lists {
		n += len(list)
	}
	r := newRuns(n)
	for _, list := range lists {
		r.addList(len(list), func(i int) (*Labels, *Figures) { return &list[i].Labels, &list[i].Figures })
	}
	return r.sum(p, disjoint, nodes)
}

// sumTwo is sumSeries for a running sum and what it gains. It takes no memory but the result's.
func (p plan) sumTwo(disjoint bool, nodes int, a, b []Series) []Series {
	p.seriesBeside = 0
	for range pairUp(a, b) {
		p.seriesBeside++
	}
	series, parts := make([]Series, 0, p.seriesBeside), make([]*Figures, 0, 2)
	for first, second := range pairUp(a, b) {
		if parts = append(parts[:0], &first.Figures); second != nil {
			parts = append(parts, &second.Figures)
		}
		series = append(series, Series{first.Labels, p.sum(parts, disjoint, seriesBudget, nodes)})
		series[len(series)-1].pack()
	}
	return series
}

// pairUp yields the series of two sorted lists in order. Those with equal labels come together, and any other with nil.
func pairUp(a, b []Series) iter.Seq2[*Series, *Series] {
	return func(yield func(first, second *Series) bool) {
		for more := true; more && len(a)+len(b) > 0; {
			order := len(b) - len(a)
			if len(a) > 0 && len(b) > 0 {
				order = compareSeries(&a[0], &b[0])
			}
			switch {
			case order < 0:
				more, a = yield(&a[0], nil), a[1:]
			case order > 0:
				more, b = yield(&b[0], nil), b[1:]
			default:
				more, a, b = yield(&a[0], &b[0]), a[1:], b[1:]
			}
		}
	}
}

// newRuns returns room for so many series. Their sum gives it back.
func newRuns(n int) *runs {
	r := runPool.Get().(*runs)
	r.links, r.heads, r.spare, r.ends = slices.Grow(r.links[:0], n), slices.Grow(r.heads[:0], n), slices.Grow(r.spare[:0], n), r.ends[:0]
	return r
}

// addList makes a stretch of runs of n series, which are in order of their labels.
func (r *runs) addList(n int, series func(i int) (*Labels, *Figures)) {
	for i := range n {
		labels, figures := series(i)
		at := int32(len(r.links))
		r.links = append(r.links, link{labels, figures, -1, at})
		if i > 0 && *labels == *r.links[at-1].labels {
			r.join(r.heads[len(r.heads)-1], at)
		} else {
			r.heads = append(r.heads, at)
		}
	}
	r.ends = append(r.ends, len(r.heads))
}

// sum returns a series for each set of labels in the lists.
func (r *runs) sum(p plan, disjoint bool, nodes int) []Series {
	const perLink = 32
	if perLink*cap(r.links) <= maxPooledBytes {
		defer runPool.Put(r)
	}
	for len(r.ends) > 1 {
		r.mergePairs()
	}
	series := make([]Series, len(r.heads))
	p.seriesBeside = len(series)
	for i, head := range r.heads {
		r.parts = r.parts[:0]
		for at := head; at >= 0; at = r.links[at].next {
			r.parts = append(r.parts, r.links[at].figures)
		}
		series[i] = Series{*r.links[head].labels, p.sum(r.parts, disjoint, seriesBudget, nodes)}
		series[i].pack()
	}
	clear(r.links)
	clear(r.parts[:cap(r.parts)])
	return series
}

// join puts one run at the end of another.
func (r *runs) join(first, second int32) {
	head := &r.links[first]
	r.links[head.last].next, head.last = second, r.links[second].last
}

// mergePairs halves the number of stretches.
func (r *runs) mergePairs() {
	merged, ends, start := r.spare[:0], r.ends[:0], 0
	for i := 0; i < len(r.ends); i += 2 {
		middle, end := r.ends[i], r.ends[min(i+1, len(r.ends)-1)]
		a, b := r.heads[start:middle], r.heads[middle:end]
		for len(a) > 0 && len(b) > 0 {
			switch strings.Compare(r.links[a[0]].labels.text, r.links[b[0]].labels.text) {
			case -1:
				merged, a = append(merged, a[0]), a[1:]
			case 1:
				merged, b = append(merged, b[0]), b[1:]
			default:
				r.join(a[0], b[0])
				b = b[1:]
			}
		}
		merged = append(append(merged, a...), b...)
		ends, start = append(ends, len(merged)), end
	}
	r.heads, r.spare, r.ends = merged, r.heads, ends
}
