package otlp

// This file turns each point of a cumulative counter or histogram into growth.

import (
	"cmp"
	"errors"
	"time"

	"peerstat/internal/ingest/growth"
)

var errOldTotal = errors.New("a first value is too large to be told from a total that was there before, so it is left out; later growth counts")

// total is a cumulative point on its way to becoming growth.
type total struct {
	// Point has the ID, start and birth under which the table is to take it.
	growth.Point
	// series is nil while the point seems to begin one, and how is the point's relation to the nearest.
	series *series
	how    relation
	// absent are the series that it may continue under other attributes, or nil.
	absent *absentees
	// known is set if the table had the total before. doubted is set if it may have begun anew, though it has not fallen.
	known, doubted bool
	// step is what the table has made of it. owed is set if its growth since the value in the log has become a debt.
	step growth.Step
	owed bool
}

// advance takes a point of a cumulative counter or histogram.
func (e *export) advance(r *reading) {
	t := &total{Point: r.point}
	if t.At < e.inherited.bases[t.ID].at { // An earlier process has taken a later total.
		r.Flag()
		return
	}
	if t.series, t.how = e.seriesOf(r); t.how == continues && e.isMisdatedRetry(t.series, t.Point) {
		r.Flag()
		return
	}
	if e.identify(t, r); !e.findSeries(t, r) {
		e.table.Skip(t.ID, e.now)
		e.reject(r, errTooMany)
		return
	}
	t.known = e.table.Knows(t.ID)
	// How long such a newcomer took to grow is a guess, unless it began within the sender's interval.
	isGuess := !t.known && mayHaveOwnTimer(r) && growth.Slow(t.At-t.Start, r.resource.sender.interval)
	if e.takeStep(t, r); t.step.Verdict == growth.Repeated {
		if t.series.lane == nil { // The table remembers longer than the sender does.
			e.place(t.series, nil, t.At)
		}
		e.lowerBase(t.series, r)
		return
	}
	e.reportFaults(t, r)
	p, isOlder := e.pieceOf(t, r)
	p.doubted = p.doubted || isGuess
	p.from = e.joinLane(t, r, p.from)
	e.keepBase(t, r)
	if isOlder {
		e.oweOvertaken(r, piece{Total: p.Total, from: p.from, to: p.to})
		p.Total, p.doubted = growth.Total{}, true
	}
	l := t.series.lane
	e.queue(t.series, r, p, t.known && !t.doubted || t.how == shifts)
	e.doubtFirstReport(t.series, r)
	e.noteForNext(t, r, l, p)
}

// identify decides which of the table's totals a point continues, or else what shows that it began at zero.
func (e *export) identify(t *total, r *reading) {
	switch s := t.series; {
	case t.how == continues:
		t.ID, t.Start = s.total, s.origin
	case e.table.Knows(t.ID): // It has been silent for a while.
		t.series = nil
		r.resource.sender.disown(r)
	case e.joinsProcess(r):
		if t.how == restarts {
			e.noteRestart(r)
		}
		t.series, t.Birth = nil, growth.Birth{Evidence: growth.Appeared, At: laneOfReport(r).from}
	case t.how == shifts:
		e.table.Forget(s.total)
	case s == nil:
		if t.Birth, t.absent = e.birth(r, false), e.mayRelabel(r); t.absent != nil && (!e.table.Believes(t.Point) || e.mayBeOutOfOrder(r)) {
			t.Birth = growth.Birth{}
		}
	case !e.mayBeOldTotal(s, t.how, r):
		t.Birth = e.birth(r, true)
		if s.confirmed && t.Birth.Evidence == growth.ProcessStarted {
			t.Birth.Evidence = growth.Appeared // It has fallen, so it is no old total.
		}
	case e.isBelievableRise(s, t.Point): // The rise is growth, whether or not the total began anew.
		t.ID, t.Start, t.doubted = s.total, s.origin, true
	}
}

// findSeries notes that a point's series has restarted, or begins a new one. It reports whether there was room.
func (e *export) findSeries(t *total, r *reading) bool {
	switch {
	case t.series == nil:
		t.series = e.newSeries(r)
	case t.how == restarts:
		e.noteRestart(r)
		if !t.series.confirmed {
			r.resource.sender.jobsUntil = e.now + growth.MaxAge
		}
	}
	return t.series != nil
}

// takeStep gives a point to the table. It is only a base if its growth may have been counted, by an earlier process or under other attributes.
func (e *export) takeStep(t *total, r *reading) {
	step := e.table.Advance(t.Point, e.now)
	if e.mayHaveBeenCounted(r.resource.sender, step, t.Point) {
		step = growth.Step{Verdict: growth.Unbased}
	}
	if t.step = step; t.absent != nil {
		t.step = growth.Step{Verdict: growth.Unbased}
	}
	t.owed = t.step.Verdict != growth.Repeated && e.noteTotal(r, t.step.Verdict)
	if t.absent != nil && !t.owed && step.Value > 0 {
		t.absent.holdFirstValue(t.series, step, t.At)
	}
}

// reportFaults tells the sender and the operator why a step is in doubt or left out.
func (e *export) reportFaults(t *total, r *reading) {
	switch {
	case t.step.Verdict == growth.Doubted, t.doubted:
		e.doubts.Add("%.128q from the OTLP source %q fell or leapt with no new start time, or has a new start time but did not fall: give each process its own service.instance.id, and one start time",
			r.Name, r.resource.sender.service)
	case t.step.Verdict == growth.Unbased && e.table.Full():
		e.reject(r, errTooMany)
	case t.step.Disbelieved && !t.owed:
		r.Refuse(1, errOldTotal)
	}
	if t.known && t.At == t.series.at { // The report has had another total for the series, and the epochs that it spans have that one's growth.
		e.miss(r)
	}
}

// pieceOf returns a step's growth with its span, and whether some of it may be older than that span.
func (e *export) pieceOf(t *total, r *reading) (p piece, isOlder bool) {
	p = piece{Total: t.step.Total, from: cmp.Or(t.step.From, t.series.at, t.At), to: t.At, doubted: t.doubted || t.step.Verdict != growth.Grew}
	if report := laneOfReport(r); report != nil && !t.known {
		isOlder = e.fitToReport(&p, t, r, report)
	}
	// A newcomer may hold growth that was rejected under other attributes. So may one that is back after some reports.
	wasRejected := (!t.known || growth.Slow(p.to-p.from, t.series.period())) && e.shortfalls.of[r.Key].noticed > p.from-jitter
	return p, isOlder || wasRejected
}

// fitToReport spreads a new series' first value as its report's other series are, since its traffic may have come from those.
// It reports whether the value does not fit there.
func (e *export) fitToReport(p *piece, t *total, r *reading, report *lane) (isOlder bool) {
	hasNoRoom := false
	if t.step.Verdict == growth.Grew && (p.from > report.from || e.wasAbsent(r, false)) {
		hasNoRoom = p.from < p.to && report.from == p.to // The others are only bases, and have no span.
		p.from = report.from
	}
	if p.Value <= 0 {
		return false
	}
	// One that is in an early second report may as well have been in a lost part of the first.
	p.doubted = p.doubted || t.Start < report.from-jitter && r.resource.sender.isSoonAfterFirst(t.At)
	// One that seems older than its report may have grown only since the last.
	return hasNoRoom || p.from < report.from-jitter
}

// joinLane puts a point's series into the lane for a span, and returns from when its piece runs there.
func (e *export) joinLane(t *total, r *reading, from time.Duration) time.Duration {
	s := t.series
	var followed *series
	if s.lane != nil && isAbout(s.at, from) {
		followed = s
	}
	e.place(s, e.laneOf(r, from, followed), from)
	if t.how != continues && s.lane.isLedBy(t.At) {
		s.skipTo(from)
	}
	if t.step.Verdict == growth.Unbased && !s.lane.isLedBy(t.At) {
		return min(from, s.lane.opened) // The lane's other series have growth for epochs in which this one lacks it.
	}
	return from
}

// keepBase ties a series to its total, and keeps its first point for as long as older ones may come.
func (e *export) keepBase(t *total, r *reading) {
	s := t.series
	s.total, s.origin = t.ID, t.Start
	switch {
	case t.how != continues && !t.known && t.step.Verdict == growth.Unbased && !t.owed && e.mayBeOutOfOrder(r):
		s.base = &piece{Total: t.Total, to: t.At}
		e.size += s.base.size()
	case s.base != nil && (t.how != continues || e.now-s.base.to > growth.MaxAge):
		s.base = nil
	}
}

// noteForNext keeps what a queued piece says of the points that will follow it.
func (e *export) noteForNext(t *total, r *reading, l *lane, p piece) {
	if !t.known && t.step.Verdict == growth.Grew && p.Value > 0 && !e.isOwed(p.from) {
		t.series.firstSpan = t.series.interval
	}
	if t.how == continues && t.known && l.hasReportOf(r) {
		l.start = r.point.Start
	}
	if t.step.Verdict == growth.Unbased { // What is left out of a base comes with the next report.
		r.resource.sender.feeding = true
	}
}

// isMisdatedRetry reports whether a total that has waited for the agent is older than the series' last, though it is dated later.
// Its sender's clock was set back between the two. If the total has really fallen, the first point that has not waited shows that.
func (e *export) isMisdatedRetry(s *series, p growth.Point) bool {
	if p.Start == 0 || p.At <= s.at || p.At >= s.heard || !e.hasWaited(piece{from: p.At}) {
		return false
	}
	last, _ := e.table.Last(s.total)
	return p.Value < last.Value
}

// mayBeOldTotal reports whether a point with a new start time may be the series' old total still, since it has not fallen.
// A job that has reported once, and runs again, is not suspected of that.
func (e *export) mayBeOldTotal(s *series, how relation, r *reading) bool {
	p := r.point
	last, known := e.table.Last(s.total)
	isJob := !s.confirmed && !r.resource.goesOn() && (how != follows || e.now < s.sender.jobsUntil || p.Start != s.at && s.sender.runsJobs(p, e.now))
	_, hasRisen := p.Buckets.Since(last.Buckets)
	return known && p.Value >= last.Value && hasRisen && !isJob
}

func (e *export) isBelievableRise(s *series, p growth.Point) bool {
	last, _ := e.table.Last(s.total)
	p.Value, p.Birth = p.Value-last.Value, growth.Birth{Evidence: growth.Appeared, At: s.at}
	return e.table.Believes(p)
}
