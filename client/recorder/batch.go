package recorder

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"
	"time"
	"unicode/utf8"

	"peerstat/api"
)

const (
	// requestBytes is the size at which a request is full. Even if JSON escapes every byte, it stays under api.MaxBody.
	requestBytes = api.MaxBody / 8
	// A write takes about writeBytes of memory beside its key, and an observation or a member's header itemBytes.
	writeBytes, itemBytes = 64, 16
	// One write holds at most so many observations or members.
	writeObservations, writeMembers = 4096, 64
	// maxValue is the agent's limit on a label's value.
	maxValue = 256
)

// readings are one metric's since the last flush.
type readings struct {
	series map[string]*series
	// lost is why some are not here.
	lost error
}

// series has a counter's count, a gauge's one value, a distribution's values, or a set's members.
type series struct {
	count   uint64
	values  []float64
	members []string
}

func (g *readings) of(key []byte) *series {
	s := g.series[string(key)]
	if s == nil {
		if g.series == nil {
			g.series = map[string]*series{}
		}
		s = &series{}
		g.series[string(key)] = s
	}
	return s
}

// batch is what was recorded between two flushes.
type batch struct {
	from, to time.Time
	// last is set on the recorder's final batch.
	last bool
	// isTail is set if it follows the batch that ended its epoch. It leaves that one's promise as it is.
	isTail   bool
	requests []request
	// short are the metrics that have lost readings.
	short []*metric
	bytes int
}

// request has writes of one metric, so that a refusal costs no other metric anything.
type request struct {
	metric *metric
	writes []write
	// bytes includes the names, which each write repeats when it is sent.
	bytes int
}

// write is a series' readings in a tenth of the memory that api.Readings takes, since it may have to wait.
type write struct {
	key     string
	count   uint64
	values  []api.Observation
	members []string
}

// add turns a metric's readings into requests. It leaves out what the agent would refuse, and returns one reason.
func (b *batch) add(m *metric, g *readings) error {
	for key, s := range g.series {
		if err := m.check(valuesOf(key), s.count); err != nil {
			g.lost = err
			continue
		}
		finite := slices.DeleteFunc(s.values, func(v float64) bool { return math.IsNaN(v) || math.IsInf(v, 0) })
		if len(finite) < len(s.values) {
			g.lost = errors.New("a number is not finite")
		}
		members := slices.DeleteFunc(s.members, func(member string) bool { return !utf8.ValidString(member) })
		if len(members) < len(s.members) {
			g.lost = errors.New("a member is not UTF-8")
		}
		if m.recent = key; m.kind == counter || m.kind == set && len(members) == 0 {
			b.put(m, write{key: key, count: s.count})
		}
		for some := range slices.Chunk(members, writeMembers) {
			b.put(m, write{key: key, members: some})
		}
		for some := range weigh(finite) {
			b.put(m, write{key: key, values: some})
		}
	}
	if g.lost == nil {
		return nil
	}
	b.short = append(b.short, m)
	return lossOf(m, g.lost)
}

func (m *metric) check(values []string, count uint64) error {
	if len(values) != len(m.labels) {
		return fmt.Errorf("%d values were given for the labels %q", len(values), m.labels)
	}
	for i, v := range values {
		if len(v) > maxValue || !utf8.ValidString(v) {
			return fmt.Errorf("the label %q has the value %.80q, which is not up to %d bytes of UTF-8", m.labels[i], v, maxValue)
		}
	}
	if count > math.MaxInt64 {
		return errors.New("a count passed 2^63-1, as when a negative number is converted")
	}
	return nil
}

func (b *batch) put(m *metric, w write) {
	bytes := writeBytes + len(w.key) + itemBytes*len(w.values)
	for _, member := range w.members {
		bytes += itemBytes + len(member)
	}
	b.bytes += bytes
	bytes += len(m.name)
	for _, name := range m.labels {
		bytes += len(name)
	}
	if n := len(b.requests); n == 0 || b.requests[n-1].metric != m || b.requests[n-1].bytes+bytes > requestBytes {
		b.requests = append(b.requests, request{metric: m})
	}
	r := &b.requests[len(b.requests)-1]
	r.writes, r.bytes = append(r.writes, w), r.bytes+bytes
}

func (r request) body() []api.Readings {
	m, body := r.metric, make([]api.Readings, len(r.writes))
	for i, w := range r.writes {
		body[i].Labels = map[string]string{}
		for label, value := range valuesOf(w.key) {
			body[i].Labels[m.labels[label]] = value
		}
		switch m.kind {
		case counter:
			body[i].Counters = map[string]uint64{m.name: w.count}
		case gauge:
			body[i].Gauges = map[string]float64{m.name: w.values[0].Value}
		case distribution:
			body[i].Distributions, body[i].Weighted = w.observations(m.name)
		case set:
			body[i].Sets = map[string][]string{m.name: append([]string{}, w.members...)}
		}
	}
	return body
}

// observations gives those that came once as plain numbers, which take half the text.
func (w write) observations(name string) (map[string][]float64, map[string][]api.Observation) {
	once, often := make([]float64, 0, len(w.values)), []api.Observation{}
	for _, o := range w.values {
		if o.Weight == 1 {
			once = append(once, o.Value)
		} else {
			often = append(often, o)
		}
	}
	return map[string][]float64{name: once}, map[string][]api.Observation{name: often}
}

// weigh yields the values in lists of at most writeObservations. A list has each value once, with how often it occurs.
func weigh(values []float64) iter.Seq[[]api.Observation] {
	return func(yield func([]api.Observation) bool) {
		for len(values) > 0 {
			var some []api.Observation
			// places has where each value is in some, plus one, by its hash and with linear probing.
			width := bits.Len(uint(2*min(len(values), writeObservations) - 1))
			places := make([]uint16, 1<<width)
			for ; len(values) > 0 && len(some) < writeObservations; values = values[1:] {
				const fibonacci = 0x9e3779b97f4a7c15
				v := values[0]
				at := int(math.Float64bits(v) * fibonacci >> (64 - width))
				for places[at] != 0 && some[places[at]-1].Value != v {
					at = (at + 1) & (len(places) - 1)
				}
				if places[at] == 0 {
					some = append(some, api.Observation{Value: v})
					places[at] = uint16(len(some))
				}
				some[places[at]-1].Weight++
			}
			if !yield(some) {
				return
			}
		}
	}
}

func lossOf(m *metric, cause error) error {
	return fmt.Errorf("readings of %q are lost: %w", m.name, cause)
}
