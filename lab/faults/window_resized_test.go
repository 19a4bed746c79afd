package faults

import (
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool/known"
)

// resized has all machines sell in every epoch of a minute, in which some leave, and one of the first region may write nothing for an epoch.
// It gives check the second region's share, from live answers and from rows.
func resized(t *testing.T, leavers []int, skips bool, check func(view string, counted int, lowest summary.Coverage)) {
	s := openShops(t, nil, 5, 4)
	running := s.all
	for epoch := s.first; epoch < s.first+6; epoch++ {
		s.until(s.midway(epoch))
		if skips && epoch == s.first {
			s.sell(1, false, running[1:]...)
		} else {
			s.sell(1, false, running...)
		}
		if epoch == s.first+1 {
			for _, m := range leavers {
				s.Leave(m)
			}
			running = running[:len(running)-len(leavers)]
		}
	}
	for i, view := range []string{"live answers", "rows"} {
		s.afterMinute(20*time.Second + time.Duration(i)*3*time.Minute)
		ask := s.minute()
		ask.ByRegion, ask.Live = true, i == 0
		r := s.salesOn(0, ask)
		var second node.RegionFigures
		for _, region := range r.Regions {
			if region.MostExpected == 4 {
				second = region
			}
		}
		m, _ := second.Figures.Metric(summary.Counter, "c0")
		if m == nil {
			t.Fatalf("by %s the window is %v, with the regions %v", view, r, r.Regions)
		}
		lowest, has := second.Lowest[m.Key]
		if !has {
			lowest = summary.Coverage{Whole: m.Whole(), Expected: second.MostExpected}
		}
		check(view, second.Counted, lowest)
	}
}

func wantWholeRegion(t *testing.T) func(string, int, summary.Coverage) {
	return func(view string, counted int, lowest summary.Coverage) {
		if counted == 0 || lowest.Whole < lowest.Expected {
			t.Errorf("by %s the region counts %d nodes, and its lowest epoch has %d of %d", view, counted, lowest.Whole, lowest.Expected)
		}
	}
}

func TestARegionThatShrankHasItsOwnLowestEpoch(t *testing.T) {
	t.Parallel()
	resized(t, []int{8}, true, wantWholeRegion(t))
}

func TestARegionThatWasRetiredLacksNothing(t *testing.T) {
	t.Parallel()
	resized(t, span(5, 9), false, wantWholeRegion(t))
}

func TestARegionThatWasRetiredIsNotBlamedForAnothersGap(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A safe window by region can be refused if a region began or was retired in it", "by rows the region counts 0 nodes", func(t *testing.T) {
		resized(t, span(5, 9), true, wantWholeRegion(t))
	})
}
