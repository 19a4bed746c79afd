package otlp

// This file finds a gauge's series that its process has reported without. One that comes in every other report is as steady as one with a timer of its own,
// but the series that it came with have come again.

import (
	"cmp"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// company is the series that came together, under one resource of a request.
type company struct {
	// next is the date of their process's latest report since, or zero.
	next time.Duration
	// nextOf is the same by gauge, from points with no start time. Those may be another process's, so they say nothing of other metrics.
	nextOf map[summary.Key]time.Duration
}

func (c *company) follow(key summary.Key, next time.Duration) {
	if c.nextOf == nil {
		c.nextOf = map[summary.Key]time.Duration{}
	}
	c.nextOf[key] = max(c.nextOf[key], next)
}

// join moves a series to the company of its next point. It comes before the series has taken the point's times.
func (s *series) join(to *company, p growth.Point, now time.Duration) {
	from := s.company
	s.company = to
	switch {
	case from == nil:
	case p.Start != 0 && (p.Start == s.start || p.Start == s.at):
		from.next = max(from.next, p.At)
	case p.Start == 0 && s.key.Kind == summary.Gauge && !s.sender.isShared(now):
		from.follow(s.key, p.At)
	}
}

// wasLeftOut reports whether a series' process has reported its gauge since without it. Its reading may then have moved to another series.
func (s *series) wasLeftOut(now time.Duration) bool {
	latest := s.sender.anchors[s.key]
	switch {
	case latest == nil || latest.at-s.at <= jitter:
		return false
	case s.company != nil && max(s.company.next, s.company.nextOf[s.key])-s.at > jitter:
		return true
	}
	// One process has sent both, and not as parts of one report.
	return s.start != 0 && latest.start == s.start && latest.company != s.company && !s.sender.isShared(now) && latest.at-s.at > s.shortest()/4
}

// mayHaveEnded reports whether a gauge has been reported since without this series, which has not shown that it has a timer of its own.
func (s *series) mayHaveEnded(now time.Duration) bool {
	latest := s.sender.anchors[s.key]
	return s.wasLeftOut(now) || latest != nil && latest.at-s.at > max(latest.period()/2, jitter) && !s.isSteady() && !s.sender.isShared(now)
}

// isBack reports whether a point comes after its series was absent from some reports of its gauge.
func (s *series) isBack(p growth.Point) bool {
	latest := s.sender.anchors[s.key]
	return latest != nil && latest.at-s.at > jitter && p.At-s.at > s.shortest()*3/2
}

// awaitLeftOut adds the series that a sender's report has left out to those that the filled epoch awaits, and reports whether there are any.
func (e entry) awaitLeftOut(from *sender) (found bool) {
	if e.filled != e.open.epoch {
		return false
	}
	var awaited map[*series]bool
	for _, s := range e.open.awaited[from] {
		mark(&awaited, s)
	}
	for s := range from.all() {
		if s.key.Kind == summary.Gauge && !awaited[s] && s.wasLeftOut(e.now) && e.lacks(s) {
			put(e.open.awaited, from, append(e.open.awaited[from], s))
			found = true
		}
	}
	return found
}

// restoreCompanies goes by the saved dates. A gauge's series that is older than another may have been left out.
func (s *sender) restoreCompanies() {
	var latest *series
	for _, one := range s.newestFirst() {
		if latest == nil || !isAbout(latest.at, one.at) {
			latest, one.company = one, new(company)
		}
		one.company = latest.company
		if one.key.Kind != summary.Gauge {
			continue
		}
		s.anchors[one.key] = cmp.Or(s.anchors[one.key], one)
		if !s.isShared(s.heard) {
			one.company.follow(one.key, s.anchors[one.key].at)
		}
	}
}
