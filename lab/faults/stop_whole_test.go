package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// wantWritesAfterRestart stops whole fleets in mid-epoch, and starts them again some time after the close.
func wantWritesAfterRestart(t *testing.T, fleets uint64, routes int, back time.Duration) {
	for seed := range fleets {
		f := startWith(t, inRegions(t, scenario.Options{Seed: seed}, 8, 6, 6), sim.Options{Unfed: true, Unchecked: true})
		f.until(f.Open(4) + 3*time.Second)
		for _, m := range f.all {
			f.writeRoutes(m, routes)
		}
		f.stop(f.all...)
		f.until(f.Close(4) + back)
		for _, m := range f.all {
			f.Start(m, scenario.SameDisk)
			f.until(f.Now() + 5*ms)
		}
		f.wantSettled(4, f.all, 20, routes, 20)
	}
}

func TestWritesSettleWheneverTheFleetIsBack(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for routes, backs := range map[int][]time.Duration{
		2:   {4000 * ms, 5500 * ms, 7400 * ms, 9000 * ms, 10000 * ms, 11000 * ms, 12500 * ms, 13500 * ms, 14700 * ms},
		600: {4000 * ms, 5500 * ms, 7400 * ms, 9000 * ms, 10000 * ms, 11000 * ms, 12500 * ms, 13000 * ms, 14000 * ms},
	} {
		for _, back := range backs {
			t.Run(fmt.Sprintf("%d series, %v after the close", routes, back), func(t *testing.T) {
				t.Parallel()
				wantWritesAfterRestart(t, 3, routes, back)
			})
		}
	}
}

var lateRestarts = map[string]time.Duration{"11.5 s": 11500 * ms, "12.3 s": 12300 * ms, "13 s": 13 * time.Second}

// wantRoutesAfterRestart starts some machines a time after the close, and demands what all had written.
func (f *fleet) wantRoutesAfterRestart(machines []int, back time.Duration, routes, incomplete int) {
	f.t.Helper()
	f.until(f.Close(4) + back)
	for _, m := range machines {
		f.Start(m, scenario.SameDisk)
		f.until(f.Now() + 5*ms)
	}
	f.wantSettled(4, f.all, len(f.all), routes, incomplete)
	if incomplete == 0 { // The epoch had its answer before any stopped.
		f.wantRequests(f.wantWhole(4, f.all), len(f.all), 0)
	}
}

// They are cut off while the others stop, so they adopt nothing, and have only a minority's total at the freeze.
func TestALateRestartKeepsTheNodesThatRanOn(t *testing.T) {
	testtool.Long(t)
	each(t, lateRestarts, func(t *testing.T, back time.Duration) {
		for _, routes := range []int{2, 600} {
			for _, ranOn := range [][]int{{0}, {11}, {3, 4, 8}} {
				f := unfed(t, 4, 4, 4)
				rest := without(f.all, ranOn...)
				f.until(f.Open(4) + time.Second)
				for _, m := range f.all {
					f.writeRoutes(m, routes)
				}
				heal := f.Cut(scenario.Nodes(ranOn...))
				for _, m := range rest {
					f.Stop(m)
				}
				f.until(f.Close(4) - time.Second)
				f.wantExited(rest...)
				heal()
				f.wantRoutesAfterRestart(rest, back, routes, len(rest))
				f.wantRequests(f.want(4, f.all, len(ranOn), len(f.all)), len(ranOn), 0)
			}
		}
	})
}

func TestALateRestartOfTheLastNodesJoinsTheTotalOfTheFirst(t *testing.T) {
	each(t, lateRestarts, func(t *testing.T, back time.Duration) {
		f := unfed(t, 4, 3, 3)
		f.until(f.Open(4) + time.Second)
		for _, m := range f.all {
			f.writeRoutes(m, 2)
		}
		f.stop(f.all...)
		late := []int{3, 6, 8, 9}
		for _, m := range without(f.all, late...) {
			f.until(max(f.Now(), f.Close(4)+2*time.Second))
			f.Start(m, scenario.SameDisk)
		}
		f.wantRoutesAfterRestart(late, back, 2, len(f.all))
	})
}

func TestALateRestartKeepsTheEpochThatClosedBeforeTheStop(t *testing.T) {
	testtool.Long(t)
	each(t, lateRestarts, func(t *testing.T, back time.Duration) {
		for _, routes := range []int{2, 600} {
			f := unfed(t, 3, 3, 3)
			f.until(f.midway(4))
			for _, m := range f.all {
				f.writeRoutes(m, routes)
			}
			f.until(f.Close(4) + 3*time.Second)
			f.stop(f.all...)
			f.wantRoutesAfterRestart(f.all, back, routes, 0)
		}
	})
}

// By then the epoch's total is settled, so nobody hands its readings over. Its series shards go with the processes.
func TestARestartJustAfterTheNextCloseKeepsTheEpochBefore(t *testing.T) {
	each(t, map[string]time.Duration{"all after the close": 10050 * ms, "most before it": 9900 * ms}, func(t *testing.T, first time.Duration) {
		for _, routes := range []int{2, 600} {
			f := unfed(t, 3, 3, 3)
			f.until(f.midway(4))
			for _, m := range f.all {
				f.writeRoutes(m, routes)
			}
			f.until(f.Close(4) + first)
			for _, m := range f.all[:6] {
				f.Stop(m)
			}
			f.until(f.Close(4) + 10100*ms)
			f.stop(f.all...)
			f.wantRoutesAfterRestart(f.all, 13*time.Second, routes, 0)
		}
	})
}

// restartEach stops some machines, and starts each again some time after its own exit.
func (f *fleet) restartEach(machines []int, down func(machine int) time.Duration) {
	backAt := map[int]time.Duration{}
	for _, m := range machines {
		f.Stop(m)
	}
	for left := machines; len(left) > 0; f.until(f.Now() + 10*ms) {
		for _, m := range left {
			if backAt[m] == 0 && !f.Running(m) {
				backAt[m] = f.Now() + down(m)
			}
			if backAt[m] != 0 && backAt[m] <= f.Now() {
				f.Start(m, scenario.SameDisk)
				left = without(left, m)
			}
		}
	}
}

// The first to be back get the epoch's headline from those that are still stopping, but its series shards go with the old processes.
func TestAQuickRestartAfterTheNextCloseKeepsTheLabelledReadings(t *testing.T) {
	testtool.Long(t)
	const routes, gone = 600, 8
	each(t, map[string]func(f *fleet){
		"all were running": func(*fleet) {},
		"one had stopped":  func(f *fleet) { f.Stop(gone) },
		"one had left":     func(f *fleet) { f.Leave(gone) },
	}, func(t *testing.T, before func(f *fleet)) {
		within(t, map[string]time.Duration{"10.05 s": 10050 * ms, "10.2 s": 10200 * ms, "11 s": 11 * time.Second}, func(t *testing.T, at time.Duration) {
			for seed := range uint64(2) {
				f := startWith(t, inRegions(t, scenario.Options{Seed: seed}, 3, 3, 3), sim.Options{Unfed: true, Unchecked: true})
				f.until(f.midway(4))
				for _, m := range f.all {
					f.writeRoutes(m, routes)
				}
				before(f)
				f.until(f.Close(4) + at)
				running := slices.DeleteFunc(slices.Clone(f.all), func(m int) bool { return !f.Running(m) })
				f.restartEach(running, func(m int) time.Duration { return min(time.Duration(m)*250*ms, f.Close(4)+13*time.Second-f.Now()) })
				f.wantWindow(f.minutesOf(4, 4), running, counts{"hits": routes * len(f.all)})
			}
		})
	})
}

func TestANodeWithNoDiskHandsOverASettledEpoch(t *testing.T) {
	t.Parallel()
	const routes, diskless = 600, 8
	f := startWith(t, inRegions(t, ordinary, 3, 3, 3), sim.Options{
		Unfed: true, Unchecked: true, Configure: func(m int, cfg *node.Config) {
			if m == diskless {
				cfg.Book, cfg.Rows = nil, nil
			}
		},
	})
	f.until(f.midway(4))
	for _, m := range f.all {
		f.writeRoutes(m, routes)
	}
	f.until(f.Close(4) + 10200*ms)
	f.Stop(diskless)
	f.until(f.Now() + 500*ms)
	f.stop(f.all...)
	f.Start(diskless, scenario.EmptyDisk)
	for _, m := range without(f.all, diskless) {
		f.Start(m, scenario.SameDisk)
	}
	f.wantSettled(4, f.all, len(f.all), routes, 0)
}

// A total that late might not reach all of those that ran on.
func TestANodeThatIsBackAfterTheFreezeUnsettlesNoAnswer(t *testing.T) {
	t.Parallel()
	for late := range 6 {
		f := unfed(t, 3, 3)
		f.until(f.Open(4) + time.Second)
		f.confirm(f.all)
		heal := f.Cut(scenario.Nodes(late))
		f.Stop(late)
		f.until(f.Close(4) + 13500*ms)
		heal()
		f.Start(late, scenario.SameDisk)
		f.wantRequests(f.want(4, f.all, 5, 6), 5, 0)
		f.wantSettled(4, f.all, 6, 0, 1)
	}
}

// timeForAllStops is an epoch in which nine nodes stop before the close, whatever is lost.
const timeForAllStops = 30 * time.Second

// restartWithoutTheLastDisk stops nine nodes in turn, some of them only once they have the epoch's total, and starts all again.
// It demands every request in each node's window.
func restartWithoutTheLastDisk(t *testing.T, epoch time.Duration, afterTheClose int) {
	f := startWith(t, inRegions(t, scenario.Options{Day: scenario.Lossy, Epoch: epoch}, 3, 3, 3), sim.Options{Unfed: true})
	f.until(f.Open(4) + 100*ms)
	f.confirm(span(0, 8))
	early := 0
	for _, m := range f.all {
		if m == len(f.all)-afterTheClose {
			f.until(f.Close(4) + 2*time.Second)
		}
		if m < 8 && f.Now() < f.Close(4) {
			early++
		}
		f.stop(m)
	}
	for _, m := range span(0, 8) {
		f.Start(m, scenario.SameDisk)
	}
	f.Start(8, scenario.EmptyDisk)
	f.wantSettled(4, f.all, 8, 0, early)
}

// Each node hands its readings to those that stop after it, so the last one has them all.
func TestARestartOfTheWholeFleetOutlivesTheDiskOfTheLastToStop(t *testing.T) {
	each(t, map[string]int{"all stop before the close": 0, "the last stops after it": 1, "two stop after it": 2}, func(t *testing.T, afterTheClose int) {
		restartWithoutTheLastDisk(t, timeForAllStops, afterTheClose)
	})
}

func TestStopsThatEndAboutTheCloseOutliveTheLastDisk(t *testing.T) {
	t.Parallel()
	restartWithoutTheLastDisk(t, 10*time.Second, 0)
}

// The new process has no readings, and its peers have nothing more to send.
func TestARootThatRestartsGetsTheTotalThatItMade(t *testing.T) {
	t.Parallel()
	for machine := range 3 {
		f := unfed(t, 3)
		f.until(f.midway(3))
		f.confirm(f.all)
		f.until(f.Close(3) + time.Second)
		f.stop(machine)
		f.Start(machine, scenario.SameDisk)
		f.wantRequests(f.wantWhole(3, f.all), 3, 0)
	}
}

// The new processes save their state 2 s after they start.
func TestAStoppedFleetsWritesOutliveACrashOfTheNextProcess(t *testing.T) {
	t.Parallel()
	f := unfed(t, 3, 3, 3)
	f.until(f.Open(4) + 100*ms)
	f.confirm(f.all)
	f.stop(f.all...)
	for _, m := range f.all {
		f.Start(m, scenario.SameDisk)
	}
	f.until(f.Now() + 3*time.Second)
	for _, m := range f.all {
		f.restart(m, scenario.SameDisk)
	}
	f.wantSettled(4, f.all, 9, 0, 9)
}

// A script waits for every exit, and takes eight seconds more to start the fleet again.
func TestACrashBeforeAStopOfTheWholeFleetLeavesEightSecondsToRestart(t *testing.T) {
	testtool.Long(t)
	type fleetStop struct {
		regions []int
		crashes int
		inTurn  bool
	}
	each(t, map[string]fleetStop{
		"one of 9": {[]int{9}, 1, false}, "three of 9": {[]int{9}, 3, false}, "one of 3": {[]int{3}, 1, false},
		"one of 9, and the rest stop in turn": {[]int{9}, 1, true}, "five of 100": {[]int{60, 20, 20}, 5, false},
	}, func(t *testing.T, c fleetStop) {
		f := unfed(t, c.regions...)
		rest := f.all[:len(f.all)-c.crashes]
		f.until(f.Open(4) + time.Second)
		f.confirm(rest)
		for _, m := range without(f.all, rest...) {
			f.Kill(m)
		}
		for _, m := range rest {
			f.Stop(m)
			if c.inTurn {
				f.until(f.Now() + 300*ms)
			}
		}
		for slices.ContainsFunc(rest, f.Running) {
			f.until(f.Now() + 100*ms)
		}
		if f.until(f.Now() + 8*time.Second); f.Now() > f.Close(4)+13500*ms {
			t.Errorf("the fleet is back %v after the close", f.Now()-f.Close(4))
		}
		for _, m := range rest {
			f.Start(m, scenario.SameDisk)
		}
		f.wantSettled(4, rest, len(rest), 0, len(rest))
	})
}

// All 67 nodes stop 7.3 s after a close. The first to be back meet others that are still stopping, and have an outline of that epoch's series shard.
func TestAWholeRestartSettlesThoughASeriesShardsOutlineLingers(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := scenario.Restarts(9335028)
	testtool.Must(t, s.AddSeries(scenario.SeriesOptions{CounterSeries: 200, FirstReads: 5, SeriesShardBytes: 4000}))
	s.Thorough = true
	play(t, s)
	s = scenario.Restarts(9335028)
	s.AddSettlement()
	playSettling(t, s)
}
