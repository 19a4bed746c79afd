package rollcall

import (
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/engine"
)

// goodClock is an offset that is taken for none, so that clocks which NTP keeps cost no bytes.
const goodClock = 125 * time.Millisecond

// aheadVia returns how far the clock is ahead of a total's maker's, given how far that of the total's giver is.
func (r *round) aheadVia(giver *tie, ahead time.Duration) time.Duration {
	if ahead -= r.link().Ahead(giver.Peer); r.lane != engine.Headline || ahead.Abs() < goodClock {
		return 0
	}
	return ahead.Round(summary.ClockUnit)
}

// Ahead implements engine.Lister.
func (e *Engine) Ahead(epoch int64) time.Duration {
	if r := e.round(epoch, engine.Headline); r != nil {
		return r.ahead
	}
	return 0
}
