package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// manyRoutes makes a summary that takes more than one round trip to hand over.
const manyRoutes = 10_000

// The node hands over three epochs, and the oldest ends while it is on its way.
func TestAStopAtADeadlineHandsOverTheOpenEpoch(t *testing.T) {
	type stop struct {
		sizes    []int
		skew, at time.Duration
	}
	each(t, map[string]stop{
		"far peers":                  {[]int{3, 1}, 0, -40 * ms},
		"a clock that is 0.2 s slow": {[]int{12}, -200 * ms, 100 * ms},
	}, func(t *testing.T, c stop) {
		s := inRegions(t, ordinary, c.sizes...)
		s.Nodes[3].Skew = c.skew
		f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
		for epoch, routes := range []int{600, 600, 600, manyRoutes} {
			f.until(f.Open(2+int64(epoch)) + 2*time.Second)
			f.writeRoutes(3, routes)
		}
		f.until(f.Deadline(3) + c.at)
		f.stop(3)
		f.wantRequests(f.want(5, span(0, 3), len(f.all), len(f.all)), 1, 1)
		if sum, _ := hitsIn(f.readAll(5, 0).Figures); sum != manyRoutes {
			t.Errorf("%d of %d hits are counted", sum, manyRoutes)
		}
	})
}

// What was saved under a shorter epoch has a number that lies centuries ahead.
func TestReadingsSavedUnderAnotherEpochLengthSpoilNoLaterStop(t *testing.T) {
	t.Parallel()
	length := 5 * time.Second
	f := startWith(t, inRegions(t, ordinary, 6), sim.Options{Unfed: true, Unchecked: true, Configure: func(_ int, cfg *node.Config) { cfg.Epoch = length }})
	f.until(f.midway(3))
	f.stop(f.all...)
	length = f.Length
	for _, m := range f.all {
		f.Start(m, scenario.SameDisk)
	}
	f.until(f.midway(20))
	f.writeRoutes(3, manyRoutes)
	f.stop(3)
	f.wantRequests(f.want(20, span(0, 3), 6, 6), 1, 1)
}
