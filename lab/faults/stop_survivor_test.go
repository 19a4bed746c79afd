package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// loneSurvivor stops all but one of 120 nodes, four of them inside a cut.
func loneSurvivor(t *testing.T, o scenario.Options, waves bool) {
	f := startWith(t, inRegions(t, o, 120), sim.Options{Unfed: true, Unchecked: true})
	f.until(f.Close(3) - time.Second)
	f.confirm(f.all)
	heal := f.Cut(scenario.Nodes(span(0, 4)...))
	for _, m := range span(0, 119) {
		if !waves || m < 100 {
			f.Stop(m)
		}
	}
	f.until(f.Close(3) + 1500*ms)
	for _, m := range span(100, 119) {
		f.Stop(m)
	}
	f.until(f.Close(3) + 4500*ms)
	heal()
	if a := f.final(3, []int{119}); a.Total.Counted != 120 {
		t.Errorf("the survivor counts %d nodes", a.Total.Counted)
	}
}

// Those in the cut know only some of the fleet, and all that could tell them of the survivor have gone by the heal.
func TestNodesThatStopInACutFindALoneSurvivor(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]bool{"at once": false, "in two waves": true}, func(t *testing.T, waves bool) {
		inFleets(t, 4, func(t *testing.T, o scenario.Options) { loneSurvivor(t, o, waves) })
	})
}

// Of 168 nodes all but one stop, in two waves and at 10% loss. The last are referred to the survivor when their retries have used up their datagram rate limit.
func TestAStopIsNotKeptFromItsOnlyHeirByThoseThatHaveGone(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := scenario.Stops(9140678)
	s.Thorough = true
	play(t, s)
}

// Of 87 nodes, 77 leave and nine are stopped, while eleven of them are cut off for five seconds across the close. Two of the nine restart.
func TestAFewSurvivorsOfACutAndAMassLeaveCountAll(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]uint64{"some know no survivor": 0, "the survivors do not know each other": 6}, func(t *testing.T, draw uint64) {
		s := scenario.Restarts(9376035)
		s.Thorough, s.Seed = true, s.Seed+draw*7919
		play(t, s)
	})
}

// Each takes some of the readings. Unless those that stop introduce them, they end on two totals.
func TestTwoSurvivorsThatDoNotKnowEachOtherEndOnOneAnswer(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inFleets(t, 3, func(t *testing.T, o scenario.Options) {
		f := startWith(t, inRegions(t, scenario.Options{Seed: o.Seed}, 100), sim.Options{Unfed: true, Unchecked: true})
		f.until(f.Close(3) - time.Second)
		f.confirm(f.all)
		one, other := 99, 98
		for slices.Contains(f.Contacts(one), int32(other)) || slices.Contains(f.Contacts(other), int32(one)) {
			other--
		}
		for _, m := range without(f.all, one, other) {
			f.Stop(m)
		}
		f.wantRequests(f.final(3, []int{one, other}), 100, 98)
	})
}

func TestANodeThatAllHaveRefusedWaitsToBeReferred(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inFleets(t, 12, func(t *testing.T, o scenario.Options) {
		f := startWith(t, inRegions(t, o, 70), sim.Options{Unfed: true, Unchecked: true})
		f.until(f.midway(3))
		f.confirm(f.all)
		for _, m := range span(0, 69) {
			f.Stop(m)
			f.until(f.Now() + time.Duration(o.Seed%4)*ms)
		}
		if a := f.final(3, []int{69}); a.Total.Counted != 70 {
			t.Errorf("the survivor counts %d nodes", a.Total.Counted)
		}
	})
}
