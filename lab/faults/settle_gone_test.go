package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// hold pauses some machines from now until a time.
func (f *fleet) hold(machines []int, until time.Duration) {
	for _, m := range machines {
		f.Pause(m)
	}
	f.until(until)
	for _, m := range machines {
		f.Resume(m)
	}
}

// Replicas crash for good while every node's timers are late, and stay so. A cut leaves writes that only settlement can bring together.
func TestBusyHostsSettleWithoutReplicasThatHaveGone(t *testing.T) {
	type busy struct {
		gone []int
		// Every answer is late by lateBy.
		lateBy, healsIn time.Duration
	}
	each(t, map[string]busy{
		"half have gone":                   {gone: []int{2, 3, 6, 7}, healsIn: scenario.HealFor},
		"most have gone":                   {gone: []int{1, 2, 3, 6, 7}, healsIn: scenario.HealFor},
		"answers are late":                 {gone: []int{3, 7}, lateBy: 3200 * ms, healsIn: 5 * time.Minute},
		"half have gone, answers are late": {gone: []int{2, 3, 6, 7}, lateBy: 3200 * ms, healsIn: 5 * time.Minute},
	}, func(t *testing.T, c busy) {
		const cutFor = 6
		f := startWith(t, inRegions(t, scenario.Options{}, 4, 4), sim.Options{Unfed: true, Unchecked: true})
		running, epoch := f.all, 12+(6-(f.Base()+14)%6)%6
		var want int64
		busyFor := func(epochs int64, write bool) {
			for end := epoch + epochs; epoch < end; epoch++ {
				if f.until(f.Open(epoch) - ms); c.lateBy > 0 {
					f.hold(running, f.Open(epoch)+c.lateBy)
				}
				f.until(f.Open(epoch) + 3900*ms)
				for i := 0; write && i < len(running); i++ {
					receipt, err := f.Write(running[i], &summary.Batch{Counters: map[string]uint64{"calls": 1}})
					if testtool.Must(t, err); receipt.Counted && receipt.Epoch < f.Base()+end {
						want++
					}
				}
				for at := f.Open(epoch) + 4*time.Second; at < f.Close(epoch)-time.Second; at += 250 * ms {
					f.until(at)
					f.hold(running, at+200*ms)
				}
			}
		}
		busyFor(2, false)
		for _, m := range c.gone {
			f.Kill(m)
		}
		running = without(running, c.gone...)
		heal := f.Cut(scenario.Regions(0))
		busyFor(cutFor, true)
		heal()
		end := f.Open(f.Base() + epoch)
		busyFor(int64(c.healsIn/f.Length), false)
		got := map[int]int64{}
		for _, m := range running {
			f.With(m, func(n *node.Node, now clock.Time) {
				n.Read(now, node.Ask{Window: cutFor * f.Length, End: end}, func(r node.Result, _ error) {
					if calls, _ := r.Figures.Metric(summary.Counter, "calls"); calls != nil {
						got[m] = calls.Total().Int64()
					}
				})
			})
		}
		f.until(f.Now() + 15*time.Second)
		for _, m := range running {
			if got[m] != want || want < int64(len(running)*(cutFor-1)) {
				t.Errorf("#%d reads %d calls of %d", m, got[m], want)
			}
		}
	})
}
