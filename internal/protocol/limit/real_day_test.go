package limit_test

import (
	"strings"
	"testing"

	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/limits"
	"peerstat/lab/scenario"
)

// onRealDays returns the rows of a trial, over several seeds.
func onRealDays(t *testing.T, fault limits.Fault, days uint64) []limits.Row {
	var all limits.Result
	for day := range days {
		result, err := limits.Simulate(t.Context(), limits.Trial{Fault: fault, Nodes: 12, Seed: *seed + day, Rates: []float64{rate}, Day: scenario.Real}, 1, false)
		testtool.Must(t, err)
		all.Add(result)
	}
	return all.Rows
}

// On such days a far site's first answer is often partial, and a root may hear few reports.
func TestACompliantKeyInACutSiteIsSparedOnTheRealDay(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for _, row := range onRealDays(t, limits.SiteCut, 5) {
		if strings.HasPrefix(row.Case, "0.9x") {
			if row.High > 1 {
				t.Error(row)
			}
			return
		}
	}
	t.Error("nothing was measured")
}

func TestEveryMinuteIsHeldOnTheRealDay(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "Under frequent faults a minute admits 0.55 to 1.35 times a rate", "later minutes.*MISSED", func(t *testing.T) {
		for _, row := range onRealDays(t, limits.Calm, 2) {
			if row.What == "later minutes" && !row.Met() {
				t.Error(row)
			}
		}
	})
}
