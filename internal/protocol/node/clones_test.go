package node_test

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
)

// A virtual machine that is resumed has both: it has been paused, and its clock is stepped. The step leaves no epoch in flight for a moment.
func TestANodeWithACloneOutlivesAPauseAndAStepTogether(t *testing.T) {
	n := newNetwork(t, 3)
	twin := config(1)
	twin.Name = config(0).Name
	n.start(twin, 1, address(0))
	n.until(3*length + time.Second)
	if s := n.hosts[1].Status(n.clock()); len(s.Problems) != 1 {
		t.Fatalf("it has not met its clone: %+v", s)
	}
	resumed := clock.Time{Mono: n.now + 2*time.Second, Wall: origin + n.now + time.Minute}
	n.hosts[0].Tick(resumed)
	if s := n.hosts[0].Status(resumed); s.Counted {
		t.Errorf("it takes readings by a clock that no peer has confirmed: %+v", s)
	}
}
