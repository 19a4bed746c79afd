package otlp

// This file finds the lane of each point. If one series of a process were ahead of another, traffic that moves between them would count in both, or in neither.

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/figures/summary"
)

// maxLanes bounds the lanes of one sender's metric that a point is compared with.
const maxLanes = 256

// find returns the latest of some lanes that fits, or nil.
func find(lanes []*lane, fits func(*lane) bool) (latest *lane) {
	for _, l := range lanes {
		if fits(l) && (latest == nil || l.at > latest.at) {
			latest = l
		}
	}
	return latest
}

func isAbout(a, b time.Duration) bool { return (a - b).Abs() <= jitter }

// hasReportOf reports whether the lane's latest report is a point's. Workers that were forked together report within milliseconds of each other,
// so a date that is only near counts within one message alone.
func (l *lane) hasReportOf(r *reading) bool {
	return l.at == r.point.At || l.message == r.message && isAbout(l.at, r.point.At)
}

func (l *lane) hasSpanLike(span time.Duration) bool { return (l.at - l.from - span).Abs() <= span/4 }

// outpacesLane reports whether a series' next span is as short as its last, and so on a quicker timer than the report that it came with.
func (s *series) outpacesLane(span time.Duration) bool {
	return (span-s.interval).Abs() <= span/4 && s.lane.at-s.lane.from > span*3/2
}

// laneOfReport returns the lane that has had other points of this one's report, or nil.
func laneOfReport(r *reading) *lane {
	return find(r.resource.sender.lanes[r.Key], func(l *lane) bool { return l.hasReportOf(r) })
}

// laneOf returns the lane for a point that covers a span, or nil if it needs a new one. If the point is known to follow on in a series, that is given.
func (e *export) laneOf(r *reading, from time.Duration, followed *series) *lane {
	sender, at := r.resource.sender, r.point.At
	lanes := lanesFor(r, followed)
	if l := find(lanes, func(l *lane) bool { return l.hasReportOf(r) && isAbout(l.from, from) }); l != nil {
		return l
	}
	if l := laneBefore(lanes, r); l != nil && (followed == nil || followed.lane.at != from) {
		return l
	}
	if followed != nil && isAbout(followed.at, followed.lane.at) && !followed.outpacesLane(at-from) {
		return followed.lane
	}
	latest := find(lanes, func(*lane) bool { return true })
	if latest != nil && at <= latest.from+jitter && from < at && !sender.isShared(e.now) {
		return latest // It has been overtaken.
	}
	if l := find(lanes, func(l *lane) bool { return followed == nil && isAbout(l.at, from) && l.hasSpanLike(at-from) }); l != nil {
		return l
	}
	// A point that began well before its report did is on a slower timer.
	if l := find(lanes, func(l *lane) bool { return l.hasReportOf(r) && (l.from == l.at || from >= l.from-(l.at-l.from)/2) }); l != nil {
		return l
	}
	if followed != nil || from >= at {
		return nil
	}
	if l := find(lanes, func(l *lane) bool { return isAbout(l.at, from) }); l != nil {
		return l
	}
	// The process has been idle, has lost reports, or has been replaced.
	if sender.isShared(e.now) {
		return find(lanes, func(l *lane) bool { return l.at < from })
	}
	if latest == nil || latest.at > from+(at-from)/4 {
		return nil
	}
	return latest
}

// place puts a series into a lane, or into a new one, and makes the open epoch the one that it fills.
func (e *export) place(s *series, l *lane, from time.Duration) {
	old := s.lane
	if old != nil {
		e.enlist(s)
	}
	switch {
	case l == nil && old != nil: // It goes on by itself from the same time.
		l = new(*old)
		l.from, l.at, l.paid = s.at-s.interval, s.at, max(l.opened, min(l.paid, s.at))
		s.sender.addLane(s.key, l)
	case l == nil:
		l = &lane{born: e.open.epoch, began: from, paid: from, from: from, at: from, delay: e.open.opens - from, isEmpty: true}
		s.sender.addLane(s.key, l)
	}
	s.lane = l
	e.enlist(s)
	if old == nil || old == l {
		return
	}
	if apart := (old.opened - l.opened).Abs(); apart > e.cfg.Epoch/20 {
		e.shortfalls.last(s.key, e.open.closes+min(apart, s.period()))
	}
}

func (s *sender) addLane(key summary.Key, l *lane) {
	lanes := s.lanes[key]
	s.lanes[key] = append(lanes[max(len(lanes)+1-maxLanes, 0):], l)
}

// sweepLanes forgets the lanes that have no series.
func (s *sender) sweepLanes() {
	inUse := map[*lane]bool{}
	for one := range s.all() {
		inUse[one.lane] = true
	}
	for key, lanes := range s.lanes {
		s.lanes[key] = slices.DeleteFunc(lanes, func(l *lane) bool { return !inUse[l] })
		if len(s.lanes[key]) == 0 {
			delete(s.lanes, key)
		}
	}
}

// runsBeside reports whether another process has reported a metric within a span that follows on in a lane.
func (s *sender) runsBeside(key summary.Key, l *lane, p piece) bool {
	return isAbout(l.at, p.from) && slices.ContainsFunc(s.lanes[key], func(other *lane) bool {
		return other != l && min(other.at, p.to)-max(other.from, p.from) > jitter
	})
}

// hasTwinOf reports whether another process has reported a metric for a span that overlaps a report's, and is as long. Then both are on timers, though neither may have followed on.
func (s *sender) hasTwinOf(key summary.Key, l *lane, p piece) bool {
	span := p.to - p.from
	return slices.ContainsFunc(s.lanes[key], func(other *lane) bool {
		return other != l && min(other.at, p.to)-max(other.from, p.from) > jitter && (other.at-other.from-span).Abs() <= span/50
	})
}

// seriesIn returns the series with an ID that a lane has, or nil.
func (s *sender) seriesIn(l *lane, id uint64) *series {
	for _, one := range s.series[id] {
		if one.lane == l {
			return one
		}
	}
	return nil
}

// lead takes the first piece of a lane's next report, which sets the pace for the others.
func (e *export) lead(s *series, r *reading, p piece, usual time.Duration) {
	l, sender, span := s.lane, s.sender, p.to-p.from
	if s.isDelta && (!l.isEmpty && sender.runsBeside(s.key, l, p) || sender.hasTwinOf(s.key, l, p)) {
		sender.sharedUntil = e.now + sender.patience(e.cfg.Epoch)
	}
	repeats := func(earlier time.Duration) bool { return span > 0 && (span-earlier).Abs() <= span/50 }
	sender.hasTimer = sender.hasTimer || repeats(l.at-l.from) || repeats(sender.checkpointedInterval)
	if !e.queueBehind(s, p) {
		e.catchUp(s, r, p, usual+max(l.wait, l.lastWait))
	}
	l.beat.note(p.to, span)
	l.promptDelay = cmp.Or(l.promptDelay, span)
	l.heard, l.wait, l.lastWait = e.now, 0, l.wait
	l.from, l.message, l.start, l.isEmpty = p.from, r.message, 0, false
}

// follow takes a further piece of a report. If its first epoch has closed without it, the lane goes back for it.
// That leaves the lane so much further behind that a part which is as late again is in time.
func (e *export) follow(s *series, p piece) {
	l, span, epoch := s.lane, p.to-p.from, e.cfg.Epoch
	late := l.opened - p.from
	if !l.hasSpanLike(span) || late > span+2*epoch || l.heard == 0 || l.skipped {
		return
	}
	l.wait = max(l.wait, min(e.now-l.heard+l.at-p.to, span+2*epoch))
	if late > epoch/20 {
		e.shortfalls.last(s.key, e.open.closes+late+l.taken()-epoch+jitter) // Until then its other series have given their growth already.
		if p.to < l.at-jitter {                                             // Its traffic may have moved to the series of the later report.
			l.kept = max(l.kept, l.taken())
		}
		l.opened, l.paid = p.from, p.from
	}
}

// lanesFor returns the lanes that a point may be in. A delta is not in one that has had its series for the same date from another process.
func lanesFor(r *reading, followed *series) []*lane {
	p, sender := r.point, r.resource.sender
	var others map[*lane]bool
	for _, s := range sender.series[r.id] {
		// With an equal or a far later start it may be a twin, whose attributes a Collector has removed.
		isSibling := s.start != p.Start && isAbout(s.start, p.Start) || followed != nil && followed.at == p.Start
		if s.isDelta && s.at == p.At && s.lane.message != r.message && isSibling {
			mark(&others, s.lane)
		}
	}
	if others == nil {
		return sender.lanes[r.Key]
	}
	return slices.DeleteFunc(slices.Clone(sender.lanes[r.Key]), func(l *lane) bool { return others[l] })
}

// laneBefore returns the lane whose last report ended just where a delta begins, or nil. Of several, it is one that was about as long.
// Workers that were forked together report within milliseconds of each other, so a lane that ended only about then may be another's.
func laneBefore(lanes []*lane, r *reading) *lane {
	p := r.point
	endsThere := func(l *lane) bool { return r.temporality == delta && l.at == p.Start }
	return cmp.Or(find(lanes, func(l *lane) bool { return endsThere(l) && l.hasSpanLike(p.At-p.Start) }), find(lanes, endsThere))
}

// startsWithALane reports whether a delta's start shows its lane: the one that ended there, or that other points of its message have taken on from there.
func startsWithALane(r *reading) bool {
	start := r.point.Start
	return slices.ContainsFunc(r.resource.sender.lanes[r.Key], func(l *lane) bool { return l.at == start || l.message == r.message && l.from == start })
}

// hasLostLane reports whether another worker has taken the series' lane on without it, while a lane waits about where a delta begins.
// A series that starts at its first measurement does not show which of some forked workers' lanes is its own, and any will do.
func (s *series) hasLostLane(r *reading) bool {
	return !isAbout(s.at, s.lane.at) && slices.ContainsFunc(s.sender.lanes[r.Key], func(l *lane) bool { return isAbout(l.at, r.point.Start) })
}
