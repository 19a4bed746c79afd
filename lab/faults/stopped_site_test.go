package faults

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// expectAwaitedThroughCut checks that so many nodes take writes inside a cut, that no minute is final without those, and that all are after the heal.
func (w *writers) expectAwaitedThroughCut(heal func(), nodes int) {
	w.t.Helper()
	w.writeFor(30 * time.Second)
	w.expectWriters(nodes)
	end := w.writeFor(5*time.Minute) - 2*time.Minute
	for _, end := range []time.Duration{end, end - time.Minute} {
		if r, lacks := w.read(end, time.Minute); lacks > 0 && (r.Final || r.Window.Owed == 0 || len(r.Window.WaitingFor) == 0) {
			w.t.Errorf("a minute lacks %d writes, and is final (%v), is owed %d and waits for %v", lacks, r.Final, r.Window.Owed, r.Window.WaitingFor)
		}
	}
	heal()
	w.expectFinal(w.writeFor(4*time.Minute)-2*time.Minute, 8*time.Minute, 0)
}

func TestAFleetUnderItsStatedSizeTakesWritesThroughADeploy(t *testing.T) {
	t.Parallel()
	all := span(0, 5)
	s := openShops(t, expecting(6, all...), 5)
	s.until(s.midway(s.first))
	for _, m := range all {
		s.stop(m)
		s.Start(m, scenario.SameDisk)
		s.until(s.Now() + 20*time.Second)
		s.sell(1, false, all...)
	}
}

func TestAForgetLetsAFleetWithAStatedSizeTakeWrites(t *testing.T) {
	t.Parallel()
	all := span(0, 5)
	s := openShops(t, expecting(5, all...), 5)
	s.until(s.midway(s.first))
	for _, m := range all {
		s.stop(m)
	}
	s.until(s.Now() + 100*time.Second)
	for _, m := range all[:4] {
		s.Start(m, scenario.SameDisk)
	}
	s.until(s.Now() + 30*time.Second)
	if err := s.forgetNodes(0, 4); err != nil {
		t.Fatal(err)
	}
	s.until(s.Now() + 30*time.Second)
	s.sell(1, false, all[:4]...)
}

func TestNodesWithANewEpochLengthTakeWrites(t *testing.T) {
	t.Parallel()
	changed := false
	s := openShops(t, func(_ int, cfg *node.Config) {
		if changed {
			cfg.Epoch /= 2
		}
	}, 5)
	s.until(s.midway(s.first))
	changed = true
	for m := range 2 {
		s.stop(m)
		s.Start(m, scenario.SameDisk)
		s.until(s.Now() + 30*time.Second)
	}
	s.sell(1, false, 0, 1)
}

func TestASiteWhoseLastProcessesWereNeverCountedIsAwaitedInACut(t *testing.T) {
	t.Parallel()
	w, site := startMidMinute(t, inRegions(t, ordinary, 4, 2)), span(4, 6)
	for _, m := range site {
		w.stop(m)
	}
	w.until(w.Open(w.At(w.Now())+3) + time.Second)
	for _, m := range site {
		w.Start(m, scenario.SameDisk)
	}
	w.until(w.Now() + 2*time.Second)
	w.expectAwaitedThroughCut(w.restartIntoCut(site, scenario.SameDisk), 6)
}

func TestASiteThatHearsTheFleetAndIsNotHeardIsAwaited(t *testing.T) {
	t.Parallel()
	w, site := startMidMinute(t, inRegions(t, ordinary, 3, 3, 2)), span(6, 8)
	w.stop(site...)
	w.until(w.Now() + 5*time.Second)
	heal := w.Impair(scenario.LinkFault{From: scenario.Nodes(site...), To: scenario.Nodes(span(0, 6)...), OneWay: true, Loss: 1})
	for _, m := range site {
		w.Start(m, scenario.SameDisk)
	}
	w.expectAwaitedThroughCut(heal, 8)
}

// One node is dead, so the others never make 90%.
func TestNodesTakeWritesAfterAnyRestarts(t *testing.T) {
	seeds(t, 12, func(seed uint64) {
		random := rand.New(rand.NewPCG(seed, 1))
		w, rest := startMidMinute(t, inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy}, 3, 2)), span(0, 4)
		w.Kill(4)
		for range 3 {
			gap := []time.Duration{0, 20 * ms, 500 * ms, 3 * time.Second}[random.IntN(4)]
			for _, m := range random.Perm(4) {
				w.Stop(m)
				w.until(w.Now() + gap)
			}
			// Each is back as soon as it has gone, or else all wait for the last.
			isPrompt, stopping := random.IntN(2) == 0, slices.Clone(rest)
			for len(stopping) > 0 {
				w.until(w.Now() + 10*ms)
				if isPrompt || !slices.ContainsFunc(stopping, w.Running) {
					stopping = slices.DeleteFunc(stopping, func(m int) bool {
						hasGone := !w.Running(m)
						if hasGone {
							w.Start(m, scenario.SameDisk)
						}
						return hasGone
					})
				}
			}
			w.until(w.Now() + time.Duration(1+random.IntN(4))*time.Second)
		}
		w.writeFor(30 * time.Second)
		w.expectWriters(4)
	})
}

// Whenever a site stops, and however briefly it has run, the rest wait for it.
func TestASiteThatHasStoppedIsAwaitedInACut(t *testing.T) {
	seeds(t, 12, func(seed uint64) {
		random := rand.New(rand.NewPCG(seed, 1))
		size := 2 + random.IntN(8)
		w, site := startMidMinute(t, inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy}, 3, size)), span(3, 3+size)
		for _, m := range site {
			if random.IntN(2) == 0 {
				w.Kill(m)
			} else {
				w.stop(m)
			}
		}
		for _, m := range site {
			w.Start(m, scenario.SameDisk)
		}
		w.until(w.Now() + time.Duration(1000+random.IntN(15000))*ms)
		gap := []time.Duration{0, 20 * ms, 200 * ms}[random.IntN(3)]
		for _, m := range site {
			w.Stop(m)
			w.until(w.Now() + gap)
		}
		w.expectAwaitedThroughCut(w.restartIntoCut(site, scenario.SameDisk), 3+size)
	})
}

func TestAScrapeOfTwoProcessesOfANameCountsOnce(t *testing.T) {
	t.Parallel()
	w, clone := startCloned(t, 2, nil)
	w.writeAs(2, node.Write{})
	w.writeAs(clone, node.Write{})
	w.confirmed[w.Base()+w.At(w.Now())]--
	w.stop(clone)
	w.expectFinal(w.writeFor(5*time.Minute)-2*time.Minute, 4*time.Minute, 0)
}

func TestASiteIsAwaitedInACutWhateverItsDisksSayOfTheStop(t *testing.T) {
	each(t, map[string]bool{"a state from before it": true, "no state": false}, func(t *testing.T, hasState bool) {
		var stale []byte
		hasStopped := false
		w := &writers{startWith(t, inRegions(t, ordinary, 4, 3), sim.Options{Unfed: true, Unchecked: true, Configure: func(m int, cfg *node.Config) {
			if m == 4 && hasStopped {
				cfg.Saved = stale
			}
		}}), map[int64]int{}}
		if w.until(w.midway(8)); hasState {
			stale = w.save(4)
		}
		hasStopped = true
		w.expectAwaitedThroughCut(w.restartIntoCut(span(4, 7), scenario.SameDisk), 7)
	})
}

// stopDeaf has a site hear nothing for some time, while the rest hear it. It then stops, and starts inside a cut.
func stopDeaf(t *testing.T, rest, size int, deafFor time.Duration) {
	w, site := startMidMinute(t, inRegions(t, ordinary, rest, size)), span(rest, rest+size)
	mend := w.Impair(scenario.LinkFault{From: scenario.Nodes(span(0, rest)...), To: scenario.Nodes(site...), OneWay: true, Loss: 1})
	w.until(w.Now() + deafFor)
	heal := w.restartIntoCut(site, scenario.SameDisk)
	w.expectAwaitedThroughCut(func() { mend(); heal() }, rest+size)
}

func TestAStopWithNoReplyLeavesNoFinalMinuteShort(t *testing.T) {
	each(t, map[string]time.Duration{"the site has yet to notice": 0, "it knows that it is cut off": time.Minute}, func(t *testing.T, deafFor time.Duration) {
		stopDeaf(t, 4, 3, deafFor)
	})
}

func TestMostOfAFleetThatHeardNothingAtItsStopLeavesNoFinalMinuteShort(t *testing.T) {
	t.Parallel()
	stopDeaf(t, 3, 6, 0)
}

func TestALargeSiteThatHeardNothingAtItsStopLeavesNoFinalMinuteShort(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	stopDeaf(t, 34, 22, 0)
}

func TestTwoOfThreeTakeWritesThoughTheThirdCrashedBetweenTheirStops(t *testing.T) {
	t.Parallel()
	w := startMidMinute(t, inRegions(t, ordinary, 3))
	w.stop(0)
	w.writeFor(20 * time.Second)
	w.Kill(1)
	w.writeFor(10 * time.Second)
	w.Stop(2)
	w.until(w.Now() + time.Minute)
	w.Start(0, scenario.SameDisk)
	w.Start(2, scenario.SameDisk)
	w.writeFor(time.Minute)
	w.expectWriters(2)
}

func TestAFleetThatStopsBesideADeadNodeTakesWritesAgain(t *testing.T) {
	each(t, map[string]time.Duration{"together": 0, "in turn": 3 * time.Second, "slowly": 15 * time.Second}, func(t *testing.T, gap time.Duration) {
		w, rest := startMidMinute(t, inRegions(t, ordinary, 3)), span(1, 3)
		w.Kill(0)
		w.until(w.Now() + 30*time.Second)
		for _, m := range rest {
			w.Stop(m)
			w.until(w.Now() + gap)
		}
		w.until(w.Now() + time.Minute)
		for _, m := range rest {
			w.Start(m, scenario.SameDisk)
		}
		w.writeFor(30 * time.Second)
		w.expectWriters(2)
	})
}

func TestASiteThatStoppedAsTheRestCrashedTakesWrites(t *testing.T) {
	t.Parallel()
	w := startMidMinute(t, inRegions(t, ordinary, 3, 4))
	for _, m := range span(3, 7) {
		w.Kill(m)
	}
	w.restartIntoCut(span(0, 3), scenario.SameDisk)
	w.writeFor(time.Minute)
	w.expectWriters(3)
}

func TestAFleetTakesWritesAfterACrashDuringARestart(t *testing.T) {
	t.Parallel()
	w := startMidMinute(t, inRegions(t, ordinary, 3))
	w.Kill(2)
	w.stop(0)
	w.Start(0, scenario.SameDisk)
	w.writeFor(30 * time.Second)
	w.stop(1)
	w.restart(0, scenario.SameDisk)
	w.Start(1, scenario.SameDisk)
	w.writeFor(time.Minute)
	w.expectWriters(2)
}

func TestTheLastNodeTakesWritesAfterARestartOnceTheOthersHaveLeft(t *testing.T) {
	each(t, map[string]time.Duration{"at once": 0, "soon": 15 * time.Second, "later": 2 * time.Minute}, func(t *testing.T, pause time.Duration) {
		for last := range 3 {
			w := startMidMinute(t, inRegions(t, ordinary, 2, 1))
			for _, m := range without(w.all, last) {
				for w.Leave(m); w.Running(m); {
					w.until(w.Now() + 100*ms)
				}
			}
			w.until(w.Now() + pause)
			w.stop(last)
			w.Start(last, scenario.SameDisk)
			w.writeFor(30 * time.Second)
			w.expectWriters(1)
		}
	})
}

// The fleet is young, and the dead node's region has nobody to say that it is missing.
func TestAFleetThatStopsBesideADeadRegionTakesWritesAgain(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(15) {
		for _, gap := range []time.Duration{9 * time.Second, 17 * time.Second, 25 * time.Second} {
			w := &writers{startWith(t, inRegions(t, ordinary, 1, 1, 1), sim.Options{Unfed: true, Unchecked: true}), map[int64]int{}}
			w.until(w.Now() + (8+phase)*time.Second)
			w.Kill(0)
			w.until(w.Now() + 40*time.Second)
			w.Stop(1)
			w.until(w.Now() + gap)
			w.Stop(2)
			w.until(w.Now() + time.Minute)
			w.Start(1, scenario.SameDisk)
			w.Start(2, scenario.SameDisk)
			w.until(w.midway(w.At(w.Now()) + 3))
			w.expectWriters(2)
		}
	}
}
