package prom

import (
	"cmp"
	"time"
)

// A moment is the time since the pages were first served. No two scrapes have the same.
type moment time.Duration

const (
	// longAgo is before any Prometheus had a page, and lastProcess before any had one from this process.
	longAgo moment = iota - 1
	never
	lastProcess
)

// A debut is how a series comes onto a page for Prometheus. PromQL's increase misses all that a series holds in its
// first sample, which may be the whole of an outage, and takes any fall for a reset. So a series shows what it had
// before it came until every Prometheus has received that, and from then on its total.
type debut struct {
	// at is the first scrape that had the series, and needed the last that had to.
	at, needed moment
	// before is nil for a new series, which had nothing.
	before []float64
}

// held reports whether some Prometheus has yet to receive the series' first sample.
func (d debut) held(s scrape) bool { return d.at == never || d.at > s.received }

// earlier returns whichever debut began first.
func (d debut) earlier(other debut) debut {
	if other.at != never && (d.at == never || other.at < d.at) {
		return other
	}
	return d
}

// step takes a scrape, and reports whether its page has the series. One that top= no longer lists stays until its total has been received.
func (d *debut) step(s scrape, listed, noNews bool, values []float64) (shown bool) {
	if listed && noNews {
		d.at = cmp.Or(d.at, longAgo)
	}
	if listed {
		d.at = cmp.Or(d.at, s.at)
	}
	if listed || d.at > s.received {
		d.needed = s.at
	}
	if d.at == never || d.needed < s.received {
		*d = debut{before: values}
	}
	return d.at != never
}

// counter returns what a scrape shows of one of a series' values.
func (s scrape) counter(d debut, values []float64, i int) float64 {
	switch {
	case !s.byPrometheus() || !d.held(s):
		return values[i]
	case i < len(d.before):
		return d.before[i]
	}
	return 0
}
