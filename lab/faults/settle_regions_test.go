package faults

import (
	"strconv"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// Such a read asks nearly every node for some history shard, while all their timers are late.
func TestABusyNodeReadsAMinuteOfSeventyRegions(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const sites = 70
	f := startWith(t, plan(t, scenario.Options{Day: scenario.Lossy, Nodes: sites, Sites: sites, Layout: scenario.Equal}), sim.Options{Unfed: true, Unchecked: true})
	batch := &summary.Batch{Counters: map[string]uint64{"requests": 1}}
	for i := range 40 {
		batch.Counters["metric"+strconv.Itoa(i)] = 1
	}
	first := 4 + (6-(f.Base()+4)%6)%6
	for epoch := first; epoch < first+6; epoch++ {
		f.until(f.midway(epoch))
		for _, m := range f.all {
			_, err := f.Write(m, batch)
			testtool.Must(t, err)
		}
	}
	busyFor := func(span time.Duration) {
		for end := f.Now() + span; f.Now() < end; f.until(f.Now() + 50*ms) {
			f.hold(f.all, f.Now()+100*ms)
		}
	}
	f.until(f.Open(first+6) + scenario.HealFor)
	busyFor(10 * time.Second)
	for _, m := range []int{5, 33, 69} {
		var got node.Result
		f.With(m, func(n *node.Node, now clock.Time) {
			n.Read(now, node.Ask{Window: time.Minute, End: f.Open(f.Base() + first + 6), ByRegion: true}, func(r node.Result, err error) {
				testtool.Must(t, err)
				got = r
			})
		})
		if busyFor(20 * time.Second); got.Window == nil || got.Window.Unsettled != "" || got.Window.Owed > 0 {
			t.Fatalf("#%d reads %+v", m, got.Window)
		}
		f.wantEveryRegion(got, f.all, 6)
	}
}
