package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"peerstat/lab/scenario"
)

// exactCounters and exactDistributions are how many series of one metric a fleet keeps without folding any.
const exactCounters, exactDistributions = 250_000, 20_000

// seriesTruth is what was written to labelled series in one epoch.
type seriesTruth struct {
	*epochCheck
	catalogue *scenario.Catalogue
	// written is by metric. A distribution's is sorted by value.
	written [][]written
	// reporters are the processes that wrote to each metric.
	reporters []set
	// sizes has how many series each metric may have.
	sizes []int
	// covered holds the processes that each checked metric covers, or nil if they could not be worked out.
	covered map[*Metric]set
}

// written is an observation, or what was added to a counter.
type written struct {
	process, series int32
	value           float64
}

func (e *epochCheck) gatherSeries() *seriesTruth {
	c := e.s.Labelled
	t := &seriesTruth{
		epochCheck: e, catalogue: c, written: make([][]written, len(c.Metrics)),
		covered: map[*Metric]set{}, sizes: make([]int, len(c.Metrics)),
	}
	for range c.Metrics {
		t.reporters = append(t.reporters, newSet(len(e.marks)))
	}
	for _, series := range c.Series {
		t.sizes[series.Metric]++
	}
	for i, p := range e.rec.Processes {
		if !e.confirmed(i) {
			continue
		}
		for _, sample := range e.s.Samples(p.Node, e.epoch) {
			m, values := c.Series[sample.Series].Metric, sample.Observations
			t.reporters[m].add(i)
			if values == nil {
				values = []float64{float64(sample.Amount)}
			}
			for _, v := range values {
				t.written[m] = append(t.written[m], written{int32(i), int32(sample.Series), v})
			}
		}
	}
	for m, all := range t.written {
		if c.Metrics[m].Distribution {
			slices.SortFunc(all, func(a, b written) int { return cmp.Compare(a.value, b.value) })
		}
	}
	return t
}

// lacks names a metric or a process that a read should have to cover the given processes, if any.
func (t *seriesTruth) lacks(r *Read, processes set) string {
	if r.Failure != "" {
		return "figures: " + r.Failure
	}
	for index, metric := range t.catalogue.Metrics {
		at := slices.IndexFunc(r.Metrics, func(m *Metric) bool { return m.Name == metric.Name })
		switch {
		case at < 0 && processes.without(t.reporters[index]).size() < processes.size():
			return metric.Name
		case at < 0:
		case t.covered[r.Metrics[at]] == nil:
			return "a known set of nodes for " + metric.Name
		case processes.firstOutside(t.covered[r.Metrics[at]]) >= 0:
			return fmt.Sprintf("%s in %s", t.name(processes.firstOutside(t.covered[r.Metrics[at]])), metric.Name)
		}
	}
	return ""
}

// check compares a metric with the truth for the processes that it covers.
func (t *seriesTruth) check(m *Metric) {
	if _, done := t.covered[m]; done {
		return
	}
	members := t.membersOf(m.Name, Cover{m.Counted, m.Fingerprint})
	t.covered[m] = members
	t.report.Series += len(m.Groups)
	index := slices.IndexFunc(t.catalogue.Metrics, func(metric scenario.Metric) bool { return metric.Name == m.Name })
	switch {
	case index < 0:
		t.fail(ExactlyOnce, "nobody wrote %.24s", m.Name)
		return
	case members == nil:
		return
	}

	whole, groups := t.split(index, m.By, members)
	distribution := t.catalogue.Metrics[index].Distribution
	t.checkGroup(m.Name, m.Total, whole, distribution, false)
	// Folding takes values of the label that has the most, so groups by the others stay exact.
	exact := exactCounters
	if distribution {
		exact = exactDistributions
	}
	if len(t.s.Regions) > 1 { // A region with under an eighth of the nodes may keep only a fifth.
		exact /= 5
	}
	mayFold := t.sizes[index] > exact && slices.Contains(m.By, t.catalogue.Labels[0])
	if m.Tail != nil {
		t.checkTail(m.Name, *m.Tail, m.Groups, groups)
	}
	var sum uint64
	for _, g := range m.Groups {
		name := m.Name + "{" + g.Key + "}"
		if want, exists := groups[g.Key]; exists {
			t.checkGroup(name, g, *want, distribution, mayFold)
		} else {
			t.fail(ExactlyOnce, "%s is listed twice, or no counted node wrote it", name)
		}
		delete(groups, g.Key)
		sum += g.Amount
	}
	if m.Other != nil {
		sum += m.Other.Amount
		if m.Other.Amount > 0 && !mayFold {
			t.fail(Folding, "%s by %v has %d in other, though nothing needs to fold", m.Name, m.By, m.Other.Amount)
		}
	}
	if sum != m.Total.Amount {
		t.fail(ExactlyOnce, "the groups of %s by %v add up to %d, not %d", m.Name, m.By, sum, m.Total.Amount)
	}
}

// split returns what the members wrote to a metric, in all and by group.
func (t *seriesTruth) split(metric int, by []string, members set) (whole sample, groups map[string]*sample) {
	groups = map[string]*sample{}
	groupOf := make([]*sample, len(t.catalogue.Series))
	for _, w := range t.written[metric] {
		if !members.has(int(w.process)) {
			continue
		}
		if groupOf[w.series] == nil {
			key := GroupKey(by, func(label string) string { return t.catalogue.Series[w.series].Labels[label] })
			if groups[key] == nil {
				groups[key] = &sample{}
			}
			groupOf[w.series] = groups[key]
		}
		whole.add(w.value)
		groupOf[w.series].add(w.value)
	}
	return whole, groups
}

// amount is a counter's total, or a distribution's count.
func (s sample) amount(distribution bool) uint64 {
	if distribution {
		return uint64(len(s.sorted))
	}
	return uint64(s.total())
}

func (t *seriesTruth) checkGroup(name string, got Group, want sample, distribution, mayFold bool) {
	amount := want.amount(distribution)
	switch exact := got.AtMost == got.Amount; {
	case distribution != (got.Spread != nil):
		t.fail(ExactlyOnce, "%s is of the wrong kind", name)
	case exact && got.Amount != amount:
		t.fail(ExactlyOnce, "%s is %d, not %d", name, got.Amount, amount)
	case exact && distribution:
		t.checkGauge(name, *got.Spread, want)
	case exact:
	case !mayFold:
		t.fail(Folding, "%s is from %d to %d, though nothing needs to fold", name, got.Amount, got.AtMost)
	case amount < got.Amount || amount > got.AtMost:
		t.fail(Folding, "%s is said to be from %d to %d, and is %d", name, got.Amount, got.AtMost, amount)
	case distribution:
		t.checkBounded(name, got.Spread.Quantiles, want)
	}
}

// checkBounded tests quantiles that may have only a bracket.
func (e *epochCheck) checkBounded(name string, quantiles []Quantile, want sample) {
	for _, q := range quantiles {
		if math.IsNaN(q.Value) {
			e.checkBracket(name, q, want)
		} else {
			e.checkQuantile(name, q, want)
		}
	}
}
