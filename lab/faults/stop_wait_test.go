package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// writeLong writes series whose labels do not compress, for a summary of about 100 bytes each.
func (f *fleet) writeLong(machine, series int) {
	f.t.Helper()
	random := rand.New(rand.NewPCG(1, 2))
	batches := []*summary.Batch{{Counters: map[string]uint64{"requests": 1}}}
	for range series {
		value := ""
		for range 6 {
			value += fmt.Sprintf("%016x", random.Uint64())
		}
		labels, _ := summary.NewLabels(map[string]string{"route": value})
		batches = append(batches, &summary.Batch{Labels: labels, Counters: map[string]uint64{"hits": 1}})
	}
	f.With(machine, func(n *node.Node, now clock.Time) {
		if r, err := n.Record(now, nil, batches...); err != nil || !r.Counted {
			f.t.Fatalf("#%d says %+v, %v", machine, r, err)
		}
	})
}

func (f *fleet) wantExited(machines ...int) {
	f.t.Helper()
	if at := slices.IndexFunc(machines, f.Running); at >= 0 {
		f.t.Errorf("#%d is still running", machines[at])
	}
}

func TestAMassStopOfLargeSummariesLosesNone(t *testing.T) {
	testtool.Long(t)
	const series = 2000
	each(t, map[string]float64{"100 Mbit/s": 100e6, "5 Mbit/s": 5e6}, func(t *testing.T, bandwidth float64) {
		f := startWith(t, inRegions(t, scenario.Options{Bandwidth: &bandwidth}, 8, 8, 8), sim.Options{Unfed: true, Unchecked: true})
		stay := every(4, f.all)
		f.until(f.Open(4) + time.Second)
		for _, m := range f.all {
			f.writeLong(m, series)
		}
		for _, m := range without(f.all, stay...) {
			f.Stop(m)
		}
		f.wantRequests(f.want(4, stay, 24, 24), 24, 18)
		if sum, _ := hitsIn(f.readAll(4, stay[0]).Figures); sum != 24*series {
			t.Errorf("%d of %d hits are counted", sum, 24*series)
		}
		f.wantExited(without(f.all, stay...)...)
	})
}

func TestAStopOutlastsACutOrAPauseOfItsPeers(t *testing.T) {
	const stopper, routes = 7, 600
	each(t, map[string]func(f *fleet) (heal func()){
		"a cut": func(f *fleet) func() { return f.Cut(scenario.Nodes(stopper)) },
		"it is not heard": func(f *fleet) func() {
			return f.Impair(scenario.LinkFault{From: scenario.Nodes(stopper), To: scenario.Everyone(), OneWay: true, Loss: 1})
		},
		"a pause": func(f *fleet) func() {
			for _, m := range without(f.all, stopper) {
				f.Pause(m)
			}
			return func() {
				for _, m := range without(f.all, stopper) {
					f.Resume(m)
				}
			}
		},
	}, func(t *testing.T, fault func(f *fleet) func()) {
		within(t, map[string]time.Duration{"mid-epoch": -8 * time.Second, "across the close": -time.Second}, func(t *testing.T, at time.Duration) {
			f := startWith(t, inRegions(t, lossy, 8, 4), sim.Options{Unfed: true, Unchecked: true})
			f.until(f.Close(4) + at)
			f.writeRoutes(stopper, routes)
			heal := fault(f)
			f.Stop(stopper)
			f.until(f.Now() + 4500*ms)
			heal()
			f.until(f.Now() + 3*time.Second)
			f.wantExited(stopper)
			f.wantRequests(f.want(4, without(f.all, stopper), 12, 12), 1, 1)
			if sum, _ := hitsIn(f.readAll(4, 0).Figures); sum != routes {
				t.Errorf("%d of %d hits are counted", sum, routes)
			}
		})
	})
}

func TestAStopThatNobodyHearsEndsWhenItsReadingsCannotCount(t *testing.T) {
	each(t, map[string]bool{"with readings": true, "with none": false}, func(t *testing.T, fed bool) {
		f := unfed(t, 8, 4)
		f.until(f.Open(4) + 100*ms)
		limit := 2400 * ms
		if fed {
			f.confirm([]int{7})
			limit = node.StopLimit
		}
		f.Cut(scenario.Nodes(7))
		f.Stop(7)
		f.until(f.Now() + limit)
		f.wantExited(7)
	})
}

func TestAFleetThatStopsNodeByNodeWaitsForNobody(t *testing.T) {
	t.Parallel()
	f := unfed(t, 3, 3, 3)
	f.until(f.Open(4) + 100*ms)
	f.confirm(f.all)
	for _, m := range f.all {
		f.stop(m)
	}
}

// The closed epoch's total goes with the processes, and its series shards too.
func TestTheClosedEpochOutlivesARestartOfTheWholeFleet(t *testing.T) {
	each(t, map[string]int{"in the headline": 2, "in series shards": 600}, func(t *testing.T, routes int) {
		within(t, map[string]time.Duration{"together": 0, "one by one": 100 * ms}, func(t *testing.T, gap time.Duration) {
			f := unfed(t, 3, 3, 3)
			f.until(f.midway(4))
			for _, m := range f.all {
				f.writeRoutes(m, routes)
			}
			f.until(f.Close(4) + 2*time.Second)
			for _, m := range f.all {
				f.Stop(m)
				f.until(f.Now() + gap)
			}
			f.stop(f.all...)
			for _, m := range f.all {
				f.Start(m, scenario.SameDisk)
			}
			f.wantSettled(4, f.all, 9, routes, 0)
			for _, m := range f.all {
				f.refilled(m)
			}
			f.wantRequests(f.wantWhole(4, f.all), 9, 0)
		})
	})
}

func TestAStopWaitsWhileAsManyPeersAreSilentAsHaveStopped(t *testing.T) {
	t.Parallel()
	f := unfed(t, 3)
	f.until(f.Open(4) + 100*ms)
	f.confirm(f.all)
	f.stop(1)
	heal := f.Cut(scenario.Nodes(2))
	f.Stop(2)
	f.until(f.Now() + 4*time.Second)
	heal()
	f.wantRequests(f.final(4, []int{0}), 3, 2)
}

func TestAStopOutlastsAnyCutThatHealsInTime(t *testing.T) {
	each(t, map[string]func(f *fleet) (heal func()){
		"most of the fleet has stopped": func(f *fleet) func() {
			f.until(f.Open(20) + 100*ms)
			f.stop(span(2, 8)...)
			return f.Cut(scenario.Nodes(8))
		},
		"it has long been cut off": func(f *fleet) func() {
			f.until(f.midway(4))
			heal := f.Cut(scenario.Nodes(8))
			f.until(f.Open(20) + 100*ms)
			return heal
		},
	}, func(t *testing.T, cut func(f *fleet) func()) {
		f := unfed(t, 9)
		heal := cut(f)
		f.confirm([]int{8})
		f.Stop(8)
		f.until(f.Now() + 4*time.Second)
		heal()
		f.wantRequests(f.final(20, []int{0}), 1, 1)
	})
}

// Those that stop first hand over and go, and say goodbye only in their own region.
func TestAFleetThatStopsWithinAMomentWaitsForNobody(t *testing.T) {
	testtool.Long(t)
	each(t, map[string][]int{"9 nodes": {3, 3, 3}, "48 nodes": {24, 12, 12}}, func(t *testing.T, regions []int) {
		spreads := map[string]time.Duration{"at once": 0, "in 0.2 s": 200 * ms, "in 1 s": time.Second, "in 4 s": 4 * time.Second}
		within(t, spreads, func(t *testing.T, spread time.Duration) {
			f := unfed(t, regions...)
			f.until(f.Open(4) + 100*ms)
			f.confirm(f.all)
			for _, at := range rand.New(rand.NewPCG(1, 2)).Perm(len(f.all)) {
				f.Stop(f.all[at])
				f.until(f.Now() + spread/time.Duration(len(f.all)))
			}
			f.until(f.Now() + scenario.StopWithin)
			f.wantExited(f.all...)
		})
	})
}

// A peer that has just crashed looks like one that is out of reach.
func TestTheWaitForASilentPeerLeavesTimeForARestart(t *testing.T) {
	t.Parallel()
	f := unfed(t, 9)
	rest := without(f.all, 8)
	f.until(f.midway(4))
	f.confirm(rest)
	f.Kill(8)
	for _, m := range rest {
		f.Stop(m)
	}
	f.until(f.Close(4) + 7*time.Second)
	f.wantExited(rest...)
	for _, m := range rest {
		f.Start(m, scenario.SameDisk)
	}
	f.wantSettled(4, rest, 8, 0, 8)
}

func TestAFleetThatStopsDoesNotWaitForANodeThatCrashedEarlier(t *testing.T) {
	t.Parallel()
	f := unfed(t, 9)
	rest := without(f.all, 8)
	f.until(f.midway(4))
	f.Kill(8)
	f.until(f.Open(9) + time.Second)
	f.confirm(rest)
	f.stop(rest...)
}

func TestALoneSurvivorThatIsBackWithinHalfAnEpochTakesTheReadings(t *testing.T) {
	t.Parallel()
	f := unfed(t, 9)
	f.until(f.Open(4) + time.Second)
	f.confirm(f.all)
	heal := f.Cut(scenario.Nodes(8))
	for _, m := range span(0, 8) {
		f.Stop(m)
	}
	f.until(f.Now() + 4*time.Second)
	heal()
	f.wantRequests(f.final(4, []int{8}), 9, 8)
}

// Most contacts of each node stop with it, but the fleet goes on.
func TestARegionThatStopsInsideALongCutWaitsForTheHeal(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f, region := unfed(t, 40, 30, 30), span(0, 40)
	f.until(f.Open(4) + time.Second)
	f.confirm(region)
	heal := f.Cut(scenario.Nodes(region...))
	for _, m := range region {
		f.Stop(m)
	}
	f.until(f.Close(4) + 3*time.Second)
	heal()
	f.wantRequests(f.final(4, span(40, 100)), 40, 40)
}

// A node that has been refused by all exits at once, and says goodbye only in its own region. Here each of those abroad is unheard by one node for a moment.
func TestALostRefusalDoesNotHoldUpAStopOfTheFleet(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"0.2 s": 200 * ms, "0.3 s": 300 * ms, "0.4 s": 400 * ms, "0.5 s": 500 * ms, "0.6 s": 600 * ms}, func(t *testing.T, unheard time.Duration) {
		f := unfed(t, 20, 10)
		f.until(f.Open(3) + time.Second)
		f.confirm(f.all)
		heal := f.Impair(scenario.LinkFault{From: scenario.Regions(1), To: scenario.Nodes(6), OneWay: true, Loss: 1})
		for _, m := range f.all {
			f.Stop(m)
		}
		f.until(f.Now() + unheard)
		heal()
		f.until(f.Now() + scenario.StopWithin)
		f.wantExited(f.all...)
	})
}

// The feeders take ten seconds over their last writes, and then no peer answers.
func TestAStopsLimitCountsFromItsSignal(t *testing.T) {
	t.Parallel()
	f := unfed(t, 4)
	f.until(f.Open(4) + 100*ms)
	signal := f.Now()
	f.With(3, (*node.Node).Signalled)
	f.until(signal + 10*time.Second)
	f.confirm([]int{3})
	f.Cut(scenario.Nodes(3))
	f.Stop(3)
	f.until(signal + node.StopLimit)
	f.wantExited(3)
}

// The peer is heard only as it offers its part at the close, and is then gone. It must not pass for one that has yet to join.
func TestAStopWithNoReadingsDoesNotWaitLongForAPeerThatHasJoinedAndGone(t *testing.T) {
	t.Parallel()
	const peer, stopper = 0, 1
	f := startWith(t, inRegions(t, scenario.Options{Loss: new(0.0)}, 2), sim.Options{Unfed: true})
	f.until(f.Close(4) - 500*ms)
	f.Impair(scenario.LinkFault{From: scenario.Nodes(stopper), To: scenario.Everyone(), OneWay: true, Loss: 1})
	f.Stop(stopper)
	limit := f.Now() + scenario.StopWithin
	f.until(f.Close(4) + 700*ms)
	f.Kill(peer)
	f.until(limit)
	f.wantExited(stopper)
}
