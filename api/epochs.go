package api

import "time"

// EpochLength returns the length of an agent's epochs, given the one that is open now. So a writer needs no right to read.
func EpochLength(open int64, now time.Time) time.Duration {
	length := time.Duration(float64(now.UnixNano()) / (float64(max(open, 0)) + 0.5))
	if length > 20*time.Minute {
		return length.Round(time.Second)
	}
	return max(length.Round(time.Millisecond), time.Second)
}
