package cli

import (
	"math"
	"testing"
	"time"
)

func TestABurstOfGarbageIsNotTakenForALoad(t *testing.T) {
	const mb = 1 << 20
	garbage := 0.0
	for range 4 { // as when a node merges a large total
		garbage = recentGarbage(garbage, mb, 2*time.Millisecond)
	}
	if garbage > 4*mb || garbage >= busyGarbage {
		t.Errorf("4 MB in 8 ms count as %.1f MB", garbage/mb)
	}
	for _, step := range []time.Duration{time.Millisecond, 100 * time.Millisecond, time.Second} {
		for range 2 * time.Second / step {
			garbage = recentGarbage(garbage, uint64(100*mb*step.Seconds()), step)
		}
		if want := 100 * mb * gcInterval.Seconds(); math.Abs(garbage-want) > want/100 {
			t.Errorf("100 MB a second, collected every %v, count as %.1f MB", step, garbage/mb)
		}
	}
}
