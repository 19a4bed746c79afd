package statsd

import (
	"bytes"
	"cmp"
	"errors"
	"math"

	"peerstat/internal/figures/summary"
)

// maxGaugeBytes is about the most that gauges' running values take. A full table starts again empty.
const maxGaugeBytes = 12 << 20

// settersBytes is the size of setters.
const settersBytes = 168

// Signs is what senders mean by the sign of a gauge's value. It is a flag's value.
type Signs string

// With no choice, a gauge has no reading while the meanings differ and its sender has not shown its own.
const (
	SignsChange Signs = "changes" // as in StatsD
	SignsValue  Signs = "values"  // as in DogStatsD
)

// Set takes one of the two choices.
func (s *Signs) Set(text string) error {
	*s = Signs(text)
	if *s != SignsChange && *s != SignsValue {
		return errors.New(`give "changes" or "values"`)
	}
	return nil
}

func (s *Signs) String() string { return string(*s) }

// Type names the value in a flag's usage.
func (*Signs) Type() string { return "meaning" }

// gauge is a series' running value.
type gauge struct {
	value float64
	// known is set while value is what the sender has made it.
	known bool
	// changes is set once the sender's signs are known to mean changes.
	changes bool
	// sent and epoch are those of the last line. merged is why two series are this one in that epoch, if they are.
	sent    summary.Labels
	epoch   int64
	merged  *refusal
	setters setters
	// place is as a series'. All the gauge's spellings share one sum, so that the last line wins.
	place int
}

type gauges struct {
	signs Signs
	held  map[identity]*gauge
	bytes int
}

func (t *gauges) find(s *series, l *line) *gauge {
	g, ok := t.held[s.identity]
	if !ok {
		t.bytes += 2*len(l.text) + seriesBytes + settersBytes
		if t.bytes > maxGaugeBytes {
			clear(t.held)
			t.bytes = 0
		}
		g = &gauge{sent: s.sent, changes: t.signs == SignsChange}
		t.held[s.identity] = g
	}
	return g
}

// forget is for when lines have been lost, any of which may have moved a gauge.
func (t *gauges) forget() {
	for _, g := range t.held {
		g.known = false
	}
}

// follow applies a line to the running value, and says why that is no reading, if so.
func (t *gauges) follow(g *gauge, s *series, l *line, epoch int64) *refusal {
	if g.epoch != epoch {
		g.merged = nil
	} else if g.sent != s.sent {
		g.merged = mergedGauge
	}
	g.known = g.known && g.sent == s.sent
	g.sent, g.epoch = s.sent, epoch

	var refused *refusal
	for text := range bytes.SplitSeq(l.values, []byte{':'}) {
		refused = t.apply(g, text, l, epoch)
	}
	return refused
}

// apply takes one of a line's values. Only DogStatsD's clients pack several, and their signs are no changes.
func (t *gauges) apply(g *gauge, text []byte, l *line, epoch int64) *refusal {
	v, ok := number(text)
	if !ok {
		g.known = false
		return badValue
	}
	ambiguous := false
	switch sign := bytes.TrimSpace(text)[0]; {
	case sign != '+' && sign != '-' || t.signs == SignsValue || l.packed && t.signs != SignsChange:
		if l.sender == (sender{}) {
			g.known = false
			return anonymousGauge
		}
		if g.setters.note(l.sender, epoch) {
			g.merged = cmp.Or(g.merged, sharedGauge)
		}
		g.value, g.known = v, g.merged != sharedGauge
	case !g.known:
		return noBase
	default: // Changes add up, whoever sends them.
		// From zero the two meanings agree. The value follows every change, to be right should a plus sign come later.
		g.changes = g.changes || sign == '+'
		ambiguous = !g.changes && g.value != 0
		g.value += v
	}
	switch {
	case math.IsInf(g.value, 0):
		g.known = false
		return badValue
	case ambiguous:
		return ambiguousGauge
	}
	return g.merged
}
