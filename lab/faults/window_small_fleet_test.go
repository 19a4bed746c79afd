package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// runApartAndJoin runs some machines as a fleet of their own, and restarts them with the usual seeds. It returns the end of their last minute apart.
func (l ledger) runApartAndJoin(site []int, others ...int) time.Duration {
	seeds := l.s.Seeds
	l.s.Seeds = site
	l.startAll(site, scenario.EmptyDisk)
	l.s.Seeds = seeds
	l.run(3 * time.Minute)
	end := l.minuteAgo(0)
	l.halt(site...)
	l.startAll(slices.Concat(others, site), scenario.SameDisk)
	l.run(3 * time.Minute)
	return end
}

func TestASmallFleetPaysNoDebtOfALargerOneThatItJoins(t *testing.T) {
	type fleets struct {
		larger  int
		regions []int
	}
	each(t, map[string]fleets{"a pair": {5, []int{7}}, "a site of three": {4, []int{4, 3}}, "a site of five": {9, []int{9, 5}}}, func(t *testing.T, c fleets) {
		if c.larger > 5 {
			testtool.Long(t)
		}
		s := inRegions(t, ordinary, c.regions...)
		site := span(c.larger, len(s.Nodes))
		l := openLedger(t, s, site, nil)
		heal := l.Cut(scenario.Nodes(3))
		end := l.runApartAndJoin(site)
		l.wantFinal(0, end, false)
		heal()
		l.run(2 * time.Minute)
		l.wantFinal(0, end, true)
	})
}

// The larger fleet covers its minutes only once it knows the pair, and so leaves the ids beyond that to it.
func TestASmallFleetCoversTheIDsAroundItAgain(t *testing.T) {
	t.Parallel()
	pair := span(4, 6)
	l := openLedger(t, inRegions(t, ordinary, 4, 2), pair, nil)
	crash(l.fleet, span(1, 4))
	l.wantFinal(0, l.runApartAndJoin(pair, 1, 2, 3), true)
}

func TestEveryMinuteOfAFleetThatOutgrowsEachSmallSizeIsFinal(t *testing.T) {
	testtool.Long(t)
	each(t, map[string][]int{"by steps": {3, 4, 7, 8, 15, 16}, "at once": {70}}, func(t *testing.T, sizes []int) {
		most := slices.Max(sizes)
		s := inRegions(t, lossy, most-most/2, most/2)
		s.Seeds = []int{0}
		l := openLedger(t, s, span(2, most), nil)
		first := l.minuteAgo(0)
		for _, size := range sizes {
			l.startAll(span(len(l.running()), size), scenario.EmptyDisk)
			l.run(20 * time.Second)
		}
		l.run(3 * time.Minute)
		for end := first; end <= l.minuteAgo(2*time.Minute); end += time.Minute {
			l.wantFinal(0, end, true)
		}
	})
}
