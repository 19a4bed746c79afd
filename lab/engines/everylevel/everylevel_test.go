package everylevel_test

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/engines/everylevel"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// run plays a scenario and fails unless every connected node ends on one answer that counts them all.
func run(t *testing.T, o scenario.Options, meddle func(s *scenario.Scenario, firstClose time.Duration)) {
	t.Helper()
	t.Parallel()
	o.Seed = 1
	s, err := scenario.New(o)
	if err != nil {
		t.Fatal(err)
	}
	if meddle != nil {
		meddle(s, s.Calendar().Close(s.Warmup))
	}
	record, err := sim.Run(t.Context(), s, sim.Options{Engine: everylevel.New})
	if err != nil {
		t.Fatal(err)
	}
	if report := check.Run(record); len(report.Violations) > 0 || report.Wait.Pairs == 0 || report.Wait.Infinite > 0 {
		t.Errorf("%s\n%s", s, report)
	}
}

func TestOrdinaryDay(t *testing.T) { run(t, scenario.Options{Nodes: 200, Epochs: 2}, nil) }

func TestBadDay(t *testing.T) {
	testtool.Long(t)
	run(t, scenario.Options{Nodes: 200, Day: scenario.Bad, Epochs: 8}, nil)
}

func TestSummariesOfSeveralDatagrams(t *testing.T) {
	testtool.Long(t)
	run(t, scenario.Options{Nodes: 60, Day: scenario.Lossy, Epochs: 1, Gauges: 16, Counters: 64}, nil)
}

func TestPausedNodeIsCounted(t *testing.T) {
	testtool.Long(t)
	run(t, scenario.Options{Nodes: 200, Epochs: 1}, func(s *scenario.Scenario, firstClose time.Duration) {
		s.Add(scenario.Event{At: firstClose - time.Second, Action: scenario.Pause, Node: 7},
			scenario.Event{At: firstClose + 3*time.Second, Action: scenario.Resume, Node: 7})
	})
}

func TestNodeCutFromItsOwnRegionIsCounted(t *testing.T) {
	testtool.Long(t)
	run(t, scenario.Options{Nodes: 400, Layout: scenario.Equal, Epochs: 2}, func(s *scenario.Scenario, firstClose time.Duration) {
		s.Links = append(s.Links, scenario.LinkFault{
			During: scenario.Span{From: firstClose - 5*time.Second, To: s.End()},
			From:   scenario.Nodes(7), To: scenario.Regions(s.Nodes[7].Region), Loss: 1,
		})
	})
}
