package faults

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// Each side has sums of its own dated writes, which the replicas hold for a while after the heal.
func TestAFinalMinuteNeitherShrinksNorMixesSidesAfterAHeal(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]int{"region 0": 0, "region 1": 1, "region 2": 2}, func(t *testing.T, region int) {
		for _, more := range []int{0, 3} {
			s := openShops(t, nil, 3, 3, 3)
			s.until(s.midway(s.first))
			s.sell(1, false, s.all...)
			s.afterMinute(7 * time.Minute)
			heal := s.Cut(scenario.Regions(region))
			s.sell(100, true, (3*region+3)%9)
			s.sell(10, true, 3*region)
			for range more {
				s.sell(10, true, 3*region)
			}
			s.until(s.Now() + 2*time.Minute)
			s.wantFinal((3*region+3)%9, s.minute(), 109)
			heal()
			for i, healed := 0, s.Now(); s.Now() < healed+time.Minute; i++ {
				s.until(s.Now() + 100*ms)
				ask := s.minute()
				ask.ByRegion = i%10 == 0
				r := s.salesOn(i%9, ask)
				for c := 0; c < shopCounters && r.Final; c++ {
					if m, _ := r.Figures.Metric(summary.Counter, fmt.Sprint("c", c)); r.least < 109 || m.Sum() != r.least {
						t.Fatalf("%v after the heal #%d has %v, and %v of c%d", s.Now()-healed, i%9, r, m.Sum(), c)
					}
				}
			}
			s.until(s.Now() + time.Minute)
			s.wantFinal(0, s.minute(), float64(119+10*more))
		}
	})
}

// A dated write is still rising when the cut begins, and no answer shows the cut yet.
func TestAFinalMinuteDoesNotShrinkAsACutBegins(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Limit(t, "The sides of a cut can differ on a final minute", `into the cut #\d has a final 9`, func(t *testing.T) {
		for draw := range 300 { // About one in 27 shows it.
			s, region, lead := openShops(t, nil, 3, 3, 3), draw%3, 4+draw%27/3*3
			s.until(s.midway(s.first))
			s.sell(1, false, s.all...)
			s.afterMinute(2 * time.Minute)
			s.sell(100, true, (3*region+3)%9)
			s.until(s.Now() + time.Duration(lead)*time.Second)
			s.Cut(scenario.Regions(region))
			ask, most := s.minute(), 0.0
			ask.Metrics = []string{fmt.Sprint("c", (lead+draw/27)%shopCounters)}
			for i, cut := 0, s.Now(); s.Now() < cut+25*time.Second; i++ {
				s.until(s.Now() + 100*ms)
				r := s.salesOn(4*i%9, ask)
				m, _ := r.Figures.Metric(summary.Counter, ask.Metrics[0])
				if !r.Final {
					continue
				}
				if m.Sum() < most {
					t.Fatalf("%v into the cut #%d has a final %v", s.Now()-cut, 4*i%9, m.Sum())
				}
				most = m.Sum()
			}
		}
	})
}
