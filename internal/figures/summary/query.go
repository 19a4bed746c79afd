package summary

import (
	"cmp"
	"math"
	"slices"

	"peerstat/internal/figures/match"
)

// Selection is the series of a metric that pass a match, in groups.
type Selection struct {
	// Total is all of them. Groups and Other add up to it.
	Total Group
	// Groups are in the order asked for.
	Groups []Group
	// Other is what is in no group, because it was folded or is past the top. It is nil if nothing is.
	// It may lack whatever Total may.
	Other *Group
	// Folded is how many of Other's readings were folded. It is 0 for a counter.
	Folded uint64
}

// Lacks reports whether it is certain that no series has the label.
func (m *Metric) Lacks(label string) bool {
	return !slices.ContainsFunc(m.Series, func(s Series) bool { return s.Labels == collapsed || s.Labels.Get(label) != "" })
}

// Query returns the series that pass the matchers, grouped by the named labels if there
// are any. The heaviest groups come first: a counter's by sum, a set's by distinct members, and others by count.
// If top is positive it lists no more groups than that.
func (m *Metric) Query(by []string, matchers match.Set, top int) Selection {
	return m.SortedQuery(by, matchers, top, nil)
}

// SortedQuery is Query with the groups in order of a quantile, highest first, unless that is nil or m has none.
// A group is judged by the readings that are known to belong to it.
func (m *Metric) SortedQuery(by []string, matchers match.Set, top int, quantile *float64) Selection {
	q := query{metric: m, by: by, matchers: matchers}
	if len(by) == 0 && len(matchers) == 0 {
		return Selection{Total: q.everything()}
	}
	all := m.allSeries()
	var passed, other []*Series
	var buckets []bucket
	places := map[Labels]int{}
	for i := range all {
		s := &all[i]
		verdict := q.judge(s.Labels)
		if verdict == fails {
			continue
		}
		labels := s.Labels.Only(by...)
		placed := verdict == passes && s.Labels != collapsed && !labels.folded()
		if verdict == passes {
			passed = append(passed, s)
		}
		if !placed {
			q.doubt(s, labels, verdict)
			if verdict == passes {
				other = append(other, s)
			}
		} else if len(by) > 0 {
			at, known := places[labels]
			if !known {
				at, places[labels] = len(buckets), len(buckets)
				buckets = append(buckets, bucket{labels: labels})
			}
			buckets[at].series, buckets[at].weight = append(buckets[at].series, s), buckets[at].weight.plus(s.weight)
		}
	}

	selection := Selection{Total: q.everything()}
	if len(passed) < len(all) {
		selection.Total = q.group(Labels{}, passed, q.unmatched.bound(q.pinned))
	}
	if len(by) == 0 {
		return selection
	}
	if m.Kind != Counter {
		for _, s := range other {
			selection.Folded += s.weight.lo
		}
	}
	if m.Kind == Set {
		for i, b := range buckets {
			g := q.group(b.labels, b.series, uint128{})
			buckets[i].height = Height{high: float64(g.Distinct().Value)}
		}
	}
	if m.Kind.HasQuantiles() && quantile != nil {
		for i, b := range buckets {
			g := q.group(b.labels, b.series, uint128{})
			buckets[i].height = g.Height(*quantile)
		}
	}
	slices.SortFunc(buckets, func(a, b bucket) int {
		if c := cmp.Or(b.height.Compare(a.height), b.weight.compare(a.weight)); c != 0 {
			return c
		}
		return a.labels.Compare(b.labels)
	})
	listed := min(cmp.Or(max(top, 0), len(buckets)), len(buckets))
	selection.Groups = make([]Group, listed)
	for i, b := range buckets {
		if i < listed {
			selection.Groups[i] = q.group(b.labels, b.series, q.missing(b.labels))
		} else {
			other = append(other, b.series...)
		}
	}
	if other != nil {
		selection.Other = new(q.group(Labels{}, other, selection.Total.missing))
	}
	return selection
}

type bucket struct {
	labels Labels
	series []*Series
	weight uint128
	height Height
}

// Height ranks readings by one quantile. Where buckets allow it no value, it goes by the top of its bracket and then the bottom.
type Height struct{ high, low float64 }

// Height returns the rank of the readings by their q-quantile. Having none is the lowest.
func (f *Figures) Height(q float64) Height {
	if f.weight.isZero() {
		return Height{math.Inf(-1), math.Inf(-1)}
	}
	got := f.Quantile(q)
	if got.HasValue {
		return Height{got.Value, got.Value}
	}
	return Height{got.High, got.Low}
}

// Compare returns -1, 0 or 1 as h is below, level with or above other.
func (h Height) Compare(other Height) int {
	return cmp.Or(cmp.Compare(h.high, other.high), cmp.Compare(h.low, other.low))
}

// query keeps account of the folded series that may belong where they are not counted.
type query struct {
	metric   *Metric
	by       []string
	matchers match.Set

	// unplaced holds their weight by their labels of by, and masks are the distinct sets
	// of such labels that are folded. unmatched is those that may or may not pass.
	unplaced  map[Labels]doubted
	masks     []Labels
	unmatched doubted
	collapsed uint128
	// pinned is the most that the values named by = matchers have lost together.
	pinned uint128
}

// doubted is the weight of folded series. Those that pass only if their folded value is the
// one that a matcher names are pinned: no more of them passes than that value has lost.
type doubted struct{ open, pinned uint128 }

func (d doubted) plus(weight uint128, v verdict) doubted {
	if v == pinned {
		return doubted{d.open, d.pinned.plus(weight)}
	}
	return doubted{d.open.plus(weight), d.pinned}
}

func (d doubted) bound(pinned uint128) uint128 { return d.open.plus(d.pinned.least(pinned)) }

// verdict says whether a series passes the matchers. Of several, the highest holds.
type verdict uint8

const (
	passes verdict = iota
	unsure
	pinned
	fails
)

func (q *query) judge(labels Labels) (worst verdict) {
	if labels == collapsed && len(q.matchers) > 0 {
		return unsure
	}
	for _, m := range q.matchers {
		if value := labels.Get(m.Label); value == foldedValue {
			worst = max(worst, q.judgeFolded(m))
		} else if !m.Matches(value) {
			return fails
		}
	}
	return worst
}

// judgeFolded tests a value that is unknown, but is not empty.
func (q *query) judgeFolded(m match.Matcher) verdict {
	switch {
	case m.Op == "=" && q.lost(m.Label, m.Value).isZero():
		return fails
	case m.Op == "=":
		return pinned
	case m.Op == "!=" && q.lost(m.Label, m.Value).isZero(), m.Op == "=~" && (m.Value == ".*" || m.Value == ".+"):
		return passes
	}
	return unsure
}

// lost returns the most weight that one value of a label has lost to foldedValue.
func (q *query) lost(label, value string) uint128 {
	at, found := findFold(q.metric.folds, label)
	if !found || value == "" || len(value) > MaxLabelValue {
		return uint128{}
	}
	return q.metric.folds[at].lost(pairOf(label, value))
}

// doubt notes a folded series that some group may lack. labels are its labels of by.
func (q *query) doubt(s *Series, labels Labels, v verdict) {
	if v != passes {
		q.unmatched = q.unmatched.plus(s.weight, v)
	}
	if s.Labels == collapsed {
		q.collapsed = s.weight
		return
	}
	if q.unplaced == nil {
		q.unplaced = map[Labels]doubted{}
		for _, m := range q.matchers {
			if m.Op == "=" {
				q.pinned = q.pinned.plus(q.lost(m.Label, m.Value))
			}
		}
	}
	q.unplaced[labels] = q.unplaced[labels].plus(s.weight, v)
	var mask []byte
	for name, value := range labels.All() {
		if value == foldedValue {
			mask = appendLabel(mask, name, value)
		}
	}
	if !slices.ContainsFunc(q.masks, func(l Labels) bool { return l.text == string(mask) }) {
		q.masks = append(q.masks, Labels{string(mask)})
	}
}

// missing returns the most weight that folding can have taken from a group.
func (q *query) missing(group Labels) uint128 {
	sum := q.collapsed
	for _, mask := range q.masks {
		most := q.unplaced[group.With(mask)].bound(q.pinned)
		for name := range mask.All() {
			most = most.least(q.lost(name, group.Get(name)))
		}
		sum = sum.plus(most)
	}
	return sum
}

func (q *query) everything() Group {
	return Group{Figures: q.metric.Figures, NodesKnown: true, metric: &q.metric.Figures}
}

func (q *query) group(labels Labels, series []*Series, missing uint128) Group {
	m := q.metric
	g := q.everything()
	g.Labels, g.missing = labels, missing
	if len(series) == max(len(m.Series), 1) {
		return g
	}
	parts := make([]*Figures, len(series))
	most := 0 // nodes
	for i, s := range series {
		parts[i], most = &s.Figures, most+s.Nodes
		if s.Folded() {
			most = m.Nodes
		}
	}
	g.Figures = sumFigures(parts, false)
	g.NodesKnown = g.Nodes == m.Nodes || g.Nodes == most && missing.isZero()
	return g
}
