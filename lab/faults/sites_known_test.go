package faults

import (
	"testing"

	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// The site in the middle of the stretch has no neighbour left.
func TestASiteThatIsGoneWithItsNeighboursCanBeForgotten(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "Among over 64 regions, one that is gone with its neighbours cannot be forgotten", `it can be forgotten neither`, func(t *testing.T) {
		s := plan(t, scenario.Options{Nodes: 80, Sites: 80, Layout: scenario.Equal})
		s.Seeds = span(0, 3)
		f, stretch := startWith(t, s, sim.Options{Unfed: true, Unchecked: true}), onRing(s, span(3, 80))[:21]
		f.until(f.midway(4))
		crash(f, stretch)
		f.want(6, span(0, 3), 59, 80)
		if byRegion, byName := f.forget(0, s.Nodes[stretch[10]].Region, 0), f.forgetNodes(0, stretch[10]); byRegion != nil && byName != nil {
			t.Errorf("it can be forgotten neither as a region (%v) nor as a node (%v)", byRegion, byName)
		}
	})
}
