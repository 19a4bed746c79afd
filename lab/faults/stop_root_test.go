package faults

import (
	"testing"
	"time"

	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// The stripe's root makes its total after it was told to stop, and the stripe's holders are stopping too.
func TestAStripeThatIsMadeDuringAStopOutlivesItsRoot(t *testing.T) {
	t.Parallel()
	const routes = 600
	for seed := range uint64(8) {
		f := startWith(t, inRegions(t, scenario.Options{Seed: seed}, 4, 2), sim.Options{Unfed: true})
		f.until(f.midway(4))
		f.writeRoutes(0, routes)
		f.until(f.Close(4) + 250*ms)
		f.stop(span(1, 6)...)
		f.until(f.Deadline(4) + time.Second)
		if sum, _ := hitsIn(f.readAll(4, 0).Figures); sum != routes {
			t.Errorf("fleet %d: %d of %d hits are counted", seed, sum, routes)
		}
	}
}
