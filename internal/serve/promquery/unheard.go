package promquery

// A total does not grow in figures that lack it. This file keeps that from passing for a rate of 0 where the figures lack its whole region.

import (
	"slices"

	"peerstat/internal/agent"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
)

// heardIn returns the regions that some figures have heard from, or nil if no other can have had writes.
// It has "" if any is among those that the selection merges.
func (s *selection) heardIn(r agent.Result) map[string]bool {
	w := windowOf(r)
	if !s.isCounter() || !s.byRegion() && len(s.regions) == 0 || !s.hasMetrics {
		return nil
	}
	// A rule of the majority must see that the fleet gets nothing from a region.
	if s.forRule && total.Majority(w.Counted, w.Expected) {
		return nil
	}
	heard, lacks := map[string]bool{}, w.Partial
	for _, region := range r.Regions {
		if !isHeard(region) {
			lacks = lacks || region.Expected > 0
		} else if heard[region.Name] = true; s.regions.Matches(func(string) string { return region.Name }) {
			heard[""] = true
		}
	}
	if !lacks {
		return nil
	}
	return heard
}

func isHeard(r node.RegionFigures) bool {
	return r.Counted > 0 || slices.ContainsFunc(r.Figures.Summaries, func(s *summary.Summary) bool { return len(s.Metrics) > 0 })
}

// countHeard returns how many of the frames before each have heard from the column's region, or nil if all have.
func (c *column) countHeard() []int {
	if !slices.ContainsFunc(c.frames, func(f *share) bool { return f.heard != nil }) {
		return nil
	}
	region := c.labels.Get(regionLabel)
	return c.countFrames(func(f *share) bool { return f.heard == nil || f.heard[region] })
}

// isUnheard reports whether the sample is made only of frames that lack the column's region.
func (c *cursor) isUnheard() bool {
	to := c.frame
	if c.fraction > 0 {
		to++
	}
	from := max(to-1, 0)
	if c.starts != nil {
		from = c.starts[c.index].frame
	}
	return c.heard != nil && from < to && c.heard[from] == c.heard[to]
}
