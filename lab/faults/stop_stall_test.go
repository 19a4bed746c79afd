package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// A fleet of one is replaced by a newcomer. The old node stalls just after it has offered its records, so the first copies fail.
func TestAStopThatStallsOffersItsRecordsAgainToItsOnlyPeer(t *testing.T) {
	each(t, map[string]int{"once": 1, "four times": 4}, func(t *testing.T, stalls int) {
		const old, heir, last = 0, 1, 8
		s := inRegions(t, ordinary, 2)
		s.Nodes[heir].Spare, s.Seeds = true, []int{old}
		f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true, Configure: func(_ int, c *node.Config) { c.SeriesShardBytes = 4000 }})
		for epoch := int64(2); epoch <= last; epoch++ {
			f.until(f.midway(epoch))
			f.writeRoutes(old, 20)
		}
		f.until(f.midway(last + 2))
		f.Start(heir, scenario.EmptyDisk)
		f.until(f.Open(last+4) + 2*time.Second)
		f.Stop(old)
		for i := 0; i < stalls && f.Running(old); i++ {
			f.until(f.Now() + ms)
			f.Pause(old)
			f.until(f.Now() + 300*ms)
			f.Resume(old)
		}
		f.until(f.Now() + 2*f.Length)
		f.wantWholeWindow(heir, last, last-1)
	})
}
