package check

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"peerstat/internal/base/clock"
)

// Read is labelled metrics as one process gave them.
type Read struct {
	// Asked is when a first read began, and zero for an event of a watch of every series.
	Asked time.Duration
	// At is clock.Never while there is no reply.
	At    time.Duration
	Epoch int64
	Final bool
	// Failure says why there are no figures.
	Failure string
	Metrics []*Metric
}

// Metric is one labelled metric's figures. Equal ones should share the pointer: each is checked once.
type Metric struct {
	Name string
	// Counted and Fingerprint are of the nodes that it covers.
	Counted     int
	Fingerprint uint64
	By          []string
	Total       Group
	Groups      []Group
	// Other is what was folded, or nil.
	Other *Group
	// Tail is nil for a counter.
	Tail *Tail
}

// AppendFigures appends bytes that two metrics have in common only if they are equal.
func (m *Metric) AppendFigures(b []byte) []byte {
	b = fmt.Append(b, m.Name, m.Counted, m.Fingerprint, m.By, m.Other != nil, m.Tail)
	groups := append([]Group{m.Total}, m.Groups...)
	if m.Other != nil {
		groups = append(groups, *m.Other)
	}
	for _, g := range groups {
		b = binary.AppendUvarint(binary.AppendUvarint(append(append(b, g.Key...), 0), g.Amount), g.AtMost)
		if g.Spread != nil {
			b = fmt.Append(b, *g.Spread, g.TailLow, g.TailHigh)
		}
	}
	return b
}

func (m *Metric) equal(other *Metric) bool {
	return m == other || bytes.Equal(m.AppendFigures(nil), other.AppendFigures(nil))
}

// Group is the figures of some of a metric's series.
type Group struct {
	// Key is GroupKey of its labels.
	Key string
	// Amount is a counter's sum or a distribution's count. The truth is said to be from that up to AtMost.
	Amount, AtMost uint64
	// Spread is nil for a counter. A quantile without a value has NaN.
	Spread *Gauge
	// Its share of the tail is said to be from TailLow to TailHigh.
	TailLow, TailHigh float64
}

// GroupKey names the group that a set of labels is in.
func GroupKey(by []string, value func(label string) string) string {
	values := make([]string, len(by))
	for i, label := range by {
		values[i] = value(label)
	}
	return strings.Join(values, ",")
}

// checkReads tests every labelled metric that was read, and what the readers end on.
func (e *epochCheck) checkReads() {
	series := e.series
	if series == nil {
		return
	}
	var agreed *Read
	for i, p := range e.rec.Processes {
		var last *Read
		first := clock.Never
		for k := range p.Reads {
			r := &p.Reads[k]
			if r.Epoch != e.epoch {
				continue
			}
			e.report.Answers++
			for _, m := range r.Metrics {
				series.check(m)
			}
			if r.Asked != 0 {
				e.checkFirstRead(i, r)
				continue
			}
			if series.lacks(r, e.side.prompt) == "" {
				first = min(first, max(r.At-e.close, 0))
			}
			if r.At <= e.deadline+e.slack(i, r.At) {
				last = r
			}
		}
		if !slices.Contains(e.s.Labelled.Readers, p.Node) || !e.side.connected.has(i) {
			continue
		}
		if e.side.prompt.has(i) {
			e.report.delays.seriesFirst = append(e.report.delays.seriesFirst, first)
		}
		switch {
		case !e.report.Owed:
		case last == nil:
			e.fail(e.convergenceRule(), "%s reads every series, and has none by the deadline", e.name(i))
		case series.lacks(last, e.side.connected) != "":
			e.fail(e.convergenceRule(), "%s ends on series that lack %s", e.name(i), series.lacks(last, e.side.connected))
		case agreed == nil:
			agreed = last
		case !slices.EqualFunc(agreed.Metrics, last.Metrics, (*Metric).equal):
			e.fail(e.convergenceRule(), "%s ends on other series than the first reader", e.name(i))
		}
	}
}

func (e *epochCheck) checkFirstRead(process int, r *Read) {
	if !e.side.prompt.has(process) || !e.report.Owed {
		return
	}
	took := clock.Never
	switch {
	case r.At == clock.Never:
		e.fail(e.convergenceRule(), "%s asked for a metric at %v, and got no reply", e.name(process), r.Asked)
	case r.Failure == "":
		took = r.At - r.Asked
	case slices.ContainsFunc(e.answers[process], func(a Answer) bool { return a.At <= r.Asked && a.Figures != nil }):
		e.fail(e.convergenceRule(), "%s had an answer at %v, but could not read a metric of it: %s", e.name(process), r.Asked, r.Failure)
	}
	e.report.delays.firstRead = append(e.report.delays.firstRead, took)
}
