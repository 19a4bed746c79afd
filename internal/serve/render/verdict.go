package render

// This file has the one judgement of whether figures are whole. It goes by what the query asked for and the fleet expected, and
// not by what is present, so a region, a metric or an epoch that is wholly absent counts against them.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/figures/match"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/series"
)

// fromNoNode is why figures that count no node are not given. Their zeros would pass for readings.
const fromNoNode = "the labelled metrics of that epoch were collected from no node"

// partlyDropped is why a window is neither final nor safe.
const partlyDropped = "some of the window's time was dropped to stay under --max-history"

// A Verdict says how far some figures are the whole of what a query asks for.
type Verdict struct {
	// Counts is the answer without its metrics, as a query that demands nothing gets it.
	Counts api.Answer
	// RegionsShort is set if the query goes by region, and one of those that it may select is partial.
	RegionsShort bool
	// AbsentRegions are those that the query names, and that the fleet did not expect.
	AbsentRegions []string
	// Refusal says why the query may not have the figures. It is empty if it may.
	Refusal string

	// figures are those that the query selects, regions their shares, and of is what their coverage is a share of.
	figures series.Figures
	regions []node.RegionFigures
	of      expectation
	// fleet and ofFleet are those before any region is selected.
	fleet   series.Figures
	ofFleet expectation
	// unplaced is how many expected nodes are in no listed region, and may be in one that the query selects.
	unplaced int
	// dropped is as in past.Window.
	dropped bool
}

// Judge returns the verdict on which an answer to q rests. If q is by region, its counts are the fleet's whichever regions q selects.
func Judge(r agent.Result, q query.Query) Verdict {
	if r.Total == nil {
		return Verdict{Counts: head(r.Answer), Refusal: r.Reason}
	}
	return judge(r, q, !q.ByRegion)
}

// judge is given figures that have a total. If it narrows, the counts and the figures are only those of the query's regions.
func judge(r agent.Result, q query.Query, narrows bool) Verdict {
	v := Verdict{Counts: counts(r.Answer, q.RegionCounts), figures: selected(r.Figures, q), of: expectation{nodes: r.Expected}}
	if r.Window != nil {
		addWindow(&v.Counts, r)
		setRegions(&v.Counts, r.Window.Regions, r.Window.Others, q.RegionCounts)
		v.of, v.dropped = expectation{max(r.Window.Expected, r.Window.MostExpected), r.Window.Lowest}, r.Window.Dropped
	}
	v.fleet, v.ofFleet = v.figures, v.of
	var why string
	switch {
	case fewestCounted(r.Figures) == 0 && (r.Window == nil || r.Window.Counted > 0): // A window may have writes of epochs that count no node, and is then partial.
		why = fromNoNode
	case len(q.Regions) > 0 && q.HeldOnly: // A node holds the regions' counts, and none of their metrics.
		why = v.narrowHeld(r.Total, q)
		v.Refusal = v.hazard(q)
	case len(q.Regions) > 0 && narrows:
		why = v.narrow(r, q)
	case q.ByRegion && r.Regions != nil:
		v.chooseRegions(r.Regions, q.Regions)
	default:
		v.regions = r.Regions
	}
	if why != "" {
		return Verdict{Counts: refused(r.Answer, why), Refusal: why}
	}
	if len(q.Regions) > 0 && q.HeldOnly {
		return v
	}
	if v.Counts.LabelledCounted = labelledCounted(v.figures, r.Window); !total.NearlyAll(fewestCounted(v.figures), v.Counts.Expected) {
		v.Counts.Status = api.Partial
	}
	var short string
	if q.ByRegion && r.Regions != nil {
		short = v.shortRegion(r.Figures)
	}
	switch v.RegionsShort, v.Refusal = short != "", v.hazard(q); {
	case v.Refusal != "":
	case q.Safe && short != "":
		v.Refusal = "the read is safe, and " + short
	case q.MinCoverage > 0:
		v.Refusal = cmp.Or(v.shortfall(q), v.foldedAway(q))
	}
	return v
}

// chooseRegions keeps the regions that pass, and notes what the others leave in doubt.
func (v *Verdict) chooseRegions(all []node.RegionFigures, chosen match.Set) {
	unplaced, named := v.of.nodes, chosen.Values(summary.RegionLabel)
	isOpen := named == nil
	for _, r := range all {
		if unplaced -= mostExpected(r); passes(chosen, r.Name) {
			v.regions, isOpen = append(v.regions, r), isOpen || r.Counted == 0 // A region that is not heard from may be larger than is known.
		}
	}
	for _, name := range named {
		if !slices.ContainsFunc(v.regions, func(r node.RegionFigures) bool { return r.Name == name && mostExpected(r)+r.Counted > 0 }) {
			v.AbsentRegions = append(v.AbsentRegions, name)
		}
	}
	// A region learns of a new node a little later than the fleet does. The nodes of one that is not listed are lacking in every epoch.
	if isOpen || v.AbsentRegions != nil {
		v.unplaced = max(min(unplaced, v.Counts.Expected-v.Counts.Counted), 0)
	}
}

func mostExpected(r node.RegionFigures) int { return max(r.Expected, r.MostExpected) }

// expectedIn returns what the coverage of a region's metrics is a share of.
func (v *Verdict) expectedIn(r node.RegionFigures) expectation {
	return v.ofFleet.within(v.fleet, r.Figures, r.Expected, mostExpected(r), r)
}

// shortRegion says which of the chosen regions is partial, or returns "". A small one can be cut off while the fleet is converged.
func (v *Verdict) shortRegion(fleet series.Figures) string {
	for _, r := range v.regions {
		covered := r.Counted
		for i := range fleet.Summaries {
			covered = min(covered, headOf(r.Figures, fleet, i).Counted)
		}
		if !total.NearlyAll(covered, r.Expected) {
			return fmt.Sprintf("in the region %q, the answer is partial: it covers %d of the %d nodes that are expected", r.Name, covered, r.Expected)
		}
	}
	if v.unplaced > 0 {
		return fmt.Sprintf("the regions are partial: %d of the nodes that are expected are in none that is listed", v.unplaced)
	}
	return ""
}

// hazard says why a safe read may not have an answer with these counts, or returns "".
func (v *Verdict) hazard(q query.Query) string {
	switch a := v.Counts; {
	case !q.Safe:
	case v.dropped:
		return "the read is safe, and " + partlyDropped
	case a.Window != nil && a.Window.MissingEpochs > 0:
		return fmt.Sprintf("the read is safe, and the window lacks %d of its %d epochs", a.Window.MissingEpochs, a.Window.Epochs)
	case a.Status != api.Converged:
		return fmt.Sprintf("the read is safe, and the answer is partial: it covers %d of the %d nodes that are expected", a.Covered(), a.Expected)
	case a.Window != nil && a.Window.Unsettled != "":
		return "the read is safe, and the window is unsettled: " + a.Window.Unsettled
	}
	return ""
}

// shortfall says why the figures are below the query's least coverage, or returns "". A safe read by region demands that of each.
func (v *Verdict) shortfall(q query.Query) string {
	below, names := fmt.Sprintf("coverage is below min_coverage=%g: ", q.MinCoverage), v.figures.Selected
	if len(names) == 0 {
		names = slices.Sorted(maps.Keys(lowestShares(v.figures, v.of, q.Match)))
	}
	switch w := v.Counts.Window; {
	case w != nil && coverage(w.Epochs-w.MissingEpochs, w.Epochs) < q.MinCoverage && !q.OfCounted: // A metric's coverage is that of the other epochs.
		return below + fmt.Sprintf("the window lacks %d of its %d epochs", w.MissingEpochs, w.Epochs)
	case len(names) == 0:
		return below + "no node reported any metric; " + settledWith(v.Counts.Counted, v.Counts.Expected)
	case v.AbsentRegions != nil && !q.OfCounted:
		return below + "the fleet has no node in " + some(v.AbsentRegions)
	case !q.Safe || !q.ByRegion || v.regions == nil && len(q.Regions) == 0:
		if why := uncovered(names, v.figures, v.of, total.Region{Counted: v.Counts.Counted, Expected: v.Counts.Expected}, q); why != "" {
			return below + why
		}
	case v.regions == nil:
		return below + fmt.Sprintf("no region passes %.200s", q.Regions)
	default:
		for _, r := range v.regions {
			r.Figures.Selected = v.figures.Selected
			if why := uncovered(names, r.Figures, v.expectedIn(r), r.Region, q); why != "" && mostExpected(r) > 0 {
				return fmt.Sprintf("%sin the region %q, %s", below, r.Name, why)
			}
		}
	}
	return ""
}

// foldedAway says which metric may have lost to folding more of the series that a safe query matches than its least coverage allows, or returns "".
func (v *Verdict) foldedAway(q query.Query) string {
	if !q.Safe || len(q.Match) == 0 {
		return ""
	}
	for m := range v.figures.Metrics() {
		matched := m.Query(nil, q.Match, 0).Total
		if !matched.Short() || m.Kind.IsLate() {
			continue
		}
		known, most := float64(matched.Count()), float64(matched.CountAtMost())
		switch m.Kind {
		case summary.Counter:
			known, _ = matched.Total().Float64()
			most, _ = matched.TotalAtMost().Float64()
		case summary.Set:
			known, most = float64(matched.Distinct().Value), float64(matched.Distinct().High)
		}
		if known < q.MinCoverage*most {
			return fmt.Sprintf("the read is safe, and %.160q had too many series: those that match have %.0f of up to %.0f, and the rest was folded", m.Name, known, most)
		}
	}
	return ""
}

// uncovered says which of some metrics too few of some nodes have reported, or returns "".
func uncovered(names []string, figures series.Figures, expected expectation, nodes total.Region, q query.Query) string {
	of := "expected"
	if q.OfCounted {
		expected, of = expectation{nodes: nodes.Counted}, "counted"
	}
	lowest := lowestShares(figures, expected, q.Match)
	for _, name := range names {
		share := cmp.Or(lowest[name], summary.Coverage{Expected: expected.nodes})
		if coverage(share.Whole, share.Expected) >= q.MinCoverage {
			continue
		}
		why := fmt.Sprintf("%.160q comes whole from %d of %d %s nodes; %s", name, share.Whole, share.Expected, of, settledWith(nodes.Counted, nodes.Expected))
		if coverage(share.Whole, nodes.Counted) >= q.MinCoverage {
			why += ": to judge only those, add coverage_of=counted"
		}
		return why
	}
	return ""
}

func settledWith(counted, expected int) string {
	return fmt.Sprintf("gossip has settled, with %d of %d nodes counted", counted, expected)
}

// lowestShares returns each name's coverage, in whichever of its kinds has the lowest.
func lowestShares(figures series.Figures, expected expectation, matchers match.Set) map[string]summary.Coverage {
	lowest := map[string]summary.Coverage{}
	for m := range figures.Metrics() {
		if m.Kind.IsLate() {
			continue
		}
		share := expected.shareOf(m)
		if m.MixedUnits(matchers) != nil {
			share.Whole = 0
		}
		if other, ok := lowest[m.Name]; !ok || coverage(share.Whole, share.Expected) < coverage(other.Whole, other.Expected) {
			lowest[m.Name] = share
		}
	}
	return lowest
}

func coverage(nodes, of int) float64 { return float64(nodes) / float64(max(of, nodes, 1)) }
