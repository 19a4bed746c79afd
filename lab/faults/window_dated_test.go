package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// sitesOfTwo has five sites, so each has a replica of the regions' sums. Every node sells 1 in the minute under test.
func sitesOfTwo(t *testing.T) shops {
	s := openShops(t, nil, 2, 2, 2, 2, 2)
	s.until(s.midway(s.first))
	s.sell(1, false, s.all...)
	return s
}

// loseSites empties the disks of site 0 and another. If that has the third replica of site 0's rows, no copy of those is left.
func (s shops) loseSites(other int) {
	lost := []int{0, 1, 2 * other, 2*other + 1}
	for _, m := range lost {
		s.Kill(m)
	}
	s.startAll(lost, scenario.EmptyDisk)
	s.until(s.Now() + 30*time.Second)
}

var otherSites = map[string]int{"site 1": 1, "site 2": 2, "site 3": 3, "site 4": 4}

func TestDatedWritesReachAMinuteWhoseRowsAreLost(t *testing.T) {
	each(t, otherSites, func(t *testing.T, other int) {
		s := sitesOfTwo(t)
		s.sell(10, true, 1)
		s.afterMinute(7 * time.Minute)
		s.loseSites(other)
		for _, want := range []float64{220, 420} {
			s.sell(100, true, 0, 1)
			s.until(s.Now() + 2*time.Minute)
			ask := s.minute()
			s.wantFinal(9, ask, want)
			ask.ByRegion = true
			s.wantFinal(0, ask, want)
		}
	})
}

// A region's new sums have only two replicas yet, so in some metric shards only the fleet's survives.
func TestDatedWritesReachANewMinuteWhoseRegionalSumsAreLost(t *testing.T) {
	testtool.Long(t)
	each(t, otherSites, func(t *testing.T, other int) {
		s := sitesOfTwo(t)
		s.sell(10, true, 1)
		s.afterMinute(45 * time.Second)
		s.loseSites(other)
		for _, want := range []float64{220, 420} {
			s.sell(100, true, 0, 1)
			s.until(s.Now() + 2*time.Minute)
			s.wantFinal(9, s.minute(), want)
		}
	})
}

func TestDatedWritesReachAnHourWhoseRowsAreLost(t *testing.T) {
	testtool.Long(t)
	each(t, otherSites, func(t *testing.T, other int) {
		s := sitesOfTwo(t)
		s.sell(10, true, 1)
		s.afterMinute(2 * time.Minute)
		for _, m := range s.all {
			s.Kill(m)
			s.StepClock(m, 9*time.Hour)
		}
		s.startAll(s.all, scenario.SameDisk)
		s.until(s.Now() + 15*time.Minute)
		s.loseSites(other)
		ask := node.Ask{End: s.minute().End.Truncate(time.Hour) + time.Hour, Window: time.Hour, Once: true}
		for _, want := range []float64{220, 420} {
			s.sell(100, true, 0, 1)
			s.until(s.Now() + 2*time.Minute)
			if r := s.salesOn(9, ask); r.least != want {
				t.Errorf("the hour has %v; want %v", r, want)
			}
		}
	})
}

// The minute lies before the fleet's first, so its rows are all of late writes, and as light as those that follow.
func TestDatedWritesReachAMinuteOfDatedWritesWhoseRowsAreLost(t *testing.T) {
	each(t, otherSites, func(t *testing.T, other int) {
		s := sitesOfTwo(t)
		s.first -= 360
		s.sell(10, true, 0)
		s.until(s.Now() + 7*time.Minute)
		s.loseSites(other)
		s.sell(100, true, 0)
		s.until(s.Now() + 2*time.Minute)
		if r := s.salesOn(9, s.minute()); r.least != 110 {
			t.Errorf("the minute has %v", r)
		}
	})
}

// The two writes share a booking. Every copy of the first one's row is lost before the second leaves its node.
func TestACutOffNodesDatedWriteJoinsASumWhoseOtherRowsAreLost(t *testing.T) {
	each(t, otherSites, func(t *testing.T, other int) {
		s := sitesOfTwo(t)
		s.afterMinute(2*time.Minute + 5*time.Second)
		heal := s.Cut(scenario.Nodes(1))
		s.sell(100, true, 0)
		s.sell(1000, true, 1)
		s.until(s.Now() + 6*time.Minute)
		lost := []int{0, 2 * other, 2*other + 1}
		for _, m := range lost {
			s.Kill(m)
		}
		s.startAll(lost, scenario.EmptyDisk)
		s.until(s.Now() + 30*time.Second)
		heal()
		s.until(s.Now() + 2*time.Minute)
		ask := s.minute()
		s.wantFinal(9, ask, 1110)
		ask.ByRegion = true
		s.wantFinal(0, ask, 1110)
	})
}

func TestDatedWritesFromBeforeTheFleetBeganTurnFinal(t *testing.T) {
	ages := map[string]time.Duration{"minutes": 10 * time.Minute, "hours": 3 * time.Hour, "days": 50 * time.Hour}
	each(t, ages, func(t *testing.T, age time.Duration) {
		s := openShops(t, nil, 2, 2)
		s.until(s.midway(s.first))
		s.first -= int64(age / s.Length)
		s.sell(7, true, 1)
		s.until(s.Now() + 2*time.Minute)
		ask := s.minute()
		if age > 6*time.Hour {
			ask.End, ask.Window = (ask.End-1).Truncate(time.Hour)+time.Hour, time.Hour
		}
		s.wantFinal(0, ask, 7)
		ask.Step = ask.Window
		if r := s.salesOn(0, ask); len(r.Steps) != 1 || !r.Steps[0].Final {
			t.Errorf("the steps are %+v (%v)", r.Steps, r.err)
		}
	})
}

// The fleet is down in that minute, and a node that may have run in it has yet to come back.
func TestADatedWriteToAnOutageIsNotTakenForOneFromBeforeTheFleet(t *testing.T) {
	t.Parallel()
	s := openShops(t, nil, 2, 2)
	s.afterMinute(time.Minute)
	crash(s.fleet, s.all)
	s.first += 24
	s.afterMinute(2 * time.Minute)
	s.startAll([]int{0, 1, 2}, scenario.EmptyDisk)
	s.until(s.Now() + 30*time.Second)
	s.startAll([]int{3}, scenario.SameDisk)
	s.until(s.Now() + 30*time.Second)
	s.sell(7, true, 1)
	s.until(s.Now() + 2*time.Minute)
	if r := s.salesOn(0, s.minute()); r.Final || r.least != 7 {
		t.Errorf("the minute has %v", r)
	}
}

func TestABackfillSendsUnderTwoKilobytesAWrite(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const epochs, writes = 12, 12 * 60 * 3
	s := openShops(t, nil, 2, 2, 2)
	s.until(s.midway(s.first))
	hour := s.first - 24*360 - (s.Base()+s.first)%360
	for range epochs {
		for s.first = hour; s.first < hour+360; s.first += 6 {
			s.sell(1, true, 0, 1, 2)
		}
		s.until(s.Now() + s.Length)
	}
	s.until(s.Now() + time.Minute)
	var bytes int64
	for _, epoch := range s.Record().Traffic {
		for _, sent := range epoch.Settling {
			bytes += sent
		}
	}
	if r := s.salesOn(5, node.Ask{End: s.Open(s.Base()+hour) + time.Hour, Window: time.Hour, Once: true}); r.least != writes {
		t.Errorf("the hour has %v, of %d", r, writes)
	}
	t.Logf("a write takes %d bytes", bytes/writes)
	if bytes/writes > 2000 {
		t.Error("that is too many")
	}
}
