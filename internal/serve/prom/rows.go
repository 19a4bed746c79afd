package prom

import (
	"iter"
	"maps"
	"math/big"
	"slices"
	"strings"

	"peerstat/api"
	"peerstat/internal/figures/query"
)

const (
	gaugeKind     = "gauge"
	counterKind   = "counter"
	histogramKind = "histogram"
	setKind       = "set"
	// otherGroup marks what is in none of a metric's groups.
	otherGroup labels = "," + GroupLabel + `="other"`
)

// A row is the figures of one metric or group. It has a counter, a spread or a set.
type row struct {
	name, kind string
	// metric has the name and the kind. region is set under by=region, and group under any other by.
	metric, region, group labels
	// rank is a group's place, from 0 for the first. The other group has the last.
	rank    int
	counter *api.Counter
	spread  *api.Spread
	set     *api.Set
}

func metricLabels(name, kind string) labels { return label("metric", name) + label("kind", kind) }

// key is that of the row's sums.
func (r row) key() seriesKey { return seriesKey{sums, r.name, r.kind, r.region + r.group} }

func (r row) otherKey() seriesKey {
	r.group = otherGroup
	return r.key()
}

// facts are what rows of every kind have.
type facts struct {
	labels                      map[string]string
	incomplete, counted, groups int
	coverage                    float64
	absentLabels                []string
}

func (r row) facts() facts {
	if c := r.counter; c != nil {
		return facts{c.Labels, c.Incomplete, c.Counted, len(c.Groups), c.Coverage, c.AbsentLabels}
	}
	if s := r.set; s != nil {
		return facts{s.Labels, s.Incomplete, s.Counted, len(s.Groups), s.Coverage, s.AbsentLabels}
	}
	s := r.spread
	return facts{s.Labels, s.Incomplete, s.Counted, len(s.Groups), s.Coverage, s.AbsentLabels}
}

// groupAt returns one of a metric's groups, without its labels.
func (r row) groupAt(rank int) row {
	switch r.rank = rank; {
	case r.counter != nil:
		r.counter = &r.counter.Groups[rank]
	case r.set != nil:
		r.set = &r.set.Groups[rank]
	default:
		r.spread = &r.spread.Groups[rank]
	}
	return r
}

// other returns a metric's other group, and whether it has one.
func (r row) other() (row, bool) {
	switch r.group = otherGroup; {
	case r.counter != nil:
		r.counter = r.counter.Other
	case r.set != nil:
		r.set = r.set.Other
	default:
		r.spread = r.spread.Other
	}
	return r, r.counter != nil || r.spread != nil || r.set != nil
}

func (r row) incomplete() int { return r.facts().incomplete }

// isShort reports whether folding may have taken some of a spread's values.
func (r row) isShort() bool { return r.spread.CountAtMost > r.spread.Count }

// quantileLabels adds what the quantiles are over.
func (r row) quantileLabels() labels {
	return r.metric + r.over() + r.region + r.group
}

func (r row) over() labels {
	if r.kind == gaugeKind {
		return `,over="nodes"`
	}
	return `,over="observations"`
}

// metricRows yields each metric of a whole, or under by=region each region's share of it.
func metricRows(a api.Answer, q query.Query) iter.Seq[row] {
	return func(yield func(row) bool) {
		parts := a.Regions
		if !q.ByRegion {
			parts = []api.RegionAnswer{{Metrics: a.Metrics}}
		}
		for _, part := range parts {
			var region labels
			if q.ByRegion {
				region = label("region", part.Name)
			}
			for _, of := range []struct {
				kind    string
				spreads map[string]api.Spread
			}{{gaugeKind, part.Gauges}, {"distribution", part.Distributions}, {histogramKind, part.Histograms}} {
				for _, name := range slices.Sorted(maps.Keys(of.spreads)) {
					if !yield(row{name: name, kind: of.kind, metric: metricLabels(name, of.kind), region: region, spread: new(of.spreads[name])}) {
						return
					}
				}
			}
			for _, name := range slices.Sorted(maps.Keys(part.Sets)) {
				if !yield(row{name: name, kind: setKind, metric: metricLabels(name, setKind), region: region, set: new(part.Sets[name])}) {
					return
				}
			}
			for _, name := range slices.Sorted(maps.Keys(part.Counters)) {
				if !yield(row{name: name, kind: counterKind, metric: metricLabels(name, counterKind), region: region, counter: new(part.Counters[name])}) {
					return
				}
			}
		}
	}
}

// groupRows is metricRows with each metric that has groups replaced by them. The rows
// add up to the metrics, so that PromQL's sum counts nothing twice.
func groupRows(a api.Answer, q query.Query) iter.Seq[row] {
	names := LabelNames(q.By)
	return func(yield func(row) bool) {
		for metric := range metricRows(a, q) {
			groups := metric.facts().groups
			for rank := range groups {
				r := metric.groupAt(rank)
				r.group = groupLabels(q.By, names, r.facts().labels)
				if !yield(r) {
					return
				}
			}
			other, hasOther := metric.other()
			other.rank = groups
			switch {
			case hasOther:
				if !yield(other) {
					return
				}
			case groups == 0 && !yield(metric):
				return
			}
		}
	}
}

// groupLabels gives the values of the labels in by under their names on the page.
func groupLabels(by, names []string, values map[string]string) labels {
	var room [256]byte
	group := room[:0]
	for i, name := range by {
		if value := values[name]; value != "" {
			group = appendLabel(group, names[i], value)
		}
	}
	return labels(group)
}

var ownLabels = []string{"metric", "kind", "q", "over", "le", "region", GroupLabel, "bucket_low", "bucket_high"}

// IsOwnLabel reports whether the page uses a label's name itself.
func IsOwnLabel(name string) bool { return slices.Contains(ownLabels, name) }

// LabelNames returns names that every Prometheus takes, that differ, and that the page does not use itself.
func LabelNames(by []string) []string {
	taken := slices.Clone(ownLabels)
	own := len(taken)
	for _, name := range by {
		name = strings.Map(func(r rune) rune {
			if 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' {
				return r
			}
			return '_'
		}, name)
		for name[0] <= '9' || strings.HasPrefix(name, "__") || slices.Contains(taken, name) {
			name = "exported_" + name
		}
		taken = append(taken, name)
	}
	return taken[own:]
}

func toFloat(n *big.Int) float64 {
	v, _ := n.Float64()
	return v
}
