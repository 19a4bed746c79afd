package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

func TestNodesThatAreBackAfterHoursPayNoDebtOfANewcomer(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := inRegions(t, ordinary, 10)
	const newcomer = 9
	away := span(3, newcomer)
	s.Nodes[newcomer].Spare = true
	w := startMidMinute(t, s)
	w.stop(away...)
	w.writeFor(2 * time.Minute)
	w.Start(newcomer, scenario.EmptyDisk)
	w.writeFor(2 * time.Minute)
	heal := w.Cut(scenario.Nodes(newcomer))
	end := w.writeFor(2 * time.Minute)
	w.Kill(newcomer)
	heal()
	w.writeFor(90 * time.Minute)
	for _, m := range away {
		w.Start(m, scenario.SameDisk)
	}
	w.writeFor(3 * time.Minute)
	if r, lacks := w.read(end, time.Minute); r.Final {
		t.Errorf("a final minute lacks %d writes", lacks)
	}
}

func TestMinutesAreFinalAfterABootWithClocksWeeksBehind(t *testing.T) {
	const day = 24 * time.Hour
	each(t, map[string]time.Duration{"9 days": 9 * day, "35 days": 35 * day, "50 years": 50 * 365 * day}, func(t *testing.T, behind time.Duration) {
		w := startWriters(t, 0)
		w.until(w.midway(5))
		w.writeFor(2 * time.Minute)
		for _, m := range w.all {
			w.Kill(m)
			w.StepClock(m, -behind)
			w.Start(m, scenario.SameDisk)
		}
		w.until(w.Now() + 45*time.Second)
		for _, m := range w.all {
			w.StepClock(m, behind)
		}
		w.expectFinal(w.writeFor(6*time.Minute)-2*time.Minute, 6*time.Minute, 0)
	})
}

func TestASiteThatRestartsJustBeforeAHealCallsNoStaleMinuteFinal(t *testing.T) {
	leads := map[string]time.Duration{"8 s": 8 * time.Second, "16 s": 16 * time.Second, "20 s": 20 * time.Second, "24 s": 24 * time.Second}
	each(t, leads, func(t *testing.T, lead time.Duration) {
		s := openShops(t, nil, 3, 2, 2)
		s.until(s.midway(s.first))
		s.sell(1, false, s.all...)
		s.afterMinute(3 * time.Minute)
		heal, site := s.Cut(scenario.Regions(2)), s.machinesIn(2)
		s.until(s.Now() + time.Minute)
		s.sell(100, true, 0)
		s.until(s.Now() + 2*time.Minute)
		s.wantFinal(0, s.minute(), 107)
		for _, m := range site {
			s.Kill(m)
			s.Start(m, scenario.SameDisk)
		}
		s.until(s.Now() + lead)
		heal()
		for _, m := range slices.Repeat(site, 40) {
			s.until(s.Now() + 250*ms)
			if r := s.salesOn(m, s.minute()); r.Final && r.least < 107 {
				t.Fatalf("the site has a final %v", r.least)
			}
		}
	})
}

func TestNoRowStaysUntakenAfterAnOutageOfTwelveDays(t *testing.T) {
	t.Parallel()
	w := startWriters(t, 0)
	w.until(w.midway(5))
	w.writeFor(2 * time.Minute)
	for _, m := range w.all {
		w.Stop(m)
	}
	w.writeFor(30 * time.Second)
	for _, m := range w.all {
		w.StepClock(m, 12*24*time.Hour)
		w.Start(m, scenario.SameDisk)
	}
	w.writeFor(3 * time.Minute)
	w.With(0, func(n *node.Node, _ clock.Time) {
		if untaken := n.Rows().Untaken; untaken > 2 {
			t.Errorf("%d rows are untaken", untaken)
		}
	})
	if left := w.ending(0, w.Leave); left.Readings > 0 {
		t.Errorf("a leave reports %d rows as lost", left.Readings)
	}
}

func TestFinalMinutesStayFinalWhenAPausedNodeReturns(t *testing.T) {
	each(t, map[string]time.Duration{"two epochs": 20 * time.Second, "minutes": 150 * time.Second}, func(t *testing.T, lasts time.Duration) {
		w := startMidMinute(t, inRegions(t, ordinary, 3, 2))
		end := w.writeFor(4*time.Minute) - 2*time.Minute
		for _, m := range []int{2, 4} {
			w.Pause(m)
			w.until(w.Now() + lasts)
			w.Resume(m)
			for i := 0; i < 35 && !t.Failed(); i++ {
				w.until(w.Now() + 2*time.Second)
				w.expectFinal(end, time.Minute, 0)
			}
		}
	})
}
