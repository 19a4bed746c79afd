package faults

import (
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// The machine wakes in epoch 6 with both its clocks still in epoch 5.
func TestAWriteAfterAMachineStoodStillIsInNoEarlierEpoch(t *testing.T) {
	each(t, map[string]time.Duration{"just before the close": 10 * ms, "a second before it": time.Second}, func(t *testing.T, before time.Duration) {
		within(t, map[string]int{"one of many": 9, "a region of one": 30}, func(t *testing.T, paused int) {
			f := unfed(t, 20, 10, 1)
			f.until(f.Close(5) - before)
			f.confirm(without(f.all, paused))
			testtool.Must(t, f.Suspend(paused, 3*time.Second))
			f.request(paused, 1000)
			for f.Now() < f.Deadline(5)+4*time.Second {
				f.until(f.Now() + 100*ms)
				for _, m := range []int{0, paused} {
					if a := f.Answer(m, 5); a.Total != nil && a.Total.Summary().Metric(summary.Counter, "requests").Total().Int64() > 30 {
						t.Fatalf("at %v #%d has the write in epoch 5: %+v", f.Now(), m, a)
					}
				}
			}
			f.want(5, without(f.all, paused), 30, 31)
			f.wantSittingOut(-3*time.Second, paused)
		})
	})
}

func TestASlewedClockIsNoticedWhileCutOff(t *testing.T) {
	testtool.Long(t)
	type slew struct {
		perSecond time.Duration
		noticed   bool
	}
	each(t, map[string]slew{"8% fast": {80 * ms, true}, "8% slow": {-80 * ms, true}, "400 ppm": {400 * time.Microsecond, false}}, func(t *testing.T, c slew) {
		f := start(t, inRegions(t, lossy, 4))
		f.until(f.midway(3))
		f.Cut(scenario.Nodes(3))
		// It goes on until the clock is 3 s off.
		for range 100 {
			f.Slew(3, 30*ms*c.perSecond/c.perSecond.Abs())
			f.until(f.Now() + 30*ms*time.Second/c.perSecond.Abs())
		}
		if a := f.latest(3); f.shows(3, node.ProblemClock) != c.noticed || (a.Total == nil) != c.noticed {
			t.Errorf("it says %+v and %+v", a, f.Status(3))
		}
	})
}
