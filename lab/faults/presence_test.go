package faults

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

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

func TestASiteWhoseLastProcessesWereNeverCountedTakesNoWriteInACut(t *testing.T) {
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
	w.restartIntoCut(site, scenario.SameDisk)
	w.writeFor(time.Minute)
	w.expectWriters(4)
}

func TestASiteThatHearsTheFleetAndIsNotHeardTakesNoWrite(t *testing.T) {
	t.Parallel()
	w, site := startMidMinute(t, inRegions(t, ordinary, 3, 3, 2)), span(6, 8)
	w.stop(site...)
	w.until(w.Now() + 5*time.Second)
	heal := w.Impair(scenario.LinkFault{From: scenario.Nodes(site...), To: scenario.Nodes(span(0, 6)...), OneWay: true, Loss: 1})
	for _, m := range site {
		w.Start(m, scenario.SameDisk)
	}
	w.expectFinal(w.writeFor(6*time.Minute)-3*time.Minute, time.Minute, 0)
	w.expectWriters(6)
	heal()
	w.writeFor(20 * time.Second)
	w.expectWriters(8)
}

// One node is dead, so the others never make 90%. They take writes only if one of them is still awaited.
func TestRestartsLeaveSomeNodeAwaited(t *testing.T) {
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

// Whenever a site stops, and however briefly it has run, the rest rely on that.
func TestASiteThatHasStoppedTakesNoWriteInACut(t *testing.T) {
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
		w.restartIntoCut(site, scenario.SameDisk)
		w.expectFinal(w.writeFor(5*time.Minute)-2*time.Minute, time.Minute, 0)
	})
}

func TestAScrapeIsTakenAtASiteThatRefusesWrites(t *testing.T) {
	t.Parallel()
	w := startMidMinute(t, inRegions(t, ordinary, 4, 3))
	heal := w.restartIntoCut(span(4, 7), scenario.SameDisk)
	w.writeFor(time.Minute)
	w.expectWriters(4)
	w.writeAs(4, node.Write{Scraped: true})
	w.writeAs(4, node.Write{Scraped: true, At: w.Open(w.Base() + w.At(w.Now()) - 1)})
	heal()
	w.expectFinal(w.writeFor(5*time.Minute)-2*time.Minute, 6*time.Minute, 0)
}

func TestAScrapeOfTwoProcessesOfANameCountsOnce(t *testing.T) {
	t.Parallel()
	w, clone := startCloned(t, 2)
	w.writeAs(2, node.Write{Scraped: true})
	w.writeAs(clone, node.Write{Scraped: true})
	w.confirmed[w.Base()+w.At(w.Now())]--
	w.stop(clone)
	w.expectFinal(w.writeFor(5*time.Minute)-2*time.Minute, 4*time.Minute, 0)
}

// startOnStaleState has a site stop and start inside a cut. One node's state is from before the stop.
func startOnStaleState(t *testing.T, noted bool) {
	var stale []byte
	w := &writers{startWith(t, inRegions(t, ordinary, 4, 3), sim.Options{Unfed: true, Unchecked: true, Configure: func(m int, cfg *node.Config) {
		if m == 4 && stale != nil {
			cfg.Saved, cfg.SignedOff = stale, noted
		}
	}}), map[int64]int{}}
	w.until(w.midway(8))
	stale = w.save(4)
	w.restartIntoCut(span(4, 7), scenario.SameDisk)
	w.expectFinal(w.writeFor(6*time.Minute)-3*time.Minute, time.Minute, 0)
}

func TestASiteThatStoppedOnAFullDiskTakesNoWriteInACut(t *testing.T) {
	t.Parallel()
	startOnStaleState(t, true)
}

func TestASiteThatStoppedOnAReadOnlyDiskTakesNoWriteInACut(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A site that cannot know that its stop was heard can start inside a cut, and not be awaited", `lacks 18 writes, and owes 0 \(final: true\)`, func(t *testing.T) {
		startOnStaleState(t, false)
	})
}

// stopDeaf has a site hear nothing for some time, while the rest hear it. It then stops, and starts inside a cut.
func stopDeaf(t *testing.T, rest, size int, deafFor time.Duration) {
	w, site := startMidMinute(t, inRegions(t, ordinary, rest, size)), span(rest, rest+size)
	mend := w.Impair(scenario.LinkFault{From: scenario.Nodes(span(0, rest)...), To: scenario.Nodes(site...), OneWay: true, Loss: 1})
	w.until(w.Now() + deafFor)
	heal := w.restartIntoCut(site, scenario.SameDisk)
	end := w.writeFor(6*time.Minute) - 3*time.Minute
	if r, lacks := w.read(end, time.Minute); r.Final && lacks > 0 {
		t.Fatalf("a final minute lacks %d writes", lacks)
	}
	mend()
	heal()
	w.writeFor(3 * time.Minute)
	w.expectFinal(end, time.Minute, 0)
	w.expectWriters(rest + size)
}

func TestASiteThatHeardNothingAtItsStopTakesNoWriteInACut(t *testing.T) {
	t.Parallel()
	w, site := startMidMinute(t, inRegions(t, ordinary, 4, 3)), span(4, 7)
	w.Impair(scenario.LinkFault{From: scenario.Nodes(span(0, 4)...), To: scenario.Nodes(site...), OneWay: true, Loss: 1})
	w.restartIntoCut(site, scenario.SameDisk)
	w.expectFinal(w.writeFor(6*time.Minute)-3*time.Minute, time.Minute, 0)
}

func TestAStopWithNoReplyLeavesNoFinalMinuteShort(t *testing.T) {
	each(t, map[string]time.Duration{"the site has yet to notice": 0, "it knows that it is cut off": time.Minute}, func(t *testing.T, deafFor time.Duration) {
		stopDeaf(t, 4, 3, deafFor)
	})
}

func TestMostOfAFleetThatHeardNothingAtItsStopLeavesNoFinalMinuteShort(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A site that cannot know that its stop was heard can start inside a cut, and not be awaited", `a final minute lacks \d+ writes`, func(t *testing.T) {
		stopDeaf(t, 3, 6, 0)
	})
}

func TestALargeSiteThatHeardNothingAtItsStopLeavesNoFinalMinuteShort(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A site that cannot know that its stop was heard can start inside a cut, and not be awaited", `a final minute lacks \d+ writes`, func(t *testing.T) {
		stopDeaf(t, 34, 22, 0)
	})
}

func TestTwoOfThreeTakeWritesThoughTheThirdCrashedBetweenTheirStops(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A crash during a restart can leave a fleet refusing writes", `0 nodes confirm a write`, func(t *testing.T) {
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
	})
}

// The last to stop hears from nobody, and must not take the dead node for one that may have heard it.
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

func TestASignOffOutlastsTheSavedState(t *testing.T) {
	t.Parallel()
	isLost := false
	w := &writers{startWith(t, inRegions(t, ordinary, 4, 3), sim.Options{Unfed: true, Unchecked: true, Configure: func(m int, cfg *node.Config) {
		if m == 4 && isLost {
			cfg.Saved, cfg.SignedOff = nil, true
		}
	}}), map[int64]int{}}
	w.until(w.midway(8))
	isLost = true
	w.restartIntoCut(span(4, 7), scenario.SameDisk)
	w.expectFinal(w.writeFor(6*time.Minute)-3*time.Minute, time.Minute, 0)
}

// The site cannot tell that from a link that fails one way.
func TestAForgetEndsTheRefusalOfASiteThatStoppedAsTheRestCrashed(t *testing.T) {
	t.Parallel()
	w, rest := startMidMinute(t, inRegions(t, ordinary, 3, 4)), span(3, 7)
	for _, m := range rest {
		w.Kill(m)
	}
	w.restartIntoCut(span(0, 3), scenario.SameDisk)
	w.writeFor(time.Minute)
	w.expectWriters(0)
	testtool.Must(t, w.forgetNodes(0, rest...))
	w.writeFor(2 * w.s.Epoch)
	w.expectWriters(3)
}

func TestAFleetTakesWritesAfterACrashThatLostASignOn(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A crash during a restart can leave a fleet refusing writes", `0 nodes confirm a write`, func(t *testing.T) {
		isUnsaved := false
		w := &writers{startWith(t, inRegions(t, ordinary, 3), sim.Options{Unfed: true, Unchecked: true, Configure: func(m int, cfg *node.Config) {
			cfg.SignedOff = m == 0 && isUnsaved
		}}), map[int64]int{}}
		w.until(w.midway(8))
		w.Kill(2)
		w.stop(0)
		w.Start(0, scenario.SameDisk)
		w.writeFor(30 * time.Second)
		w.stop(1)
		w.Kill(0)
		isUnsaved = true
		w.Start(0, scenario.SameDisk)
		w.Start(1, scenario.SameDisk)
		w.writeFor(time.Minute)
		w.expectWriters(2)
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
