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

// A snapshot of a disk has no sign that it is a copy, so only the keepers know that the node ran on after it.
func TestAPositionIsGivenUnlessTheDiskIsAnOldSnapshot(t *testing.T) {
	each(t, map[string]bool{"the same disk": false, "a snapshot": true}, func(t *testing.T, restored bool) {
		f := startWith(t, inRegions(t, scenario.Options{Epochs: 80}, 6), sim.Options{Unfed: true})
		write := func(sequence uint64, position string) {
			f.With(5, func(n *node.Node, now clock.Time) {
				hit := &summary.Batch{Counters: map[string]uint64{"hits": 1}}
				w := own.Write{Batches: []*summary.Batch{hit}, Feeder: own.Feeder{ID: "f", Sequence: sequence, Position: position}}
				if taken, err := n.Write(now, &node.Write{Write: w}); !taken.Counted {
					t.Fatal(taken.Reason, err)
				}
			})
		}
		f.until(f.midway(2))
		write(1, "old")
		f.until(f.midway(4))
		snapshot, want := f.Disk(5).Clone(), "new"
		f.until(f.midway(25))
		write(2, "new")
		f.Kill(5)
		if restored {
			f.Disk(5).Restore(snapshot)
			want = ""
		}
		f.until(f.midway(50))
		f.Start(5, scenario.SameDisk)
		for sure, at := false, f.midway(50); !sure; at += 100 * time.Millisecond {
			if f.until(at); at > f.midway(52) {
				t.Fatal("the node is still not sure of its log")
			}
			f.With(5, func(n *node.Node, _ clock.Time) {
				var latest own.Feeder
				if latest, sure = n.LatestOf("f"); sure && latest.Position != want {
					t.Errorf("the position is %q, want %q", latest.Position, want)
				}
			})
		}
	})
}
