package faults

import (
	"math/rand/v2"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// busy runs the machines for 2 ms at a time, with waits of up to 1.5 s between, until a time. It calls each whenever one wakes.
func (f *fleet) busy(machines []int, until time.Duration, each func()) {
	random := rand.New(rand.NewPCG(f.s.Seed, 7))
	wake := map[int]time.Duration{}
	for f.Now() < until {
		var awake []int
		for _, m := range machines {
			if at, paused := wake[m]; f.Running(m) && at <= f.Now() {
				if paused {
					f.Resume(m)
				}
				awake = append(awake, m)
				each()
			}
		}
		f.until(f.Now() + 2*ms)
		for _, m := range awake {
			f.Pause(m)
			wake[m] = f.Now() + time.Duration(random.Int64N(int64(1500*ms)))
		}
	}
	for _, m := range machines {
		f.Resume(m)
	}
}

func TestAStopOnBusyHostsHandsOverTheOpenEpoch(t *testing.T) {
	testtool.Long(t)
	const stopper = 3
	each(t, map[string][]int{"its own host": {stopper}, "its peers' hosts": without(span(0, 10), stopper)}, func(t *testing.T, busy []int) {
		for seed := range uint64(10) {
			f := startWith(t, inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy}, 6, 4), sim.Options{Unfed: true, Unchecked: true})
			f.until(f.Open(4) + 500*ms)
			f.writeRoutes(stopper, 10_000)
			stopped := false
			f.busy(busy, f.Close(4)+time.Second, func() {
				if !stopped && f.Now() > f.Open(4)+2*time.Second {
					stopped = true
					f.Stop(stopper)
				}
			})
			if a := f.final(4, span(0, stopper)); a.Total.Counted != len(f.all) {
				t.Errorf("fleet %d: %d of %d nodes are counted", seed, a.Total.Counted, len(f.all))
			}
		}
	})
}
