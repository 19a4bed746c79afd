package render

import (
	"context"
	"fmt"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/figures/match"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/series"
)

// needsRegions reports whether q is answered from the breakdown by region. That names the nodes too, but metrics
// that have a label node of their own, in the latest answer, are spared it.
func (v *View) needsRegions(ctx context.Context, q query.Query) bool {
	needs := q.MayNeedRegions()
	if !needs || q.ByRegion || len(q.Regions) > 0 {
		return needs
	}
	ctx, cancel := context.WithTimeout(ctx, queueLimit)
	defer cancel()
	_ = v.read(ctx, query.Query{Epoch: q.Epoch, Metrics: q.Metrics, Once: q.Once}, func(r reading) error { // if it fails, they may be needed
		for m := range r.Figures.Metrics() {
			if needs = namesNodes(m); needs {
				break
			}
		}
		return nil
	})
	return needs
}

// namesNodes reports whether by=node gives a metric's highest nodes, and not its groups by a label.
func namesNodes(m *summary.Metric) bool { return m.Kind.HasQuantiles() && m.Lacks(summary.NodeLabel) }

// sharesOf returns what each region has of a metric, by the region's name.
func sharesOf(key summary.Key, regions []node.RegionFigures) map[string]*summary.Metric {
	shares := map[string]*summary.Metric{}
	for _, r := range regions {
		if m, _ := r.Figures.Metric(key.Kind, key.Name); m != nil {
			shares[r.Name] = m
		}
	}
	return shares
}

// narrow leaves only the figures and the nodes of the regions that pass. It returns why there are no figures then, or "".
func (v *Verdict) narrow(r agent.Result, q query.Query) (reason string) {
	for _, region := range r.Regions {
		if region.Unnamed && len(region.Figures.Summaries) > 1 {
			return fmt.Sprintf("the window has figures of a region whose name was not kept, so it cannot be matched: by=region lists it as %q", region.Name)
		}
	}
	if reason := v.narrowCounts(r.Regions, q); reason != "" {
		return reason
	}
	lanes, isSelected := make([]*summary.Summary, len(r.Figures.Summaries)), summary.Named(v.figures.Selected)
	for i, fleet := range r.Figures.Summaries {
		heads := make([]summary.Head, len(v.regions))
		for j, region := range v.regions {
			heads[j] = headOf(region.Figures, r.Figures, i)
		}
		lanes[i] = fleet.Narrowed(heads, func(key summary.Key) (shares []*summary.Metric) {
			for _, region := range v.regions {
				if m, _ := region.Figures.Metric(key.Kind, key.Name); m != nil && isSelected(key) {
					shares = append(shares, m)
				}
			}
			return shares
		})
	}
	v.figures = series.Figures{Summaries: lanes, Selected: v.figures.Selected}
	known := v.regions
	if v.unplaced > 0 { // No region's lowest epoch allows for those.
		known = nil
	}
	v.of = v.ofFleet.within(v.fleet, v.figures, v.Counts.Expected, v.of.nodes, known...)

	whom := lanes[0]
	v.Counts.Feeding, v.Counts.Incomplete = &whom.Feeding, whom.Incomplete
	if r.Window == nil {
		v.Counts.Fingerprint = fingerprint(whom.Fingerprint)
	}
	if r.Window == nil && fewestCounted(v.figures) == 0 {
		return fmt.Sprintf("the figures count no node that passes %.200s", q.Regions)
	}
	return ""
}

// narrowHeld is narrowCounts for the regions that a total lists.
func (v *Verdict) narrowHeld(t *total.Total, q query.Query) (reason string) {
	if t.IsAbridged() {
		return "this node holds the counts of only some regions: leave out held_only"
	}
	var all []node.RegionFigures
	for _, row := range t.Listed() {
		all = append(all, node.RegionFigures{Region: row})
	}
	return v.narrowCounts(all, q)
}

// narrowCounts counts only the nodes of the regions that pass, and expects those too whose region is not known. If none passes, it says so.
func (v *Verdict) narrowCounts(all []node.RegionFigures, q query.Query) (reason string) {
	if v.chooseRegions(all, q.Regions); v.regions == nil {
		var names []string
		for _, r := range all {
			names = append(names, r.Name)
		}
		return fmt.Sprintf("no region passes %.200s; the regions are %s", q.Regions, some(names))
	}
	var rows []total.Region
	out := &v.Counts
	out.Counted, out.Expected, out.Restarting, out.Incomplete, out.Feeding, out.Fingerprint = 0, v.unplaced, 0, 0, nil, ""
	v.of = expectation{nodes: v.unplaced}
	for _, r := range v.regions {
		rows, out.Counted, out.Expected, out.Restarting = append(rows, r.Region), out.Counted+r.Counted, out.Expected+r.Expected, out.Restarting+r.Idle
		v.of.nodes += mostExpected(r)
	}
	if setRegions(out, rows, total.Others{}, q.RegionCounts); !total.NearlyAll(out.Counted, out.Expected) {
		out.Status = api.Partial
	}
	return ""
}

func passes(regions match.Set, name string) bool {
	return regions.Matches(func(string) string { return name })
}

// headOf returns whom a region counts in one of the fleet's summaries. It has no summary for a series shard that counts none of its nodes,
// nor for a metric shard of a window in which it has no metric.
func headOf(region, fleet series.Figures, i int) summary.Head {
	switch {
	case len(region.Summaries) == len(fleet.Summaries):
		return region.Summaries[i].Head
	case len(region.Summaries) == 0:
		return summary.Head{}
	}
	for _, m := range fleet.Summaries[i].Metrics {
		if _, holder := region.Metric(m.Kind, m.Name); holder != nil {
			return holder.Head
		}
	}
	if i == 0 || fleet.Summaries[i].Epochs > 0 {
		return region.Summaries[0].Head
	}
	return summary.Head{}
}
