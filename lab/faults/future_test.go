package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// A stop and a leave are dated by clocks that are all an hour ahead. One disk keeps those dates, and comes back later.
func TestDatesFromAClockThatWasAheadHoldNoCountDown(t *testing.T) {
	each(t, map[string]int64{"the stop was applied": 9, "it was pending": 2}, func(t *testing.T, wrongFor int64) {
		s := inRegions(t, lossy, 13)
		for _, m := range span(7, 13) {
			s.Nodes[m].Spare = true
		}
		saved := map[int][]byte{}
		f := startWith(t, s, sim.Options{Unfed: true, Configure: func(m int, cfg *node.Config) { cfg.Saved = saved[m] }})
		pass := func(epochs int64) { f.until(f.midway(f.At(f.Now()) + epochs)) }
		want := func(counted, expected int) {
			t.Helper()
			if a := f.latest(0); a.Total == nil || a.Total.Counted != counted || a.Expected != expected {
				t.Fatalf("want %d of %d, got %+v", counted, expected, a)
			}
		}
		for m := range s.Nodes {
			f.StepClock(m, time.Hour)
		}
		pass(5)
		f.stop(5)
		f.Start(5, scenario.SameDisk)
		f.Leave(6)
		pass(wrongFor)
		want(6, 6)
		ahead := f.save(4)
		for m := range s.Nodes {
			f.StepClock(m, -time.Hour)
		}
		pass(5)
		want(6, 6)
		for _, m := range span(7, 13) {
			f.Start(m, scenario.EmptyDisk)
		}
		pass(3)
		crash(f, span(9, 13))
		saved[4] = ahead
		f.restart(4, scenario.EmptyDisk)
		pass(3)
		want(8, 12)
		f.stop(5)
		f.Leave(7)
		pass(8)
		want(6, 10)
	})
}
