package logfeed

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"peerstat/api"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/logline"
	"peerstat/internal/ingest/lookup"
	"peerstat/internal/ingest/relabel"
)

const (
	// maxGathered lines or numbers, and maxGroupBytes, are the most in one request, which keeps it under api.MaxBody.
	maxGathered   = 20_000
	maxGroupBytes = api.MaxBody / 2
	// maxSummand keeps a request's sum within a counter's range.
	maxSummand = 1e14
	// maxKnownBytes bounds the groups that are remembered between requests.
	maxKnownBytes = 8 << 20
)

// Reader turns lines into readings, and gathers them by their labels. It serves one Stream at a time.
type Reader struct {
	cfg       Config
	names     api.Names
	sources   []*source
	groupings []*grouping
	known     *lookup.Table[*group]
	// gathered counts the lines in the groups, and numbers their observations. groupBytes is the most that their JSON takes without those.
	gathered, numbers, groupBytes int
	decoder                       logline.Decoder
	line                          logline.Line
}

// use is what a metric makes of a line.
type use uint8

const (
	observes use = iota
	sums
	countsNumbers
	countsLines
	collects
)

type metric struct {
	summary.Key
	// quoted is the name as JSON.
	quoted []byte
	use    use
	// source is nil if it counts lines.
	source *source
}

// source is a value's place in a line.
type source struct {
	field  logline.Field
	scale  float64
	unit   time.Duration
	isText bool
	// isDuration is set while -1 is taken to say that there is no number, and skippedOne once it has been.
	isDuration, skippedOne bool
	// number or text is the current line's, if found is set.
	number float64
	text   string
	found  bool
	// keyFound and keyMissed are set once a line has had the field's key, and once one has not.
	keyFound, keyMissed bool
}

// grouping is the metrics that have the same labels, and what has been gathered for them.
type grouping struct {
	labels  map[string]string
	fields  []labelField
	metrics []metric // in order of kind
	// groups are those that have lines.
	groups []*group
	// lastLabels are the newest group's. A quiet log adds its zero there, so as to invent no series.
	lastLabels []byte
	// values are the fields of the current line, if it is readable. key is the grouping's number, and then each of them after its length.
	values   []string
	key      []byte
	readable bool
}

type labelField struct {
	name string
	logline.Field
}

// group is the lines that have one set of labels. It has a cell for each metric of its grouping.
type group struct {
	labels   []byte // as JSON
	cells    []cell
	hasLines bool
}

type cell struct {
	total   uint64
	numbers []float64
	// repeated are the observations of lines that stand for several.
	repeated []api.Observation
	members  map[string]bool
}

// add takes a log's next record. It gathers its line for each metric that can read it, and returns the first fault.
func (r *Reader) add(record []byte) error {
	times, fault := r.decoder.Decode(record, &r.line)
	if times == 0 {
		return fault
	}
	wanted := len(r.sources) == 0
	for i, by := range r.groupings {
		fault = cmp.Or(fault, by.read(i, &r.line))
		wanted = wanted || slices.ContainsFunc(by.values, func(value string) bool { return value != "" })
	}
	for _, s := range r.sources {
		if err := s.read(&r.line); !errors.Is(err, logline.ErrNoKey) {
			fault, wanted = cmp.Or(fault, err), true
		}
	}
	if !wanted { // It has none of the keys. An application's log has other messages too.
		return fault
	}
	gathered := r.gathered + 1
	for _, by := range r.groupings {
		if by.readable {
			g := r.groupOf(by)
			for i := range by.metrics {
				fault = cmp.Or(fault, r.addTo(&g.cells[i], &by.metrics[i], times))
			}
			r.gathered = gathered
		}
	}
	return cmp.Or(fault, r.line.Misread())
}

func (s *source) read(line *logline.Line) (err error) {
	if s.isText {
		s.text, err = line.Text(&s.field)
		s.text, s.found = relabel.Value(s.text), err == nil && s.text != ""
	} else {
		s.number, s.found, err = line.Number(&s.field, s.unit)
	}
	if s.isDuration && s.found && s.number < 0 {
		err = s.takeNegative()
	}
	if !errors.Is(err, logline.ErrNoKey) {
		s.keyFound = true
	} else if !errors.Is(err, logline.ErrNotice) {
		s.keyMissed = true
	}
	if s.number *= s.scale; math.IsInf(s.number, 0) {
		s.found, err = false, errors.New("its number is too large once scaled")
	}
	return err
}

// takeNegative leaves out the -1 that HAProxy and others log for a duration that has no end. Any other negative
// number shows that the field has a sign, as a clock's offset does.
func (s *source) takeNegative() error {
	if s.number == -1 {
		s.found, s.skippedOne = false, true
		return nil
	}
	if s.isDuration = false; s.skippedOne {
		return fmt.Errorf("the field %s has negative numbers, yet its -1 has been taken for none until now; keep words such as ms and time out of its key and its metric's name", &s.field)
	}
	return nil
}

func (g *grouping) read(number int, line *logline.Line) error {
	g.values, g.key, g.readable = g.values[:0], wire.AppendInt(g.key[:0], number), false
	for i := range g.fields {
		value, err := line.Label(&g.fields[i].Field)
		if err != nil {
			return err
		}
		g.values, g.key = append(g.values, value), wire.AppendBytes(g.key, value)
	}
	g.readable = true
	return nil
}

// escaped is the most that JSON makes of a byte.
const escaped = len(`\u003c`)

// groupOf returns the current line's group.
func (r *Reader) groupOf(by *grouping) *group {
	g, known := r.known.Get(by.key)
	if !known {
		labels := maps.Clone(by.labels)
		for i, f := range by.fields {
			labels[f.name] = relabel.Value(by.values[i])
		}
		g = &group{labels: toJSON(labels), cells: make([]cell, len(by.metrics))}
		const perGroup, perCell = 64, 64 + 8*keptNumbers
		r.known.Put(by.key, g, perGroup+len(g.labels)+perCell*len(g.cells))
	}
	if g.hasLines {
		return g
	}
	g.hasLines, by.groups, by.lastLabels = true, append(by.groups, g), g.labels
	const perGroup, perMetric = 60, 25
	r.groupBytes += perGroup + len(g.labels)
	for i := range by.metrics {
		r.groupBytes += perMetric + len(by.metrics[i].quoted)
	}
	return g
}

// addTo counts the current line so many times.
func (r *Reader) addTo(c *cell, m *metric, times uint64) error {
	switch {
	case m.use == countsLines:
		c.total += times
	case !m.source.found:
	case m.use == countsNumbers:
		c.total += times
	case m.use == collects:
		if c.members == nil {
			c.members = map[string]bool{}
		}
		if member := m.source.text; !c.members[member] {
			c.members[strings.Clone(member)], r.groupBytes = true, r.groupBytes+escaped*(len(member)+1)
		}
	case m.use == observes:
		c.numbers, r.numbers = append(c.numbers, m.source.number), r.numbers+1
		if times > 1 {
			const perRepeat = 80
			c.repeated = append(c.repeated, api.Observation{Value: m.source.number, Weight: times - 1})
			r.groupBytes += perRepeat + len(m.quoted)
		}
	default:
		// 0.029 times 1000 is whole, though its float is not.
		v, whole := m.source.number, math.Round(m.source.number)
		if v < 0 || v*float64(times) > maxSummand || math.Abs(v-whole) > v*1e-15 {
			return fmt.Errorf("the counter %s takes whole numbers from 0 to 10^14, not %v; scale a fraction to a finer unit", m.Name, v)
		}
		c.total += uint64(whole) * times
	}
	return nil
}

// full reports whether a request holds no more.
func (r *Reader) full() bool {
	return max(r.gathered, r.numbers) >= maxGathered || r.groupBytes >= maxGroupBytes
}

// misspelt returns an error while there have been lines, and none had some value's key.
func (r *Reader) misspelt() error {
	for _, s := range r.sources {
		if s.keyMissed && !s.keyFound {
			return fmt.Errorf("no line has had the key %s", &s.field)
		}
	}
	return nil
}

// unit returns what take counts: numbers if a line has only its observation, and otherwise lines.
func (r *Reader) unit() string {
	if len(r.sources) == 1 && len(r.names.Distributions) == 1 {
		return "number"
	}
	return "line"
}
