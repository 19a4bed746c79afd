package otlp

import (
	"fmt"
	"testing"
	"time"
)

// A Collector that counts log lines dates each batch by its lines, which may have whole seconds only.
func TestAnEqualDeltaOfOneInstantIsDoubtedIfItsDateIsRound(t *testing.T) {
	for fraction, want := range map[time.Duration]string{0: "counter n=1 incomplete", 7 * time.Millisecond: "counter n=1 incomplete", 7001: "counter n=1"} {
		at := (begin+8)*time.Second + fraction
		for _, start := range []time.Duration{0, at} {
			r := newRig()
			for range 2 {
				r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 1, fmt.Sprintf(`{"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": 1}`, start, at)))))
			}
			if got := r.close(); got != want {
				t.Errorf("from %d to %d the epoch has %q, want %q", start, at, got, want)
			}
		}
	}
}

// A Collector's StatsD receiver sends a request for each source address, all with one resource and the same dates.
func equalDeltas(instance string) timeline {
	s := script{}
	for range 2 {
		s.report(instance, 34, 200, 30, func(at int) []string { return []string{metric("n", "sum", 1, point(at-30, at, valued(300)))} })
	}
	return s.play(200)
}

func TestAnEqualDeltaIsDoubtedUnlessItsProcessHasAnID(t *testing.T) {
	equalDeltas("").wantRightOrFlagged(t, 30, "n", 200)
	equalDeltas("a").wantRight(t, 30, "n", 100)
}

// They are the same bytes as a retry.
func TestEqualDeltasOfTwoProcessesCountOnce(t *testing.T) {
	if total := equalDeltas("").total("n"); total != 1700 {
		t.Errorf("the epochs add up to %v", total)
	}
}
