package otlp

import (
	"time"

	"peerstat/internal/figures/summary"
)

// An epoch's reports may cover 1/tolerance more or less than its length.
const tolerance = 20

// cadence is a feed's last report: the time that it covered, its date, and when it came.
type cadence struct{ interval, at, seen time.Duration }

// steady reports whether the feed keeps to a timer, given its next report.
func (c cadence) steady(next cadence) bool {
	return next.interval > 0 && max((next.interval-c.interval).Abs(), (next.at-c.at-next.interval).Abs()) <= next.interval/50
}

// misfits reports whether reports at this interval, of which one came now, cover too much or too little for the open epoch.
func misfits(interval, now, epoch time.Duration) bool {
	elapsed := now % epoch
	reports := elapsed/interval + 1 + (epoch-elapsed-1)/interval
	return (reports*interval - epoch).Abs() > epoch/tolerance
}

// divides reports whether a whole number of intervals makes an epoch, give or take a timer's jitter.
func divides(interval, epoch time.Duration) bool {
	return (epoch.Round(interval) - epoch).Abs() <= epoch/50
}

// uneven takes a feed's report, and says whether its timer gives the open epoch too much or too little.
func (e *export) uneven(f feed, span slowFeed) bool {
	report, epoch := cadence{span.interval, span.at, e.arrived}, e.cfg.Epoch
	steady := e.cadences[f].steady(report)
	put(e.cadences, f, report)
	// A report that is due at the close may just miss it. A feed that began in this epoch is not short for that.
	elapsed, slack := e.arrived%epoch, epoch/tolerance
	if steady && (epoch-elapsed-span.interval).Abs() < slack && elapsed-slack < span.covered && span.covered < epoch-slack {
		put(e.open.awaited, f, true)
	} else {
		delete(e.open.awaited, f)
	}
	return steady && (misfits(span.interval, e.arrived, epoch) || span.covered > epoch+slack)
}

// await has the node flag the awaited feeds' metrics at the close, unless it is called again by then.
func (e *export) await() {
	promise := &summary.Promise{Feeder: "otlp"}
	for f := range e.open.awaited {
		promise.Otherwise = append(promise.Otherwise, &summary.Batch{Missing: []summary.Key{f.key}, BestEffort: true})
	}
	_, _ = e.sink.Record(&e.open.epoch, &summary.Batch{Promise: promise}) // fails only if the epoch has closed
}
