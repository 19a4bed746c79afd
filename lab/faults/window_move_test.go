package faults

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// move restarts some machines on their folders, in the nth region that each has had.
func (w *writers) move(nth int, machines ...int) {
	for _, m := range machines {
		w.Stop(m)
	}
	w.writeFor(30 * time.Second)
	for _, m := range machines {
		w.ChangeRegion(m, fmt.Sprint(w.s.RegionName(m), nth))
		w.Start(m, scenario.SameDisk)
	}
}

func TestAChangeOfRegionPaysNoDebtOfADeadNode(t *testing.T) {
	t.Parallel()
	const dead = 6
	w := startWriters(t, 0)
	w.until(w.midway(5))
	w.writeFor(2 * time.Minute)
	heal := w.Cut(scenario.Nodes(dead))
	end := w.writeFor(2 * time.Minute)
	w.Kill(dead)
	heal()
	w.move(2, span(0, dead)...)
	w.writeFor(3 * time.Minute)
	if r, lacks := w.read(end, time.Minute); r.Final || lacks != 6 {
		t.Errorf("a minute lacks %d writes, and owes %d (final: %v)", lacks, r.Window.Owed, r.Final)
	}
	w.Start(dead, scenario.SameDisk)
	w.writeFor(3 * time.Minute)
	w.expectFinal(end, time.Minute, 0)
}

func TestAllMinutesAreFinalAfterAChangeOfRegion(t *testing.T) {
	each(t, map[string][][]int{"one node": {{6}}, "one node twice": {{6}, {6}}, "a region": {span(4, 7)}, "all in turn": {{0, 4}, {1, 5}, {2, 6}, {3}}}, moveInBatches)
}

func TestTheMinuteInWhichAWholeFleetChangesItsRegionsTurnsFinal(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A minute can stay owed though nothing more is due", `lacks 0 writes, and owes`, func(t *testing.T) { moveInBatches(t, [][]int{span(0, 7)}) })
}

func moveInBatches(t *testing.T, batches [][]int) {
	w := startWriters(t, 0)
	w.until(w.midway(5))
	w.writeFor(3 * time.Minute)
	moves := map[int]int{}
	for _, machines := range batches {
		moves[machines[0]]++
		w.move(1+moves[machines[0]], machines...)
		w.writeFor(30 * time.Second)
	}
	w.expectFinal(w.writeFor(5*time.Minute)-2*time.Minute, 15*time.Minute, 0)
}

// The last writes before the crash are only in the log.
func TestAllMinutesAreFinalAfterACrashAndARename(t *testing.T) {
	type change struct {
		down   time.Duration
		region string
	}
	changes := map[string]change{
		"at once": {time.Second, ""}, "after minutes": {3 * time.Minute, ""},
		"once it has aged out": {8 * time.Minute, ""}, "with its region": {time.Minute, "elsewhere"},
	}
	each(t, changes, func(t *testing.T, c change) {
		const renamed = 6
		options := sim.Options{Unfed: true, Unchecked: true, Configure: func(_ int, cfg *node.Config) { cfg.ForgetAfter = 5 * time.Minute }}
		w := &writers{startWith(t, inRegions(t, ordinary, 4, 3), options), map[int64]int{}}
		w.until(w.midway(5))
		w.writeFor(2 * time.Minute)
		heal := w.Cut(scenario.Nodes(renamed))
		w.writeFor(30 * time.Second)
		w.Kill(renamed)
		heal()
		w.until(w.Now() + c.down)
		if w.s.Nodes[renamed].Name += "-new"; c.region != "" {
			w.ChangeRegion(renamed, c.region)
		}
		w.Start(renamed, scenario.SameDisk)
		w.expectFinal(w.writeWatching(4*time.Minute)-2*time.Minute, 15*time.Minute, 0)
	})
}
