package faults

import (
	"slices"
	"testing"

	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestNodesThatLeaveAndReturnInsideACutTakeNoPlaces(t *testing.T) {
	t.Parallel()
	known.Bug(t, "Nodes that leave and return inside a cut can take crashed nodes' places", `1[45] of 1[45]; want`, untilOneFails(20, func(t *testing.T, seed uint64) {
		s := inRegions(t, scenario.Options{Seed: seed}, 10, 6)
		newcomers, crashed, leavers := span(8, 10), span(6, 8), span(4, 6)
		for _, m := range newcomers {
			s.Nodes[m].Spare = true
		}
		f := startWith(t, s, sim.Options{Unfed: true})
		f.until(f.midway(4))
		crash(f, crashed)
		f.until(f.midway(7))
		heal := f.Cut(scenario.Nodes(4, 5, 14, 15))
		f.until(f.midway(8))
		for i, m := range leavers {
			f.Start(newcomers[i], scenario.EmptyDisk)
			f.Leave(m)
		}
		for slices.ContainsFunc(leavers, f.Running) {
			f.until(f.Now() + 100*ms)
		}
		for _, m := range leavers {
			f.Start(m, scenario.SameDisk)
		}
		f.until(f.midway(12))
		heal()
		f.want(18, append(without(f.all, crashed...), newcomers...), 14, 16)
	}))
}
