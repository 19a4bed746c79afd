package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/aim"
	"peerstat/lab/scenario"
)

// large returns a fleet whose first region is too large for its nodes to keep all of its roll.
func large(t testing.TB) *scenario.Scenario {
	return inRegions(t, scenario.Options{Day: scenario.Lossy, Epochs: 1}, 1100, 20, 200)
}

func TestALargeFleetStartsWithoutSendingRollsToEveryNode(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := large(t)
	f := start(t, s)
	f.until(f.Close(2))
	// The large region's roll alone is over 8 KB.
	var down int64
	for _, epoch := range f.Record().Traffic {
		down += epoch.Kinds["total"] + epoch.Kinds["state"]
	}
	if mean := down / int64(len(s.Nodes)); mean > 5000 {
		t.Errorf("the first two totals and their rolls cost a node %d bytes", mean)
	}
}

func TestALatecomerToALargeRegionIsCountedThoughItsCarriersDied(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]aim.Role{"the roots": aim.Roots, "the best twenty": aim.Best20}, func(t *testing.T, role aim.Role) {
		s := large(t)
		aim.Strike{Role: role, Kind: aim.Dead, At: 700 * ms, Near: 100, Wakes: time.Second}.Add(s, 3)
		r := play(t, s)
		if r.Epochs[3].Holders != r.Epochs[3].Connected || r.First.P99 > firstAfterFailure {
			t.Error(r)
		}
	})
}

// The root restarts in time to carry the epoch. The other regions are late, so it looks for them before it has a total.
func TestARootThatHasRestartedDoesNotWaitForItsBridges(t *testing.T) {
	testtool.Long(t)
	seeds(t, 4, func(seed uint64) {
		s := inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy, Epochs: 1}, 70, 50, 50)
		root, closes := aim.CastOf(s, 3).Roots()[0], s.Calendar().Close(3)
		s.Add(scenario.Restart(root, closes-4*time.Second, time.Second, scenario.SameDisk)...)
		home := scenario.Regions(s.Nodes[root].Region)
		s.Links = append(s.Links, scenario.LinkFault{
			During: scenario.Span{From: closes - 100*ms, To: closes + 500*ms}, From: home.Others(), To: home, Delay: 550 * ms, OneWay: true,
		})
		r := play(t, s)
		if r.Wait.P99 > 1900*ms {
			t.Error(r)
		}
	})
}
