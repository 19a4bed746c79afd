package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// inOneBuilding returns a fleet on lossy, short links, whose disks take time.
func inOneBuilding(t *testing.T, o scenario.Options, sizes ...int) *fleet {
	s := inRegions(t, o, sizes...)
	s.Thorough = true
	for i := range s.Nodes {
		s.Nodes[i].Place = 0
	}
	f := startWith(t, s, sim.Options{Unfed: true})
	f.Impair(scenario.LinkFault{From: scenario.Everyone(), To: scenario.Everyone(), Delay: 15 * ms})
	return f
}

// stopBesideStalls stops some machines while the others stall for a part of every 100 ms, and returns how long the last stop took.
func (f *fleet) stopBesideStalls(batch []int, stall time.Duration) time.Duration {
	began, staying := f.Now(), without(f.all, batch...)
	for _, m := range batch {
		f.Stop(m)
	}
	for slices.ContainsFunc(batch, f.Running) {
		for _, m := range staying {
			f.Pause(m)
		}
		f.until(f.Now() + stall)
		for _, m := range staying {
			f.Resume(m)
		}
		f.until(f.Now() + 100*ms - stall)
	}
	return f.Now() - began
}

// Each of the history's shards has a request of its own, so the nodes that stay owe hundreds of replies just when their timers are late.
func TestBusyPeersReplyPromptlyToAScaleIn(t *testing.T) {
	testtool.Long(t)
	inFleets(t, 10, func(t *testing.T, o scenario.Options) {
		f := inOneBuilding(t, o, 6, 4, 2)
		labels, _ := summary.NewLabels(map[string]string{"route": "/"})
		for epoch := int64(2); epoch <= 14; epoch++ {
			f.until(f.Open(epoch) + time.Second)
			for _, m := range f.all {
				b := &summary.Batch{Labels: labels, Counters: map[string]uint64{}}
				for i := range 64 {
					b.Counters[fmt.Sprint("hits", i)] = 1
				}
				f.With(m, func(n *node.Node, now clock.Time) { _, err := n.Record(now, nil, b); testtool.Must(t, err) })
			}
		}
		f.until(f.Open(14) + 4*time.Second)
		if took := f.stopBesideStalls(span(2, 11), 80*ms); took > 2400*ms {
			t.Errorf("the last stop took %v", took)
		}
	})
}

// With one row to a request, some are still on their way when the hand-over ends, after 1.8 s.
func TestAStopPassesLargeRowsInFewRoundTrips(t *testing.T) {
	testtool.Long(t)
	inFleets(t, 6, func(t *testing.T, o scenario.Options) {
		f := inOneBuilding(t, o, 6, 4, 2)
		for epoch := int64(2); epoch <= 14; epoch++ {
			f.until(f.Open(epoch) + time.Second)
			f.writeRoutes(2, 2000)
		}
		f.until(f.Open(14) + 4*time.Second)
		if took := f.stopBesideStalls(span(2, 11), 50*ms); took > 1700*ms {
			t.Errorf("the last stop took %v", took)
		}
	})
}
