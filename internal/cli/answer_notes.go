package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"peerstat/api"
	"peerstat/internal/figures/query"
)

// maxRegionsNamed is how many missing or short regions a line names.
const maxRegionsNamed = 8

// showAnswer lays out the answer to q.
func showAnswer(s *screen, a api.Answer, q query.Query) {
	s.linef("Epoch %d %s", a.Epoch, verdict(a))
	if a.Status == api.NotConverged {
		return
	}
	settled := "may still be revised"
	if a.Final {
		settled = "final"
	}
	s.linef("Closed %s ago, %s", span(a.AgeSeconds), settled)
	if w := a.Window; w != nil {
		s.linef("Window of %s from epoch %d: %s, %s missing; the counts of nodes are the lowest epoch's",
			span(float64(w.Epochs)*a.EpochSeconds), w.FirstEpoch, countOf(w.Epochs, "epoch"), whole(w.MissingEpochs))
		if w.Owed > 0 {
			s.linef("Owed: %s; the window grows if their nodes deliver them", countOf(int(w.Owed), "node-epoch"))
		}
		showWaits(s, w)
		if w.CountersOnly {
			s.linef("Only counters are shown: other metrics are kept by the hour, and the window cuts an hour of UTC")
		}
		if w.Unsettled != "" {
			s.linef("From this node's live answers alone: %s", w.Unsettled)
		}
	}
	showShortfalls(s, a)
	showCaveats(s, a)
	showTables(s, a, q.By)

	names := metricNames(a.Metrics)
	asked := q.Names(func(name string) bool { return names[name] })
	for _, name := range asked {
		if !names[name] {
			s.gap()
			s.linef("This answer has no metric named %s.", name)
		}
	}
	if len(asked)+len(names) == 0 {
		s.gap()
		s.linef("No counted node had a reading in this epoch. Write one with: peerstat record latency_ms=41.7")
	}
}

func metricNames(m api.Metrics) map[string]bool {
	names := map[string]bool{}
	for _, spreads := range []map[string]api.Spread{m.Gauges, m.Distributions, m.Histograms} {
		for name := range spreads {
			names[name] = true
		}
	}
	for name := range m.Counters {
		names[name] = true
	}
	for name := range m.Sets {
		names[name] = true
	}
	return names
}

// showCaveats says what the figures lack.
func showCaveats(s *screen, a api.Answer) {
	if a.Restarting > 0 {
		s.linef("Sitting this epoch out after a start: %s", countOf(a.Restarting, "node"))
	}
	if a.Departed > 0 {
		s.linef("Departed: %s, stopped in the last hour and no longer expected; peerstat missing lists them", countOf(a.Departed, "node"))
	}
	if a.Replaced > 0 {
		s.linef("Replaced: new nodes have taken the places of %s of those", whole(a.Replaced))
	}
	if len(a.DepartedRegions) > 0 {
		s.linef("Departed regions: %s", strings.Join(a.DepartedRegions, ", "))
	}
	if a.Feeding != nil && *a.Feeding > 0 && *a.Feeding < a.Counted {
		s.linef("Feeding: only %s of the counted nodes had any reading", whole(*a.Feeding))
	}
	if a.Incomplete > 0 {
		s.linef("Incomplete: %s lost input of unknown metrics", countOf(a.Incomplete, "node"))
	}
	if a.LabelledCounted > 0 {
		s.linef("Another set of nodes: some labelled metrics cover %s, and may be absent for that reason", countOf(a.LabelledCounted, "node"))
	}
	note := func(name string, incomplete, counted int) {
		if incomplete > 0 {
			s.linef("Incomplete: %s lost or doubt some input of %s", countOf(incomplete, "node"), name)
		}
		if counted > 0 {
			s.linef("Another set of nodes: %s covers %s", name, countOf(counted, "node"))
		}
	}
	for _, spreads := range []map[string]api.Spread{a.Gauges, a.Distributions, a.Histograms} {
		for _, name := range slices.Sorted(maps.Keys(spreads)) {
			note(name, spreads[name].Incomplete, spreads[name].Counted)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(a.Histograms)) {
		for _, part := range a.Histograms[name].Shares {
			if b := part.Bucket; b != nil {
				s.linef("Inside a bucket: the bounds of %s nearest to %s are %s and %s", name, figure(part.Le), bound(b.Low, "-Inf"), bound(b.High, "+Inf"))
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(a.Counters)) {
		note(name, a.Counters[name].Incomplete, a.Counters[name].Counted)
	}
	for _, name := range slices.Sorted(maps.Keys(a.Sets)) {
		note(name, a.Sets[name].Incomplete, a.Sets[name].Counted)
	}
	if d := a.Dropped; d != nil {
		dropped := slices.Concat(d.Gauges, d.Counters, d.Distributions, d.Histograms, d.Sets)
		if d.More {
			dropped = append(dropped, "others")
		}
		s.linef("Left out: %s (%s)", strings.Join(dropped, ", "), d.Reason)
	}
	for _, warning := range a.Warnings {
		s.linef("Warning: %s", warning)
	}
	if a.RegionsError != "" {
		s.linef("No breakdown by region: %s", a.RegionsError)
	}
}

func bound(v *float64, open string) string {
	if v == nil {
		return open
	}
	return figure(*v)
}

// verdict is an answer's status, with its count or its reason.
func verdict(a api.Answer) string {
	if a.Status == api.NotConverged {
		return "NOT CONVERGED: " + a.Reason
	}
	counted := fmt.Sprintf("%s of %s counted (%s)", whole(a.Counted), countOf(a.Expected, "node"), share(float64(a.Counted)/float64(max(a.Expected, 1))))
	switch {
	case a.Status != api.Partial:
		return "converged: " + counted
	case a.Expected == 0:
		return "PARTIAL: no node is counted in that time, so it has only dated or late writes"
	case a.Covered() < a.Counted:
		return fmt.Sprintf("PARTIAL: labelled metrics cover only %s of %s (%s); %s counted in all",
			whole(a.Covered()), countOf(a.Expected, "node"), share(float64(a.Covered())/float64(a.Expected)), whole(a.Counted))
	case a.Counted < a.Expected:
		return "PARTIAL: only " + counted
	}
	return "PARTIAL: " + counted
}

func showShortfalls(s *screen, a api.Answer) {
	showRegionList(s, "Missing regions", a.MissingRegions)
	showRegionList(s, "Short regions", a.ShortRegions)
	if u := a.UnlistedRegions; u != nil && u.Counted < u.Expected {
		s.linef("Regions not named here lack %s; --by region names all that are known", countOf(u.Expected-u.Counted, "node"))
	}
	if a.Doubt != "" {
		s.linef("There may be more nodes: %s", a.Doubt)
	}
	if len(a.UnreachedSeeds) > 0 {
		s.linef("Seeds never reached, so there may be more nodes: %s", strings.Join(a.UnreachedSeeds, ", "))
	}
}

// showRegionList names the regions that lack the most nodes.
func showRegionList(s *screen, title string, regions []api.Region) {
	if len(regions) == 0 {
		return
	}
	regions = slices.Clone(regions)
	slices.SortStableFunc(regions, func(a, b api.Region) int { return (b.Expected - b.Counted) - (a.Expected - a.Counted) })
	var items []string
	for _, r := range regions[:min(len(regions), maxRegionsNamed)] {
		items = append(items, fmt.Sprintf("%s (%s of %s)", r.Name, whole(r.Counted), whole(r.Expected)))
	}
	if more := len(regions) - len(items); more > 0 {
		items = append(items, fmt.Sprintf("and %d more", more))
	}
	s.linef("%s: %s", title, strings.Join(items, ", "))
}
