package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestNamesOutlastCrashesInBatches(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := inRegions(t, ordinary, 34, 20, 10, 12)
	for _, m := range span(70, 76) {
		s.Nodes[m].Spare = true
	}
	f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
	f.until(f.midway(5))
	crash(f, span(64, 70))
	for batch := range 4 {
		f.until(f.midway(8 + 3*int64(batch)))
		for m := batch; m < 64; m += 4 {
			f.Kill(m)
			f.Start(m, scenario.EmptyDisk)
		}
	}
	f.until(f.midway(23))
	f.startAll(span(70, 76), scenario.EmptyDisk)
	f.want(27, span(0, 64), 70, 76)
}

func TestPlacesWithNoNamesAgeByTheirOwnRegionsSetting(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := startWith(t, inRegions(t, ordinary, 34, 20, 10, 6), sim.Options{Unfed: true, Unchecked: true, Configure: func(m int, cfg *node.Config) {
		if m < 64 {
			cfg.ForgetAfter = 30 * time.Second
		}
	}})
	f.until(f.midway(5))
	crash(f, span(64, 70))
	f.until(f.midway(7))
	crash(f, span(1, 64))
	f.startAll(span(1, 64), scenario.EmptyDisk)
	f.until(f.midway(11))
	f.Start(64, scenario.EmptyDisk)
	f.want(22, span(0, 65), 65, 71) // Nothing tells it from a newcomer.
}

func TestMembersGivesTheReleaseThatIsRunning(t *testing.T) {
	each(t, map[string]bool{"after a clone": true, "after a boot with a slow clock": false}, func(t *testing.T, clone bool) {
		s := inRegions(t, ordinary, 6)
		s.Nodes[5].Spare, s.Nodes[5].Name = true, s.Nodes[4].Name
		release := "v1"
		f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true, Configure: func(_ int, cfg *node.Config) { cfg.Release = release }})
		f.until(f.midway(4))
		release = "v2"
		if clone {
			f.Start(5, scenario.EmptyDisk)
			f.until(f.midway(7))
			f.stop(5)
			release = "v1"
		} else {
			f.stop(4)
			f.StepClock(4, -5*time.Minute)
			f.Start(4, scenario.SameDisk)
			f.until(f.midway(6))
			f.StepClock(4, 5*time.Minute)
		}
		f.wantWhole(100, span(0, 5))
		all, _ := f.members(0, roster.Query{Limit: 9})
		for _, m := range all {
			if m.Name == s.Nodes[4].Name && m.Release != release {
				t.Errorf("%s is listed with %s, and runs %s", m.Name, m.Release, release)
			}
		}
	})
}

func TestForgettingAStoppedNodeLeavesItDeparted(t *testing.T) {
	t.Parallel()
	f := startWith(t, inRegions(t, ordinary, 8, 6, 6), sim.Options{Unfed: true, Unchecked: true})
	f.until(f.midway(5))
	f.stop(18, 19)
	f.until(f.midway(7))
	testtool.Must(t, f.forgetNodes(0, 19))
	f.wantDeparted(15, span(0, 18), span(18, 20))
}

func TestReplicasDropTheCopiesOfAnEmptiedRegion(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := inRegions(t, scenario.Options{Seed: 1, Epoch: 2 * time.Minute}, 40, 20, 8, 1, 1, 1)
	for _, m := range span(68, 71) {
		s.Nodes[m].Spare = true
	}
	f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
	copies := func() (sum int) {
		for m := range 68 {
			sum += f.copiesOn(m).Len()
		}
		return sum
	}
	f.until(f.midway(5))
	before := copies()
	f.startAll(span(68, 71), scenario.EmptyDisk)
	f.until(f.midway(8))
	for _, m := range span(68, 71) {
		f.Leave(m)
	}
	f.wantWhole(80, span(0, 68))
	if after := copies(); after > before {
		t.Errorf("over two hours after three regions left, the nodes have %d copies of rosters, and had %d before those came", after, before)
	}
}

func TestASideOfNewNamesGetsTheOldOnesWithTheFirstOffer(t *testing.T) {
	t.Parallel()
	isRenamed := false
	f := startWith(t, inRegions(t, ordinary, 8), sim.Options{Unfed: true, Unchecked: true, Configure: func(_ int, cfg *node.Config) {
		if isRenamed {
			cfg.Name += "-new"
		}
	}})
	f.until(f.midway(4))
	side := span(1, 8)
	heal := f.Cut(scenario.Nodes(side...))
	crash(f, side)
	isRenamed = true
	f.startAll(side, scenario.EmptyDisk)
	f.until(f.Close(8) + 2*time.Second)
	heal()
	f.want(8, f.all, 8, 15)
	f.want(9, f.all, 8, 15)
}

func TestNodesThatHaveJoinedHaveTheNamesBeforeACut(t *testing.T) {
	t.Parallel()
	f := startWith(t, inRegions(t, ordinary, 12), sim.Options{Unfed: true, Unchecked: true})
	f.until(f.midway(4))
	crash(f, span(1, 12))
	f.until(f.midway(6))
	side := span(3, 10)
	f.startAll(side, scenario.EmptyDisk)
	f.until(f.Now() + 800*ms)
	f.Cut(scenario.Nodes(side...))
	f.want(9, side, 7, 12)
}

// Such a node sits out the epoch that closed before it started, and so is in its roll.
func TestANewcomerThatStartsJustAfterACloseHasNoPredecessor(t *testing.T) {
	each(t, map[string]time.Duration{"at once": 20 * ms, "during the count": 100 * ms, "after it": 2 * time.Second}, func(t *testing.T, after time.Duration) {
		s, newcomers := inRegions(t, ordinary, 8, 8, 8), []int{6, 7, 14, 15, 22, 23}
		for _, m := range newcomers {
			s.Nodes[m].Spare = true
		}
		f := start(t, s)
		f.until(f.Close(4) - time.Second)
		f.Pause(3)
		f.until(f.Close(4) + after)
		f.startAll(newcomers, scenario.EmptyDisk)
		f.until(f.Now() + time.Second)
		f.Resume(3)
		if a := f.wantWhole(8, span(0, 24)); a.Total.Awaiting > 0 {
			t.Errorf("%d of them await an earlier process of their name", a.Total.Awaiting)
		}
		for _, m := range newcomers {
			f.Leave(m)
		}
		f.wantWhole(12, f.all)
	})
}
