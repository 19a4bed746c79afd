package faults

import (
	"testing"
	"time"

	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// The hosts keep up with the fleet's own work, as the case in which nobody stops shows. What a scale-in adds must not cost the epoch.
func TestAScaleInOnBusyHostsKeepsTheClosedEpoch(t *testing.T) {
	each(t, map[string]bool{"nobody stops": false, "about half stop": true}, func(t *testing.T, stop bool) {
		inFleets(t, 6, func(t *testing.T, o scenario.Options) {
			// The spike covers the close of this epoch, which is also the first with series.
			const epoch = 4
			o.CPU = scenario.CPU{Cost: 20 * time.Microsecond, Spike: 8, PerCore: 100, Batch: true}
			f := startTenanted(t, o, 2000, 40, 40, 28, 16, 8, 4)
			f.fed = epoch - 1
			f.after(2, 0)
			var gone []int
			for m := range 84 {
				if f.random.IntN(2) == 0 && stop {
					gone = append(gone, m)
				}
			}
			stay := without(f.all, gone...)
			f.watch(every(5, stay))
			f.after(epoch, 50*ms)
			for _, m := range gone {
				f.Stop(m)
			}
			f.after(epoch+1, 8*time.Second)
			f.wantHits(epoch)
			f.want(epoch, stay, len(f.all), len(f.all))
		})
	})
}

// Most of those that stop have never heard of the one that stays.
func TestOneNodeTakesTheReadingsOfAllTheOthers(t *testing.T) {
	t.Parallel()
	inFleets(t, 3, func(t *testing.T, o scenario.Options) {
		f := startWith(t, inRegions(t, o, 150), sim.Options{Unfed: true, Unchecked: true})
		f.until(f.midway(3))
		f.confirm(f.all)
		for _, m := range span(0, 149) {
			f.Stop(m)
		}
		f.wantRequests(f.final(3, []int{149}), 150, 149)
	})
}
