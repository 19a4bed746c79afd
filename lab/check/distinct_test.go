package check_test

import (
	"testing"
	"time"

	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestPlantedFaultsInDistinctCountsAreFound(t *testing.T) {
	t.Parallel()
	for _, settled := range []bool{false, true} {
		s, err := scenario.New(scenario.Options{Seed: 1, Nodes: 4, Epochs: 18})
		testtool.Must(t, err)
		s.Clients = 600
		if settled {
			s.Settlement = &scenario.Settlement{Every: 5 * time.Second, Audits: []scenario.Audit{{At: 3 * time.Minute, Window: time.Hour, Ago: time.Minute, Minutes: true}}}
		}
		rec, err := sim.Run(t.Context(), s, sim.Options{Engine: rollcall.New})
		testtool.Must(t, err)
		if found := check.Run(rec).Violations; len(found) > 0 {
			t.Fatalf("the sound run has %v", found)
		}
		p := rec.Processes[0]
		got := &p.Answers[len(p.Answers)/2].Figures.Clients
		if settled {
			got = &p.Audits[0].Windows[0].Clients
		}
		was := *got
		for wrong, rule := range map[check.Distinct]check.Rule{
			{Written: was.Written, Value: was.Value * 108 / 100, Low: was.Low * 108 / 100, High: was.High * 108 / 100}: check.DistinctBound,
			{Written: was.Written, Value: was.Value * 92 / 100, Low: was.Low * 92 / 100, High: was.High * 92 / 100}:    check.DistinctBound,
			{Written: was.Written, Value: was.Value, High: was.High}:                                                   check.DistinctBound,
			{Written: was.Written + 1, Value: was.Value, Low: was.Low, High: was.High}:                                 check.ExactlyOnce,
			{}: check.ExactlyOnce,
		} {
			if *got = wrong; !breaks(rec, rule) {
				t.Errorf("settled=%v: %+v passes for %+v", settled, wrong, was)
			}
		}
	}
}
