package otlp

// This file is for a sender whose metrics are on different timers, as with a Collector's receivers or an SDK's readers.
// A report of a quick metric says nothing of a slow one that is not due.

import (
	"time"

	"peerstat/internal/ingest/growth"
)

// timers are the shortest and the longest interval among a sender's series, or zero.
type timers struct{ quickest, slowest time.Duration }

// note takes a series' interval. One report that is early or late changes neither.
func (t *timers) note(s *series) {
	if s.before == 0 {
		t.slowest = max(t.slowest, s.interval)
		return
	}
	t.slowest = max(t.slowest, min(s.interval, s.before))
	if t.quickest == 0 || s.longest() < t.quickest {
		t.quickest = s.longest()
	}
}

// findTimers works them out anew.
func (s *sender) findTimers() {
	s.timers = timers{}
	for one := range s.all() {
		if !one.isReplaced() {
			s.timers.note(one)
		}
	}
}

// longestInterval is the time in which all the sender's metrics are reported, as far as that is known.
func (s *sender) longestInterval() time.Duration {
	return max(s.interval, s.timers.slowest, s.checkpointedInterval)
}

// idleUntil returns the time up to which the sender's other reports show that a series of deltas has not grown.
func (s *series) idleUntil() time.Duration {
	from, silence := s.sender, s.sender.until-s.lane.at
	switch {
	case from.timers.quickest > 0 && s.interval > from.timers.quickest*3/2:
		return s.lane.at + max(silence-from.timers.quickest/2, 0).Truncate(s.interval)
	case silence > s.interval/2:
		return from.until
	}
	return s.lane.at
}

// mayHaveOwnTimer reports whether a point is the first of its metric, and did not come in a report of the sender's others.
func mayHaveOwnTimer(r *reading) bool {
	from := r.resource.sender
	anchor := from.anchors[r.Key]
	return from.feeding && !r.resource.hasKnown && (anchor == nil || !anchor.confirmed && isAbout(anchor.at, r.point.At))
}

// hasHeardAllTimers reports whether a metric would have been heard before a time, whichever of the sender's timers it is on.
func (s *sender) hasHeardAllTimers(at time.Duration) bool {
	return growth.Slow(at-s.first, max(defaultInterval, s.longestInterval()))
}
