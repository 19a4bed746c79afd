package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestHoursStayWholeAndGrowOnceTheirMinutesAreEvicted(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	disks := make([]settle.Memory, 3)
	s := shops{fleet: startWith(t, inRegions(t, scenario.Options{Epoch: time.Minute, Epochs: 600}, 2, 1),
		sim.Options{Unfed: true, Unchecked: true, Configure: func(m int, c *node.Config) { c.Rows = &disks[m] }})}
	s.first = 60 - s.Base()%60
	hour := node.Ask{End: s.Open(s.Base() + s.first + 60), Window: time.Hour, Once: true}
	sellUntil := func(epoch int64) {
		for s.At(s.Now()) < epoch {
			s.until(s.midway(s.At(s.Now()) + 1))
			s.sell(1, false, s.all...)
		}
	}
	sellUntil(s.first + 60)
	for m := range disks {
		disks[m].Ceiling = disks[m].Capacity() + disks[m].Excess() // Two hours so far
	}
	sellUntil(s.first + 200)
	if rows := s.Status(0).Rows; rows.Evicted == 0 || s.salesOn(0, node.Ask{End: hour.End - time.Minute, Window: time.Minute, Once: true}).Final {
		t.Fatalf("the hour's minutes are still there: %+v", rows)
	}
	s.wantFinal(2, hour, 180)
	s.sell(10, true, 0, 2)
	s.until(s.Now() + 3*time.Minute)
	s.wantFinal(1, hour, 200)
	s.wantEach(1, hour, 200)
	if s.shows(0, node.ProblemHistoryFull) {
		t.Error("the loss of detail alone is reported")
	}
	disks[0].Ceiling /= 10
	if s.until(s.Now() + time.Minute); !s.shows(0, node.ProblemHistoryFull) {
		t.Error("a ceiling that holds under an hour is not reported")
	}
}

// A replica that has evicted a minute lacks it just as a stand-in does, but a healthy fleet is not refused.
func TestLongReadsWorkOnceRecentMinutesAreEvicted(t *testing.T) {
	t.Parallel()
	disks := make([]settle.Memory, 3)
	s := shops{fleet: startWith(t, inRegions(t, scenario.Options{Epoch: time.Minute, Epochs: 60}, 2, 1),
		sim.Options{Unfed: true, Unchecked: true, Configure: func(m int, c *node.Config) { c.Rows = &disks[m] }})}
	s.first = -180
	s.until(s.midway(3))
	s.sell(100, true, 0)
	sold := 100.0
	for epoch := int64(4); epoch < 24; epoch++ {
		s.until(s.midway(epoch))
		s.sell(1, false, s.all...)
		if sold += 3; epoch == 9 {
			for m := range disks {
				disks[m].Ceiling = disks[m].Capacity() + disks[m].Excess()
			}
		}
	}
	s.until(s.Now() + 2*time.Minute)
	end := s.Open(s.Base() + 25)
	for _, m := range s.all {
		if r := s.salesOn(m, node.Ask{End: end, Window: 24 * time.Hour, Once: true}); r.err != nil || r.least != sold {
			t.Errorf("#%d has %v for the day, of %v", m, r, sold)
		}
		r := s.salesOn(m, node.Ask{End: end, Window: 20 * time.Minute, Step: time.Minute, Once: true})
		if r.err != nil || len(r.Steps) == 0 || len(r.Steps) > 15 {
			t.Errorf("#%d has %d steps (%v); want the newer ones, with at least five of twenty evicted", m, len(r.Steps), r.err)
		}
	}
}

func TestAYoungFleetsMonthIsReadByRegion(t *testing.T) {
	s := openShops(t, nil, 2, 1)
	s.until(s.midway(s.first))
	s.sell(1, false, s.all...)
	s.afterMinute(2 * time.Minute)
	s.wantEach(0, node.Ask{End: s.minute().End, Window: 30 * 24 * time.Hour, Once: true}, 3)
}
