package otlp

// This file decides what becomes of growth whose own epochs have closed.
//
// No epoch may hold more than an epoch's length of a series, so growth that comes late makes the series fall behind for good.
// A report that would put it further behind than its sender's habits explain is therefore rejected, and is only a base.
// The exception is growth that the agent itself has kept waiting, which it owes to the sender.

import (
	"errors"
	"time"

	"peerstat/internal/ingest/growth"
)

// maxSpan is the most time that one report may cover.
const maxSpan = time.Hour

var errLate = errors.New("it came after a gap, and the epochs that it belongs to have closed")

// rhythm is how long a sender is in the habit of being silent. A Collector that batches makes that longer than its reports' spans.
type rhythm struct {
	// last is its latest silence, which is no habit yet.
	last time.Duration
	// longest is the longest of the earlier ones. It is forgotten at expires, unless a like one has come since.
	longest, expires time.Duration
}

func (r *rhythm) note(silence, now time.Duration) {
	if now > r.expires {
		r.longest = 0
	}
	if r.last > r.longest/2 {
		r.longest, r.expires = max(r.longest, r.last), now+growth.MaxAge
	}
	r.last = silence
}

// usual returns the span that the series' reports have had so far. Until two have followed on, the next one's may be usual too.
func (s *series) usual(next time.Duration) time.Duration {
	if s.confirmed && s.interval > 0 {
		return s.longest()
	}
	return max(s.longest(), next)
}

// slack is how much older than its interval a series' figures may get. Hosts stall for a second or two, however short the epoch is.
func slack(epoch time.Duration) time.Duration { return max(epoch, 2*time.Second) }

// lag returns how old a series' figures will be at the close, if it takes a report that is dated at.
func (e *export) lag(s *series, at time.Duration) time.Duration {
	return at + e.open.closes - e.now - (s.opened + e.cfg.Epoch)
}

// isOwed reports whether growth since a time has had to wait for the agent.
func (e *export) isOwed(since time.Duration) bool { return since < e.absentUntil }

// isOvertaken reports whether a delta belongs to a closed epoch, and comes after a later report of its sender's.
func (e *export) isOvertaken(r reading) bool {
	p := r.point
	return r.resource.sender.until-p.At > (p.At-p.Start)/2 && p.At < e.open.closes-e.cfg.Epoch && !e.isOwed(p.Start)
}

// admit makes way for a piece in its series' queue, or returns why there is none.
func (e *export) admit(s *series, r reading, p piece, usual time.Duration) error {
	epoch := e.cfg.Epoch
	if p.to-p.from > maxSpan {
		return errors.New("it covers more than an hour")
	}
	allowed := max(usual, s.sender.rhythm.longest) + slack(epoch)
	if len(s.waiting) == 0 && s.paid < p.from && e.lag(s, p.to) > allowed {
		s.moveTo(p.from) // Nothing is known of the time between.
	}
	lag := e.lag(s, p.to)
	if e.isOwed(s.opened) {
		s.owedLag = lag
	}
	switch {
	case lag > usual+slack(epoch)/2 && lag <= s.owedLag+slack(epoch)/4:
		// The epoch takes all the growth before this time too.
		s.opened, s.owedLag = p.to-max(usual, e.now-(e.open.closes-epoch)), 0
		r.Flag()
	case lag > allowed:
		return errLate
	}
	if e.size >= seriesRoom && p.to > s.opened+epoch+s.tolerance(epoch) {
		return errTooMany
	}
	return nil
}
