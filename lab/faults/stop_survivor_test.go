package faults

import (
	"testing"

	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// Of 87 nodes, 77 leave and nine are stopped, while eleven of them are cut off for five seconds across the close.
func TestNodesThatStopInACutFindALoneSurvivor(t *testing.T) {
	t.Parallel()
	known.Bug(t, "Nodes that stop in a cut may not find the fleet's last survivor", "what it had confirmed is not in the answer", untilOneFails(40, func(t *testing.T, draw uint64) {
		s := scenario.Restarts(9376035)
		s.Thorough, s.Seed = true, s.Seed+draw*7919
		play(t, s)
	}))
}
