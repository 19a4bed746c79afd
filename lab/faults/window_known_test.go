package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// Two nodes are a quorum of their own, so they vouch for every other id.
func TestAPairThatRanByItselfPaysNoDebtOfTheFleetThatItJoins(t *testing.T) {
	t.Parallel()
	known.Bug(t, "Nodes that ran as a fleet of their own can make minutes final too soon", "a false final", func(t *testing.T) {
		pair := []int{5, 6}
		l := openLedger(t, inRegions(t, ordinary, 7), pair, nil)
		l.Cut(scenario.Nodes(4))
		seeds := l.s.Seeds
		l.s.Seeds = pair
		l.startAll(pair, scenario.EmptyDisk)
		l.s.Seeds = seeds
		l.run(3 * time.Minute)
		end := l.minuteAgo(0)
		l.halt(pair...)
		l.startAll(pair, scenario.SameDisk)
		l.run(2 * time.Minute)
		l.judge(0, end)
	})
}

// The cut-off node has aged out, so its writes are not awaited. After the heal its live answers can arrive before the rows that raise amended.
func TestAFinalMinuteGainsNoWriteAheadOfItsAmendment(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A final minute can grow some seconds before it says so", "has changed with no sign", func(t *testing.T) {
		l := openLedger(t, inRegions(t, ordinary, 5), nil, forgetting(true, time.Minute))
		heal := l.Cut(scenario.Nodes(3))
		l.run(5 * time.Minute)
		end := l.minuteAgo(2 * time.Minute)
		l.wantFinal(0, end, true)
		heal()
		for i := range 300 {
			l.until(l.Now() + 200*ms)
			l.judge(i%3, end)
		}
	})
}

// It stops, starts inside a cut, and stops again as that heals. Its successor on an empty disk is seen in the same epoch as its end.
func TestANodeThatOnlyEverStoppedCleanlyIsNotAwaitedBesideItself(t *testing.T) {
	t.Parallel()
	known.Bug(t, "Windows can wait for a node that is running", "waitingFor:\\[iad/", func(t *testing.T) {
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
	})
}
