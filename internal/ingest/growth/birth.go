package growth

import "time"

// Evidence is a source's reason to say that a series was zero a moment ago.
type Evidence uint8

const (
	// NoEvidence makes the first value a base.
	NoEvidence Evidence = iota
	// ProcessStarted is weak, since a new process may observe a total that is much older than itself.
	ProcessStarted
	// Appeared says that the last report of the same process lacked the series.
	Appeared
	// Created says that the source dates this very series, and so does the counting itself.
	Created
)

// Birth dates a series' zero to the source's latest interval. The zero value does not.
type Birth struct {
	Evidence Evidence
	At       time.Duration
}

// Nothing in one point tells a burst from a total that was there before, so its size decides.
// A first value that is not believed costs one flagged epoch, and one that is wrongly believed is a wrong figure.
const (
	// believableRate is the growth a second that is believed on any evidence.
	believableRate = 1000
	// believableBurst is believed however short the interval: an outage's first errors, or a quick job's work.
	believableBurst = 10_000
	// createdRate is believed of a series that its source dates.
	createdRate = 100_000
)

// believable returns the most that a series is believed to have grown from its birth until at.
// busiest is the most that any series of its metric has lately grown in one interval.
func (b Birth) believable(at time.Duration, busiest float64) float64 {
	seconds := max((at - b.At).Seconds(), 1)
	switch b.Evidence {
	case ProcessStarted:
		return max(believableRate*seconds, believableBurst)
	case Appeared:
		return max(believableRate*seconds, believableBurst, 2*busiest)
	case Created:
		return max(createdRate*seconds, 2*busiest)
	default:
		return 0
	}
}
