package growth

import "time"

// Steps notices when the node's clock is set. Spans across that are not the time in which anything grew,
// and no date shows it if the source's clock was set too.
type Steps struct {
	// Offset returns how far the wall clock is ahead of the monotonic one.
	Offset func() time.Duration
	last   time.Duration
}

// NewSteps starts from the present.
func NewSteps() *Steps {
	origin := time.Now()
	return &Steps{Offset: func() time.Duration {
		now := time.Now()
		return now.Round(0).Sub(origin) - now.Sub(origin)
	}}
}

// Seen reports whether the clock has been set since the last Forget, by enough to matter to an epoch.
func (s *Steps) Seen(epoch time.Duration) bool {
	return (s.Offset() - s.last).Abs() > max(epoch/40, 100*time.Millisecond)
}

// Forget starts from the present again.
func (s *Steps) Forget() { s.last = s.Offset() }
