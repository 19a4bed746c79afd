package render

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"peerstat/api"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/series"
)

// What each part of an answer costs, in bytes of values and of text.
const (
	counterCost  = 250
	spreadCost   = 450
	quantileCost = 140
	shareCost    = 160
	labelsCost   = 350
	tailCost     = 110
	// setCost is mostly the work of estimating a large set.
	setCost = 2000
	// seriesCost stands for the work of matching or grouping one series.
	seriesCost = 100
)

// builder renders metrics until their cost passes maxCost.
type builder struct {
	query.Query
	window bool
	cost   int
	// named are the labels of Match and By, each once.
	named  []string
	doubts doubts
	// tails are those of the whole answer's metrics, if it has groups or regions.
	tails map[summary.Key]*summary.Tail
	// filled has the filled epochs of the fleet's metrics. Groups and regions take those, so that their rates add up.
	filled map[summary.Key]int
}

func newBuilder(q query.Query, window bool) *builder {
	named := slices.Concat(q.Match.Labels(), q.By)
	slices.Sort(named)
	return &builder{Query: q, window: window, named: slices.Compact(named), tails: map[summary.Key]*summary.Tail{}, doubts: doubts{narrowed: window}}
}

func costOf(kind summary.Kind, q query.Query) int {
	if kind.Plain() == summary.Counter {
		return counterCost
	}
	if kind == summary.Set {
		return setCost
	}
	return spreadCost + tailCost*min(len(q.By), 1) + quantileCost*len(q.Quantiles) + shareCost*len(q.Limits)
}

// estimateCost is an answer's cost as far as it is known without grouping anything.
func estimateCost(r reading, q query.Query) (cost int) {
	for m := range r.Figures.Metrics() {
		cost += costOf(m.Kind, q) + len(m.Name)
		series := m.Candidates(q.Match)
		if len(q.By)+len(q.Match) > 0 {
			cost += (seriesCost + q.Match.Steps()) * series
		}
		if groups := max(series, 1); len(q.By) > 0 {
			cost += min(groups, cmp.Or(q.Top, groups)) * (costOf(m.Kind, q) + labelsCost*len(q.By))
		}
	}
	copies := 1 + len(r.Regions)
	if r.own != nil {
		copies++
	}
	return cost * copies
}

// spend adds to the cost, and reports whether to go on.
func (b *builder) spend(cost int) bool {
	b.cost += cost
	return b.cost <= maxCost
}

// expectation is the nodes that coverage is a share of.
type expectation struct {
	// nodes is the most that any epoch expected, so that a window's coverage is never above its lowest epoch's.
	nodes int
	// lowest has a window's lowest epoch for some metrics.
	lowest map[summary.Key]summary.Coverage
}

func (e expectation) shareOf(m *summary.Metric) summary.Coverage {
	if share, ok := e.lowest[m.Key]; ok {
		return share
	}
	return summary.Coverage{Whole: m.Whole(), Expected: e.nodes}
}

// within returns the expectation of some regions together, which expected least in the epoch that counted the fewest, and at most most.
// Their lowest epoch is no lower than that of any one of them. And where a metric had the fewest writers, they lacked no more than the fleet ever did.
func (e expectation) within(fleet, part series.Figures, least, most int, regions ...node.RegionFigures) expectation {
	of := expectation{nodes: most}
	if least >= most {
		return of
	}
	of.lowest = map[summary.Key]summary.Coverage{}
	for m := range part.Metrics() {
		if all, _ := fleet.Metric(m.Kind, m.Name); all != nil {
			share := e.shareOf(all)
			lacking := (share.Expected - share.Whole) * e.nodes / max(share.Expected, 1)
			bound := summary.Coverage{Whole: m.Whole(), Expected: min(max(m.Whole()+lacking, least), most)}
			var own summary.Coverage
			for _, r := range regions {
				own = own.Lower(cmp.Or(r.Lowest[m.Key], summary.Coverage{Expected: 1}))
			}
			if of.lowest[m.Key] = bound; coverage(own.Whole, own.Expected) > coverage(bound.Whole, bound.Expected) {
				of.lowest[m.Key] = own
			}
		}
	}
	return of
}

// metrics renders the figures of whom, who are some of the expected nodes.
func (b *builder) metrics(figures series.Figures, of expectation, whom summary.Head, within scope) api.Metrics {
	all := noMetrics()
	for m, s := range figures.Metrics() {
		out := all
		if m.Kind.IsLate() {
			if b.window && !b.Live || m.Nodes == 0 {
				continue
			}
			all.Late = cmp.Or(all.Late, noMetrics())
			out = all.Late
		}
		if !b.spend(costOf(m.Kind, b.Query) + len(m.Name)) {
			break
		}
		share := of.shareOf(m)
		n := nodes{reported: m.Nodes, incomplete: m.Incomplete, coverage: coverage(share.Whole, share.Expected)}
		if b.window { // The summary has the highest epoch's nodes.
			n.reported = min(m.Nodes, m.Whole()+m.Incomplete, s.Counted)
			n.intermittent = m.Whole()+m.Incomplete == 0
		}
		units := m.MixedUnits(b.Match)
		if units != nil {
			n.incomplete, n.coverage = max(n.reported, n.incomplete), 0
			b.doubts.noteUnits(m.Name, units)
		}
		if m.HasSharedSender() && !slices.Contains(b.doubts.shared, m.Name) {
			b.doubts.shared = append(b.doubts.shared, m.Name)
		}
		if b.window && s.Counted != whom.Counted {
			n.counted = s.Counted
		} else if !b.window && s.Fingerprint != whom.Fingerprint {
			n.counted, n.fingerprint = s.Counted, fingerprint(s.Fingerprint)
		}
		chosen, absent := b.choose(m, within)
		for _, label := range absent {
			b.spend(textSize(label))
		}
		if m.Kind.Plain() == summary.Counter {
			c := b.counter(m, &chosen.Total, nil, n)
			c.Groups, c.Other = groups(b, m, chosen, of.nodes, b.counter)
			c.AbsentLabels = absent
			out.Counters[m.Name] = c
			continue
		}
		if m.Kind == summary.Set {
			v := set(m, &chosen.Total, nil, n)
			v.Groups, v.Other = groups(b, m, chosen, of.nodes, set)
			v.AbsentLabels = absent
			put(&out.Sets, m.Name, v)
			continue
		}
		v := b.spread(m, &chosen.Total, nil, n)
		v.Groups, v.Other = groups(b, m, chosen, of.nodes, func(m *summary.Metric, g *summary.Group, labels map[string]string, n nodes) api.Spread {
			group := b.spread(m, g, labels, n)
			group.TailShare = tailShare(chosen.Tail, g)
			return group
		})
		if v.Tail = b.tail(chosen); within.part {
			v.TailShare = tailShare(chosen.Tail, &chosen.Total)
		}
		v.AbsentLabels = absent
		if v.Other != nil {
			v.Other.Folded = chosen.Folded
		}
		if units != nil {
			b.withholdMixed(m, &v)
		}
		if b.Sort != nil && (chosen.Folded > 0 || chosen.Total.Short()) && !m.Kind.IsLate() {
			b.doubts.folded = append(b.doubts.folded, m.Name)
		}
		if chosen.Underrated {
			b.doubts.underrated = append(b.doubts.underrated, m.Name)
		}
		spreads := [...]*map[string]api.Spread{summary.Gauge: &out.Gauges, summary.Distribution: &out.Distributions, summary.Histogram: &out.Histograms}
		put(spreads[m.Kind.Plain()], m.Name, v)
	}
	all.Dropped = dropped(figures)
	return *all
}

func noMetrics() *api.Metrics {
	return &api.Metrics{Gauges: map[string]api.Spread{}, Counters: map[string]api.Counter{}}
}

func put[M any](metrics *map[string]M, name string, m M) {
	if *metrics == nil {
		*metrics = map[string]M{}
	}
	(*metrics)[name] = m
}

// nodes says whom a metric or a group covers. The zero value says nothing.
type nodes struct {
	reported, incomplete, counted int
	coverage                      float64
	fingerprint                   string
	intermittent                  bool
}

// groups renders a selection's groups and the rest, if the query asks for groups.
func groups[M any](
	b *builder, m *summary.Metric, chosen summary.Selection, expected int, render func(*summary.Metric, *summary.Group, map[string]string, nodes) M,
) (all []M, other *M) {
	if len(b.By) == 0 || !b.spend(len(chosen.Groups)*(costOf(m.Kind, b.Query)+labelsCost*(1+len(b.By)/5))) {
		return nil, nil
	}
	all = make([]M, 0, len(chosen.Groups))
	for i := range chosen.Groups {
		g := &chosen.Groups[i]
		labels := make(map[string]string, len(b.By))
		for _, name := range b.By {
			labels[name] = g.Labels.Get(name)
			if !b.spend(textSize(name) + textSize(labels[name])) {
				return nil, nil
			}
		}
		if region := g.Labels.Get(summary.RegionLabel); region != "" {
			labels[summary.RegionLabel] = region
			b.spend(textSize(region))
		}
		var n nodes
		if g.NodesKnown && !b.window {
			// Any of the metric's incomplete nodes may be among the group's.
			n = nodes{reported: g.Nodes, coverage: coverage(max(g.Nodes-(m.Nodes-m.Whole()), 0), expected)}
		}
		all = append(all, render(m, g, labels, n))
	}
	if chosen.Other != nil && b.spend(costOf(m.Kind, b.Query)) {
		other = new(render(m, chosen.Other, nil, nodes{}))
	}
	return all, other
}

// textSize returns the most bytes that text takes as a JSON string.
func textSize(text string) int {
	size := len(text) + len(`"",`)
	for _, r := range text {
		if r < ' ' || r == '"' || r == '\\' || r == '<' || r == '>' || r == '&' || r == '\u2028' || r == '\u2029' {
			size += len(`u0000`)
		}
	}
	return size
}

func (b *builder) counter(m *summary.Metric, g *summary.Group, labels map[string]string, n nodes) api.Counter {
	out := api.Counter{
		Labels: labels, Count: n.reported, Incomplete: n.incomplete, Coverage: n.coverage, Counted: n.counted, Fingerprint: n.fingerprint,
		Intermittent: n.intermittent, FilledEpochs: b.filled[m.Key], Sum: g.Total(),
	}
	if g.Short() {
		out.SumAtMost = g.TotalAtMost()
	}
	return out
}

func set(_ *summary.Metric, g *summary.Group, labels map[string]string, n nodes) api.Set {
	e := g.Distinct()
	return api.Set{
		Labels: labels, Nodes: n.reported, Incomplete: n.incomplete, Coverage: n.coverage, Counted: n.counted, Fingerprint: n.fingerprint,
		Intermittent: n.intermittent, Distinct: e.Value, Error: e.Error, Low: e.Low, High: e.High, Short: g.Short(),
	}
}

func (b *builder) spread(m *summary.Metric, g *summary.Group, labels map[string]string, n nodes) api.Spread {
	out := api.Spread{
		Labels: labels, Nodes: n.reported, Incomplete: n.incomplete, Coverage: n.coverage, Counted: n.counted, Fingerprint: n.fingerprint,
		Intermittent: n.intermittent, FilledEpochs: b.filled[m.Key], Count: g.Count(), Sum: finite(g.Sum()), Mean: g.Mean(), Min: g.Min(), Max: g.Max(),
		Quantiles: make([]api.Quantile, len(b.Quantiles)), Shares: make([]api.Share, len(b.Limits)),
	}
	if g.Short() {
		out.CountAtMost = g.CountAtMost()
		out.SumAtMost = sumAtMost(g.Figures.Sum(), out.CountAtMost-out.Count, m.Quantile(1).High)
	}
	empty := out.Count == 0
	if empty {
		out.Min, out.Max = math.NaN(), math.NaN()
	}
	for i, q := range b.Quantiles {
		got := unknownQuantile(q)
		if !empty {
			known := g.Quantile(q)
			got.RankError, got.Low, got.High = known.RankError, known.Low, known.High
			if known.HasValue {
				got.Value = known.Value
			}
		}
		out.Quantiles[i] = got
	}
	for i, le := range b.Limits {
		out.Shares[i] = api.Share{Le: le, High: 1}
		if !empty {
			known := g.Share(le)
			out.Shares[i] = api.Share{Le: le, Share: known.Value, Low: known.Low, High: known.High}
			if low, high, inside := g.Bucket(le); inside {
				out.Shares[i].Bucket = &api.Bucket{Low: finite(low), High: finite(high)}
			}
		}
	}
	return out
}

// sumAtMost bounds a sum that may lack some readings, of which none is above highest.
func sumAtMost(sum float64, lacking uint64, highest float64) *float64 {
	const rounding = 1e-15
	more := float64(lacking) * max(highest, 0)
	return finite(sum + more + (math.Abs(sum)+more)*rounding)
}

func finite(v float64) *float64 {
	if math.IsInf(v, 0) || math.IsNaN(v) {
		return nil
	}
	return &v
}

func dropped(figures series.Figures) *api.Dropped {
	keys, more := figures.Dropped()
	if len(keys) == 0 && !more {
		return nil
	}
	out := &api.Dropped{More: more, Reason: fmt.Sprintf(
		"there are more names than fit: a node takes %d counters or gauges, %d distributions or histograms and %d sets, and a fleet %d, %d and %d; move what varies into labels",
		summary.Counter.NodeLimit(), summary.Distribution.NodeLimit(), summary.Set.NodeLimit(),
		summary.Counter.NetworkLimit(), summary.Distribution.NetworkLimit(), summary.Set.NetworkLimit())}
	lists := map[summary.Kind]*[]string{
		summary.Gauge: &out.Gauges, summary.Counter: &out.Counters, summary.Distribution: &out.Distributions, summary.Histogram: &out.Histograms,
		summary.Set: &out.Sets,
	}
	for _, key := range keys {
		if list := lists[key.Kind]; list != nil {
			*list = append(*list, key.Name)
		} else if !key.Kind.IsLate() {
			out.More = true
		}
	}
	return out
}
