package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// move restarts some machines on their folders, in regions with new names.
func (w *writers) move(machines ...int) {
	for _, m := range machines {
		w.Stop(m)
	}
	w.writeFor(30 * time.Second)
	for _, m := range machines {
		w.ChangeRegion(m, w.s.RegionName(m)+"2")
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
	w.move(span(0, dead)...)
	w.writeFor(3 * time.Minute)
	if r, lacks := w.read(end, time.Minute); r.Final || lacks != 6 {
		t.Errorf("a minute lacks %d writes, and owes %d (final: %v)", lacks, r.Window.Owed, r.Final)
	}
	w.Start(dead, scenario.SameDisk)
	w.writeFor(3 * time.Minute)
	w.expectFinal(end, time.Minute, 0)
}

func TestAllMinutesAreFinalAfterAChangeOfRegion(t *testing.T) {
	each(t, map[string][][]int{"one node": {{6}}, "a region": {span(4, 7)}, "all in turn": {{0, 4}, {1, 5}, {2, 6}, {3}}}, moveInBatches)
}

func TestTheMinuteInWhichAWholeFleetChangesItsRegionsTurnsFinal(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A minute can stay owed though nothing more is due", `lacks 0 writes, and owes`, func(t *testing.T) { moveInBatches(t, [][]int{span(0, 7)}) })
}

func moveInBatches(t *testing.T, batches [][]int) {
	w := startWriters(t, 0)
	w.until(w.midway(5))
	w.writeFor(3 * time.Minute)
	for _, machines := range batches {
		w.move(machines...)
		w.writeFor(30 * time.Second)
	}
	w.expectFinal(w.writeFor(5*time.Minute)-2*time.Minute, 15*time.Minute, 0)
}
