package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// hasChildren reports whether a machine was anyone's parent in an epoch that it has traced.
func (f *fleet) hasChildren(machine int, epoch int64) (has bool) {
	f.With(machine, func(n *node.Node, now clock.Time) {
		trace, _ := n.Trace(now, f.Base()+epoch)
		has = slices.ContainsFunc(trace.Messages, func(m engine.Message) bool { return m.Incoming && m.Role == engine.Child })
	})
	return has
}

func (f *fleet) parentsAmong(machines []int, epoch int64) []int {
	f.until(f.Deadline(epoch))
	return slices.DeleteFunc(slices.Clone(machines), func(m int) bool { return !f.hasChildren(m, epoch) })
}

func (f *fleet) keepTraces() {
	for _, m := range f.all {
		f.With(m, func(n *node.Node, _ clock.Time) { n.KeepTraces() })
	}
}

// throttle lets some machines run for only a part of each period, from the opening of one epoch until that of another.
func throttle(s *scenario.Scenario, machines []int, from, to int64, runs, period time.Duration) {
	var events []scenario.Event
	for at := s.Calendar().Open(from) + 100*ms; at < s.Calendar().Open(to); at += period {
		for _, m := range machines {
			events = append(events, scenario.Freeze(m, scenario.Span{From: at, To: at + period - runs})...)
		}
	}
	s.Add(events...)
}

// steppingAside lets a small region's nodes do as those of a large one.
func steppingAside() sim.Options {
	shape := rollcall.Default
	shape.AlwaysAside = true
	return sim.Options{Engine: shape.New}
}

// withThrottledParents returns a fleet of two regions in which all that are parents in epoch 2 are throttled from epoch 3 until another.
func withThrottledParents(t *testing.T, until int64) (f *fleet, slow []int) {
	scene := func() *scenario.Scenario { return inRegions(t, scenario.Options{Day: scenario.Lossy}, 30, 12) }
	rehearsal := start(t, scene())
	rehearsal.until(rehearsal.midway(1))
	rehearsal.keepTraces()
	slow = rehearsal.parentsAmong(rehearsal.all, 2)
	s := scene()
	throttle(s, slow, 3, until, 5*ms, 600*ms)
	f = startWith(t, s, steppingAside())
	f.until(f.midway(1))
	f.keepTraces()
	return f, slow
}

func TestParentsOnASlowHostStepAsideUntilItHasRecovered(t *testing.T) {
	t.Parallel()
	f, slow := withThrottledParents(t, 8)
	if left := f.parentsAmong(slow, 6); len(slow) < 4 || len(left) > 0 {
		t.Errorf("of the slow parents %v, %v still have children", slow, left)
	}
	for epoch := int64(6); epoch <= 21; epoch++ {
		f.wantWhole(epoch, f.all)
	}
	if back := f.parentsAmong(slow, 21); 2*len(back) <= len(slow) {
		t.Errorf("of the parents %v, only %v have children again", slow, back)
	}
	f.check()
}

func TestNodesThatHaveSteppedAsideAreCountedWhenAllOthersCrash(t *testing.T) {
	t.Parallel()
	f, slow := withThrottledParents(t, 7)
	if left := f.parentsAmong(slow, 8); len(left) > 0 {
		t.Fatalf("%v have not stepped aside", left)
	}
	crash(f, without(f.all, slow...))
	for epoch := int64(10); epoch <= 12; epoch++ {
		if a := f.final(epoch, slow); a.Total.Counted != len(slow) {
			t.Errorf("epoch %d counts %d of the %d that are left", epoch, a.Total.Counted, len(slow))
		}
	}
}

// One core in eight is three times as slow, and has an eighth of a region's nodes. With its share of the parents it would be saturated.
func TestOneSlowHostSoonStopsHoldingUpTheFleet(t *testing.T) {
	testtool.Long(t)
	cpu := scenario.CPU{Cost: 1600 * time.Microsecond, PerCore: 30, Slow: 3, Batch: true}
	seeds(t, 3, func(seed uint64) {
		s := inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy, CPU: cpu, Warmup: 10, Epochs: 3}, 240)
		f := startWith(t, s, steppingAside())
		f.until(s.End())
		if r := f.check(); r.First.P99 > 4*time.Second {
			t.Errorf("the slowest 1%% waited %v:\n%s", r.First.P99, r)
		}
	})
}

// Half of a region runs for 50 ms in every 500, and so has all its parents in the other half. That crashes within 300 ms of a close.
// Such a fault often costs slow nodes the epoch even if they have not stepped aside: without that, about half of these fleets are short.
func TestSlowNodesAreMostlyCountedWhenTheHealthyHostsOfTheirRegionCrash(t *testing.T) {
	testtool.Long(t)
	const fleets, most, struck = 10, 4, 6
	short := 0
	seeds(t, fleets, func(seed uint64) {
		s := inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy, Epochs: 4}, 120, 150)
		throttle(s, span(60, 120), 3, struck+3, 50*ms, 500*ms)
		f := startWith(t, s, steppingAside())
		f.until(f.Open(struck+1) + time.Duration(seed%5)*100*ms - 300*ms)
		crash(f, span(0, 60))
		f.until(f.Deadline(struck) + 500*ms)
		f.checkExcusing(func(v check.Violation) bool { return v.Rule == check.Convergence || v.Rule == check.Resilience })
		left := span(60, len(f.all))
		if slices.ContainsFunc(left, func(m int) bool { a := f.Answer(m, struck); return a.Total == nil || a.Total.Counted < len(left) }) {
			short++
		}
	})
	if t.Logf("%d of %d fleets lack a living node", short, fleets); short > most {
		t.Error("that is too many")
	}
}
