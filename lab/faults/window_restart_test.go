package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// These are of nodes that come back to a fleet which may have run on without them.

// restartShapes are the sizes of some fleets' regions. The last node is the one that is apart.
var restartShapes = map[string][]int{
	"one region":             {10},
	"a region of its own":    {5, 4, 1},
	"two large regions":      {60, 20},
	"in a wide fleet":        slices.Repeat([]int{2}, total.AllListed+6),
	"a site of a wide fleet": append(slices.Repeat([]int{2}, total.AllListed+6), 1),
}

// eachRestartShape runs a test on shops whose minute under test is final, and has one sale from each.
func eachRestartShape(t *testing.T, forgetAfter time.Duration, test func(t *testing.T, s shops, last int)) {
	each(t, restartShapes, func(t *testing.T, sizes []int) {
		o := ordinary
		if len(sizes) > total.AllListed {
			o.Sites = len(sizes)
		}
		plan := inRegions(t, o, sizes...)
		if len(plan.Nodes) > 10 {
			testtool.Long(t)
		}
		configure := func(_ int, cfg *node.Config) { cfg.ForgetAfter = forgetAfter }
		f := startWith(t, plan, sim.Options{Unfed: true, Unchecked: true, Configure: configure})
		s := shops{fleet: f, first: 12 - f.Base()%6}
		s.until(s.midway(s.first))
		s.sell(1, false, s.all...)
		s.afterMinute(time.Minute)
		test(t, s, len(s.all)-1)
	})
}

func (f *fleet) stopFor(d time.Duration, machines []int) {
	for _, m := range machines {
		f.Stop(m)
	}
	f.until(f.Now() + d)
}

func TestNearlyAllOfAFleetThatStartsInsideACutCallsNoMinuteFinal(t *testing.T) {
	eachRestartShape(t, 0, func(t *testing.T, s shops, last int) {
		back := span(0, last)
		s.stopFor(20*time.Second, back)
		heal := s.Cut(scenario.Nodes(last))
		s.startAll(back, scenario.SameDisk)
		s.until(s.Now() + 30*time.Second)
		s.stopFor(10*time.Second, back) // The third processes must remember what the second had yet to hear.
		s.startAll(back, scenario.SameDisk)
		s.until(s.Now() + 30*time.Second)
		s.sell(100, true, last)
		s.sell(1000, true, 0)
		if final := s.finalSides([]int{0, last / 2, last - 1}); final != nil {
			t.Error("the minute is final without the node that ran on")
		}
		heal()
		s.until(s.Now() + 2*time.Minute)
		s.wantFinal(0, s.minute(), float64(1100+len(s.all)))
	})
}

// Some node is down at every close from the start on, so no total has the whole fleet.
func TestAFleetThatRestartsTurnsFinalThoughItIsNeverWhole(t *testing.T) {
	eachRestartShape(t, 0, func(_ *testing.T, s shops, last int) {
		s.stopFor(20*time.Second, s.all)
		s.startAll(span(0, last), scenario.SameDisk)
		s.until(s.Now() + 40*time.Second)
		down := last
		for _, next := range []int{1, last / 2, 2, last - 1} {
			s.Kill(next)
			s.Start(down, scenario.SameDisk)
			s.until(s.Now() + 30*time.Second)
			down = next
		}
		s.until(s.Now() + time.Minute)
		s.wantFinal(0, s.minute(), float64(len(s.all)))
	})
}

func TestAFleetThatRestartsWaitsForADeadNodeUntilItIsForgotten(t *testing.T) {
	t.Parallel()
	s := openShops(t, func(_ int, cfg *node.Config) { cfg.ForgetAfter = 4 * time.Minute }, 10)
	s.until(s.midway(s.first))
	s.sell(1, false, s.all...)
	s.afterMinute(time.Minute)
	s.Kill(9)
	s.stopFor(20*time.Second, span(0, 9))
	s.startAll(span(0, 9), scenario.SameDisk)
	for _, wait := range []time.Duration{time.Minute, 5 * time.Minute} {
		if s.until(s.Now() + wait); s.finalSides(span(0, 9)) != nil {
			t.Error("the minute is final, though the last node may run beyond a cut")
		}
	}
	s.wantLogged(0, node.ProblemNoQuorum, "run: peerstat forget --region "+s.s.RegionName(9)+" "+s.s.Nodes[9].Name)
	s.obeyNoQuorum(0)
	if s.until(s.Now() + 90*time.Second); s.shows(0, node.ProblemNoQuorum) {
		t.Error("the node still reports that it has no quorum")
	}
	s.wantFinal(0, s.minute(), 10)
}

func TestNearlyAllOfAFleetThatHasAgedOutIsNotAwaitedInsideACut(t *testing.T) {
	t.Parallel()
	w, back := startForgetting(t, inRegions(t, ordinary, 10), false, 2*time.Minute), span(1, 10)
	w.settle()
	w.stopFor(4*time.Minute, back)
	heal := w.Cut(scenario.Nodes(0))
	w.startAll(back, scenario.SameDisk)
	if w.writeFor(time.Minute); w.isAwaited(1) {
		t.Error("it is awaited inside the cut")
	}
	heal()
	if w.writeFor(time.Minute); !w.isAwaited(1) {
		t.Error("it is not awaited after the heal")
	}
}

// Three of five age out, two and then one, and meet inside a cut. They remember five nodes, of which they are most.
func TestNodesThatHaveAgedOutAreNoQuorumInsideACut(t *testing.T) {
	each(t, map[string]bool{"after crashes": true, "after cuts": false}, func(t *testing.T, crashes bool) {
		s, stayed, back := openShops(t, func(_ int, cfg *node.Config) { cfg.ForgetAfter = 4 * time.Minute }, 5), span(0, 2), span(2, 5)
		s.afterMinute(time.Minute)
		var heals []func()
		for _, batch := range [][]int{back[:2], back[2:]} {
			if crashes {
				crash(s.fleet, batch)
			} else {
				heals = append(heals, s.Cut(scenario.Nodes(batch...)))
			}
			s.until(s.Now() + 5*time.Minute)
		}
		s.Cut(scenario.Nodes(back...))
		for _, heal := range heals {
			heal()
		}
		if crashes {
			s.startAll(back, scenario.SameDisk)
		}
		s.until(s.Now() + time.Minute)
		if final := s.finalSides(stayed, back); !slices.Equal(final, []int{0}) {
			t.Errorf("the minute is final on the sides %v", final)
		}
	})
}
