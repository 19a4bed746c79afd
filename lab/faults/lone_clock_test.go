package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

func TestTheLastNodeAnswersAgainOnceItsClockIsBack(t *testing.T) {
	t.Parallel()
	const survivor, step = 3, 40 * time.Second
	f := start(t, inRegions(t, ordinary, 4))
	f.until(f.midway(3))
	for _, m := range without(f.all, survivor) {
		f.Kill(m)
	}
	f.until(f.midway(4))
	f.Do(scenario.Event{Action: scenario.StepClock, Node: survivor, Step: -step})
	f.until(f.midway(4) + 5*time.Second)
	f.Do(scenario.Event{Action: scenario.StepClock, Node: survivor, Step: step})
	f.want(9, []int{survivor}, 1, 4)
}

func TestTheLastNodeStaysSilentUnlessItsClockIsBackAtAConfirmedTime(t *testing.T) {
	const survivor, step = 3, 40 * time.Second
	type clock struct{ stoodStill, short time.Duration }
	each(t, map[string]clock{"not all the way back": {short: time.Second}, "wrong before the step": {stoodStill: 3 * time.Second}}, func(t *testing.T, c clock) {
		f := unfed(t, 4)
		f.until(f.midway(3))
		testtool.Must(t, f.Suspend(survivor, c.stoodStill))
		f.until(f.midway(5))
		crash(f, without(f.all, survivor))
		for _, by := range []time.Duration{step, c.short - step} {
			f.StepClock(survivor, by)
			f.until(f.Now() + 5*time.Second)
		}
		f.until(f.midway(14))
		if r, a := f.request(survivor, 1), f.latest(survivor); r.Counted || a.Total != nil {
			t.Errorf("it says %+v and %+v", r, a)
		}
	})
}
