package quiet

import (
	"math"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"peerstat/internal/testtool"
)

// patience bounds every wait. It is no measure of speed.
const patience = 20 * time.Second

func TestTimerFiresOnceAtItsLatestSetting(t *testing.T) {
	fired := make(chan time.Time, 10)
	timer, err := NewTimer(func() { fired <- time.Now() })
	testtool.Must(t, err)
	defer timer.Close()
	for _, d := range []time.Duration{-time.Second, 0, 30 * time.Millisecond} {
		timer.Reset(math.MaxInt64)
		began := time.Now()
		timer.Reset(d)
		select {
		case at := <-fired:
			if at.Sub(began) < d {
				t.Errorf("set to %v, it fired after %v", d, at.Sub(began))
			}
		case <-time.After(patience):
			t.Fatalf("set to %v, it did not fire", d)
		}
	}
	timer.Reset(math.MaxInt64)
	select {
	case <-fired:
		t.Error("it fired again")
	case <-time.After(50 * time.Millisecond):
	}
}

func TestLongWorkIsPreemptedAfterWakeMonitor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var interrupted atomic.Bool
	second, err := NewTimer(func() { interrupted.Store(true) })
	testtool.Must(t, err)
	defer second.Close()
	done := make(chan struct{})
	first, err := NewTimer(func() {
		defer close(done)
		second.Reset(time.Millisecond)
		WakeMonitor()
		for began := time.Now(); !interrupted.Load(); {
			if time.Since(began) > patience {
				t.Error("a timer waited for the whole of a long job")
				return
			}
		}
	})
	testtool.Must(t, err)
	defer first.Close()
	first.Reset(100 * time.Millisecond) // by when the monitor sleeps
	<-done
}

func TestClockRuns(t *testing.T) {
	before := Clock(unix.CLOCK_MONOTONIC_RAW)
	time.Sleep(10 * time.Millisecond)
	if took := Clock(unix.CLOCK_MONOTONIC_RAW) - before; took < 9*time.Millisecond || took > patience {
		t.Errorf("10 ms took %v", took)
	}
}
