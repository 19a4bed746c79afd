package render

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/series"
)

// matchLimit is how long an answer's patterns may run. Other readers wait meanwhile.
const matchLimit = 2 * time.Second

var errSlowMatch = fmt.Errorf("%w: match takes over %v, so simplify its patterns, or name fewer metrics", query.ErrTooLarge, matchLimit)

// fromNoNode is why figures that count no node are not given. Their zeros would pass for readings.
const fromNoNode = "the labelled metrics of that epoch were collected from no node"

// head returns what every answer has, figures or not.
func head(a agent.Answer) api.Answer {
	return api.Answer{
		Status: api.AnswerStatus(a.Status.String()), Epoch: a.Epoch, Reason: a.Reason,
		Final: a.Final, AgeSeconds: seconds(a.Age), EpochSeconds: a.Length.Seconds(),
	}
}

func refused(a agent.Answer, reason string) api.Answer {
	out := head(a)
	out.Status, out.Reason = api.NotConverged, reason
	return out
}

// counts returns an answer with all that it says of nodes, and no metrics.
func counts(a agent.Answer, regionCounts bool) api.Answer {
	out := head(a)
	if a.Total == nil {
		return out
	}
	out.Counted, out.Expected, out.WaitSeconds = a.Total.Counted, a.Expected, seconds(a.Wait)
	out.UnreachedSeeds, out.Doubt = a.UnreachedSeeds, a.Doubt
	out.Departed, out.Replaced, out.DepartedRegions = a.Departed+a.Replaced, a.Replaced, a.DepartedRegions
	out.Feeding, out.Incomplete, out.Fingerprint = new(a.Total.Feeding), a.Total.Incomplete, fingerprint(a.Total.Fingerprint)
	rows := a.Total.Regions()
	for _, r := range rows {
		out.Restarting += r.Idle
	}
	setRegions(&out, rows, a.Total.Others, regionCounts)
	return out
}

// setRegions has an answer name the regions that lack nodes.
func setRegions(out *api.Answer, rows []total.Region, others total.Others, regionCounts bool) {
	out.MissingRegions, out.ShortRegions, out.UnlistedRegions = nil, nil, nil
	if rest := total.RowIn(rows, total.Rest); rest.Expected > 0 {
		out.UnlistedRegions = &api.UnlistedRegions{
			Counted: rest.Counted, Expected: rest.Expected, Regions: others.Regions, Missing: others.Missing, Short: others.Short,
		}
	}
	if regionCounts {
		out.RegionCounts = map[string]int{}
	}
	for _, r := range total.WithoutRest(rows) {
		if r.Counted == 0 && r.Expected > 0 {
			out.MissingRegions = append(out.MissingRegions, region(r))
		} else if r.Counted < r.Expected {
			out.ShortRegions = append(out.ShortRegions, region(r))
		}
		if regionCounts && r.Counted > 0 {
			out.RegionCounts[r.Name] = r.Counted
		}
	}
}

func fingerprint(f uint64) string { return fmt.Sprintf("%016x", f) }

func region(r total.Region) api.Region {
	return api.Region{Name: r.Name, Counted: r.Counted, Expected: r.Expected}
}

// build renders an answer that has a total, and returns its cost.
func build(ctx context.Context, r reading, q query.Query) (api.Answer, int, error) {
	// A window may have writes of epochs that count no node, and is then partial.
	if fewestCounted(r.Figures) == 0 && (r.Window == nil || r.Window.Counted > 0) {
		return refused(r.Answer, fromNoNode), 0, nil
	}
	out := counts(r.Answer, q.RegionCounts)
	out.RegionsError = r.regionsError
	of, filled := expectation{nodes: out.Expected}, filledEpochs(r)
	if r.Window != nil {
		addWindow(&out, r.Result)
		setRegions(&out, r.Window.Regions, r.Window.Others, q.RegionCounts)
		of = expectation{max(out.Expected, r.Window.MostExpected), r.Window.Lowest}
	}
	if len(q.Regions) > 0 && q.HeldOnly { // A node holds the regions' counts, and none of their metrics.
		if r.Total.IsAbridged() {
			return refused(r.Answer, "this node holds the counts of only some regions: leave out held_only"), 0, nil
		}
		if reason := narrowCounts(&out, r.Total.Listed(), q); reason != "" {
			return refused(r.Answer, reason), 0, nil
		}
		if reason := hazard(out, q); reason != "" {
			return refused(r.Answer, reason), 0, nil
		}
		return out, 0, nil
	}
	if len(q.Regions) > 0 {
		if reason := narrow(&r, &out, q); reason != "" {
			return refused(r.Answer, reason), 0, nil
		}
		of = expectation{}
		for _, region := range r.Regions {
			of.nodes += max(region.Expected, region.MostExpected)
		}
	}
	figures := selected(r.Figures, q)
	if q.Match.Steps() > 0 {
		var cancel context.CancelFunc
		ctx, q.Match, cancel = limitPatterns(ctx, q.Match)
		defer cancel()
	}
	out.LabelledCounted = labelledCounted(figures, r.Window)
	if !total.NearlyAll(fewestCounted(figures), out.Expected) {
		out.Status = api.Partial
	}
	if reason := cmp.Or(hazard(out, q), shortfall(out, figures, of, q)); reason != "" {
		return refused(r.Answer, reason), 0, nil
	}
	b := newBuilder(q, r.Window != nil)
	b.filled = filled
	out.Metrics = b.metrics(figures, of, figures.Summaries[0].Head, scope{regions: r.Regions})
	out.Warnings = b.doubts.warnings(q.Match.Labels())
	b.named = nil // a node or a region may well lack a label that the fleet has
	if r.own != nil {
		own := series.Figures{Summaries: []*summary.Summary{r.own}, Selected: figures.Selected}
		out.Own = new(b.metrics(own, expectation{nodes: 1}, r.own.Head, scope{own: true}))
	}
	if q.ByRegion {
		for _, part := range b.inOrder(r.Regions, figures) {
			part.Figures.Selected = figures.Selected
			b.addRegion(&out, part)
		}
	}
	if q.Match.Steps() > 0 && ctx.Err() != nil {
		return api.Answer{}, 0, context.Cause(ctx)
	}
	if b.cost > maxCost {
		return api.Answer{}, 0, fmt.Errorf("%w: it would take over %d MiB to make, so ask for less with metric, match, top, or fewer values of by, q and le",
			query.ErrTooLarge, maxCost>>20)
	}
	return out, b.cost, nil
}

// fewestCounted returns the fewest nodes that the headline or any of the series shards counts.
func fewestCounted(figures series.Figures) int {
	return slices.MinFunc(figures.Summaries, func(a, b *summary.Summary) int { return a.Counted - b.Counted }).Counted
}

// labelledCounted returns the fewest nodes of any series shard that covers others than the headline, or 0 if none does.
func labelledCounted(figures series.Figures, window *node.Window) (fewest int) {
	whom, differ := figures.Summaries[0], window != nil && window.SeriesShardsDiffer
	for _, s := range figures.Summaries[1:] {
		if differ || s.Counted != whom.Counted || window == nil && s.Fingerprint != whom.Fingerprint {
			fewest = min(cmp.Or(fewest, s.Counted), s.Counted)
		}
	}
	if differ { // A window that was joined from parts may have all its metrics in one summary.
		return cmp.Or(fewest, whom.Counted)
	}
	return fewest
}

// selected narrows figures to the names that q stands for.
func selected(figures series.Figures, q query.Query) series.Figures {
	figures.Selected = q.Names(func(name string) bool {
		return slices.ContainsFunc(figures.Summaries, func(s *summary.Summary) bool {
			return slices.ContainsFunc(s.Metrics, func(m summary.Metric) bool { return m.Name == name })
		})
	})
	if len(figures.Selected) == 0 {
		figures.Selected = q.Metrics // only commas, which must not select everything
	}
	return figures
}

func filledEpochs(r reading) map[summary.Key]int {
	if r.Window == nil {
		return nil
	}
	filled := map[summary.Key]int{}
	for m := range r.Figures.Metrics() {
		if m.Filled() > 0 {
			filled[m.Key] = m.Filled()
		}
	}
	return filled
}

func addWindow(out *api.Answer, r agent.Result) {
	w, over := r.Window, r.Figures.Summaries[0]
	out.Window = &api.Window{FirstEpoch: w.FirstEpoch, Epochs: w.Epochs, MissingEpochs: w.MissingEpochs, Owed: w.Owed, WrittenOff: w.WrittenOff, Amended: w.Amended, Unsettled: w.Unsettled}
	out.Window.CountersOnly = w.CountersOnly
	if w.Debts != nil {
		waiting := &api.Waiting{Count: max(w.Debts.Count(), len(w.WaitingFor)), Nodes: []api.Awaited{}}
		for _, id := range w.WaitingFor[:min(len(w.WaitingFor), node.MaxNamed)] {
			waiting.Nodes = append(waiting.Nodes, api.Awaited(id))
		}
		out.Window.WaitingFor = waiting
	}
	out.Counted, out.Expected, out.Fingerprint, out.WaitSeconds = w.Counted, w.Expected, "", 0
	out.Feeding, out.Incomplete = new(over.Feeding), over.Incomplete
	if w.Partial || w.MissingEpochs > 0 {
		out.Status = api.Partial
	}
}

// hazard says why a safe read may not have an answer, or returns "".
func hazard(a api.Answer, q query.Query) string {
	switch {
	case !q.Safe:
		return ""
	case a.Window != nil && a.Window.MissingEpochs > 0:
		return fmt.Sprintf("the read is safe, and the window lacks %d of its %d epochs", a.Window.MissingEpochs, a.Window.Epochs)
	case a.Status != api.Converged:
		return fmt.Sprintf("the read is safe, and the answer is partial: it covers %d of the %d nodes that are expected", a.Covered(), a.Expected)
	case a.Window != nil && a.Window.Unsettled != "":
		return "the read is safe, and the window is unsettled: " + a.Window.Unsettled
	}
	return ""
}

// shortfall says why an answer is below the query's least coverage, or returns "".
func shortfall(a api.Answer, figures series.Figures, expected expectation, q query.Query) string {
	if q.MinCoverage == 0 {
		return ""
	}
	of := "expected"
	if q.OfCounted {
		expected, of = expectation{nodes: a.Counted}, "counted"
	}
	lowest := map[string]summary.Coverage{} // by name, over its kinds
	for m := range figures.Metrics() {
		if m.Kind.IsLate() {
			continue
		}
		share := expected.shareOf(m)
		if m.MixedUnits(q.Match) != nil {
			share.Whole = 0
		}
		if other, ok := lowest[m.Name]; !ok || coverage(share.Whole, share.Expected) < coverage(other.Whole, other.Expected) {
			lowest[m.Name] = share
		}
	}
	names := figures.Selected
	if len(names) == 0 {
		names = slices.Sorted(maps.Keys(lowest))
	}
	below := fmt.Sprintf("coverage is below min_coverage=%g", q.MinCoverage)
	settled := fmt.Sprintf("gossip has settled, with %d of %d nodes counted", a.Counted, a.Expected)
	if len(names) == 0 {
		return fmt.Sprintf("%s: no node reported any metric; %s", below, settled)
	}
	for _, name := range names {
		share := cmp.Or(lowest[name], summary.Coverage{Expected: expected.nodes})
		if coverage(share.Whole, share.Expected) >= q.MinCoverage {
			continue
		}
		if coverage(share.Whole, a.Counted) >= q.MinCoverage {
			settled += ": to judge only those, add coverage_of=counted"
		}
		return fmt.Sprintf("%s: %.160q comes whole from %d of %d %s nodes; %s", below, name, share.Whole, share.Expected, of, settled)
	}
	return ""
}

func coverage(nodes, of int) float64 { return float64(nodes) / float64(max(of, nodes, 1)) }

// addRegion adds one region's share to an answer.
func (b *builder) addRegion(out *api.Answer, r node.RegionFigures) {
	figures := r.Figures
	var whom summary.Head
	if len(figures.Summaries) > 0 {
		whom = figures.Summaries[0].Head
	}
	of, within := expectation{nodes: max(r.Expected, r.MostExpected)}, scope{regions: []node.RegionFigures{r}, part: true}
	share := api.RegionAnswer{Region: region(r.Region), Metrics: b.metrics(figures, of, whom, within)}
	// A metric that the fleet's merge dropped has no figure to add up to.
	keepThoseOf(share.Gauges, out.Gauges)
	keepThoseOf(share.Counters, out.Counters)
	keepThoseOf(share.Distributions, out.Distributions)
	keepThoseOf(share.Histograms, out.Histograms)
	keepThoseOf(share.Sets, out.Sets)
	out.Regions = append(out.Regions, share)
	if len(b.Match) > 0 || b.window {
		return // the highest readings are of all series, in one epoch
	}
	for name, gauge := range share.Gauges {
		m, _ := figures.Metric(summary.Gauge, name)
		for _, top := range m.Top() {
			gauge.Top = append(gauge.Top, api.NodeReading{Name: top.Node, Region: r.Name, Value: top.Value})
		}
		share.Gauges[name] = gauge
		whole := out.Gauges[name]
		whole.Top = highest(slices.Concat(whole.Top, gauge.Top))
		out.Gauges[name] = whole
	}
}

// inOrder returns the regions by name, or if the query is sorted by the first of the fleet's metrics that has quantiles.
func (b *builder) inOrder(regions []node.RegionFigures, fleet series.Figures) []node.RegionFigures {
	if !b.Sorted() {
		return regions
	}
	for first := range fleet.Metrics() {
		if !first.Kind.HasQuantiles() {
			continue
		}
		heights := map[string]summary.Height{}
		for _, r := range regions {
			m, _ := r.Figures.Metric(first.Kind, first.Name)
			chosen := cmp.Or(m, new(summary.Metric)).Query(nil, b.Match, 0)
			if b.Sort != nil {
				heights[r.Name] = chosen.Total.Height(*b.Sort)
			} else if tail := b.tails[first.Key]; tail != nil {
				heights[r.Name] = tail.HeightOf(&chosen.Total)
			}
		}
		return slices.SortedStableFunc(slices.Values(regions), func(a, b node.RegionFigures) int { return heights[b.Name].Compare(heights[a.Name]) })
	}
	return regions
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
