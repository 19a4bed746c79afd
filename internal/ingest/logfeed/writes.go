package logfeed

// This file turns gathered lines into a request's body. A group's labels are encoded once, when it is first seen.

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	"peerstat/api"
	"peerstat/internal/figures/summary"
)

// keptNumbers is the most room for observations that a cell keeps between requests.
const keptNumbers = 8

// writes are api.Readings as JSON, each with a comma after it.
type writes []byte

// with returns the body that has one more.
func (w writes) with(last api.Readings) []byte {
	return slices.Concat([]byte{'['}, w, toJSON(last), []byte{']'})
}

func toJSON(v any) []byte {
	text, _ := json.Marshal(v) // All here are texts, times and finite numbers.
	return text
}

// zeros adds nothing to the counters and sets, so that a quiet node is still in their coverage.
func (r *Reader) zeros() (w writes) {
	for _, by := range r.groupings {
		w = by.appendWrite(w, &group{labels: by.lastLabels, cells: make([]cell, len(by.metrics))})
	}
	return w
}

// take returns what has been gathered, and how much that is in the reader's unit.
func (r *Reader) take() (w writes, n int) {
	w = make(writes, 0, r.groupBytes+4*r.numbers)
	for _, by := range r.groupings {
		for _, g := range by.groups {
			w = by.appendWrite(w, g)
			g.empty()
		}
		by.groups = slices.Delete(by.groups, 0, len(by.groups))
	}
	if n = r.gathered; r.unit() == "number" {
		n = r.numbers
	}
	r.gathered, r.numbers, r.groupBytes = 0, 0, 0
	return w, n
}

func (g *group) empty() {
	g.hasLines = false
	for i, c := range g.cells {
		if g.cells[i] = (cell{}); cap(c.numbers) <= keptNumbers {
			g.cells[i].numbers = c.numbers[:0]
		}
	}
}

var fieldOf = [...]string{summary.Counter: `,"counters":{`, summary.Distribution: `,"distributions":{`, summary.Set: `,"sets":{`}

func (g *grouping) appendWrite(w writes, of *group) writes {
	w = append(append(w, `{"labels":`...), of.labels...)
	field := ""
	for i := range g.metrics {
		m, c := &g.metrics[i], &of.cells[i]
		if m.use == observes && len(c.numbers) == 0 {
			continue
		}
		if field == fieldOf[m.Kind] {
			w[len(w)-1] = ','
		} else {
			field, w = fieldOf[m.Kind], append(w, fieldOf[m.Kind]...)
		}
		w = append(c.appendValue(append(append(w, m.quoted...), ':'), m.Kind), '}')
	}
	if repeated := g.repeated(of); repeated != nil {
		w = append(append(w, `,"weighted":`...), toJSON(repeated)...)
	}
	return append(w, "},"...)
}

func (g *grouping) repeated(of *group) (byName map[string][]api.Observation) {
	for i := range of.cells {
		if c := &of.cells[i]; c.repeated != nil {
			if byName == nil {
				byName = map[string][]api.Observation{}
			}
			byName[g.metrics[i].Name] = c.repeated
		}
	}
	return byName
}

func (c *cell) appendValue(w writes, kind summary.Kind) writes {
	switch kind {
	case summary.Counter:
		return strconv.AppendUint(w, c.total, 10)
	case summary.Set:
		return append(w, toJSON(slices.AppendSeq([]string{}, maps.Keys(c.members)))...)
	default:
		before := byte('[')
		for _, v := range c.numbers {
			if w, before = append(w, before), ','; v == float64(int32(v)) { // That is several times as fast.
				w = strconv.AppendInt(w, int64(v), 10)
			} else {
				w = strconv.AppendFloat(w, v, 'g', -1, 64)
			}
		}
		return append(w, ']')
	}
}
