package otlp

// This file tells a process that has restarted from one that runs beside it under the same resource.
// Some SDKs start each series at its first measurement, so a series that begins after another's last point may be either's.

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// noteProcess takes what a gauge's or a running total's point shows of its process, before its series takes it.
// It reports false if the point may be another process's than that of the series with its start time, since two can begin in one millisecond.
func (from *resource) noteProcess(r *reading) (isPlaced bool) {
	p, all := r.point, from.sender.series[r.id]
	same := those(all, func(s *series) bool { return s.start == p.Start })
	from.latestStart = max(from.latestStart, p.Start)
	switch {
	case p.Start == 0:
		return true
	case len(same) > 1, len(same) == 1 && same[0].at < p.At && !same[0].isDueBy(p.At):
		return false
	case len(same) == 1 && same[0].before == 0 && from.sender.isShared(same[0].heard): // Another worker's timer may be just behind.
		return false
	case len(same) == 1:
		from.noteBefore(same[0].at)
	}
	for _, s := range all {
		if s.relate(p) == restarts {
			from.began = max(from.began, p.Start)
		}
		if s.start != p.Start && (len(same) == 1 || s.relate(p) == overlaps) {
			mark(&from.beside, s.at)
		}
	}
	return true
}

func (from *resource) noteBefore(date time.Duration) {
	mark(&from.before, date)
	from.earliestBefore = min(cmp.Or(from.earliestBefore, date), date)
}

func mark[K comparable](set *map[K]bool, key K) {
	if *set == nil {
		*set = map[K]bool{}
	}
	(*set)[key] = true
}

// startingWith returns the series that have a point's attributes and start time, unless they are known to be other processes'.
func startingWith(r *reading) []*series {
	return those(r.resource.sender.series[r.id], func(s *series) bool { return s.start == r.point.Start && !r.resource.isBeside(s, r) })
}

// those returns the series that pass a test, which as a rule are all. The result must not be changed.
func those(all []*series, passes func(*series) bool) []*series {
	if len(all) == 1 && passes(all[0]) {
		return all
	}
	return slices.DeleteFunc(slices.Clone(all), func(s *series) bool { return !passes(s) })
}

// isBeside reports whether a series last came in another process's report than that of a point.
func (from *resource) isBeside(s *series, r *reading) bool {
	return r.point.Start != 0 && s.at < r.point.At && from.beside[s.at] && !from.before[s.at]
}

// placeUnplaced takes the points that have waited for the rest of their reports.
func (e *export) placeUnplaced() {
	for i := range e.unplaced {
		r := &e.unplaced[i]
		if same := startingWith(r); len(same) == 1 {
			r.resource.noteBefore(same[0].at)
		}
	}
	for i := range e.unplaced {
		r := &e.unplaced[i]
		if e.mayBeNewHere(r) {
			e.miss(r)
		}
		switch {
		case r.Kind == summary.Gauge:
			e.setGauge(r)
		case len(startingWith(r)) > 0:
			e.advance(r)
		default: // The total that has its ID is another's.
			r.point.ID = growth.Mix(r.point.ID, uint64(r.point.At))
			e.newcomers = append(e.newcomers, *r)
		}
	}
}

// mayBeNewHere reports whether a point that passes for a known series' began after what may have been its own process's last report.
func (e *export) mayBeNewHere(r *reading) bool {
	from := r.resource
	return from.sender.isShared(e.now) && from.goesOn() && from.earliestBefore <= r.point.Start && len(startingWith(r)) > 0
}

// goesOn reports whether the resource's process has been heard before.
func (from *resource) goesOn() bool { return len(from.before) > 0 }

// seriesOf returns the series that a gauge's or a running total's point belongs to or takes the place of, or nil.
func (e *export) seriesOf(r *reading) (*series, relation) {
	if same := startingWith(r); len(same) > 0 {
		isOwn := func(s *series) bool { return s.at == r.point.At || r.resource.before[s.at] }
		if own := slices.IndexFunc(same, isOwn); own >= 0 {
			return same[own], continues
		}
		return slices.MinFunc(same, func(a, b *series) int { return cmp.Compare(a.at, b.at) }), continues
	}
	isOthers := func(s *series) bool { return s.start == r.point.Start || e.mayRunBeside(s, r) }
	return closest(slices.DeleteFunc(slices.Clone(r.resource.sender.series[r.id]), isOthers), r.point)
}

// mayRunBeside reports whether a series may be that of another process than a point's, which is still running.
func (e *export) mayRunBeside(s *series, r *reading) bool {
	from, isDue := s.sender, s.isDueBy(r.point.At)
	switch {
	case r.Kind == summary.Gauge:
		return s.relate(r.point) == restarts && from.feeding && !isDue
	case r.resource.before[s.at], r.point.Start == s.at, growth.Slow(r.point.At-s.at, s.timer()):
		return false
	case r.resource.goesOn():
		return from.isShared(e.now) || !isDue
	}
	return from.isShared(e.now) && !isDue
}

// isDueBy reports whether the series' next point should have been dated by a time.
func (s *series) isDueBy(at time.Duration) bool { return s.at <= dueBy(at, s.timer()) }

// timer is the time between its process's reports of it. A series' first span does not show that, as it may have begun late.
func (s *series) timer() time.Duration {
	if s.before == 0 {
		return max(s.interval, s.sender.longestInterval())
	}
	return s.longest()
}

// dueBy returns the latest date of a report whose process should have sent the next by a time.
func dueBy(at, interval time.Duration) time.Duration { return at - interval + interval/20 }

// noteRestart takes a point that has replaced a series. Unless its process is an old one, the others of the same age are not missed either.
func (e *export) noteRestart(r *reading) {
	from, ended := r.resource.sender, r.point.Start
	if r.resource.goesOn() {
		return
	}
	if from.isShared(e.now) || len(r.resource.beside) > 0 {
		ended = min(ended, dueBy(r.point.At, from.longestInterval()))
	}
	from.replaced = max(from.replaced, ended)
}

// doubtPredecessors takes a request's resources, of which some may be new processes. The older series that are still followed may be those of the ones that they replaced,
// which only their next points would disprove. Until then both would count.
func (e *export) doubtPredecessors(resources []*resource) {
	latest := map[*sender]time.Duration{}
	for _, from := range resources {
		if from.began > latest[from.sender] && !from.goesOn() && from.sender.feeding {
			latest[from.sender] = from.began
		}
	}
	for from, began := range latest {
		for s := range from.all() {
			if s.at < began && !s.isDue(e.open.closes, e.cfg.Epoch) {
				e.shortfalls.last(s.key, s.heard+s.period())
			}
		}
	}
}

// doubtPools flags all of a sender's metrics if a new process has joined others of its resource, until each has had time for two reports.
// Only those show for sure which series are whose. One whose series all began before the sender's first report has replaced none.
func (e *export) doubtPools(resources []*resource) {
	joined := map[*sender]bool{}
	for _, from := range resources {
		isNew := !from.goesOn() && !from.followsOn && from.sender.feeding
		joins := len(from.beside) > 0 && len(from.amongOthers) > 0 && from.latestStart >= from.sender.first
		// One that follows a whole pool may be the first of several.
		succeeds := from.began != 0 && from.sender.isShared(e.now)
		if isNew && (joins || succeeds) {
			joined[from.sender] = true
		}
	}
	for from := range joined {
		for key := range from.anchors {
			e.shortfalls.last(key, e.now+2*from.longestInterval())
		}
	}
}

// overlapsReport reports whether a delta's report, which is of a usual length, began before another of its metric ended.
func overlapsReport(r *reading) bool {
	from, start, at := r.resource.sender, r.earliest[r.point.At], r.point.At
	return !growth.Slow(at-start, from.longestInterval()) &&
		slices.ContainsFunc(from.lanes[r.Key], func(l *lane) bool { return start+jitter < l.at && l.at < at && !l.hasReportOf(r) })
}

// startOfDelta returns the start of a point's report if it may be any of several processes', since its own start does not tell which.
func (e *export) startOfDelta(r *reading) time.Duration {
	p, from := r.point, r.resource.sender
	mayBeAnys := from.isShared(e.now) || overlapsReport(r)
	for _, s := range from.series[r.id] {
		if p.Start == s.at || p.Start == s.start && s.isDueBy(p.At) {
			return p.Start
		}
		mayBeAnys = mayBeAnys || p.Start == s.start
	}
	if p.Start == 0 || p.Start >= p.At || !mayBeAnys {
		return p.Start
	}
	return r.earliest[p.At]
}

// predecessorOf returns the series that a delta most likely belongs to. One that ended just where it begins goes before one with the same start,
// since two processes can report in one millisecond.
func predecessorOf(r *reading) (*series, relation) {
	all := r.resource.sender.series[r.id]
	if i := slices.IndexFunc(all, func(s *series) bool { return s.at == r.point.Start }); i >= 0 {
		return all[i], follows
	}
	return closest(all, r.point)
}

// mayBeAligned reports whether a delta with the start of its series' last may be another process's, whose reports had the same dates until then.
func (e *export) mayBeAligned(r *reading) bool {
	from := r.resource.sender
	return e.now < from.alignedUntil && !growth.Slow(r.point.At-r.point.Start, from.longestInterval())
}
