package agent

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"peerstat/internal/base/clock"
	"peerstat/internal/host/quiet"
)

const (
	// readOscillatorEvery spares most calls on the node a system call. At chrony's fastest it lets 20 ms go unseen.
	readOscillatorEvery = 250 * time.Millisecond
	// A reading that takes longer than slowReading was interrupted, and is not used.
	slowReading = time.Millisecond
)

// oscillator tells how far NTP has slewed the monotonic clock, and the wall clock with it.
type oscillator struct{ nextReading, gained atomic.Int64 }

func (o *oscillator) slewed(now time.Duration, mono func() time.Duration) time.Duration {
	if int64(now) >= o.nextReading.Load() {
		before, raw, after := mono(), quiet.Clock(unix.CLOCK_MONOTONIC_RAW), mono()
		if after-before < slowReading {
			o.gained.Store(int64(before - raw))
			o.nextReading.Store(int64(now + readOscillatorEvery))
		}
	}
	return time.Duration(o.gained.Load())
}

// readTogether reads two clocks at one moment. A thread that stalls between the readings would see the wall clock step.
func readTogether(mono, wall func() time.Duration) clock.Time {
	for before := mono(); ; {
		now := clock.Time{Wall: wall(), Mono: mono()}
		if now.Mono-before < slowReading {
			return now
		}
		before = now.Mono
	}
}
