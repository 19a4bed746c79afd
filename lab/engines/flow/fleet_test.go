package flow_test

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/protocol/engine"
	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/engines/flow"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func lossyDay(t *testing.T, o scenario.Options) *scenario.Scenario {
	t.Helper()
	o.Seed, o.Day, o.Warmup, o.Epochs = 1, scenario.Lossy, 2, 1
	s, err := scenario.New(o)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// measure returns the report on the one measured epoch.
func measure(t *testing.T, s *scenario.Scenario, factory engine.Factory) *check.EpochReport {
	t.Helper()
	rec, err := sim.Run(t.Context(), s, sim.Options{Engine: factory})
	if err != nil {
		t.Fatal(err)
	}
	return check.Epoch(rec, s.Last())
}

func wantExact(t *testing.T, r *check.EpochReport, counted int) {
	t.Helper()
	for _, v := range r.Violations {
		if v.Rule != check.NearReading { // its values are the cuts that it counts ranks at
			t.Error(v)
		}
	}
	if f := r.Answer.Figures; f == nil || f.Counted != counted || r.Wait.Infinite > 0 {
		t.Errorf("got %+v with %d infinite waits, want all to count %d", f, r.Wait.Infinite, counted)
	}
}

func TestExactUnderLoss(t *testing.T) {
	testtool.Long(t)
	for _, values := range []scenario.Values{scenario.Latencies, scenario.Ties, scenario.Wild} {
		for _, nodes := range []int{1, 2, 40, 150} {
			t.Run(fmt.Sprint(values, nodes), func(t *testing.T) {
				t.Parallel()
				s := lossyDay(t, scenario.Options{Nodes: nodes})
				s.Values, s.Sparse = values, 0.1
				wantExact(t, measure(t, s, flow.New), nodes)
			})
		}
	}
}

func TestCrashedNodesAreUndone(t *testing.T) {
	testtool.Long(t)
	s := lossyDay(t, scenario.Options{Nodes: 100})
	for _, node := range []int{10, 50, 90} {
		s.Add(scenario.Event{At: s.Calendar().Close(s.Last()) + 800*time.Millisecond, Action: scenario.Kill, Node: node})
	}
	wantExact(t, measure(t, s, flow.New), 97)
}

func TestMoreMetricsThanFitGetNoAnswer(t *testing.T) {
	s := lossyDay(t, scenario.Options{Nodes: 20, Gauges: 4, Counters: 4})
	if r := measure(t, s, flow.New); r.Distinct != 0 {
		t.Errorf("got %d answers with figures", r.Distinct)
	}
}

func TestBisectionFindsP50AndP99(t *testing.T) {
	testtool.Long(t)
	r := measure(t, lossyDay(t, scenario.Options{Nodes: 100, Epoch: time.Minute}), flow.NewBisecting)
	if r.Holders != 100 || r.Off.Count != 0 || max(r.Off.P50, r.Off.P99) > 0.01 {
		t.Errorf("%d nodes hold an answer that is off by %+v", r.Holders, r.Off)
	}
}
