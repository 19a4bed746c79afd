package otlp

// This file has calls on the node that a starved host holds up past a close.

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func oneSecondOf(name string, at int) string {
	return metric(name, "sum", 1, point(at-1, at, valued(20)))
}

func TestAFillThatIsHeldUpFlagsNoMetricThatItDidNotWrite(t *testing.T) {
	r := newTimedRig()
	r.clock = 4 * time.Second
	r.post(jsonFormat, "", []byte(request("a", oneSecondOf("n", 4))))
	r.clock, r.sink.stall = 8*time.Second, func() { r.end(); r.end() }
	r.tick()
	r.clock = 24 * time.Second
	r.post(jsonFormat, "", []byte(request("a", oneSecondOf("n", 24))))
	r.clock = 28 * time.Second
	r.close()
	timeline{20: r.last}.wantRight(t, 20, "n", 20)
}

func TestAWriteThatIsHeldUpIsLateWhereItLands(t *testing.T) {
	r := newTimedRig()
	r.clock, r.sink.stall = 9*time.Second, func() { r.end() }
	r.post(jsonFormat, "", []byte(request("a", oneSecondOf("n", 9))))
	r.clock = 18 * time.Second
	r.close()
	if value, flagged := (timeline{10: r.last}).figure(10, "n"); value != 0 || !flagged || lateIn(r.last, "n") != 20 {
		t.Errorf("n is %v (flagged: %v)", value, flagged)
	}
}

func TestADeltaWithNoStartThatMeetsACloseCountsInTheNextEpochUnflagged(t *testing.T) {
	for held, wantFlag := range map[time.Duration]bool{time.Second: false, 18 * time.Second: true} {
		r := newTimedRig()
		r.clock, r.sink.stall = 9*time.Second, func() { r.end(); r.clock += held - time.Second }
		r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 1, fmt.Sprintf(`{"timeUnixNano": "%d", "asInt": 20}`, r.now())))))
		if got := r.close(); !strings.HasPrefix(got, "counter n=20") || strings.Contains(got, "incomplete") != wantFlag {
			t.Errorf("held up for %v, it is recorded as %q", held, got)
		}
	}
}
