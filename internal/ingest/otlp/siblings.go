package otlp

// This file tells a process that has restarted from one that runs beside it under the same resource.
// Some SDKs start each series at its first measurement, so a series that begins after another's last point may be either's.

import (
	"slices"
	"time"

	"peerstat/internal/figures/summary"
)

// noteProcess takes a gauge's or a running total's point, before its series does.
func (from *resource) noteProcess(r reading) {
	s, how := closest(from.sender.series[r.id], r.point)
	if how != continues || r.point.Start == 0 {
		return
	}
	if from.before == nil {
		from.before = map[time.Duration]bool{}
	}
	from.before[s.at] = true
}

// goesOn reports whether the resource's process has been heard before.
func (from *resource) goesOn() bool { return len(from.before) > 0 }

// seriesOf returns the series that a gauge's or a running total's point belongs to or takes the place of, or nil.
func (e *export) seriesOf(r reading) (*series, relation) {
	all := r.resource.sender.series[r.id]
	s, how := closest(all, r.point)
	if how == continues || how == overlaps {
		return s, how
	}
	return closest(slices.DeleteFunc(slices.Clone(all), func(other *series) bool { return e.mayRunBeside(other, r) }), r.point)
}

// mayRunBeside reports whether a series may be that of another process than a point's, which is still running.
func (e *export) mayRunBeside(s *series, r reading) bool {
	from, interval := s.sender, s.sender.interval
	if s.before > 0 {
		interval = s.longest()
	}
	isDue := s.at <= dueBy(r.point.At, interval)
	switch {
	case r.Kind == summary.Gauge:
		return s.relate(r.point) == restarts && from.feeding && !isDue
	case r.resource.before[s.at], r.point.Start == s.at:
		return false
	case r.resource.goesOn():
		return from.isShared(e.now) || !isDue
	}
	return from.isShared(e.now) && !isDue
}

// dueBy returns the latest date of a report whose process should have sent the next by a time.
func dueBy(at, interval time.Duration) time.Duration { return at - interval + interval/20 }

// noteRestart takes a point that has replaced a series. Unless its process is an old one, the others of the same age are not missed either.
func (e *export) noteRestart(r reading) {
	from, ended := r.resource.sender, r.point.Start
	if r.resource.goesOn() {
		return
	}
	if from.isShared(e.now) {
		ended = min(ended, dueBy(r.point.At, from.interval))
	}
	from.replaced = max(from.replaced, ended)
}

// startOfDelta returns the start of a point's report if it may be any of several processes', since its own start does not tell which.
func (e *export) startOfDelta(r reading) time.Duration {
	p, from := r.point, r.resource.sender
	goesOn := func(s *series) bool { return p.Start == s.at || p.Start == s.start }
	if p.Start == 0 || p.Start >= p.At || !from.isShared(e.now) || slices.ContainsFunc(from.series[r.id], goesOn) {
		return p.Start
	}
	return r.earliest[p.At]
}
