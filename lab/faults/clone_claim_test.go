package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

const firstOfName = 5

// replaced returns a fleet in which a second process took a name while the first was away, and has confirmed
// 1,000 requests for epoch 8.
func replaced(t *testing.T, seed uint64, away func(*fleet) (back func())) (f *fleet, twin int, back func()) {
	s := inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy}, 6, 3)
	twin = s.AddSpare(firstOfName, 0)
	f = startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
	f.until(f.midway(3))
	back = away(f)
	f.until(f.midway(5))
	f.Start(twin, scenario.EmptyDisk)
	f.until(f.Open(8) + time.Second)
	if r := f.request(twin, 1000); !r.Counted {
		t.Fatalf("the second process says %+v", r)
	}
	return f, twin, back
}

func pauseFirst(f *fleet) func() {
	f.Pause(firstOfName)
	return func() { f.Resume(firstOfName) }
}

func cutFirst(f *fleet) func() { return f.Cut(scenario.Nodes(firstOfName)) }

// hangFirst is a pause in which what is sent to the process is lost, as when its socket is full.
func hangFirst(f *fleet) func() {
	heal, resume := cutFirst(f), pauseFirst(f)
	return func() {
		heal()
		resume()
	}
}

func TestAnEpochStaysWithTheCloneThatConfirmedWritesForIt(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]func(*fleet) func(){"a pause": pauseFirst, "a cut": cutFirst}, func(t *testing.T, away func(*fleet) func()) {
		for seed := range uint64(8) {
			f, twin, back := replaced(t, seed, away)
			back()
			f.until(f.Now() + 3*time.Second)
			if r := f.request(firstOfName, 1); r.Counted {
				t.Errorf("fleet %d: the first process confirms a write too", seed)
			}
			f.until(f.midway(9))
			if first, second := f.request(firstOfName, 1), f.request(twin, 1000); !first.Counted || second.Counted {
				t.Errorf("fleet %d: in the next epoch they say %+v and %+v", seed, first, second)
			}
			f.wantRequests(f.final(8, span(0, 3)), 1000, 0)
			f.wantRequests(f.final(9, span(0, 3)), 1, 0)
		}
	})
}

// A process that is cut off answers for itself, and can know of no other.
func TestAnEpochThatTwoClonesConfirmedWritesForIsIncomplete(t *testing.T) {
	t.Parallel()
	f, _, back := replaced(t, 0, cutFirst)
	f.confirm([]int{firstOfName})
	back()
	if m := f.final(8, span(0, 3)).Total.Summary().Metric(summary.Counter, "requests"); m == nil || m.Total().Int64() != 1 || m.Incomplete != 1 {
		t.Errorf("the requests are %+v", m)
	}
}

// The older process stops before its first call of the epoch, and hands that epoch over.
func TestACloneConfirmsNothingForTheEpochThatTheOlderStoppedIn(t *testing.T) {
	each(t, map[string]bool{"in touch": false, "their link is cut": true}, func(t *testing.T, lost bool) {
		for seed := range uint64(4) {
			s := inRegions(t, scenario.Options{Seed: seed}, 6, 3)
			twin := s.AddSpare(firstOfName, 0)
			f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
			f.until(f.midway(2))
			f.Start(twin, scenario.EmptyDisk)
			f.until(f.Open(5) + 20*ms)
			if lost {
				f.Impair(scenario.LinkFault{From: scenario.Nodes(firstOfName), To: scenario.Nodes(twin), Loss: 1})
			}
			f.confirm([]int{firstOfName})
			f.Stop(firstOfName)
			f.until(f.midway(5))
			if r := f.request(twin, 1000); r.Counted {
				t.Errorf("fleet %d: the second process confirms a write too", seed)
			}
			f.until(f.midway(6))
			f.wantExited(firstOfName)
			f.confirm([]int{twin})
			f.wantRequests(f.final(5, span(0, 3)), 1, 1)
			f.wantRequests(f.final(6, span(0, 3)), 1, 0)
		}
	})
}

// The younger process stops before the older's first call of the epoch, and has nothing to hand over.
func TestAStopOfTheYoungerCloneLeavesTheEpochToTheOlder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := inRegions(t, scenario.Options{Seed: seed}, 6, 3)
		twin := s.AddSpare(firstOfName, 0)
		f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
		f.until(f.midway(2))
		f.Start(twin, scenario.EmptyDisk)
		f.until(f.Open(5) + 20*ms)
		f.stop(twin)
		f.until(f.midway(5))
		f.confirm([]int{firstOfName})
		f.wantRequests(f.wantWhole(5, f.all), 1, 0)
	}
}

// A supervisor that stops a hung process wakes it too. It has not heard of its replacement by then.
func TestAHungProcessThatIsStoppedLeavesTheEpochToItsReplacement(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		f, _, back := replaced(t, seed, hangFirst)
		back()
		// An agent's inputs ask for a receipt as they end.
		if _, err := f.Write(firstOfName, &summary.Batch{}); err != nil {
			t.Fatal(err)
		}
		f.Stop(firstOfName)
		f.wantRequests(f.final(8, span(0, 3)), 1000, 0)
	}
}

func TestAReplacementThatJoinsLateConfirmsNothingForItsPredecessorsEpoch(t *testing.T) {
	testtool.Long(t)
	each(t, map[string][]int{"9 nodes": {6, 3}, "70 nodes": {50, 20}, "a region of one": {5, 1, 5}}, func(t *testing.T, regions []int) {
		for seed := range uint64(6) {
			s := inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy}, regions...)
			twin := s.AddSpare(firstOfName, s.Nodes[firstOfName].Region)
			f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
			f.until(f.Open(5) - time.Second)
			heal := f.Cut(scenario.Nodes(twin))
			f.Start(twin, scenario.EmptyDisk)
			f.until(f.Open(5) + 500*ms)
			f.confirm([]int{firstOfName})
			f.stop(firstOfName)
			f.until(max(f.Now(), f.Open(5)+time.Duration(seed%2)*9700*ms)) // Every other one joins just before the close.
			heal()
			for ; f.Now() < f.Close(5)-10*ms; f.until(f.Now() + 5*ms) {
				if f.request(twin, 1000).Counted {
					t.Errorf("fleet %d: the second process confirms a write too, %v into the epoch", seed, f.Now()-f.Open(5))
					break
				}
			}
			f.until(f.midway(6))
			f.confirm([]int{twin})
			f.wantRequests(f.final(5, span(0, 3)), 1, 1)
			f.wantRequests(f.final(6, span(0, 3)), 1, 0)
		}
	})
}

// An agent's inputs ask for a receipt as it wakes, though they have no readings.
func TestAnEmptyWriteTakesNoEpochFromAReplacement(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		f, _, back := replaced(t, seed, hangFirst)
		back()
		if _, err := f.Write(firstOfName, &summary.Batch{}); err != nil {
			t.Fatal(err)
		}
		f.wantRequests(f.final(8, span(0, 3)), 1000, 0)
	}
}

func TestInputThatWaitedForAHungProcessTakesNoEpochFromItsReplacement(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]bool{"it is stopped": true, "it runs on": false}, func(t *testing.T, stopped bool) {
		for seed := range uint64(8) {
			f, _, back := replaced(t, seed, hangFirst)
			back()
			if f.request(firstOfName, 1).Counted {
				t.Errorf("fleet %d: the first process confirms a write too", seed)
			}
			if stopped {
				f.Stop(firstOfName)
			}
			f.wantRequests(f.final(8, span(0, 3)), 1000, 0)
		}
	})
}

// Its empty summary of the closed epoch would race the other's, whose parents are slow to hear it.
func TestAHungProcessThatWakesAtTheCloseLeavesThatEpochToItsReplacement(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]bool{"the replacement has stopped": true, "it runs on": false}, func(t *testing.T, stopped bool) {
		for seed := range uint64(8) {
			f, twin, back := replaced(t, seed, hangFirst)
			incomplete := 0
			if stopped {
				incomplete = 1
				f.stop(twin)
			} else {
				f.Impair(scenario.LinkFault{From: scenario.Nodes(twin), To: scenario.Everyone(), OneWay: true, Delay: 50 * ms})
			}
			f.until(f.Close(8) + 10*time.Microsecond)
			back()
			f.Stop(firstOfName)
			f.wantRequests(f.final(8, span(0, 3)), 1000, incomplete)
		}
	})
}

func TestAShortHangLetsOnlyOneProcessConfirmWrites(t *testing.T) {
	testtool.Long(t)
	hangs := map[string]time.Duration{"0.3 s": 300 * ms, "0.7 s": 700 * ms, "1.5 s": 1500 * ms, "4 s": 4 * time.Second}
	each(t, hangs, func(t *testing.T, hang time.Duration) {
		for seed := range uint64(8) {
			s := inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy}, 6, 3)
			twin := s.AddSpare(firstOfName, 0)
			f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
			f.until(f.Open(5) - 200*ms)
			f.Pause(firstOfName)
			f.Start(twin, scenario.EmptyDisk)
			wakes, confirmed := f.Now()+hang, 0
			f.until(wakes - 50*ms)
			undecided := false
			f.With(twin, func(n *node.Node, now clock.Time) { undecided = n.Undecided(now) })
			if !undecided && f.request(twin, 1000).Counted {
				confirmed += 1000
			}
			f.until(wakes)
			f.Resume(firstOfName)
			if f.request(firstOfName, 1).Counted {
				confirmed++
			}
			f.wantRequests(f.final(5, span(0, 3)), confirmed, 0)
		}
	})
}

func TestAWriteThatWaitedForAPausedProcessCountsIfNobodyHasReplacedIt(t *testing.T) {
	type waking struct {
		loss  *float64
		cut   bool
		limit time.Duration
	}
	each(t, map[string]waking{
		"its peers answer": {new(0.0), false, 20 * ms}, "a datagram may be lost": {nil, false, 100 * ms}, "it is cut off for a moment more": {nil, true, 1100 * ms},
	}, func(t *testing.T, c waking) {
		f := startWith(t, inRegions(t, scenario.Options{Loss: c.loss}, 6, 3), sim.Options{Unfed: true})
		f.until(f.Open(5) - time.Second)
		f.Pause(firstOfName)
		f.until(f.Open(5) + 2*time.Second)
		woke, heal := f.Now(), func() {}
		if c.cut {
			heal = cutFirst(f)
		}
		f.Resume(firstOfName)
		f.confirm([]int{firstOfName})
		if took := f.Now() - woke; took > c.limit {
			t.Errorf("the write took %v", took)
		}
		heal()
		f.wantWhole(4, f.all)
		f.wantRequests(f.wantWhole(5, f.all), 1, 0)
	})
}

func TestAStopJustAfterAStallIsNoCrash(t *testing.T) {
	each(t, map[string]bool{"a stop": false, "a leave": true}, func(t *testing.T, leaves bool) {
		f := unfed(t, 6)
		f.until(f.Open(4) + time.Second)
		if leaves {
			f.Leave(5)
		}
		f.Pause(5)
		f.until(f.Now() + 7500*ms)
		f.Resume(5)
		f.stop(5)
		f.wantWhole(11, span(0, 5))
	})
}

func TestAReplacementThatJoinsLateInAFleetsFirstEpochConfirmsNothing(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for seed := range uint64(20) {
		s := inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy}, 5, 1, 30)
		twin := s.AddSpare(firstOfName, 1)
		f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
		f.until(f.Open(1) - 100*ms)
		heal := f.Cut(scenario.Nodes(twin))
		f.Start(twin, scenario.EmptyDisk)
		f.until(f.Open(1) + ms)
		if !f.request(firstOfName, 1).Counted {
			continue
		}
		f.Stop(firstOfName)
		f.until(f.Open(1) + 90*ms)
		heal()
		for ; f.Now() < f.Close(1)-10*ms && !t.Failed(); f.until(f.Now() + 5*ms) {
			if f.request(twin, 1000).Counted {
				t.Error("the second process confirms a write too")
			}
		}
	}
}

// The node may have no timer due between the start of the hang and the close, and its replacement has given up calling it.
func TestAHangThatEndsJustBeforeACloseIsNoticed(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for seed := range uint64(40) {
		s := inRegions(t, scenario.Options{Seed: seed}, 6, 3)
		twin := s.AddSpare(firstOfName, 0)
		f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
		f.until(f.Open(5) - 5500*ms + time.Duration(seed%8)*500*ms)
		back := hangFirst(f)
		f.Start(twin, scenario.EmptyDisk)
		f.until(f.Open(5) - 100*ms)
		back()
		f.until(f.Open(5) + ms)
		if second, first := f.request(twin, 1000), f.request(firstOfName, 1); first.Counted == second.Counted {
			t.Errorf("fleet %d: they say %+v and %+v", seed, first, second)
		}
	}
}
