package faults

import (
	"testing"
	"time"

	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// A peer whose history has no gap needs nothing of a stopping node's, and must say so at once.
func TestAStopIsQuickOnceTheHistoryIsFull(t *testing.T) {
	each(t, map[string][]int{"one region": {4}, "three regions": {3, 2, 2}}, func(t *testing.T, sizes []int) {
		f := startWith(t, inRegions(t, ordinary, sizes...), sim.Options{Unchecked: true})
		f.until(time.Hour + 5*time.Minute)
		for _, m := range f.all {
			f.until(f.midway(f.At(f.Now()) + 2))
			f.Stop(m)
			f.until(f.Now() + 3*time.Second)
			f.wantExited(m)
			f.Start(m, scenario.SameDisk)
		}
	})
}
