package summary

import "slices"

// fuller is larger for two views of the same readings, each of which may lack some. It takes each series from the view that has
// more of it, and a set's members from both. It never adds them: a write that only an answer has may have come again as a dated one.
func fuller(a, b *Summary) (*Summary, map[Key]int) {
	s, from := larger(a, b)
	if a == nil || b == nil {
		return s, from
	}
	how, grown := plan{fleet: true, window: true}, false
	for i := range s.Metrics {
		m := &s.Metrics[i]
		if other := [...]*Summary{b, a}[from[m.Key]].Metric(m.Kind, m.Name); other != nil && m.fill(other, how) {
			grown = true
		}
	}
	if grown {
		s.fold(how.series, how)
		s.recordAbsences(s.shed(how), []*Summary{s.withoutDropped()}, how)
	}
	return s, from
}

// labelledAlike reports whether any one reading must be under the same labels in both views. Folding gives up values of labels, and
// coarsening their names, each in one view or epoch and not in another. Neither has happened if all series have values for the same names.
func labelledAlike(a, b []Series) bool {
	var first []string
	for i, s := range slices.Concat(a, b) {
		var names []string
		for name := range s.Labels.All() {
			names = append(names, name)
		}
		if i == 0 {
			first = names
		}
		if s.Folded() || !slices.Equal(names, first) {
			return false
		}
	}
	return true
}

// fill gives a metric what another view has more of, and reports whether there is any. It does nothing unless they are labelledAlike.
func (m *Metric) fill(other *Metric, how plan) bool {
	var taken []Series
	own, rest := m.allSeries(), m.allSeries()
	for _, theirs := range other.allSeries() {
		for len(rest) > 0 && compareSeries(&rest[0], &theirs) < 0 {
			rest = rest[1:]
		}
		var ours Figures
		if len(rest) > 0 && rest[0].Labels == theirs.Labels {
			ours = rest[0].Figures
		}
		if more := theirs.weight.compare(ours.weight); m.Kind == Set && more != 0 {
			taken = append(taken, Series{theirs.Labels, unionOf(ours, theirs.Figures)})
		} else if more > 0 {
			taken = append(taken, theirs)
		}
	}
	if taken == nil || !labelledAlike(own, other.allSeries()) {
		return false
	}
	was, gained := *m, new(Metric)
	gained.Key, m.Nodes = m.Key, max(m.Nodes, other.Nodes)
	gained.setSeries(taken, other.Nodes)
	all := slices.Concat(taken, own)
	slices.SortStableFunc(all, func(a, b Series) int { return compareSeries(&a, &b) })
	all = slices.CompactFunc(all, func(a, b Series) bool { return a.Labels == b.Labels })
	if m.setSeries(all, m.Nodes); was.Series == nil && other.Series == nil {
		m.Series, m.Figures = nil, all[0].Figures
	}
	if m.ranking = how.sumRankings([]*Metric{&was, gained}); m.ranking != nil { // That has allowed for the replaced series too.
		m.ranking.rest = m.ranking.rest.capped(m.weight.lo)
		for i := range m.ranking.nodes {
			n := &m.ranking.nodes[i]
			n.lost = min(n.lost, m.weight.lo-n.weight.lo)
		}
	}
	return true
}

// unionOf returns the members of two sets, which were written as often as those of the heavier.
func unionOf(a, b Figures) Figures {
	union := sumFigures([]*Figures{&a, &b}, false)
	union.weight = uint128{lo: max(a.weight.lo, b.weight.lo)}
	union.digest = &setDigest{written: union.weight.lo, sketch: union.unpacked().(*setDigest).sketch}
	return union
}
