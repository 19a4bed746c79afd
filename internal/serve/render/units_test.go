package render

import (
	"math"
	"testing"

	"peerstat/api"
	"peerstat/internal/figures/summary"
)

// Service a reports in both units, and b in one.
func TestAMetricInTwoUnitsHasNoFigureThatMixesThem(t *testing.T) {
	in := func(unit, service string, v float64) *summary.Batch {
		return on(t, timed(1, v), summary.UnitLabel, unit, "service", service)
	}
	r := readingOf(fleetOf(t, 1, 2, in("s", "a", 0.2), in("ms", "a", 200), in("ms", "b", 300)))
	isWithheld := func(s api.Spread) bool {
		q, share := s.Quantiles[0], s.Shares[0]
		return s.Count > 0 && s.Sum == nil && math.IsNaN(s.Mean+s.Min+s.Max) && !q.HasValue() && math.IsInf(q.High-q.Low, 1) && share.High-share.Low == 1
	}
	for by, means := range map[string]map[string]float64{"service": {"b": 300}, summary.UnitLabel: {"s": 0.2, "ms": 250}} {
		m := ask(t, r, "metric=ms&le=1&by="+by).Distributions["ms"]
		if !isWithheld(m) || len(m.Groups) != 2 {
			t.Errorf("the metric is %+v", m)
		}
		for _, g := range m.Groups {
			if mean, has := means[g.Labels[by]]; has && g.Mean != mean || !has && !isWithheld(g) {
				t.Errorf("a group is %+v", g)
			}
		}
	}
}
