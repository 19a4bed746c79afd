//go:build !linux

package quiet

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// Clock reads one of the kernel's clocks, such as unix.CLOCK_MONOTONIC_RAW.
func Clock(id int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(id, &t) // fails only for an unknown id
	return time.Duration(t.Nano())
}

// SlowMonitor does nothing here.
func SlowMonitor() {}

// Timer is the timer of time.AfterFunc.
type Timer struct{ *time.Timer }

// NewTimer returns a timer that is not set.
func NewTimer(fire func()) (*Timer, error) { return &Timer{time.AfterFunc(math.MaxInt64, fire)}, nil }

// Close stops the timer.
func (t *Timer) Close() { t.Stop() }
