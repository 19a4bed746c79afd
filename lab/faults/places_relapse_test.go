package faults

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// The last node is started again in the epoch of its stop or a later one, and is seen to sit that epoch out.
// Another has stopped for good and a third is silent, so the start must cancel one stop, and only one.
func TestANodeThatSatAnEpochOutHasUndoneItsStop(t *testing.T) {
	testtool.Long(t)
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
	f := startWith(t, inRegions(t, scenario.Options{Seed: 1}, 26, 4), sim.Options{Unfed: true})
	f.until(f.midway(4))
	f.restartCleanly([]int{28, 29})
	f.until(f.midway(5))
	f.Cut(scenario.Nodes(span(26, 30)...))
	f.want(12, span(0, 26), 26, 30)
}

// restartsAfter stops some machines in epoch 4, and starts them again so many epochs later.
func restartsAfter(f *fleet, epochs int64, disk scenario.Disk, machines []int) {
	f.until(f.Open(4) + time.Second)
	f.stop(machines...)
	f.until(f.Open(4+epochs) + 4*time.Second)
	f.startAll(machines, disk)
}

// cutAfterRestarts has some nodes of a region stop for good, restarts others, and cuts the region off for longer than a stop takes.
func cutAfterRestarts(t *testing.T, o scenario.Options, stops ...int) {
	f := startWith(t, inRegions(t, o, 20, 6, 5), sim.Options{Unfed: true})
	restarts := without(span(26+int(o.Seed%2)*3, 31), stops...)
	f.until(f.midway(3))
	f.stop(stops...)
	restartsAfter(f, int64(o.Seed%3), []scenario.Disk{scenario.SameDisk, scenario.EmptyDisk}[o.Seed/6], restarts)
	f.until(f.Now() + time.Duration(2+o.Seed)*time.Second)
	heal := f.Cut(scenario.Nodes(span(26, 31)...))
	for epoch := int64(9); epoch <= 14; epoch++ {
		f.want(epoch, span(0, 26), 26, 31-len(stops))
	}
	heal()
	f.wantWhole(19, without(f.all, stops...))
	f.wantWhole(27, without(f.all, stops...))
}

func TestACutRegionKeepsThePlacesOfItsRestartedNodes(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inFleets(t, 12, func(t *testing.T, o scenario.Options) { cutAfterRestarts(t, o) })
}

func TestAStopBesideRestartsTakesEffectAfterACut(t *testing.T) {
	t.Parallel()
	cutAfterRestarts(t, scenario.Options{Seed: 1}, 26)
}

// In the larger regions most nodes are no witnesses, and no witness has heard all the new processes.
func TestRestartedNodesThatVanishInNoTotalKeepTheirPlaces(t *testing.T) {
	testtool.Long(t)
	cases := map[string]struct{ region, restarts int }{"alone": {1, 1}, "all of four": {4, 4}, "two of six": {6, 2}, "one of 70": {70, 1}, "20 of 70": {70, 20}}
	each(t, cases, func(t *testing.T, c struct{ region, restarts int }) {
		inFleets(t, 4, func(t *testing.T, o scenario.Options) {
			f := startWith(t, inRegions(t, o, 12, c.region), sim.Options{Unfed: true})
			nodes := len(f.all)
			rest, restarts := span(0, nodes-c.restarts), span(nodes-c.restarts, nodes)
			restartsAfter(f, int64(o.Seed%2), scenario.SameDisk, restarts)
			f.until(f.Now() + 4*time.Second)
			back := func() { f.startAll(restarts, scenario.SameDisk) }
			if o.Seed%4 < 2 {
				crash(f, restarts)
			} else {
				back = f.Cut(scenario.Nodes(restarts...))
			}
			for epoch := int64(8); epoch <= 13; epoch++ {
				f.want(epoch, rest, len(rest), nodes)
			}
			back()
			f.wantWhole(22, f.all)
		})
	})
}

func TestAStartThatEndsInACleanStopUndoesNoStop(t *testing.T) {
	testtool.Long(t)
	each(t, map[string][]int{"alone": {12, 1}, "among others": {4, 9}}, func(t *testing.T, sizes []int) {
		inFleets(t, 8, func(t *testing.T, o scenario.Options) {
			const goes = 12
			f := startWith(t, inRegions(t, o, sizes...), sim.Options{Unfed: true})
			restartsAfter(f, int64(o.Seed%2), scenario.SameDisk, []int{goes})
			f.until(f.Now() + time.Duration(1+o.Seed)*400*ms)
			f.stop(goes)
			f.wantWhole(10, span(0, goes))
		})
	})
}

func TestAWitnessThatMissesASecondStopKeepsNoPlace(t *testing.T) {
	each(t, map[string][]int{"at home": {6}, "abroad": {3, 1}}, func(t *testing.T, sizes []int) {
		inFleets(t, 6, func(t *testing.T, o scenario.Options) {
			f := startWith(t, inRegions(t, o, sizes...), sim.Options{Unfed: true})
			goes := len(f.all) - 1
			restartsAfter(f, 0, scenario.SameDisk, []int{goes})
			f.until(f.Now() + 2*time.Second)
			heal := f.Cut(scenario.Nodes(int(o.Seed) % goes))
			f.Stop(goes)
			f.until(f.Now() + time.Duration(3+o.Seed)*time.Second)
			heal()
			f.wantWhole(11, span(0, goes))
		})
	})
}

func TestAScaleInTakesEffectThoughItsRegionIsThenCutOff(t *testing.T) {
	t.Parallel()
	f := unfed(t, 26, 4)
	f.until(f.midway(4))
	f.stop(28, 29)
	f.until(f.midway(5))
	f.Cut(scenario.Nodes(span(26, 30)...))
	f.want(10, span(0, 26), 26, 28)
}

// The rest get the very datagrams that they get in the test above.
func TestNodesThatRestartInsideACutAreDepartedUntilItHeals(t *testing.T) {
	t.Parallel()
	f := unfed(t, 26, 4)
	f.until(f.midway(4))
	f.stop(28, 29)
	f.until(f.midway(5))
	heal := f.Cut(scenario.Nodes(span(26, 30)...))
	f.startAll([]int{28, 29}, scenario.SameDisk)
	f.want(9, span(0, 26), 26, 30)
	during := f.want(10, span(0, 26), 26, 28)
	f.want(10, span(26, 30), 4, 30)
	heal()
	if after := f.wantWhole(14, f.all); during.Departed != 2 || after.Departed != 0 {
		t.Errorf("%d have departed during the cut, and %d after it", during.Departed, after.Departed)
	}
}

// The rest of its region restarts after it has told them of its start.
func TestANodeThatCrashesAfterARestartKeepsItsPlaceThoughItsWitnessesRestart(t *testing.T) {
	t.Parallel()
	f := unfed(t, 6, 3)
	f.until(f.Open(4) + 500*ms)
	f.restartEach([]int{8}, func(int) time.Duration { return 0 })
	f.until(f.Now() + 2*time.Second)
	f.restartEach([]int{6, 7}, func(int) time.Duration { return 0 })
	f.until(f.Close(4) - time.Second)
	f.Kill(8)
	f.want(12, span(0, 8), 8, 9)
}

// A region stops for good. One of its nodes starts again, and crashes before it is counted.
func TestOneStartHoldsNoOtherStopOfItsRegion(t *testing.T) {
	t.Parallel()
	f := unfed(t, 8, 6)
	f.until(f.midway(4))
	f.stop(span(8, 14)...)
	f.until(f.Open(6) + time.Second)
	f.Start(8, scenario.SameDisk)
	f.until(f.Now() + 4*time.Second)
	f.Kill(8)
	f.want(14, span(0, 8), 8, 9)
}
