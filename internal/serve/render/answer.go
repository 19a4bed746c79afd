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
	if q.Match.Steps() > 0 {
		var cancel context.CancelFunc
		ctx, q.Match, cancel = limitPatterns(ctx, q.Match)
		defer cancel()
	}
	v := judge(r.Result, q, true)
	switch {
	case v.Refusal != "":
		return refused(r.Answer, v.Refusal), 0, nil
	case len(q.Regions) > 0 && q.HeldOnly:
		return v.Counts, 0, nil
	}
	out, figures, b := v.Counts, v.figures, newBuilder(q, r.Window != nil)
	out.RegionsError, b.filled, b.doubts.absentRegions = r.regionsError, filledEpochs(r), v.AbsentRegions
	out.Metrics = b.metrics(figures, v.of, figures.Summaries[0].Head, scope{regions: v.regions})
	if out.Warnings = b.doubts.warnings(q.Match.Labels()); r.caveat != "" {
		out.Warnings = append(out.Warnings, r.caveat)
	}
	if r.Window != nil && r.Window.Dropped {
		out.Warnings = append(out.Warnings, partlyDropped)
	}
	b.named = nil // a node or a region may well lack a label that the fleet has
	if r.own != nil {
		own := series.Figures{Summaries: []*summary.Summary{r.own}, Selected: figures.Selected}
		out.Own = new(b.metrics(own, expectation{nodes: 1}, r.own.Head, scope{own: true}))
	}
	if q.ByRegion {
		for _, part := range b.inOrder(v.regions, figures) {
			part.Figures.Selected = figures.Selected
			b.addRegion(&out, part, v.expectedIn(part))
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

// addRegion adds one region's share to an answer.
func (b *builder) addRegion(out *api.Answer, r node.RegionFigures, of expectation) {
	figures := r.Figures
	var whom summary.Head
	if len(figures.Summaries) > 0 {
		whom = figures.Summaries[0].Head
	}
	within := scope{regions: []node.RegionFigures{r}, part: true}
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
