package faults

import (
	"testing"
	"time"

	"peerstat/lab/scenario"
)

// A node with no seed but itself takes every other id for vacant. Then it joins a fleet that waits for a node which is cut off.
func TestANodeThatRanAlonePaysNoDebtOfTheFleetThatItJoins(t *testing.T) {
	each(t, map[string]int{"in one process": 0, "across restarts": 2}, func(t *testing.T, restarts int) {
		const away, lone = 4, 5
		l := openLedger(t, inRegions(t, ordinary, 6), []int{lone}, nil)
		heal, first := l.Cut(scenario.Nodes(away)), l.minuteAgo(0)+2*time.Minute
		l.startSeedless(lone, scenario.EmptyDisk)
		for range restarts {
			l.stopFor(80*time.Second, []int{lone})
			l.startSeedless(lone, scenario.SameDisk)
			l.run(30 * time.Second)
		}
		l.run(3 * time.Minute)
		last := l.minuteAgo(0)
		l.stopFor(10*time.Second, []int{lone})
		l.Start(lone, scenario.SameDisk)
		l.run(2 * time.Minute)
		for end := first; end <= last; end += time.Minute {
			l.wantFinal(0, end, false)
		}
		heal()
		l.run(2 * time.Minute)
		for end := first; end <= last; end += time.Minute {
			l.wantFinal(0, end, true)
		}
	})
}

// The fleet covers its minutes only once it knows the newcomer, and so leaves the ids beyond that to it.
func TestANodeThatRanAloneCoversTheIDsAroundItAgain(t *testing.T) {
	t.Parallel()
	const lone = 3
	l := openLedger(t, inRegions(t, ordinary, 3, 1), []int{lone}, nil)
	crash(l.fleet, []int{1, 2})
	l.startSeedless(lone, scenario.EmptyDisk)
	l.run(2 * time.Minute)
	end := l.minuteAgo(0)
	l.halt(lone)
	l.startAll([]int{1, 2, lone}, scenario.SameDisk)
	l.run(3 * time.Minute)
	l.wantFinal(0, end, true)
}

func TestTheMinutesOfAFounderStayFinalAsOthersJoin(t *testing.T) {
	t.Parallel()
	s := inRegions(t, ordinary, 3)
	s.Seeds = []int{0}
	l := openLedger(t, s, []int{1, 2}, nil)
	first := l.minuteAgo(0)
	l.until(l.Close(l.At(l.Now())) + 100*ms)
	l.startAll([]int{1, 2}, scenario.EmptyDisk)
	l.run(4 * time.Minute)
	for end := first; end <= l.minuteAgo(2*time.Minute); end += time.Minute {
		l.wantFinal(1, end, true)
	}
}
