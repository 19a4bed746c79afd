package clock

import "time"

// Backoff is a wait that doubles from First up to Longest.
type Backoff struct{ First, Longest time.Duration }

// Next returns the wait that follows another. After zero that is First.
func (b Backoff) Next(wait time.Duration) time.Duration { return min(max(2*wait, b.First), b.Longest) }

// After returns the wait once it has doubled so many times.
func (b Backoff) After(doublings int) time.Duration {
	if doublings = max(doublings, 0); b.First > b.Longest>>doublings {
		return b.Longest
	}
	return b.First << doublings
}
