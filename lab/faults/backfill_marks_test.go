package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// The last marks name rows that have yet to leave, so the next process must find those, as minutes or as hours.
func TestAStopInsideABackfillPassesOnItsPosition(t *testing.T) {
	each(t, map[string][]*summary.Batch{"with readings": {{Counters: map[string]uint64{"n": 1}}}, "with none": nil}, func(t *testing.T, batches []*summary.Batch) {
		f := startWith(t, inRegions(t, scenario.Options{Epochs: 60}, 4), sim.Options{Unfed: true})
		f.until(f.midway(2))
		f.latestOf(3, "f")
		named := own.Feeder{ID: "f", Position: "here"}
		for age := time.Second; age < node.MaxLateness; age *= 2 {
			named.Sequence++
			f.With(3, func(n *node.Node, now clock.Time) {
				if taken, err := n.Write(now, &node.Write{Write: own.Write{Feeder: named, Batches: batches}, At: now.Wall - age}); !taken.Counted {
					t.Fatalf("the write gets %+v, %v", taken.Receipt, err)
				}
			})
		}
		f.stop(3)
		f.Start(3, scenario.EmptyDisk)
		if latest := f.latestOf(3, "f"); latest != named || !f.retry(3, named) {
			t.Errorf("the retry is taken again, or the latest write is %+v", latest)
		}
	})
}
