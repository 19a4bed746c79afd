package sim_test

import (
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/engines"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func shipped(t *testing.T) engine.Factory {
	t.Helper()
	factory, err := engines.Find(engines.Default)
	if err != nil {
		t.Fatal(err)
	}
	return factory
}

func build(t *testing.T, o scenario.Options) *scenario.Scenario {
	t.Helper()
	s, err := scenario.New(o)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func run(t *testing.T, s *scenario.Scenario, o sim.Options) *check.Record {
	t.Helper()
	rec, err := sim.Run(t.Context(), s, o)
	if err != nil {
		t.Fatal(err)
	}
	return rec
}

func runUntil(t *testing.T, w *sim.World, at time.Duration) {
	t.Helper()
	if err := w.RunUntil(at); err != nil {
		t.Fatal(err)
	}
}

func TestSameRunOnAnyNumberOfCores(t *testing.T) {
	testtool.Long(t)
	scenarios := []*scenario.Scenario{build(t, scenario.Options{Seed: 1, Nodes: 200, Day: scenario.Bad, Warmup: 2, Epochs: 3})}
	scenarios = append(scenarios, build(t, scenario.Options{Seed: 2, Nodes: 60, Day: scenario.Real, Warmup: 2, Epochs: 1, Distributions: 8, Bandwidth: new(1e6)}))
	for seed := range uint64(8) {
		scenarios = append(scenarios, scenario.Random(seed))
	}
	for _, s := range scenarios {
		one := run(t, s, sim.Options{Engine: shipped(t), Cores: 1, Unshared: true})
		for _, cores := range []int{1, 3} {
			other := run(t, s, sim.Options{Engine: shipped(t), Cores: cores})
			if !reflect.DeepEqual(one.Processes, other.Processes) || !reflect.DeepEqual(one.Traffic, other.Traffic) {
				t.Errorf("a run on %d cores differs from one on 1 whose nodes share nothing:\n%s", cores, s)
			}
		}
	}
}

func TestBytesByKindAddUp(t *testing.T) {
	rec := run(t, build(t, scenario.Options{Seed: 2, Nodes: 30, Warmup: 2, Epochs: 1}), sim.Options{Engine: shipped(t)})
	for epoch, traffic := range rec.Traffic[:4] {
		var sent, kinds int64
		for _, n := range traffic.Sent {
			sent += n
		}
		for _, n := range traffic.Kinds {
			kinds += n
		}
		if sent != kinds || sent <= traffic.Datagrams*(link.SealOverhead+check.Headers) || traffic.CrossRegion <= 0 || traffic.CrossRegion > sent {
			t.Errorf("epoch %d: %d bytes sent, %d by kind, %d across regions, in %d datagrams", epoch, sent, kinds, traffic.CrossRegion, traffic.Datagrams)
		}
	}
}

func TestNothingIsKnownWithoutTheNetwork(t *testing.T) {
	all := 1.0
	rec := run(t, build(t, scenario.Options{Seed: 3, Nodes: 10, Loss: &all, Epochs: 1}), sim.Options{Engine: shipped(t)})
	for _, p := range rec.Processes {
		if len(p.Answers) == 0 || slices.ContainsFunc(p.Answers, func(a check.Answer) bool { return a.Status != check.NotConverged }) {
			t.Errorf("with every datagram lost, #%d answers %+v", p.Node, p.Answers)
		}
	}
}

func TestScriptedFaults(t *testing.T) {
	s := build(t, scenario.Options{Seed: 4, Nodes: 40, Warmup: 2, Epochs: 5})
	s.Seeds = []int{0, 1, 2}
	w := sim.New(s, sim.Options{Engine: shipped(t)})
	runUntil(t, w, 35*time.Second)
	w.Kill(10)
	w.Start(10, scenario.EmptyDisk)
	w.Stop(11)
	w.Pause(12)
	heal := w.Cut(scenario.Nodes(13, 14))
	runUntil(t, w, 56*time.Second)
	if w.Running(11) {
		t.Error("a stopped process still runs")
	}
	w.Start(11, scenario.SameDisk)
	w.Resume(12)
	heal()
	if a := w.Answer(13, 3); a.Status != node.Partial || a.Total.Counted != 2 {
		t.Errorf("the side that was cut off answers %+v", a)
	}
	runUntil(t, w, s.End())

	report := w.Check()
	for epoch, want := range map[int64]int{2: 40, 3: 36, 6: 40} {
		if got := report.Epochs[epoch].Answer.Figures; got == nil || got.Counted != want {
			t.Errorf("epoch %d should count %d:\n%s", epoch, want, report)
		}
	}
	if len(report.Violations) > 0 {
		t.Errorf("%s%s", s, report)
	}
}

// doubler is an engine with a planted fault: it hands over the wrong readings.
type doubler struct{ engine.Engine }

func (d doubler) Close(epoch int64, own *summary.Summary) {
	metrics := slices.Clone(own.Metrics)
	for i, m := range metrics {
		if m.Kind == summary.Counter {
			metrics[i] = summary.NewCounter(m.Name, m.Nodes, m.Total().Lsh(m.Total(), 1))
		}
	}
	if spoiled, err := summary.Assemble(own.Head, metrics...); err == nil {
		own = spoiled
	}
	d.Engine.Close(epoch, own)
}

func TestOneNodeThatDoublesItsCounterIsCaught(t *testing.T) {
	honest := shipped(t)
	rec := run(t, build(t, scenario.Options{Seed: 5, Nodes: 30, Warmup: 2, Epochs: 1}), sim.Options{
		Engine: honest,
		Configure: func(machine int, cfg *node.Config) {
			if machine == 7 {
				cfg.Engine = func(h *engine.Host) engine.Engine { return doubler{honest(h)} }
			}
		},
	})
	if v := check.Run(rec).Violations; len(v) == 0 || v[0].Rule != check.ExactlyOnce {
		t.Errorf("violations are %v", v)
	}
}

// spinner is an engine that always wants another step at once.
type spinner struct{ engine.Engine }

func (spinner) Step() time.Duration { return 0 }

func TestNodeThatNeverRestsFailsTheRun(t *testing.T) {
	honest := shipped(t)
	_, err := sim.Run(t.Context(), build(t, scenario.Options{Nodes: 2}), sim.Options{
		Engine: func(h *engine.Host) engine.Engine { return spinner{honest(h)} },
	})
	if err == nil || !strings.Contains(err.Error(), "without a rest") {
		t.Errorf("the run ends with %v", err)
	}
}

func TestInjectedJunkIsCountedAndChangesNothing(t *testing.T) {
	s := build(t, scenario.Options{Seed: 6, Nodes: 5, Warmup: 2, Epochs: 1})
	w := sim.New(s, sim.Options{Engine: shipped(t)})
	runUntil(t, w, 30*time.Second)
	drops := func() (all uint64) {
		for _, n := range w.Status(0).Drops {
			all += n
		}
		return all
	}
	before := drops()
	w.Inject(0, netip.MustParseAddrPort("192.0.2.1:9"), []byte("junk"))
	if after := drops(); after != before+1 {
		t.Errorf("drops went from %d to %d", before, after)
	}
	runUntil(t, w, s.End())
	if report := w.Check(); len(report.Violations) > 0 || report.Wait.Pairs != 5 {
		t.Error(report)
	}
}
