package faults

import (
	"slices"
	"testing"

	"peerstat/internal/protocol/engine"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// Jitter looks like a short queue. Those that stay have time for a new tree all the same.
func TestAScaleInOnIdleHostsDoesNotWaitForAFarClose(t *testing.T) {
	inFleets(t, 4, func(t *testing.T, o scenario.Options) {
		f := startWith(t, inRegions(t, o, 12), sim.Options{Unfed: true})
		f.Impair(scenario.LinkFault{From: scenario.Everyone(), To: scenario.Everyone(), Jitter: 100 * ms})
		f.until(f.Close(3) - engine.Lead + 50*ms)
		f.confirm(f.all)
		batch := span(3, 12)
		for _, m := range batch {
			f.Stop(m)
		}
		f.until(f.Close(3))
		if left := slices.DeleteFunc(batch, func(m int) bool { return !f.Running(m) }); len(left) > 0 {
			t.Errorf("%v are still running", left)
		}
		f.wantRequests(f.want(3, span(0, 3), 12, 12), 12, 9)
	})
}

// Each stage of the stop waits as long as it may for the node that has crashed, and jitter lengthens each.
func TestAScaleInOnIdleHostsIsPromptBesideASilentPeer(t *testing.T) {
	inFleets(t, 4, func(t *testing.T, o scenario.Options) {
		f := startWith(t, inRegions(t, o, 12), sim.Options{Unfed: true})
		f.Impair(scenario.LinkFault{From: scenario.Everyone(), To: scenario.Everyone(), Jitter: 130 * ms})
		f.until(f.Close(3) - engine.Lead + 50*ms)
		f.Kill(3)
		f.confirm(without(f.all, 3))
		batch := span(4, 12)
		for _, m := range batch {
			f.Stop(m)
		}
		f.until(f.Now() + 2700*ms) // The agent may need 0.3 s more for its disk.
		// One whose last rows have met heavy loss rightly stays on.
		if left := slices.DeleteFunc(batch, func(m int) bool { return !f.Running(m) }); len(left) > 1 {
			t.Errorf("%v are still running", left)
		}
		f.wantRequests(f.want(3, span(0, 3), 11, 12), 11, 8)
	})
}
