package promquery

// This file keeps late growth from raising a rule's rate. Live answers have such growth in the epoch in which it came, with its ages.

import (
	"peerstat/internal/agent"
	"peerstat/internal/figures/summary"
)

// A lateKey is a metric's name, and a region or "".
type lateKey struct{ metric, region string }

// agesOf returns the ages of the late growth among some metrics, in the fleet and in each region.
func agesOf(r agent.Result, metrics []*summary.Metric) map[lateKey]*summary.Ages {
	ages := map[lateKey]*summary.Ages{}
	add := func(m *summary.Metric, region string) {
		if m != nil && m.Ages() != nil {
			ages[lateKey{m.Name, region}] = ages[lateKey{m.Name, region}].Plus(m.Ages())
		}
	}
	for _, m := range metrics {
		add(m, "")
		for _, region := range r.Regions {
			share, _ := region.Figures.Metric(m.Kind, m.Name)
			add(share, region.Name)
		}
	}
	return ages
}

// lateFromBefore returns how much of a range's late growth is from before the epoch in which it opens.
func (c *column) lateFromBefore(start, end point, opens int64) (growth float64) {
	key := lateKey{c.labels.Get(metricLabel), c.labels.Get(regionLabel)}
	for i := start.frame; i < end.frame; i++ {
		if frame := c.frames[i]; frame.timely != nil {
			late := c.growthIn(frame) - c.growthIn(frame.timely)
			if i == start.frame {
				late *= 1 - start.fraction
			}
			growth += frame.ages[key].OlderThan(frame.last-opens, late)
		}
	}
	return growth
}
