package faults

import (
	"testing"
	"time"

	"peerstat/lab/scenario"
)

// It stops, starts inside a cut, and stops again as that heals. A peer that knows only of the first stop hears it during the second.
func TestANodeThatOnlyEverStoppedCleanlyIsNotAwaitedBesideItself(t *testing.T) {
	t.Parallel()
	const moved = 3
	s := inRegions(t, ordinary, 2, 2, 1)
	s.Nodes[1].Region, s.Nodes[moved].Region = 1, 0
	l := openLedger(t, s, nil, nil)
	start := l.Close(l.At(l.Now()))
	l.until(start + 300*ms)
	l.halt(moved)
	l.until(max(l.Now(), start+6200*ms))
	heal := l.Cut(scenario.Nodes(0, moved))
	l.until(start + 29700*ms)
	l.Start(moved, scenario.SameDisk)
	l.until(start + 39900*ms)
	l.Stop(moved)
	l.until(start + 41400*ms)
	heal()
	for l.Running(moved) {
		l.until(l.Now() + 10*ms)
	}
	l.Start(moved, scenario.EmptyDisk)
	l.run(5 * time.Minute)
	l.wantFinal(1, l.minuteAgo(2*time.Minute), true)
}
