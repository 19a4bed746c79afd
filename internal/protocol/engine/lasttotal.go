package engine

import (
	"time"

	"peerstat/internal/base/clock"
)

// LastTotalAt returns the wall time after which no total of an epoch is made.
func LastTotalAt(epochs clock.Epochs, epoch int64) time.Duration {
	return epochs.Deadline(epoch) - epochs.Length*3/10
}
