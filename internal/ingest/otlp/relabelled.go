package otlp

// This file tells a new series from an old one whose attributes have changed, and whose total has been counted already.
// The sign of that is an old series that stops just as the new one appears. But a Collector may split a report, and
// the old series may be in a later part. So the new one's first value is held, and counts once a report has had both.

import (
	"slices"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// absentees are a metric's series that were due in a report and have not come, and whose totals are above zero.
type absentees struct {
	series []absentee
	// least is the lowest of their totals, and at the report's date.
	least float64
	at    time.Duration
	// held are the first values of the new series that may be one of them.
	held []firstValue
}

// absentee is a series, and the total that it had when it was missed.
type absentee struct {
	*series
	stood float64
}

type firstValue struct {
	of     *series
	growth piece
}

// absenteesLike returns those of the point's metric, if any of them stood no higher than the point. Otherwise it returns nil.
func (e *export) absenteesLike(r *reading) *absentees {
	from := r.resource.sender
	if e.absent[from] == nil {
		e.absent[from] = e.findAbsentees(from, r.point.At)
	}
	if a := e.absent[from][r.Key]; a != nil && a.least <= r.point.Value {
		return a
	}
	return nil
}

// mayRelabel is absenteesLike for a point whose attributes are new to its sender.
func (e *export) mayRelabel(r *reading) *absentees {
	if sender := r.resource.sender; len(sender.series[r.id]) > 0 || !sender.feeding && sender.runsJobs(r.point, e.now) {
		return nil
	}
	return e.absenteesLike(r)
}

func (e *export) findAbsentees(from *sender, at time.Duration) map[summary.Key]*absentees {
	found := map[summary.Key]*absentees{}
	for s := range from.all() {
		last, known := e.table.Last(s.total)
		isDue := at-s.at > s.period()/2 && !s.isReplaced()
		if from.isShared(e.now) {
			isDue = isDue && at-s.at > s.period()*9/10
		}
		if l := find(from.lanes[s.key], func(l *lane) bool { return l.at == at }); l != nil && l != s.lane {
			continue // It is another process's.
		}
		if !known || !isDue || last.Value == 0 {
			continue
		}
		if found[s.key] == nil {
			found[s.key] = &absentees{least: last.Value, at: at}
		}
		a := found[s.key]
		a.series, a.least = append(a.series, absentee{s, last.Value}), min(a.least, last.Value)
	}
	return found
}

// holdFirstValue keeps a new series' growth until its sender has shown that the absentees go on.
func (a *absentees) holdFirstValue(s *series, step growth.Step, at time.Duration) {
	if len(a.held) == 0 {
		s.sender.absent = append(s.sender.absent, a)
	}
	a.held = append(a.held, firstValue{s, piece{Total: step.Total, from: step.From, to: at}})
}

// runBesideHeld reports whether one report has had all the new series, and all the absentees with totals that have not fallen.
// A total that goes back and forth between attributes is never in a report twice. One that has fallen is another, under attributes that were left free.
func (a *absentees) runBesideHeld(table *growth.Table) bool {
	at := a.held[0].of.at
	hasEnded := func(s absentee) bool {
		last, _ := table.Last(s.total)
		return !isAbout(s.at, at) || last.Value < s.stood
	}
	return !slices.ContainsFunc(a.series, hasEnded) && !slices.ContainsFunc(a.held, func(first firstValue) bool { return !isAbout(first.of.at, at) })
}

// takeTurnsWithHeld reports whether the absentees or the new series, whichever came last, have gone on from where the others stand, as one total would.
// It also returns the date of the others.
func (a *absentees) takeTurnsWithHeld(table *growth.Table) (since time.Duration, isOneTotal bool) {
	var lead float64
	for _, s := range a.series {
		last, _ := table.Last(s.total)
		lead += last.Value
	}
	for _, first := range a.held {
		last, _ := table.Last(first.of.total)
		lead -= last.Value
	}
	old, young := table.LastDate(a.series[0].total), table.LastDate(a.held[0].of.total)
	return min(old, young), !isAbout(old, young) && (old > young && lead >= 0 || old < young && lead <= 0)
}

// flagTurns flags a metric whose total seems to go back and forth between attributes, since each of its series then has all of its growth.
// It reports whether they may yet take another turn.
func (e *export) flagTurns(from *sender, a *absentees) bool {
	since, isOneTotal := a.takeTurnsWithHeld(e.table)
	if !isOneTotal || from.until-since > from.patience(e.cfg.Epoch) {
		return false
	}
	if key := a.series[0].key; since >= a.at {
		e.shortfalls.last(key, e.open.closes+from.interval+e.cfg.Epoch)
		e.doubts.Add("%.128q from the OTLP source %q may count twice, since one total seems to come under different attributes in turn: give all Collectors the same rules",
			key.Name, from.service)
	}
	return true
}

// releaseFirstValues counts, as late growth, the held values that have proved to be new series'. It gives up those that have waited for some reports.
func (e *export) releaseFirstValues(from *sender) {
	from.absent = slices.DeleteFunc(from.absent, func(a *absentees) bool {
		if !a.runBesideHeld(e.table) {
			return !e.flagTurns(from, a) && from.until-a.at > silentReports*from.interval
		}
		for _, first := range a.held {
			e.owe(first.of.ref, first.growth.delayed(min(e.delayOf(first.of.lane, first.growth), e.open.closes-first.growth.to)))
		}
		return true
	})
}
