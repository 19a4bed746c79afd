package faults

import (
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestForgottenNodesAreNotListedAsMissing(t *testing.T) {
	each(t, map[string][]int{"a small region": {10, 10}, "a large one": {40, 10}}, func(t *testing.T, sizes []int) {
		const dies, stops = 7, 8
		f := start(t, inRegions(t, lossy, sizes...))
		f.until(f.midway(4))
		for _, m := range []int{4, 5, 6} {
			f.Kill(m)
		}
		f.until(f.midway(8))
		if err := f.forget(0, 0, sizes[0]-3); err != nil {
			t.Fatal(err)
		}
		f.until(f.midway(11))
		f.Kill(dies)
		f.Stop(stops)
		f.until(f.midway(13))
		if listed, whole := f.missing(0, roster.Silent); !slices.Equal(listed, []int{dies, stops}) || !whole {
			t.Errorf("%v are listed (whole: %v)", listed, whole)
		}
	})
}

func TestACrashedNodeIsListedWhileAnotherIsReplaced(t *testing.T) {
	const dies, goes = 5, 7
	each(t, map[string]func(*sim.World, int){"it stops": (*sim.World).Stop, "it leaves": (*sim.World).Leave}, func(t *testing.T, retire func(*sim.World, int)) {
		s := inRegions(t, lossy, 12)
		spare := s.AddSpare(goes, 0)
		s.Nodes[spare].Name = "replacement"
		f := start(t, s)
		f.until(f.midway(4))
		f.Kill(dies)
		f.until(f.midway(6))
		retire(f.World, goes)
		f.Start(spare, scenario.EmptyDisk)
		for epoch := int64(7); epoch < 16; epoch++ {
			f.until(f.midway(epoch))
			if listed, _ := f.missing(0, roster.Silent); !slices.Equal(listed, []int{dies}) {
				t.Errorf("in epoch %d, %v are listed as silent", epoch, listed)
			}
		}
	})
}

func TestForgettingACrashedNodeLeavesTheDepartedOnes(t *testing.T) {
	each(t, map[string]int64{"they have departed": 12, "they are still expected": 6}, func(t *testing.T, epoch int64) {
		f, rest, stopped := unfed(t, 12), span(0, 6), span(7, 12)
		f.until(f.midway(3))
		f.stop(stopped...)
		f.until(f.midway(epoch - 2))
		f.Kill(6)
		f.until(f.midway(epoch))
		testtool.Must(t, f.forget(0, 0, 6))
		f.wantDeparted(epoch+4, rest, stopped)
	})
}

func TestForgetDoesNotTakeNodesThatHaveJustGoneForRunning(t *testing.T) {
	each(t, map[string]bool{"it left": true, "it stopped": false}, func(t *testing.T, leaves bool) {
		f := unfed(t, 7)
		f.until(f.midway(3))
		f.Kill(6)
		f.until(f.midway(5))
		if leaves {
			f.Leave(5)
		}
		f.stop(5)
		f.until(f.Close(5) + 3*time.Second)
		if !leaves {
			if err := f.forget(0, 0, 5); err == nil || strings.Contains(err.Error(), "--keep") {
				t.Fatalf("beside a stop it says %v", err)
			}
			f.until(f.Now() + f.Length)
		}
		testtool.Must(t, f.forget(0, 0, 5))
		f.wantWhole(9, span(0, 5))
	})
}

// The operator tries in each epoch until the command is taken.
func TestAForgetDuringARestartIsNeitherUndoneNorADeparture(t *testing.T) {
	each(t, map[string]int64{"it is back at once": 5, "it is down for two epochs": 7}, func(t *testing.T, backIn int64) {
		const restarts = 6
		f, rest := unfed(t, 9), span(0, 7)
		f.until(f.midway(3))
		crash(f, []int{7, 8})
		f.until(f.midway(5))
		f.stop(restarts)
		forgotten := false
		for epoch := int64(5); epoch <= 10; epoch++ {
			f.until(f.Open(epoch) + 9*time.Second)
			forgotten = forgotten || epoch > 5 && f.forget(0, 0, len(rest)) == nil
			if epoch == backIn {
				f.Start(restarts, scenario.SameDisk)
			}
		}
		f.wantDeparted(14, rest, nil)
	})
}

// The stopping node reaches only #6, which takes its summary and its goodbye, and later crashes.
func TestANodeWhoseGoodbyeIsLostIsListedAsStopped(t *testing.T) {
	seeds(t, 5, func(seed uint64) {
		const stops, crashes = 7, 6
		f := start(t, inRegions(t, scenario.Options{Seed: seed}, 8))
		f.until(f.midway(3))
		f.Impair(scenario.LinkFault{From: scenario.Nodes(stops), To: scenario.Nodes(span(0, crashes)...), Loss: 1})
		f.stop(stops)
		f.until(f.midway(6))
		f.Kill(crashes)
		f.want(11, span(0, crashes), 6, 7)
		if listed, whole := f.missing(0, roster.Stopped); !slices.Equal(listed, []int{stops}) || !whole {
			t.Errorf("%v are listed as stopped (whole: %v)", listed, whole)
		}
	})
}
