package clock_test

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
)

func TestEveryEpochIsInOneMinute(t *testing.T) {
	for _, length := range []time.Duration{time.Second, 7 * time.Second, 10 * time.Second, 90 * time.Second, time.Hour} {
		epochs := clock.Epochs{Length: length}
		next, _ := epochs.OfMinutes(30_000_000, 1)
		for minute := int64(30_000_000); minute < 30_000_200; minute++ {
			first, last := epochs.OfMinutes(minute, 1)
			if first != next || last >= first && (epochs.MinuteOf(first) != minute || epochs.MinuteOf(last) != minute) {
				t.Fatalf("%v: minute %d has epochs %d to %d, after %d", length, minute, first, last, next-1)
			}
			next = last + 1
		}
	}
}
