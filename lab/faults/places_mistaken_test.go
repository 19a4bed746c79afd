package faults

import (
	"math/rand/v2"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// crashBesideLeaves has five nodes leave, and crashes another just after them. That one is back on an empty disk.
// A bystander restarts meanwhile, and so has not heard the goodbyes.
func crashBesideLeaves(t *testing.T, nodes int) {
	const bystander = 3
	f := unfed(t, nodes)
	some := span(bystander+1, nodes)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
	crashes, leavers := some[0], some[1:6]
	f.until(f.midway(4))
	for _, m := range leavers {
		f.Leave(m)
	}
	f.until(f.Open(5) + 3*time.Second)
	f.Kill(crashes)
	f.restartCleanly([]int{bystander})
	f.until(f.midway(7))
	f.Start(crashes, scenario.EmptyDisk)
	f.wantWhole(12, without(f.all, leavers...))
}

func TestACrashedNodeIsNotTakenForOneThatLeft(t *testing.T) {
	t.Parallel()
	crashBesideLeaves(t, 16)
}

func TestACrashedNodeOfALargerRegionIsNotTakenForOneThatLeft(t *testing.T) {
	t.Parallel()
	crashBesideLeaves(t, 60)
}

// No node of its region sees the stop, and another's start cancels it. So the stop that is pending when the node is back has another name.
func TestANodeWhoseStartIsLostTakesThePlaceOfItsStop(t *testing.T) {
	t.Parallel()
	const restarts, stops = 6, 7
	f := unfed(t, 6, 2)
	f.until(f.midway(4))
	f.Kill(restarts)
	f.until(f.midway(8))
	f.stop(stops)
	f.until(f.midway(9))
	f.Start(restarts, scenario.SameDisk)
	f.until(f.midway(12))
	f.restartCleanly([]int{restarts})
	f.Start(stops, scenario.SameDisk)
	f.until(f.midway(13))
	f.Kill(stops)
	f.Start(stops, scenario.SameDisk)
	f.until(f.midway(14))
	f.Pause(restarts)
	f.until(f.midway(16))
	f.Resume(restarts)
	f.wantWhole(17, f.all)
	f.wantWhole(24, f.all)
}

func TestACrashedNodeThatStopsInItsFirstEpochIsNoLongerExpected(t *testing.T) {
	t.Parallel()
	const goes = 7
	f := unfed(t, 8)
	f.until(f.midway(4))
	f.Kill(goes)
	f.until(f.Open(6) + time.Second)
	f.Start(goes, scenario.SameDisk)
	f.until(f.midway(6))
	f.stop(goes)
	f.wantWhole(14, span(0, goes))
}

func TestAScaleInOutlastsARestartOfTheWholeFleet(t *testing.T) {
	t.Parallel()
	f, rest := unfed(t, 15), span(0, 13)
	f.until(f.midway(4))
	f.stop(13, 14)
	f.until(f.midway(6))
	f.stop(rest...)
	for _, m := range rest {
		f.Start(m, scenario.SameDisk)
	}
	f.wantWhole(16, rest)
}

// The second wave's goodbyes are heard before the first wave's filter is read, and that holds many of them by chance.
func TestAScaleInOfTwoWavesLeavesNoNodeExpected(t *testing.T) {
	testtool.Long(t)
	seeds(t, 4, func(seed uint64) {
		f := startWith(t, inRegions(t, scenario.Options{Seed: seed}, 70), sim.Options{Unfed: true})
		for i, wave := range [][]int{span(60, 70), span(40, 60)} {
			f.until(f.Open(4+int64(i)) + 7*time.Second)
			f.stop(wave...)
		}
		f.wantWhole(13, span(0, 40))
	})
}

// crashAfterRestart restarts a node in the middle of an epoch, and kills it so many tenths of an epoch after that one's opening.
func crashAfterRestart(t *testing.T, tenths time.Duration) {
	t.Helper()
	const crashes = 8
	f := unfed(t, 9)
	f.until(f.midway(4))
	f.restartCleanly([]int{crashes})
	f.until(f.Open(4) + f.Length*tenths/10)
	f.Kill(crashes)
	f.want(12, span(0, crashes), 8, 9)
}

func TestACrashBeforeARestartIsCountedLowersNothing(t *testing.T) {
	t.Parallel()
	crashAfterRestart(t, 15)
}

func TestACrashInTheEpochOfARestartLowersNothing(t *testing.T) {
	t.Parallel()
	crashAfterRestart(t, 9)
}
