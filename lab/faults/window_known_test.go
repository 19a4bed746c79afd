package faults

import (
	"testing"

	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// Covers are marked only with the rough size of their fleet, so each of these two trusts the other's.
func TestAFleetOfLikeSizePaysNoDebtOfTheFleetThatItJoins(t *testing.T) {
	t.Parallel()
	known.Bug(t, "Nodes that ran as a fleet of their own can make minutes final too soon", "a false final", func(t *testing.T) {
		site := span(5, 9)
		l := openLedger(t, inRegions(t, ordinary, 9), site, nil)
		l.Cut(scenario.Nodes(4))
		end := l.runApartAndJoin(site)
		l.judge(0, end)
	})
}
