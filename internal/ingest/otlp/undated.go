package otlp

// This file is for a sum's delta that starts at its own time, which is OpenTelemetry's way to say that the start is unknown.
// It may be a whole interval's growth, or an older total. It may as well be from a handler that adds and flushes at once, which its next reports will show.

import (
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

type senderMetric struct {
	sender uint64
	summary.Key
}

// run is the dates of the first and the last of a metric's reports that came at least once an epoch, from a delta of unknown start on.
type run struct{ first, last time.Duration }

// isQuick reports whether it is too long for the first reports of workers that started together.
func (r run) isQuick(epoch time.Duration) bool { return r.last-r.first > epoch }

// noteDate takes any delta. One event of unknown start is no cause for doubt, and no instrument observes a histogram.
func (e *export) noteDate(r *reading) {
	p, key := r.point, senderMetric{r.resource.sender.id, r.Key}
	if one, had := e.runs[key]; had && p.At > one.last && !growth.Slow(p.At-one.last, e.cfg.Epoch) {
		e.runs[key] = run{one.first, p.At}
	}
	if p.Start == p.At && r.Kind == summary.Counter && p.Value != 0 && p.Value != 1 {
		e.undated = append(e.undated, *r)
	}
}

// doubtUndated takes a delta of unknown start, once the rest of its request has shown the sender's timers.
func (e *export) doubtUndated(r *reading) {
	p, from := r.point, r.resource.sender
	key := senderMetric{from.id, r.Key}
	p.Birth = growth.Birth{Evidence: growth.Appeared, At: p.At}
	if growth.Slow(from.longestInterval(), e.cfg.Epoch) || !e.table.Believes(p) || len(e.runs) >= maxEntries {
		e.miss(r)
		e.shortfalls.last(r.Key, e.now+from.longestInterval())
		return
	}
	if e.runs[key].last < p.At {
		e.runs[key] = run{p.At, p.At}
	}
	if !e.runs[key].isQuick(e.cfg.Epoch) {
		r.Flag()
	}
}

// mayBeObservedTotal reports whether a sum's delta is its process's first, and too large to pass for growth.
// Go's SDK gives an observable counter's whole total as that, under the process's start time. It comes before the series has taken the point.
func (e *export) mayBeObservedTotal(s *series, r *reading, last time.Duration) bool {
	p, from := r.point, r.resource
	isFirst := from.sender.first == 0 || isAbout(from.sender.first, p.At)
	hasRestarted := last != 0 && isAbout(s.at, last) && from.earliestStart > last && p.Value > 2*s.value
	p.Birth = growth.Birth{Evidence: growth.Created, At: p.Start}
	return r.Kind == summary.Counter && (isFirst || hasRestarted) && !e.table.Believes(p)
}

// flagRuns flags each metric that may be on a slow timer until its next report is due, and forgets the runs that are over. At a stop it flags the later epochs too.
func (e entry) flagRuns(isLast bool) {
	for key, one := range e.runs {
		due := one.last + defaultInterval + slack(e.cfg.Epoch)
		switch {
		case e.open.opens >= due:
			delete(e.runs, key)
		case one.isQuick(e.cfg.Epoch):
		case isLast:
			e.shortfalls.last(key.Key, due)
		default:
			e.shortfalls.last(key.Key, e.open.closes)
		}
	}
}
