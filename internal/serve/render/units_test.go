package render

import (
	"math"
	"testing"

	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool/known"
)

func TestAMetricInTwoUnitsHasNoFigureThatMixesThem(t *testing.T) {
	known.Bug(t, "A metric that comes in two units is added up", "have a mean of 100", func(t *testing.T) {
		r := readingOf(fleetOf(t, 1, 2, on(t, timed(1, 0.2), summary.UnitLabel, "s"), on(t, timed(1, 200), summary.UnitLabel, "ms")))
		if m, has := ask(t, r, "metric=ms").Distributions["ms"]; has && !math.IsNaN(m.Mean) {
			t.Errorf("0.2 s and 200 ms have a mean of %v", m.Mean)
		}
	})
}
