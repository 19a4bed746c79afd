package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// Every node is connected, and has the whole answer. Most cannot reach a holder directly or through one relay.
func TestLabelledMetricsAreReadByRegionAlongAChain(t *testing.T) {
	t.Parallel()
	known.Bug(t, "Breakdowns and windows can be out of reach along a chain of regions", `reads by region failed`, func(t *testing.T) {
		l := startStriped(t, 1<<20, lossy, 7, 7, 7, 7, 7, 7, 7)
		l.after(2, 0)
		for _, link := range scenario.Chain(scenario.Span{}, 0, regions(7)...) {
			l.Impair(link)
		}
		reads, good := 0, 0
		for epoch := int64(4); epoch < 12; epoch++ {
			l.after(epoch, 16*time.Second)
			for _, m := range every(4, l.all) {
				reads++
				l.With(m, func(n *node.Node, now clock.Time) {
					n.Read(now, node.Ask{Epoch: new(l.Base() + epoch), ByRegion: true}, func(r node.Result, err error) {
						if err == nil && len(r.Regions) == 7 {
							good++
						}
					})
				})
			}
		}
		l.after(14, 0)
		if good < reads {
			t.Errorf("%d of %d reads by region failed", reads-good, reads)
		}
	})
}
