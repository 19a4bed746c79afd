package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// wantHistoryAfterSurvivorsRestart stops all but a few of 30 nodes. Each of those is stopped as soon as the one before has
// started again, and so before that has joined. Their links are slower by a delay meanwhile. Unless the history is saved, it must be handed over.
func wantHistoryAfterSurvivorsRestart(t *testing.T, o scenario.Options, stay int, delay time.Duration, saved bool) {
	f := startWith(t, inRegions(t, o, 30), sim.Options{Unchecked: true, Unfed: delay > time.Second, Configure: func(_ int, c *node.Config) {
		if !saved {
			c.Rows = nil
		}
	}})
	f.until(f.Open(6) + 7*time.Second)
	stopAndWait := func(machines ...int) {
		for _, m := range machines {
			f.Stop(m)
		}
		for _, m := range machines {
			for f.Running(m) {
				f.until(f.Now() + 10*ms)
			}
		}
	}
	stopAndWait(span(stay, 30)...)
	heal := f.Impair(scenario.LinkFault{From: scenario.Everyone(), To: scenario.Everyone(), Delay: delay})
	for m := range stay {
		stopAndWait(m)
		f.Start(m, scenario.SameDisk)
		f.until(f.Now() + 5*ms)
	}
	heal()
	for _, m := range span(stay, 30) {
		f.Start(m, scenario.SameDisk)
	}
	f.until(f.Now() + 3*f.Length)
	if counted, _ := f.refilled(0); counted[2] != 30 || counted[3] != 30 {
		t.Errorf("the history has answers of so many nodes: %v", counted)
	}
}

func TestHistoryOutlivesAMassStopAndAQuickRestartOfTheSurvivors(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]int{"two stay": 2, "three stay": 3}, func(t *testing.T, stay int) {
		inFleets(t, 4, func(t *testing.T, o scenario.Options) { wantHistoryAfterSurvivorsRestart(t, o, stay, 50*ms, false) })
	})
}

func TestHistoryOutlivesARestartOfTheSurvivorsThatAreSlowToJoin(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for _, delay := range []time.Duration{600 * ms, 3 * time.Second} {
		wantHistoryAfterSurvivorsRestart(t, lossy, 2, delay, true)
	}
}

// The last process with the history hears the new one well before that has joined.
func TestAStopWaitsForAJoiningPeerToTakeTheHistory(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inFleets(t, 10, func(t *testing.T, o scenario.Options) { wantHistoryAfterSurvivorsRestart(t, o, 2, 600*ms, false) })
}

// A round trip outlasts the search of a stop, so no new process can have joined before that ends.
func TestAnUnsavedHistoryOutlivesARestartOfTheSurvivorsThatAreSlowToJoin(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	wantHistoryAfterSurvivorsRestart(t, lossy, 2, 3*time.Second, false)
}

// Only #0 is a seed, so its next process knows nothing of the last node.
func TestTheLastNodeWaitsForAPeerToReturnUnlessItsDiskLasts(t *testing.T) {
	each(t, map[string]func(*node.Config){
		"no disk":           func(c *node.Config) { c.Book, c.Rows = nil, nil },
		"an ephemeral disk": func(c *node.Config) { c.Ephemeral = true },
		"a lasting disk":    nil,
	}, func(t *testing.T, lose func(*node.Config)) {
		s := inRegions(t, lossy, 3)
		s.Seeds = []int{0}
		f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true, Configure: func(_ int, c *node.Config) {
			if lose != nil {
				lose(c)
			}
		}})
		f.until(f.midway(3))
		f.confirm(f.all)
		f.until(f.Open(20))
		f.stop(0)
		f.stop(1)
		f.Stop(2)
		f.until(f.Now() + 15*time.Second)
		if f.Start(0, scenario.EmptyDisk); lose == nil {
			f.wantExited(2)
			f.Start(2, scenario.SameDisk)
		}
		f.wantWindow(f.minutesOf(3, 3), []int{0}, counts{"requests": 3})
	})
}

// The last to stop has long had answers without the node that runs on.
func TestTheLastOfADeployWaitsForANodeThatWasCutOffEarlier(t *testing.T) {
	t.Parallel()
	f := startWith(t, inRegions(t, ordinary, 3, 1), sim.Options{Unfed: true, Unchecked: true})
	f.until(f.midway(4))
	heal := f.Cut(scenario.Nodes(3))
	f.confirm(span(0, 3))
	for m := range 3 {
		f.until(f.Now() + 3*f.Length)
		f.Stop(m)
	}
	f.until(f.Now() + 15*time.Second)
	heal()
	f.wantWindow(f.minutesOf(4, 4), []int{3}, counts{"requests": 3})
}

// Every node that can be reached stops, and is back on an empty disk 20 s later.
func TestStopsWaitForAFleetThatGoesOnBehindNAT(t *testing.T) {
	each(t, map[string]uint64{"one is cut off": 210288, "one of them stops": 3820235, "with short epochs": 3840088}, func(t *testing.T, seed uint64) {
		play(t, scenario.SettlingBehindNAT(seed))
	})
}
