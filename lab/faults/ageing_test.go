package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// No process lives for a whole ageing period, and in many epochs some have stopped while their successors sit out.
func TestCrashedNodesAgeOutWhileTheOthersKeepRestarting(t *testing.T) {
	testtool.Long(t)
	each(t, disks, func(t *testing.T, disk scenario.Disk) {
		f := unfed(t, 12)
		live := span(0, 10)
		f.until(f.midway(3))
		f.Kill(10)
		f.Kill(11)
		end := f.Now() + 41*time.Minute
		for next := 0; f.Now() < end; next += 2 {
			f.until(f.midway(f.At(f.Now()) + 3))
			pair := live[next%len(live):][:2]
			f.stop(pair...)
			f.until(f.Close(f.At(f.Now())) + time.Second)
			for _, m := range pair {
				f.Start(m, disk)
			}
			if a := f.latest(live[(next+2)%len(live)]); f.Now() < end-22*time.Minute && a.Expected < 12 {
				t.Fatalf("at %v only %d are expected", f.Now(), a.Expected)
			}
		}
		f.wantWhole(f.At(f.Now())+2, live)
	})
}

// The ten that stay take the others' summaries, and are then paused until that epoch is over.
func TestAMassStopThatNoTotalShowedLowersExpected(t *testing.T) {
	testtool.Long(t)
	each(t, map[string][]int{"all stop": nil, "some have crashed": span(10, 16)}, func(t *testing.T, crashed []int) {
		f := unfed(t, 24, 16, 12, 8)
		rest := span(0, 10)
		f.until(f.midway(3))
		for _, m := range crashed {
			f.Kill(m)
		}
		f.until(f.Open(5) + 2*time.Second)
		for _, m := range without(span(10, 60), crashed...) {
			f.Stop(m)
		}
		f.until(f.Close(5) - time.Second)
		for _, m := range rest {
			f.Pause(m)
		}
		f.until(f.Deadline(5))
		for _, m := range rest {
			f.Resume(m)
		}
		if a := f.want(16, rest, 10, 10+len(crashed)); a.Departed != 50-len(crashed) {
			t.Errorf("%d have departed", a.Departed)
		}
	})
}

// Three nodes are silent for most of a period, and two others from just before its end. Some node is missing in every epoch.
func TestNodesThatAreSilentInTurnDoNotAgeOut(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]bool{"the first are back": true, "the first are forgotten": false}, func(t *testing.T, back bool) {
		f, first, second := unfed(t, 12, 6), span(9, 12), span(7, 9)
		period := f.At(20 * time.Minute)
		end := (f.Base()+3+2*period)/period*period - f.Base()
		f.until(f.midway(end - period - 1))
		crash(f, first)
		f.until(f.midway(end - 12))
		crash(f, second)
		f.until(f.midway(end - 9))
		running := without(f.all, second...)
		if back {
			for _, m := range first {
				f.Start(m, scenario.SameDisk)
			}
		} else {
			testtool.Must(t, f.forget(15, 0, 9))
			running = without(running, first...)
		}
		for epoch := end - 3; epoch <= end+3; epoch++ {
			f.want(epoch, running, len(running), len(running)+2)
		}
		f.wantWhole(end+period+3, running)
	})
}
