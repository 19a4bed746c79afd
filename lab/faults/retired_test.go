package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestHistoryOutlivesTheRegionsThatMadeIt(t *testing.T) {
	const routes, first, last = 60, 4, 9
	each(t, map[string]time.Duration{"all at once": 0, "one by one": 10 * time.Second}, func(t *testing.T, gap time.Duration) {
		within(t, map[string]func(*sim.World, int){"leave": (*sim.World).Leave, "stop": (*sim.World).Stop}, func(t *testing.T, retire func(*sim.World, int)) {
			s := inRegions(t, lossy, 3, 3, 5, 4, 3)
			old, fresh := span(0, 6), span(6, 18)
			for _, m := range fresh {
				s.Nodes[m].Spare = true
			}
			f := startWith(t, s, sim.Options{Unfed: true, Configure: func(_ int, cfg *node.Config) { cfg.StripeBytes = 1 << 20 }})
			for epoch := int64(2); epoch <= last; epoch++ {
				f.until(f.midway(epoch))
				for _, m := range old {
					f.writeRoutes(m, routes)
				}
			}
			f.until(f.Deadline(last) + time.Second)
			for _, m := range fresh {
				f.Start(m, scenario.EmptyDisk)
			}
			f.until(f.Now() + 3*f.Length)
			for _, m := range old {
				retire(f.World, m)
				f.until(f.Now() + gap)
			}
			f.until(f.Now() + 3*f.Length)
			for epoch := int64(first); epoch <= last; epoch++ {
				for _, m := range fresh {
					r := f.ask(m, node.Ask{Epoch: new(f.Base() + epoch), Metrics: []string{"hits"}, ByRegion: true})
					if sum, _ := hitsIn(r.Figures); sum != routes*len(old) {
						t.Fatalf("#%d reads %d for epoch %d", m, sum, epoch)
					}
				}
			}
		})
	})
}
