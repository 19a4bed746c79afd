package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

func TestTheLastNodeAnswersAgainOnceItsClockIsBack(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A node that reaches nobody stays silent after its clock has stepped and come back", `#3 has no final answer`, func(t *testing.T) {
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
	})
}
