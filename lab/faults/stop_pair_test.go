package faults

import (
	"math/rand/v2"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// A busy node leaves the sums of the last two minutes to the replicas below, and one of those minutes grows older than that during the stop.
func TestTwoNodesThatStopAsAMinuteTurnsReportNoLoss(t *testing.T) {
	seeds(t, 4, func(seed uint64) {
		random, disks := rand.New(rand.NewPCG(seed, 1)), make([]settle.Memory, 12)
		s := inRegions(t, scenario.Options{Seed: seed}, 4, 4, 4)
		s.Thorough = true
		w := &writers{startWith(t, s, sim.Options{Unfed: true, Unchecked: true, Configure: func(m int, c *node.Config) { c.Rows, c.Ephemeral = &disks[m], true }}), map[int64]int{}}
		w.until(w.midway(2))
		turn := w.writeFor(3*time.Minute) + time.Minute
		first, processes := 4+4*random.IntN(2)+random.IntN(3), map[int]*node.Node{}
		w.writeFor(turn - w.wall() - 12*time.Second)
		for w.wall() < turn-2*time.Second { // Their hosts are busy.
			w.Pause(first)
			w.Pause(first + 1)
			w.until(w.Now() + 400*ms)
			w.Resume(first)
			w.Resume(first + 1)
			w.until(w.Now() + 100*ms)
		}
		w.until(w.Now() + turn - w.wall() - time.Duration(100+random.IntN(1000))*ms)
		for _, m := range span(first, first+2) {
			w.With(m, func(n *node.Node, _ clock.Time) { processes[m] = n })
			w.Stop(m)
			w.until(w.Now() + time.Duration(random.IntN(500))*ms)
		}
		w.until(w.Now() + node.StopLimit)
		for m, n := range processes {
			left := n.Unplaced()
			for _, key := range left.Rows {
				if row, err := disks[m].Get(key); err != nil || body.HasReadings(row.Body) {
					t.Errorf("seed %d: #%d cannot show that a peer has %+v of %d", seed, m, key, turn/time.Second)
				}
			}
			if left.Readings > 0 {
				t.Errorf("seed %d: #%d has %d readings left", seed, m, left.Readings)
			}
		}
	})
}
