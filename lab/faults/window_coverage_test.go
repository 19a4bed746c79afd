package faults

import (
	"testing"
	"time"

	"peerstat/lab/scenario"
)

// A site of two stops cleanly, and boots inside a cut. It has no writes, so only the other four nodes' rows are in the shards of those metrics.
func TestCoverageIsOverTheNodesThatAHealedMinuteExpects(t *testing.T) {
	t.Parallel()
	s := openShops(t, nil, 4, 2)
	s.first += 12
	site := []int{4, 5}
	s.until(s.midway(4))
	for _, m := range site {
		s.Stop(m)
	}
	s.until(s.midway(5))
	heal := s.Cut(scenario.Nodes(site...))
	for _, m := range site {
		s.Start(m, scenario.SameDisk)
	}
	for epoch := int64(6); epoch < s.first+12; epoch++ {
		s.until(s.midway(epoch))
		s.sell(1, false, span(0, 4)...)
	}
	heal()
	s.until(s.Now() + 2*time.Minute)
	r := s.salesOn(0, s.minute())
	if !r.Final || r.least != 24 || r.Window.Expected != 6 || len(r.Window.Lowest) != shopCounters {
		t.Fatalf("the minute has %v", r)
	}
	for key, share := range r.Window.Lowest {
		if share.Whole != 4 || share.Expected != 6 {
			t.Errorf("%s comes from %d of %d nodes, want 4 of 6", key.Name, share.Whole, share.Expected)
		}
	}
}
