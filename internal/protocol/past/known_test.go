package past_test

import (
	"testing"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// Every node crashes, and is back at once with its disk.
func TestAnEpochsBreakdownOutlivesItsReplicas(t *testing.T) {
	t.Parallel()
	known.Bug(t, "An epoch's breakdown by region goes with its replicas", `the breakdown is lost`, func(t *testing.T) {
		const epoch = 4
		f := newFleet(t, scenario.Options{Seed: 4, Nodes: 12, Layout: scenario.World}, oneSeriesShard)
		f.after(epoch+3, 3*second)
		if _, err := f.read(0, epoch, node.Ask{ByRegion: true}); err != nil {
			known.Errorf(t, "before the crash: %v", err)
		}
		for _, m := range f.all {
			f.Kill(m)
		}
		for _, m := range f.all {
			f.Start(m, scenario.SameDisk)
		}
		f.after(epoch+8, 3*second)
		if r, err := f.read(0, epoch, node.Ask{}); err != nil || r.Total == nil {
			known.Errorf(t, "the epoch's totals are lost: %v %s", err, r.Reason)
		}
		if _, err := f.read(0, epoch, node.Ask{ByRegion: true}); err != nil {
			t.Errorf("the breakdown is lost: %v", err)
		}
	})
}
