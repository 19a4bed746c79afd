package cli

import (
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"peerstat/internal/base/clock"
)

const mb = 1 << 20

func TestABurstOfGarbageIsNotTakenForALoad(t *testing.T) {
	var g garbage
	for range 4 { // as when a node merges a large total
		g.add(mb, 2*time.Millisecond)
	}
	if g.burst > 4*mb || g.busy() {
		t.Errorf("4 MB in 8 ms count as %.1f MB", g.burst/mb)
	}
	for _, step := range []time.Duration{time.Millisecond, 100 * time.Millisecond, time.Second} {
		for range 2 * time.Second / step {
			g.add(uint64(100*mb*step.Seconds()), step)
		}
		if want := 100 * mb * busyInterval.Seconds(); math.Abs(g.burst-want) > want/100 {
			t.Errorf("100 MB a second, collected every %v, count as %.1f MB", step, g.burst/mb)
		}
	}
}

func TestTheHeapsRoomFollowsItsGarbage(t *testing.T) {
	var g garbage
	for _, c := range []struct {
		name            string
		perMinute, live uint64
		percent         int
		lasts           time.Duration // with 3 MB of room
	}{
		{"a quiet leaf", mb, mb, 100, time.Minute},
		{"a leaf amid crashes", 3 * mb, mb, 100, 30 * time.Second},
		{"a parent", 30 * mb, mb, 100, 3 * time.Second},
		{"a reader of many series", 30 * mb, 16 * mb, leastGC, 3 * time.Second},
		{"a flood of writes", 60_000 * mb, mb, 600, 0},
		{"a quiet leaf again", mb, mb, 100, time.Minute},
	} {
		for range 60 * 20 {
			g.add(c.perMinute/60, time.Second)
		}
		if got := g.percent(c.live); got < c.percent-1 || got > c.percent {
			t.Errorf("%s gets %d%%, want %d%%", c.name, got, c.percent)
		}
		if got := g.lasts(3 * mb).Round(time.Second); got != c.lasts {
			t.Errorf("%s is collected after %v, want %v", c.name, got, c.lasts)
		}
	}
}

func TestNoCollectionIsPlannedNearACloseOrLaterThanAsked(t *testing.T) {
	for _, c := range []struct{ epoch, before, after time.Duration }{
		{time.Second, 100 * time.Millisecond, 300 * time.Millisecond},
		{10 * time.Second, time.Second, 3 * time.Second},
		{time.Hour, time.Second, 3 * time.Second},
	} {
		epochs := clock.Epochs{Length: c.epoch}
		for at := epochs.Close(100) - 10*time.Second; at < epochs.Close(100)+10*time.Second; at += 7 * time.Millisecond {
			got := clearOfCloses(epochs, at)
			if since := got % c.epoch; since < c.after || since > c.epoch-c.before || got > at || got < at-10*c.before {
				t.Fatalf("with epochs of %v, %v becomes %v", c.epoch, at, got)
			}
		}
	}
}

func TestTheMemoryLimitAlwaysLeavesRoom(t *testing.T) {
	const beside = 8 * mb
	for live, want := range map[uint64]uint64{mb: memoryLimit, 48 * mb: 68 * mb, 64 * mb: busyLimit, 96 * mb: 110 * mb, 160 * mb: 210 * mb, 256 * mb: floodLimit, 320 * mb: 348 * mb} {
		if got := limitFor(live, beside); got != want {
			t.Errorf("a live heap of %d MB gets a limit of %d MB, want %d", live/mb, got/mb, want/mb)
		}
	}
}

// This test sets the process's memory limit, so it must not be parallel.
func TestHeavyWorkWaitsUntilGarbageOverTheLimitIsGone(t *testing.T) {
	before, _ := readHeld()
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(before + 64*mb)))
	sum := make([]byte, 128*mb)
	runtime.GC()
	runtime.KeepAlive(sum)
	makeRoom()
	if held, limit := readHeld(); held > limit {
		t.Errorf("the process holds %d MB, and its limit is %d", held/mb, limit/mb)
	}
}
