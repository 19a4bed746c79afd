package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/recall"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// withNewcomer starts a fleet of one region, all but its last node.
func withNewcomer(t *testing.T, seed uint64, nodes int) *fleet {
	s := inRegions(t, scenario.Options{Seed: seed}, nodes+1)
	s.Nodes[nodes].Spare = true
	return startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
}

func TestNodesThatWakeAfterChurnExpectAsManyAsTheRest(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A node that was away can expect one too few for an epoch", "10 of 13; want", untilOneFails(20, func(t *testing.T, seed uint64) {
		const nodes, replaced, returns, restarts, crashes = 14, 4, 5, 6, 7
		f, sleepers := withNewcomer(t, seed, nodes), span(8, 11)
		f.until(f.Open(4) + 100*ms)
		f.Leave(replaced)
		f.until(f.Open(5) + time.Second)
		f.Leave(returns)
		f.restartCleanly([]int{returns})
		f.until(f.Open(5) + 3200*ms)
		f.restartCleanly([]int{restarts})
		f.Start(nodes, scenario.EmptyDisk)
		f.until(f.Open(6) + 1500*ms)
		for _, m := range sleepers {
			f.Pause(m)
		}
		f.Kill(crashes)
		f.until(f.Open(6) + 4400*ms)
		f.Start(crashes, scenario.SameDisk)
		f.until(f.Close(6) + 11800*ms)
		for _, m := range sleepers {
			f.Resume(m)
		}
		f.want(6, sleepers, 10, nodes)
	}))
}

func TestACrashedNodeIsMissingThoughANewcomerSitsOut(t *testing.T) {
	t.Parallel()
	const nodes, crashes = 8, 6
	f := withNewcomer(t, 1, nodes)
	f.until(f.Open(4) + 2*time.Second)
	f.Start(nodes, scenario.EmptyDisk)
	f.until(f.Open(4) + 7*time.Second)
	f.Kill(crashes)
	f.until(f.Close(4) + 200*ms)
	f.Start(crashes, scenario.SameDisk)
	f.until(f.Close(4) + 3500*ms)
	if listed, whole := f.missing(0, recall.Restarted); !whole || !slices.Contains(listed, crashes) {
		t.Errorf("the list is %v (whole: %v)", listed, whole)
	}
}
