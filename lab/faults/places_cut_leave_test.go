package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestNodesThatLeaveAndReturnInsideACutTakeNoPlaces(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	untilOneFails(20, func(t *testing.T, seed uint64) {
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
	})(t)
}

func TestNewcomersOnTwoSidesWithNoMajorityTakeNoPlaces(t *testing.T) {
	t.Parallel()
	const crashed = 13
	s := inRegions(t, lossy, 16)
	s.Nodes[14].Spare, s.Nodes[15].Spare = true, true
	f := startWith(t, s, sim.Options{Unfed: true})
	f.until(f.midway(4))
	f.Kill(crashed)
	heal := f.Cut(scenario.Nodes(append(span(6, 13), 15)...))
	f.until(f.midway(6))
	f.Start(14, scenario.EmptyDisk)
	f.Start(15, scenario.EmptyDisk)
	f.until(f.Close(7) + time.Second)
	heal()
	for epoch := int64(9); epoch <= 16; epoch++ {
		f.want(epoch, without(span(0, 16), crashed), 15, 16)
	}
}

// Neither side has a majority to see the stop, or the start that undoes it.
func TestARestartInsideACutTakesNoPlace(t *testing.T) {
	each(t, map[string]time.Duration{"early": time.Second, "later": 3 * time.Second, "near the deadline": 4500 * ms}, func(t *testing.T, healAfter time.Duration) {
		const restarts = 8
		f, leavers, crashed := unfed(t, 12, 4), span(4, 6), span(9, 12)
		f.until(f.midway(4))
		crash(f, crashed)
		f.until(f.midway(5))
		heal := f.Cut(scenario.Nodes(6, 7, restarts, 15))
		f.until(f.midway(6))
		for _, m := range leavers {
			f.Leave(m)
		}
		f.until(f.midway(7))
		f.stop(restarts)
		f.until(f.midway(8))
		f.Start(restarts, scenario.SameDisk)
		f.until(f.Close(10) + healAfter)
		heal()
		for epoch := int64(12); epoch <= 18; epoch++ {
			if a := f.want(epoch, without(f.all, slices.Concat(leavers, crashed)...), 11, 14); a.Departed != 0 {
				t.Errorf("%d have departed", a.Departed)
			}
		}
	})
}

func TestASilentNodeThatReturnsCancelsNoStop(t *testing.T) {
	t.Parallel()
	const crashes, stops = 10, 11
	f := unfed(t, 13)
	f.until(f.midway(4))
	f.Kill(crashes)
	f.until(f.midway(6))
	f.Leave(12) // Once the count has fallen, the node cannot tell that it had not stopped.
	f.until(f.midway(14))
	f.stop(stops)
	f.until(f.midway(15))
	f.Start(crashes, scenario.EmptyDisk)
	f.wantDeparted(22, span(0, stops), []int{stops})
}

// The side's own total has one stop, and the majority's has another in the same epoch.
func TestNodesThatWereCutOffTakeNoStoppedNodeForSilent(t *testing.T) {
	t.Parallel()
	const restarts, stops = 10, 11
	f := unfed(t, 12)
	f.until(f.midway(4))
	heal := f.Cut(scenario.Nodes(9, restarts))
	f.until(f.midway(5))
	f.stop(restarts, stops)
	f.Start(restarts, scenario.SameDisk)
	f.until(f.midway(7))
	heal()
	f.wantWhole(14, span(0, stops))
}

func TestLeavesOnBothSidesOfACutAddUp(t *testing.T) {
	t.Parallel()
	f := unfed(t, 12)
	f.until(f.midway(4))
	heal := f.Cut(scenario.Nodes(8, 9, 10))
	f.until(f.midway(5))
	f.Leave(10)
	f.Leave(11)
	f.until(f.midway(7))
	heal()
	f.wantWhole(14, span(0, 10))
}

func TestNodesThatWereCutOffAddNoPlaceForAStopOrALeaveThatTheyMissed(t *testing.T) {
	t.Parallel()
	const stops, leaves, newcomer = 4, 13, 14
	crashed := []int{3, 8}
	s := inRegions(t, lossy, 15)
	s.Nodes[newcomer].Spare = true
	f := startWith(t, s, sim.Options{Unfed: true})
	f.until(f.midway(4))
	heal := f.Cut(scenario.Nodes(1, 11))
	f.Stop(stops)
	f.Kill(crashed[0])
	f.until(f.midway(5))
	f.Start(newcomer, scenario.EmptyDisk)
	f.Kill(crashed[1])
	f.until(f.midway(6))
	f.Leave(leaves)
	f.until(f.midway(7))
	heal()
	f.want(16, without(span(0, 15), append(crashed, stops, leaves)...), 11, 13)
}

// Each side adds a place, of which a merge keeps one. Both leaves then fall due as soon as there is a majority.
func TestLeavesAndReturnsInALongCutWithNoMajorityTakeNoPlace(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"early": time.Second, "midway": 5 * time.Second, "late": 9 * time.Second}, func(t *testing.T, healAfter time.Duration) {
		const crashed = 13
		f := unfed(t, 14)
		f.until(f.midway(4))
		f.Kill(crashed)
		heal := f.Cut(scenario.Nodes(span(6, 13)...))
		for i, m := range []int{5, 12} {
			f.until(f.midway(6 + 2*int64(i)))
			f.Leave(m)
			f.restartCleanly([]int{m})
		}
		f.until(f.Close(16) + healAfter)
		heal()
		for epoch := int64(18); epoch <= 24; epoch++ {
			f.want(epoch, span(0, crashed), 13, 14)
		}
	})
}
