package faults

import (
	"math/rand/v2"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// stopsAfterAClose stops a quarter of a small fleet, which has just stalled, while an epoch's breakdown is on its way to its replicas.
func stopsAfterAClose(t *testing.T, seed uint64) {
	const epoch = 4
	f := startWith(t, inRegions(t, scenario.Options{Seed: seed, Day: scenario.Ordinary}, 4, 4, 4), sim.Options{Unfed: true})
	for e := int64(2); e <= epoch; e++ {
		f.until(f.midway(e))
		for _, m := range f.all {
			f.writeRoutes(m, 300)
		}
	}
	dice := rand.New(rand.NewPCG(seed, 1))
	order := dice.Perm(len(f.all))
	f.until(f.Close(epoch) - 2*time.Second)
	for range 5 {
		for _, m := range order[:3] {
			f.Pause(m)
		}
		f.until(f.Now() + 400*ms)
		for _, m := range order[:3] {
			f.Resume(m)
		}
		f.until(f.Now() + 100*ms)
	}
	f.until(f.Close(epoch) + time.Second)
	for _, m := range order[:3] {
		f.Stop(m)
	}
	f.until(f.Close(epoch) + 5*time.Second)
	for _, m := range order[:3] {
		f.Start(m, scenario.SameDisk)
	}
	f.until(f.Deadline(epoch + 1))
	f.With(order[3], func(n *node.Node, now clock.Time) {
		n.Read(now, node.Ask{Epoch: new(f.Base() + epoch), ByRegion: true}, func(_ node.Result, err error) {
			if err != nil {
				t.Errorf("fleet %d has lost the breakdown: %v", seed, err)
			}
		})
	})
	f.until(f.Now() + 15*time.Second)
}

func TestABreakdownOutlivesStopsJustAfterItsClose(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	untilOneFails(60, stopsAfterAClose)(t)
}
