package otlp

// This file finds the time between a process's last report and the start of its replacement. A crash has lost its growth.

import (
	"cmp"
	"slices"
	"time"
)

// beat is the dates of the latest reports, newest first. Unlike their spans, they do not depend on when a series first measured.
type beat [4]time.Duration

// note takes the date of a part of a report, and the span that it covers.
func (b *beat) note(date, covers time.Duration) {
	if date-b[0] > max(covers/4, jitter) {
		copy(b[1:], b[:])
	}
	b[0] = max(b[0], date)
}

// paceUpTo returns the time between reports as it was at one of them, or zero. One that was lost does not lengthen it.
func (b *beat) paceUpTo(date time.Duration) (pace time.Duration) {
	at := slices.IndexFunc(b[:], func(d time.Duration) bool { return d <= date+jitter })
	for i := at; at >= 0 && i < min(at+2, len(b)-1) && b[i+1] != 0; i++ {
		pace = min(cmp.Or(pace, b[i]-b[i+1]), b[i]-b[i+1])
	}
	return pace
}

// skipTo has a running total's lane go on from the start of a new process. If growth still waits in it, its epochs pass through the hole.
func (s *series) skipTo(start time.Duration) {
	switch l := s.lane; {
	case l.isDrained():
		l.moveTo(start)
	case start > l.at+jitter:
		s.lose(piece{from: l.at, to: start, doubted: true})
	}
}

// endOfHole reports whether a delta shows a hole after its process's last report, however short, and returns its end.
func (e *export) endOfHole(s *series, l *lane, r *reading, last, start time.Duration) (end time.Duration, found bool) {
	switch {
	case !s.sender.feeding || last == 0:
		return 0, false
	case e.followsCrash(s, l, r, last):
		r.resource.followsCrash = true
		return r.resource.earliestStart, true
	}
	return start, s.hasTimerSlipped(last, start, r.point.At)
}

// followsCrash reports whether a delta's report may be the first of a new process. All of its points then began after the last report.
// So may those of an old process whose series start at their first measurements, but its report is on time, and a series that has been following on still does.
func (e *export) followsCrash(s *series, l *lane, r *reading, last time.Duration) bool {
	isShared, dates := s.sender.isShared(e.now), &s.sender.beat
	if isShared && l != nil {
		dates = &l.beat
	}
	usual := cmp.Or(dates.paceUpTo(last), s.pace, s.sender.interval)
	leeway := max(max(usual, e.cfg.Epoch)/25, jitter)
	isLate := r.point.At-last > usual+leeway
	breaksOff := s.adjoins && s.at == last && !isShared
	return r.resource.earliestStart-last > leeway && (isLate || breaksOff || r.resource.followsCrash)
}

// hasTimerSlipped reports whether a delta of the usual length begins well after the last report, as when its process has crashed and been replaced.
// A series that only starts at its first measurement may always begin as late, but its report is on time.
func (s *series) hasTimerSlipped(last, start, at time.Duration) bool {
	usual := s.longest()
	isLate := at-last > cmp.Or(s.pace, s.sender.interval)+max(usual/25, jitter)
	return isLate && (at-start-usual).Abs() <= usual/25 && start-last > max(usual/20, jitter)
}
