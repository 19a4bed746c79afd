package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/recall"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// The second region has a silent node, so it is scanned. Its others are counted, but none is left to say so.
func TestNoCountedNodeIsListedThoughItsRegionsRollHasGone(t *testing.T) {
	const stops, lasts, silent = 8, 9, 10
	each(t, map[string]func(*fleet){
		"the last one stops":      func(f *fleet) { f.stop(lasts) },
		"the last one crashes":    func(f *fleet) { f.Kill(lasts) },
		"the last one is cut off": func(f *fleet) { f.Cut(scenario.Nodes(lasts)) },
	}, func(t *testing.T, goes func(*fleet)) {
		inFleets(t, 4, func(t *testing.T, o scenario.Options) {
			f := startWith(t, inRegions(t, o, 8, 3), sim.Options{Unfed: true})
			f.until(f.midway(3))
			f.Kill(silent)
			f.until(f.midway(5))
			f.stop(stops)
			f.until(f.Close(5) + 2*time.Second)
			goes(f)
			if a := f.latest(0); a.Total.Counted != 10 {
				t.Fatalf("the answer counts %d", a.Total.Counted)
			}
			listed, whole := f.missing(0, recall.Silent, recall.Late, recall.Restarted, recall.Stopped)
			if len(without(listed, silent)) > 0 || whole && !slices.Contains(listed, silent) {
				t.Errorf("the list is %v (whole: %v)", listed, whole)
			}
		})
	})
}
