package faults

import (
	"fmt"
	"testing"

	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// The last node is started again in the epoch of its stop or a later one, and is seen to sit that epoch out.
// Another has stopped for good and a third is silent, so the start must cancel one stop, and only one.
func TestANodeThatSatAnEpochOutHasUndoneItsStop(t *testing.T) {
	t.Parallel()
	const silent, stops, restarts = 9, 10, 11
	for _, startsIn := range []int64{4, 5, 7} {
		for _, then := range []string{"crashes", "is cut off", "stops"} {
			t.Run(fmt.Sprintf("it starts in epoch %d and %s", startsIn, then), func(t *testing.T) {
				t.Parallel()
				f := unfed(t, 12)
				f.until(f.midway(3))
				f.Kill(silent)
				f.until(f.Open(4) + f.Length/10)
				f.stop(stops, restarts)
				f.until(f.midway(startsIn))
				f.Start(restarts, scenario.SameDisk)
				f.until(f.midway(startsIn + 1))
				switch then {
				case "crashes":
					f.Kill(restarts)
					f.want(16, span(0, silent), 9, 11)
				case "is cut off":
					heal := f.Cut(scenario.Nodes(restarts))
					f.until(f.midway(startsIn + 2))
					heal()
					f.want(16, span(0, silent), 10, 11)
				case "stops":
					f.stop(restarts)
					f.want(16, span(0, silent), 9, 10)
				}
			})
		}
	}
}

func TestARegionThatIsCutOffAfterARestartKeepsItsPlaces(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A restarted node that crashes before a total shows it passes for stopped", "26 of 28; want", func(t *testing.T) {
		f := startWith(t, inRegions(t, scenario.Options{Seed: 1}, 26, 4), sim.Options{Unfed: true})
		f.until(f.midway(4))
		f.restartCleanly([]int{28, 29})
		f.until(f.midway(5))
		f.Cut(scenario.Nodes(span(26, 30)...))
		f.want(12, span(0, 26), 26, 30)
	})
}
