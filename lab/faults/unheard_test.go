package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// These are of processes that take writes while nothing tells the fleet that they run.

func TestAnOldFolderDoesNotSpeakForTheEpochsOfAnother(t *testing.T) {
	each(t, map[string]bool{"the other comes back": true, "the name is forgotten": false}, func(t *testing.T, comesBack bool) {
		w, first, _ := startReused(t)
		w.Stop(reused)
		w.writeFor(10 * time.Second)
		w.SwapDisks(reused, first)
		w.Start(reused, scenario.EmptyDisk)
		w.writeFor(time.Minute)
		heal := w.Cut(scenario.Nodes(reused))
		end := w.writeFor(2 * time.Minute)
		w.Kill(reused)
		heal()
		w.SwapDisks(reused, first)
		w.Start(reused, scenario.SameDisk)
		w.writeWatching(3 * time.Minute)
		w.expectOwed(end, 1)
		w.expectFinal(w.writeFor(2*time.Minute)-2*time.Minute, time.Minute, 0)
		lost := 0
		if comesBack {
			w.Stop(reused)
			w.writeFor(10 * time.Second)
			w.SwapDisks(reused, first)
			w.Start(reused, scenario.SameDisk)
		} else {
			testtool.Must(t, w.forgetNodes(0, reused))
			lost = 12
		}
		w.expectFinal(w.writeFor(4*time.Minute)-2*time.Minute, 10*time.Minute, lost)
	})
}

func TestASiteThatBootsBeforeItsUplinkKeepsWindowsOpen(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A site that stops cleanly and starts inside a cut is not awaited", `a final minute lacks 18 writes`, func(t *testing.T) {
		w, site := startWriters(t, 0), span(4, 7)
		w.until(w.midway(5))
		w.writeFor(time.Minute)
		w.restartIntoCut(site)
		if r, lacks := w.read(w.writeFor(6*time.Minute)-3*time.Minute, time.Minute); r.Final && lacks > 0 {
			t.Errorf("a final minute lacks %d writes", lacks)
		}
	})
}

func TestNewcomersDoNotHideNodesThatRestartIntoACut(t *testing.T) {
	t.Parallel()
	known.Bug(t, "New nodes can hide nodes that restart inside a cut", `converged with 9 of 9, and none departed`, func(t *testing.T) {
		s := inRegions(t, ordinary, 13)
		for _, m := range span(9, 13) {
			s.Nodes[m].Spare = true
		}
		w := &writers{startWith(t, s, sim.Options{Unfed: true, Unchecked: true}), map[int64]int{}}
		w.until(w.midway(8))
		w.restartIntoCut(span(5, 9))
		for _, m := range span(9, 13) {
			w.Start(m, scenario.EmptyDisk)
		}
		w.writeFor(100 * time.Second)
		if a := w.latest(0); a.Status == node.Converged && a.Departed == 0 {
			t.Errorf("while 13 run the answer is %s with %d of %d, and none departed", a.Status, a.Total.Counted, a.Expected)
		}
	})
}

func (w *writers) restartIntoCut(machines []int) {
	for _, m := range machines {
		w.Stop(m)
	}
	w.writeFor(30 * time.Second)
	w.Cut(scenario.Nodes(machines...))
	for _, m := range machines {
		w.Start(m, scenario.SameDisk)
	}
}

func TestACutOffNodeIsOwedAfterAllClocksHaveBeenAhead(t *testing.T) {
	t.Parallel()
	known.Bug(t, "After all clocks have been ahead, a short window can be final", `a final minute lacks 6 writes`, func(t *testing.T) {
		w := startWriters(t, 0)
		w.until(w.midway(5))
		for _, step := range []time.Duration{time.Hour, -time.Hour} {
			w.writeFor(time.Minute)
			for _, m := range w.all {
				w.StepClock(m, step)
			}
		}
		w.writeFor(2 * time.Minute)
		w.Cut(scenario.Nodes(reused))
		if r, lacks := w.read(w.writeFor(5*time.Minute)-2*time.Minute, time.Minute); r.Final && lacks > 0 {
			t.Errorf("a final minute lacks %d writes", lacks)
		}
	})
}
