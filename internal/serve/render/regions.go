package render

import (
	"context"
	"fmt"
	"slices"

	"peerstat/api"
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

// narrow leaves in a reading only the regions that pass, and in its answer only their nodes. It returns why there are no figures then, or "".
func narrow(r *reading, out *api.Answer, q query.Query) (reason string) {
	rows := make([]total.Region, len(r.Regions))
	for i, region := range r.Regions {
		if rows[i] = region.Region; region.Unnamed && len(region.Figures.Summaries) > 1 {
			return fmt.Sprintf("the window has figures of a region whose name was not kept, so it cannot be matched: by=region lists it as %q", region.Name)
		}
	}
	if reason := narrowCounts(out, rows, q); reason != "" {
		return reason
	}
	r.Regions = slices.DeleteFunc(slices.Clone(r.Regions), func(region node.RegionFigures) bool { return !passes(q.Regions, region.Name) })
	lanes := make([]*summary.Summary, len(r.Figures.Summaries))
	for i, fleet := range r.Figures.Summaries {
		heads := make([]summary.Head, len(r.Regions))
		for j, region := range r.Regions {
			heads[j] = headOf(region.Figures, r.Figures, i)
		}
		lanes[i] = fleet.Narrowed(heads, func(key summary.Key) (shares []*summary.Metric) {
			for _, region := range r.Regions {
				if m, _ := region.Figures.Metric(key.Kind, key.Name); m != nil {
					shares = append(shares, m)
				}
			}
			return shares
		})
	}
	r.Figures = series.Figures{Summaries: lanes, Selected: r.Figures.Selected}

	whom := lanes[0]
	out.Feeding, out.Incomplete = &whom.Feeding, whom.Incomplete
	if r.Window == nil {
		out.Fingerprint = fingerprint(whom.Fingerprint)
	}
	if r.Window == nil && fewestCounted(r.Figures) == 0 {
		return fmt.Sprintf("the figures count no node that passes %.200s", q.Regions)
	}
	return ""
}

// narrowCounts has an answer count only the nodes of the regions that pass. If none does, it says so.
func narrowCounts(out *api.Answer, all []total.Region, q query.Query) (reason string) {
	var names []string
	var rows []total.Region
	out.Counted, out.Expected, out.Restarting, out.Incomplete, out.Feeding, out.Fingerprint = 0, 0, 0, 0, nil, ""
	for _, r := range all {
		if names = append(names, r.Name); passes(q.Regions, r.Name) {
			rows, out.Counted, out.Expected, out.Restarting = append(rows, r), out.Counted+r.Counted, out.Expected+r.Expected, out.Restarting+r.Idle
		}
	}
	if rows == nil {
		return fmt.Sprintf("no region passes %.200s; the regions are %s", q.Regions, some(names))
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
