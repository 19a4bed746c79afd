package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// Nothing more is due for the minutes of these tests, so they should turn final.

// startMidMinute returns writers that have run for a minute, and are in the third epoch of another.
func startMidMinute(t *testing.T, s *scenario.Scenario) *writers {
	w := &writers{startWith(t, s, sim.Options{Unfed: true, Unchecked: true}), map[int64]int{}}
	w.until(w.midway(w.lastOfAMinute(2) + 3))
	w.writeFor(time.Minute)
	return w
}

// In a fleet of over 64, the regions next to it have none of its names.
func TestARegionWhoseNodesAreForgottenByNameOwesNothing(t *testing.T) {
	testtool.Long(t)
	sites := plan(t, scenario.Options{Nodes: 132, Sites: 66, Layout: scenario.Equal})
	each(t, map[string]*scenario.Scenario{"large": inRegions(t, ordinary, 64, 1, 1, 1, 2, 1), "many regions": sites}, func(t *testing.T, s *scenario.Scenario) {
		w := startMidMinute(t, s)
		gone := slices.Concat(w.machinesIn(4), w.machinesIn(5))
		for _, m := range gone {
			w.Kill(m)
		}
		end := w.writeFor(4*time.Minute) - 2*time.Minute
		testtool.Must(t, w.forgetNodes(0, gone[1:]...))
		w.writeFor(2 * time.Minute)
		if r, _ := w.read(end, time.Minute); r.Final || r.Window.Owed == 0 {
			t.Errorf("a node is still missing, and the minute owes %d (final: %v)", r.Window.Owed, r.Final)
		}
		testtool.Must(t, w.forgetNodes(0, gone[0]))
		w.expectFinal(w.writeFor(3*time.Minute)-time.Minute, 9*time.Minute, 0)
	})
}

// loseRegions has all regions but the first vanish within a minute, and be forgotten.
func loseRegions(t *testing.T, s *scenario.Scenario) *writers {
	w := startMidMinute(t, s)
	for _, m := range without(w.all, w.machinesIn(0)...) {
		w.Kill(m)
	}
	w.writeFor(30 * time.Second)
	for _, region := range span(1, len(s.Regions)) {
		testtool.Must(t, w.forget(0, region, 0))
	}
	return w
}

func TestTheMinuteInWhichASiteVanishesTurnsFinal(t *testing.T) {
	t.Parallel()
	w := loseRegions(t, inRegions(t, ordinary, 4, 3))
	w.expectFinal(w.writeFor(5*time.Minute)-2*time.Minute, 5*time.Minute, 0)
}

// Peers have seen the process, and its log has no close.
func TestAProcessThatCrashesInItsFirstEpochLeavesNothingOwed(t *testing.T) {
	each(t, map[string]scenario.Disk{"on its folder": scenario.SameDisk, "on a new one": scenario.EmptyDisk}, func(t *testing.T, disk scenario.Disk) {
		w := startMidMinute(t, inRegions(t, ordinary, 4, 3))
		w.stop(5)
		w.until(w.Open(w.At(w.Now())+4) + time.Second)
		w.Start(5, disk)
		w.until(w.Now() + 3*time.Second)
		w.Kill(5)
		w.until(w.Now() + 20*time.Second)
		w.Start(5, scenario.SameDisk)
		w.expectFinal(w.writeFor(5*time.Minute)-2*time.Minute, 6*time.Minute, 0)
	})
}

// The first and last nodes of a region alone speak for the ids beyond them.
func TestANodeThatIsReplacedInAFleetsFirstEpochsLeavesNothingOwed(t *testing.T) {
	t.Parallel()
	for m := range 4 {
		w := &writers{startWith(t, inRegions(t, ordinary, 2, 2), sim.Options{Unfed: true, Unchecked: true}), map[int64]int{}}
		w.until(w.midway(1))
		w.stop(m)
		w.Start(m, scenario.EmptyDisk)
		w.expectFinal(w.writeFor(4*time.Minute)-2*time.Minute, 5*time.Minute, 0)
	}
}

// killOnceCounted ends some machines just after a close, when that epoch's total has their readings and no peer has their rows.
func (w *writers) killOnceCounted(machines ...int) {
	epoch := w.At(w.Now())
	for _, m := range w.all {
		w.writeAs(m, node.Write{})
	}
	w.until(w.Close(epoch) + 100*ms)
	for _, m := range machines {
		w.Kill(m)
	}
	if a := w.final(epoch, span(0, 1)); a.Total.Counted != len(w.all) {
		w.t.Fatalf("the answer counts %d", a.Total.Counted)
	}
}

func TestAMinuteWhoseAnswersCountedAForgottenNodeTurnsFinal(t *testing.T) {
	each(t, map[string]func(*writers) error{
		"by region": func(w *writers) error { return w.forget(0, 2, 0) },
		"by name":   func(w *writers) error { return w.forgetNodes(0, 6, 7) },
	}, func(t *testing.T, forget func(*writers) error) {
		for _, epochs := range []time.Duration{0, 3} { // The second crash ends a minute.
			w := startMidMinute(t, inRegions(t, ordinary, 4, 2, 2))
			w.writeFor(epochs * w.s.Epoch)
			w.killOnceCounted(6, 7)
			end := w.writeFor(time.Minute)
			w.writeFor(2 * time.Minute)
			before, _ := w.read(end, time.Minute)
			testtool.Must(t, forget(w))
			w.expectFinal(w.writeFor(4*time.Minute)-2*time.Minute, 8*time.Minute, 0)
			if after, _ := w.read(end, time.Minute); before.Final || after.Window.Counted != before.Window.Counted {
				t.Errorf("the minute was %+v (final: %v), and is %+v", before.Window, before.Final, after.Window)
			}
		}
	})
}

func TestAMinuteWhoseRowsWereLostWithAllTheirReplicasTurnsFinal(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A minute can stay owed though nothing more is due", `stay owed`, func(t *testing.T) {
		s := inRegions(t, ordinary, 6, 3, 1)
		apart := func(i, j int) uint32 { return ident.RegionOf(s.Regions[i]) ^ ident.RegionOf(s.Regions[j]) }
		for apart(1, 2) > min(apart(0, 1), apart(0, 2)) { // The two that go must keep each other's rows.
			s.Regions = []string{s.Regions[1], s.Regions[2], s.Regions[0]}
		}
		loseRegions(t, s).expectNothingOwed()
	})
}

func (w *writers) expectNothingOwed() {
	w.t.Helper()
	if r, _ := w.read(w.writeFor(5*time.Minute)-2*time.Minute, 5*time.Minute); r.Window.Owed > 0 {
		w.t.Errorf("%d node-epochs stay owed", r.Window.Owed)
	}
}

func TestAMinuteForWhichNothingIsDueTurnsFinal(t *testing.T) {
	testtool.Long(t)
	faults := map[string]func(*testing.T) *writers{
		"disks were replaced just after a cut": func(t *testing.T) *writers {
			w := startMidMinute(t, inRegions(t, ordinary, 1, 1))
			heal := w.Cut(scenario.Nodes(0))
			w.writeFor(time.Minute)
			heal()
			for _, m := range w.all {
				w.stop(m)
				w.Start(m, scenario.EmptyDisk)
			}
			return w
		},
		"a region that stopped inside a cut is forgotten": func(t *testing.T) *writers {
			w := startMidMinute(t, inRegions(t, ordinary, 66, 2, 1, 1, 1))
			heal := w.Cut(scenario.Nodes(span(66, 71)...))
			w.writeFor(10 * time.Second)
			w.stop(68)
			w.writeFor(40 * time.Second)
			heal()
			w.writeFor(2 * time.Minute)
			testtool.Must(t, w.forget(0, 2, 0))
			return w
		},
	}
	each(t, faults, func(t *testing.T, fault func(*testing.T) *writers) { fault(t).expectNothingOwed() })
}

// Its neighbours close no epoch while the name is forgotten.
func TestAForgottenNodeOwesNothingThoughItsNameIsReusedAtOnce(t *testing.T) {
	t.Parallel()
	w, second, _ := startReused(t)
	w.Kill(reused)
	w.writeFor(time.Minute)
	w.until(w.Close(w.At(w.Now())) + time.Second)
	testtool.Must(t, w.forgetNodes(0, reused))
	w.Start(second, scenario.EmptyDisk)
	w.expectFinal(w.writeFor(4*time.Minute)-2*time.Minute, 4*time.Minute, 1)
}

// Neither view has all the writes, so a figure from either may lack those of nodes that run.
func TestAMinuteWithADatedWriteAndAForgottenNodesAnswerIsNotFinalAndShort(t *testing.T) {
	t.Parallel()
	w := startMidMinute(t, inRegions(t, ordinary, 4, 2, 2))
	w.writeAs(0, node.Write{At: w.Open(w.Base() + w.At(w.Now()))})
	w.killOnceCounted(6, 7)
	end := w.writeFor(time.Minute)
	testtool.Must(t, w.forget(0, 2, 0))
	w.writeFor(4 * time.Minute)
	if r, lacks := w.read(end, time.Minute); r.Final && lacks > 0 {
		t.Errorf("the minute is final, and lacks %d writes", lacks)
	}
}
