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

func TestAYoungFleetsMonthIsReadByRegion(t *testing.T) {
	s := openShops(t, nil, 2, 1)
	s.until(s.midway(s.first))
	s.sell(1, false, s.all...)
	s.afterMinute(2 * time.Minute)
	s.wantEach(0, node.Ask{End: s.minute().End, Window: 30 * 24 * time.Hour, Once: true}, 3)
}
