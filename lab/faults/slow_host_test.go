package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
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

// throttle lets some machines run for only 5 ms in every 600, from the opening of one epoch until that of another.
func throttle(s *scenario.Scenario, machines []int, from, to int64) {
	var events []scenario.Event
	for at := s.Calendar().Open(from) + 100*ms; at < s.Calendar().Open(to); at += 600 * ms {
		for _, m := range machines {
			events = append(events, scenario.Freeze(m, scenario.Span{From: at, To: at + 595*ms})...)
		}
	}
	s.Add(events...)
}

// withThrottledParents returns a fleet of two regions in which all that are parents in epoch 2 are throttled from epoch 3 until another.
func withThrottledParents(t *testing.T, until int64) (f *fleet, slow []int) {
	scene := func() *scenario.Scenario { return inRegions(t, scenario.Options{Day: scenario.Lossy}, 30, 12) }
	rehearsal := start(t, scene())
	rehearsal.until(rehearsal.midway(1))
	rehearsal.keepTraces()
	slow = rehearsal.parentsAmong(rehearsal.all, 2)
	s := scene()
	throttle(s, slow, 3, until)
	f = start(t, s)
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
		if r := play(t, s); r.First.P99 > 4*time.Second {
			t.Errorf("the slowest 1%% waited %v:\n%s", r.First.P99, r)
		}
	})
}
