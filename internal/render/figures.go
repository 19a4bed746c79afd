package render

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/recall"
	"peerstat/internal/summary"
	"peerstat/internal/total"
)

// Query says which figures a reader wants.
type Query struct {
	Quantiles []float64
	// Metrics, if any, are the only names shown, of whatever kind. An entry that is
	// not itself a name in the answer is a list of names, set apart by commas.
	Metrics []string
	// MinCoverage withholds the figures unless every metric shown has at least this coverage.
	MinCoverage  float64
	RegionCounts bool
}

func (q Query) shows(name string) bool {
	return len(q.Metrics) == 0 || slices.Contains(q.Metrics, name)
}

// names returns q.Metrics with its lists split.
func (q Query) names(s *summary.Summary) []string {
	return SplitNames(q.Metrics, func(name string) bool {
		return slices.ContainsFunc(s.Metrics, func(m summary.Metric) bool { return m.Name == name })
	})
}

// SplitNames returns the names that the entries of Query.Metrics stand for, given which names an answer has.
func SplitNames(entries []string, has func(name string) bool) []string {
	var names []string
	for _, entry := range entries {
		if has(entry) {
			names = append(names, entry)
		} else {
			names = append(names, strings.Fields(strings.ReplaceAll(entry, ",", " "))...)
		}
	}
	return names
}

// head returns what every answer has, figures or not.
func head(a agent.Answer) api.Answer {
	return api.Answer{
		Status: api.AnswerStatus(a.Status.String()), Epoch: a.Epoch, Reason: a.Reason,
		Final: a.Final, EpochSeconds: a.Length.Seconds(),
	}
}

func refused(a agent.Answer, reason string) api.Answer {
	out := head(a)
	out.Status, out.Reason = api.NotConverged, reason
	return out
}

// figures renders an answer, all but its age.
func figures(a agent.Answer, q Query) api.Answer {
	out := head(a)
	if a.Total == nil {
		return out
	}
	out.Counted, out.Expected, out.WaitSeconds = a.Total.Counted, a.Expected, seconds(a.Wait)
	out.Fingerprint = fmt.Sprintf("%016x", a.Total.Fingerprint)
	whole := a.Total.Summary()
	q.Metrics = q.names(whole)
	out.Metrics = metrics(whole, a.Expected, q)
	if reason := shortfall(out, q); reason != "" {
		return refused(a, reason)
	}
	if q.RegionCounts {
		out.RegionCounts = map[string]int{}
	}
	for _, r := range a.Total.Regions() {
		out.Restarting += r.Idle
		if r.Counted == 0 && r.Expected > 0 {
			out.MissingRegions = append(out.MissingRegions, region(r))
		} else if r.Counted < r.Expected {
			out.ShortRegions = append(out.ShortRegions, region(r))
		}
		if q.RegionCounts && r.Counted > 0 {
			out.RegionCounts[r.Name] = r.Counted
		}
	}
	return out
}

func region(r total.Region) api.Region {
	return api.Region{Name: r.Name, Counted: r.Counted, Expected: r.Expected}
}

// shortfall says why an answer is below the query's least coverage, or returns "".
func shortfall(a api.Answer, q Query) string {
	if q.MinCoverage == 0 {
		return ""
	}
	reporters := map[string]int{} // by name, the fewest over its kinds
	note := func(name string, nodes int) {
		if n, ok := reporters[name]; !ok || nodes < n {
			reporters[name] = nodes
		}
	}
	for name, m := range a.Gauges {
		note(name, m.Nodes)
	}
	for name, m := range a.Counters {
		note(name, m.Count)
	}
	for name, m := range a.Distributions {
		note(name, m.Nodes)
	}
	names := q.Metrics
	if len(names) == 0 {
		names = slices.Sorted(maps.Keys(reporters))
	}
	if len(names) == 0 {
		return fmt.Sprintf("coverage is below min_coverage=%g: no node reported any metric", q.MinCoverage)
	}
	for _, name := range names {
		if c := coverage(reporters[name], a.Expected); c < q.MinCoverage {
			return fmt.Sprintf("coverage is below min_coverage=%g: %q comes from %d of %d expected nodes", q.MinCoverage, name, reporters[name], a.Expected)
		}
	}
	return ""
}

func coverage(nodes, expected int) float64 { return float64(nodes) / float64(max(expected, nodes, 1)) }

func metrics(s *summary.Summary, expected int, q Query) api.Metrics {
	out := api.Metrics{Gauges: map[string]api.Spread{}, Counters: map[string]api.Counter{}, Distributions: map[string]api.Spread{}}
	for i := range s.Metrics {
		m := &s.Metrics[i]
		if !q.shows(m.Name) {
			continue
		}
		switch m.Kind {
		case summary.Gauge:
			out.Gauges[m.Name] = spread(m, expected, q.Quantiles)
		case summary.Counter:
			out.Counters[m.Name] = api.Counter{Count: m.Nodes, Coverage: coverage(m.Nodes, expected), Sum: m.Total()}
		case summary.Distribution:
			out.Distributions[m.Name] = spread(m, expected, q.Quantiles)
		}
	}
	if len(s.Dropped) > 0 || s.MoreDropped {
		out.Dropped = dropped(s)
	}
	return out
}

func spread(m *summary.Metric, expected int, quantiles []float64) api.Spread {
	out := api.Spread{
		Count: m.Count(), Nodes: m.Nodes, Coverage: coverage(m.Nodes, expected),
		Mean: m.Mean(), Min: m.Min(), Max: m.Max(), Quantiles: make([]api.Quantile, len(quantiles)),
	}
	if sum := m.Sum(); !math.IsInf(sum, 0) {
		out.Sum = &sum
	}
	for i, q := range quantiles {
		got := m.Quantile(q)
		out.Quantiles[i] = api.Quantile{Q: q, Value: got.Value, RankError: got.RankError, Low: got.Low, High: got.High}
	}
	return out
}

func dropped(s *summary.Summary) *api.Dropped {
	out := &api.Dropped{More: s.MoreDropped, Reason: fmt.Sprintf(
		"the nodes reported more than a network carries, which is %d gauges, %d counters and %d distributions: report fewer names",
		summary.Gauge.NetworkLimit(), summary.Counter.NetworkLimit(), summary.Distribution.NetworkLimit())}
	for _, key := range s.Dropped {
		switch key.Kind {
		case summary.Gauge:
			out.Gauges = append(out.Gauges, key.Name)
		case summary.Counter:
			out.Counters = append(out.Counters, key.Name)
		case summary.Distribution:
			out.Distributions = append(out.Distributions, key.Name)
		default:
			out.More = true
		}
	}
	return out
}

// addRegions adds to an answer the breakdown of the total from which it was rendered.
func addRegions(out *api.Answer, b recall.Breakdown, q Query) {
	q.Metrics = q.names(b.Total.Summary())
	parts := map[string]*summary.Summary{}
	for _, part := range b.Regions {
		parts[part.Name] = part.Summary
	}
	for _, r := range b.Total.Regions() {
		part := cmp.Or(parts[r.Name], new(summary.Summary))
		share := api.RegionAnswer{Region: region(r), Metrics: metrics(part, r.Expected, q)}
		// A metric that the fleet's merge dropped has no figure to add up to.
		keepThoseOf(share.Gauges, out.Gauges)
		keepThoseOf(share.Counters, out.Counters)
		keepThoseOf(share.Distributions, out.Distributions)
		for name, gauge := range share.Gauges {
			for _, top := range part.Metric(summary.Gauge, name).Top {
				gauge.Top = append(gauge.Top, api.NodeReading{Name: top.Node, Region: r.Name, Value: top.Value})
			}
			share.Gauges[name] = gauge
			whole := out.Gauges[name]
			whole.Top = highest(slices.Concat(whole.Top, gauge.Top))
			out.Gauges[name] = whole
		}
		out.Regions = append(out.Regions, share)
	}
}

func keepThoseOf[V any](part, whole map[string]V) {
	maps.DeleteFunc(part, func(name string, _ V) bool {
		_, ok := whole[name]
		return !ok
	})
}

func highest(nodes []api.NodeReading) []api.NodeReading {
	slices.SortStableFunc(nodes, func(a, b api.NodeReading) int { return cmp.Compare(b.Value, a.Value) })
	return nodes[:min(len(nodes), summary.TopNodes)]
}
