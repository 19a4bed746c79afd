package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

func TestNoMinuteIsFinalWhileANodeThatStoppedInALongCutDelivers(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	untilOneFails(6, func(t *testing.T, draw uint64) {
		w := startMidMinute(t, inRegions(t, scenario.Options{Day: scenario.Lossy, Seed: draw}, 4, 3, 3))
		heal := w.Cut(scenario.Nodes([][]int{{reused}, {reused}, {reused, 4, 9}}[draw%3]...))
		last := w.writeFor(28*time.Minute + time.Duration(7*draw)*time.Second)
		w.Stop(reused)
		w.writeFor(3 * time.Minute)
		heal()
		w.Start(reused, scenario.SameDisk)
		for healed := w.Now(); w.Now() < healed+3*time.Minute; w.until(w.Now() + time.Second) {
			for end := last; end > last-8*time.Minute; end -= time.Minute {
				if r, lacks := w.read(end, time.Minute); lacks > 0 && r.Final {
					t.Fatalf("%v after heal %d a minute lacks %d writes, and is final", w.Now()-healed, draw, lacks)
				}
			}
		}
		w.writeFor(time.Minute)
		w.expectFinal(last, 28*time.Minute, 0)
	})(t)
}
