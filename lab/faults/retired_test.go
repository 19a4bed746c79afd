package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestHistoryOutlivesTheRegionsThatMadeIt(t *testing.T) {
	testtool.Long(t)
	const routes, first, last = 60, 4, 9
	each(t, map[string]time.Duration{"all at once": 0, "one by one": 10 * time.Second}, func(t *testing.T, gap time.Duration) {
		within(t, map[string]func(*sim.World, int){"leave": (*sim.World).Leave, "stop": (*sim.World).Stop}, func(t *testing.T, retire func(*sim.World, int)) {
			s := inRegions(t, lossy, 3, 3, 5, 4, 3)
			old, fresh := span(0, 6), span(6, 18)
			for _, m := range fresh {
				s.Nodes[m].Spare = true
			}
			f := startWith(t, s, sim.Options{Unfed: true, Configure: func(_ int, cfg *node.Config) { cfg.SeriesShardBytes = 1 << 20 }})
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

// After a rolling deploy the replicas of the past stop, and those that are next in line stop with them.
func TestHistoryOutlivesADeployAndThenAScaleIn(t *testing.T) {
	testtool.Long(t)
	for first := 0; first < 30; first += 6 {
		t.Run(fmt.Sprint("three stay from #", first), func(t *testing.T) {
			t.Parallel()
			const last = 6
			f := unfed(t, 30)
			f.until(f.Deadline(last))
			for batch := range slices.Chunk(f.all, 6) {
				f.stop(batch...)
				for _, m := range batch {
					f.Start(m, scenario.SameDisk)
				}
				f.until(f.Now() + 2*f.Length)
			}
			f.until(f.Now() + 4*f.Length)
			stay := span(first, first+3)
			for _, m := range without(f.all, stay...) {
				f.Stop(m)
			}
			f.until(f.Now() + 10*f.Length)
			counted, _ := f.refilled(stay[0])
			for epoch := int64(2); epoch <= last; epoch++ {
				if counted[epoch] != len(f.all) {
					t.Errorf("epoch %d counts %d in the history", epoch, counted[epoch])
				}
			}
		})
	}
}
