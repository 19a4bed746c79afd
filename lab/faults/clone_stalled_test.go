package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestAHangSoonAfterAStallTakesNoEpochFromItsReplacement(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A hung agent on a host that has just stalled can displace its replacement's writes", "confirms a write too", untilOneFails(24, func(t *testing.T, seed uint64) {
		s := inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy}, 6, 3)
		twin := s.AddSpare(firstOfName, 0)
		f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
		f.until(f.Open(5) - 7*time.Second)
		f.Pause(firstOfName)
		f.until(f.Now() + 1500*ms)
		f.Resume(firstOfName)
		f.until(f.Open(5) - 5*time.Second)
		back := hangFirst(f)
		f.Start(twin, scenario.EmptyDisk)
		f.until(f.Open(5) + 2*time.Second)
		if !f.request(twin, 1000).Counted {
			return
		}
		back()
		if f.request(firstOfName, 1).Counted {
			t.Errorf("fleet %d: the first process confirms a write too", seed)
		}
		f.wantRequests(f.final(5, span(0, 3)), 1000, 0)
	}))
}
