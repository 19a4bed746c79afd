package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// Two nodes have crashed. Another's process ends while one of its name goes on, which has no start left to report.
func TestAProcessThatANamesakeOutlivesTakesNoPlaceWithIt(t *testing.T) {
	testtool.Long(t)
	const old = 5
	each(t, map[string]func(f *fleet, twin int){
		"it had hung": func(f *fleet, twin int) {
			f.Pause(old)
			f.Start(twin, scenario.EmptyDisk)
			f.until(f.midway(9))
			f.Resume(old)
			f.stop(old)
		},
		"it leaves": func(f *fleet, twin int) {
			f.Start(twin, scenario.EmptyDisk)
			f.until(f.midway(9))
			f.Leave(old)
			f.stop(old)
		},
	}, func(t *testing.T, end func(f *fleet, twin int)) {
		s := inRegions(t, lossy, 12, 6)
		twin, crashed := s.AddSpare(old, 0), span(10, 12)
		f := startWith(t, s, sim.Options{Unfed: true})
		f.until(f.midway(4))
		crash(f, crashed)
		f.until(f.midway(6))
		end(f, twin)
		running := append(without(f.all, append(crashed, old)...), twin)
		for epoch := int64(12); epoch <= 18; epoch++ {
			if a := f.want(epoch, running, 16, 18); a.Departed != 0 {
				t.Errorf("%d have departed", a.Departed)
			}
		}
	})
}

// The saved readings make a total in which every node stops, and the next epoch has none.
func TestNewcomersBesideAQuickRestartOfTheWholeFleetTakeNoPlaces(t *testing.T) {
	testtool.Long(t)
	each(t, regionSizes, func(t *testing.T, sizes []int) {
		f := startShort(t, crash, sizes...)
		epoch := f.At(f.Now())
		f.stop(f.rest...)
		f.until(max(f.Now(), f.Close(epoch)+2*time.Second))
		f.startAll(f.rest, scenario.SameDisk)
		f.startAll(f.spares, scenario.EmptyDisk)
		running := slices.Concat(f.rest, f.spares)
		f.want(epoch+4, running, len(running), len(running)+4)
	})
}

// The second process sits out the first's last epoch, so it says in the next that it leaves.
func TestANodeThatLeavesTwiceTakesOnlyItsOwnPlace(t *testing.T) {
	t.Parallel()
	const leaves, crashes = 6, 7
	f := unfed(t, 8)
	f.until(f.Open(4) + time.Second)
	for turn := range 2 {
		if turn > 0 {
			f.Start(leaves, scenario.SameDisk)
			f.until(f.Now() + 2*time.Second)
		}
		f.Leave(leaves)
		f.Stop(leaves)
		for f.Running(leaves) {
			f.until(f.Now() + 100*ms)
		}
	}
	f.until(f.midway(5))
	f.Kill(crashes)
	for epoch := int64(6); epoch <= 13; epoch++ {
		f.want(epoch, span(0, leaves), 6, 7)
	}
}
