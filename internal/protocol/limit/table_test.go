package limit_test

import (
	"fmt"
	"testing"

	"peerstat/internal/testtool"
	"peerstat/lab/limits"
)

func meets(t *testing.T, trial limits.Trial) {
	t.Parallel()
	trial.Seed, trial.Rates = *seed, []float64{50}
	result, err := limits.Simulate(t.Context(), trial, 1, false)
	testtool.Must(t, err)
	for _, row := range result.Rows {
		if !row.Met() {
			t.Error(row)
		}
	}
	if len(result.Rows) == 0 {
		t.Error("nothing was measured")
	}
}

func TestKeysAreHeldThroughACut(t *testing.T) { meets(t, limits.Trial{Fault: limits.Cut, Nodes: 6}) }

func TestTheTableIsMet(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	trials := []limits.Trial{{Fault: limits.SiteCut, Nodes: 100}}
	for _, fault := range limits.Faults {
		trials = append(trials, limits.Trial{Fault: fault, Nodes: 12})
	}
	for _, trial := range trials {
		t.Run(fmt.Sprint(trial.Fault, "/", trial.Nodes), func(t *testing.T) { meets(t, trial) })
	}
}
