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
