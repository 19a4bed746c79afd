package quiet

import (
	"math"
	"runtime"
	"testing"
	"time"
)

func TestAHeartbeatNotesNothingPastItsLimitOrWhileSuspended(t *testing.T) {
	const interval = time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // It must leave the only core to others, and to the collector.
	start := time.Now().Add(-time.Hour)
	h := NewHeartbeat(start, interval)
	defer h.Stop()
	began := time.Since(start)
	var last time.Duration
	for ; last < began+5*interval; last = h.Suspend() {
		if time.Since(start) > began+patience {
			t.Fatalf("the last beat was at %v, and it is %v", last, time.Since(start))
		}
		h.Resume(math.MaxInt64)
		runtime.GC()
		time.Sleep(interval)
	}
	suspended := time.Since(start)
	time.Sleep(20 * interval)
	if last = h.Suspend(); last > suspended {
		t.Errorf("suspended at %v, it noted %v", suspended, last)
	}
	limit := time.Since(start) + 5*interval
	h.Resume(limit)
	time.Sleep(20 * interval)
	if last = h.Suspend(); last >= limit {
		t.Errorf("with a limit of %v, it noted %v", limit, last)
	}
}
