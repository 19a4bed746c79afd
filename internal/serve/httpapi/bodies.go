package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/own"
)

// Ceilings on one request, whose decoded form is many times its text.
const (
	maxWrites = 50_000
	maxNames  = 100_000
)

// writes is what the writes of a body of POST /v1/readings have in common.
type writes struct {
	epoch  *int64
	at     time.Duration
	late   *agent.Late
	feeder own.Feeder
	// hasReadings, hasGauges and promised are set once any write has such.
	hasReadings, hasGauges, promised bool
}

// write is one of them.
type write struct {
	labelSet
	// spelling is the text of the labels in the body.
	spelling []byte
	readings []metric
	// The readings' lists are parts of these. Numbers stay as they are when the next write is read.
	values   []float64
	weighted []summary.Observation
	members  []string

	missing []summary.Key
	promise *summary.Promise
}

// metric is what a write has under one name.
type metric struct {
	name       []byte
	kind       summary.Kind
	isWeighted bool
	gauge      float64
	count      uint64
	from, to   int32 // in one of the write's lists
}

// decodeReadings reads one write, or an array of them, and gives each to take, which must not keep it. Labels that are in the table are not read again.
func decodeReadings(body []byte, table *seriesTable, take func(*write) error) (all writes, err error) {
	var w write
	earlier := 0
	one := func(p *parser) error {
		if earlier++; earlier > maxWrites {
			return fmt.Errorf("too many writes: the limit is %d, so split them over several requests", maxWrites)
		}
		w = write{readings: w.readings[:0], values: w.values[len(w.values):], weighted: w.weighted[len(w.weighted):], members: w.members[:0]}
		if err := all.next(p, table, &w); err != nil {
			return err
		}
		all.hasReadings, all.promised = all.hasReadings || len(w.readings) > 0, all.promised || w.promise != nil
		return take(&w)
	}
	err = parse(body, func(p *parser) error {
		if p.peek() == '[' {
			return p.elements(one)
		}
		return one(p)
	})
	switch {
	case err != nil:
	case all.at != 0 && all.epoch != nil:
		err = errors.New(`give "at" or "epoch", not both`)
	case all.at != 0 && all.hasGauges:
		err = errors.New(`a request with "at" cannot have gauges, since a node has one reading of each for an epoch`)
	case all.feeder.ID != "" && all.feeder.Sequence == 0 && all.hasReadings:
		err = errors.New(`a request with a "feeder" and readings needs a "sequence", counting from 1`)
	}
	return all, err
}

func (w *writes) next(p *parser, table *seriesTable, one *write) error {
	if p.peek() != '{' {
		return p.unexpected("a JSON object")
	}
	return p.object(func(name []byte) (err error) {
		switch string(name) {
		case "epoch":
			err = w.setEpoch(p)
		case "labels":
			err = one.readLabels(p, table)
		case "gauges":
			before := len(one.readings)
			err = one.readMetrics(p, metric{kind: summary.Gauge})
			w.hasGauges = w.hasGauges || len(one.readings) > before
		case "counters":
			err = one.readMetrics(p, metric{kind: summary.Counter})
		case "distributions":
			err = one.readMetrics(p, metric{kind: summary.Distribution})
		case "weighted":
			err = one.readMetrics(p, metric{kind: summary.Distribution, isWeighted: true})
		case "sets":
			err = one.readMetrics(p, metric{kind: summary.Set})
		case "incomplete":
			one.missing, err = p.keys()
		case "promise":
			one.promise, err = p.promise()
		case "feeder":
			err = w.setFeeder(p)
		case "at":
			err = w.setAt(p)
		case "late":
			err = w.setLate(p)
		default:
			err = fmt.Errorf("unknown field %.64q: the fields are epoch, at, late, feeder, labels, gauges, counters, distributions, weighted, sets, incomplete and promise", name)
		}
		return err
	})
}

// readMetrics reads an object of metrics, which are all of r's kind.
func (w *write) readMetrics(p *parser, r metric) error {
	return p.object(func(name []byte) error {
		err := p.countName()
		switch r.name = name; {
		case err != nil:
		case r.kind == summary.Gauge:
			r.gauge, err = p.float()
		case r.kind == summary.Counter:
			r.count, err = p.whole()
		case r.kind == summary.Set:
			r.from, r.to, err = appendArray(p, &w.members, (*parser).text)
		case r.isWeighted:
			r.from, r.to, err = appendArray(p, &w.weighted, (*parser).observation)
		default:
			r.from, r.to, err = appendArray(p, &w.values, (*parser).float)
		}
		w.readings = append(w.readings, r)
		return err
	})
}

func (w *writes) setEpoch(p *parser) error {
	if p.null() {
		return nil
	}
	n, err := p.whole()
	switch {
	case err != nil:
		return err
	case w.epoch == nil:
		w.epoch = new(int64(n))
	case *w.epoch != int64(n):
		return p.errorf("an earlier write names epoch %d: the writes of one request go to one epoch", *w.epoch)
	}
	return nil
}

func (w *writes) setLate(p *parser) error {
	if p.null() {
		return nil
	}
	w.late = new(agent.Late)
	return p.object(func(name []byte) (err error) {
		switch string(name) {
		case "from":
			w.late.From, err = p.time()
		case "to":
			w.late.To, err = p.time()
		default:
			err = fmt.Errorf("unknown field %.64q: the fields of late are from and to", name)
		}
		return err
	})
}

func (w *writes) setAt(p *parser) error {
	at, err := p.time()
	if at != 0 && w.at != 0 && w.at != at {
		return p.errorf("an earlier write names another time: the writes of one request go to one epoch")
	}
	w.at = max(w.at, at)
	return err
}

// time reads a wall time. It is zero only for null.
func (p *parser) time() (time.Duration, error) {
	if p.null() {
		return 0, nil
	}
	text, err := p.str("a time such as 2027-01-05T10:00:00Z")
	if err != nil {
		return 0, err
	}
	t, err := time.Parse(time.RFC3339, string(text))
	if err != nil {
		return 0, p.errorf("want a time such as 2027-01-05T10:00:00Z, got %.40q", text)
	}
	return max(t.Sub(time.Unix(0, 0)), 1), nil
}

func (w *writes) setFeeder(p *parser) error {
	if p.null() {
		return nil
	}
	var f own.Feeder
	err := p.object(func(name []byte) (err error) {
		switch string(name) {
		case "id":
			f.ID, err = p.text()
		case "sequence":
			f.Sequence, err = p.whole()
		case "position":
			f.Position, err = p.text()
		default:
			err = p.errorf("unknown field: the fields are id, sequence and position")
		}
		return err
	})
	switch {
	case err != nil:
		return err
	case f.ID == "" || len(f.ID) > own.MaxFeederID || len(f.Position) > own.MaxPosition:
		return p.errorf("a feeder needs an id of 1 to %d bytes, and its position may take %d", own.MaxFeederID, own.MaxPosition)
	case w.feeder.ID != "" && w.feeder != f:
		return p.errorf("an earlier write names another feeder or number: a request is taken or repeated as a whole")
	}
	w.feeder = f
	return nil
}

// readLabels steps over labels that are in the table. That has only whole objects, so a wrong guess at their end finds nothing.
func (w *write) readLabels(p *parser, table *seriesTable) (err error) {
	var known bool
	if p.peek() == '{' {
		w.spelling = p.body[p.at:p.likelyEndOfMember()]
		w.labelSet, known = table.find(w.spelling)
	}
	if known {
		p.at += len(w.spelling)
		return nil
	}
	start := p.at
	w.labels, err = p.labels()
	w.spelling = p.body[start:p.at]
	return err
}

// likelyEndOfMember returns where the next object ends, unless it has another inside it, or a string that looks like its end.
func (p *parser) likelyEndOfMember() int {
	for ahead := (parser{body: p.body, at: p.at}); ; {
		brace := bytes.IndexByte(p.body[ahead.at:], '}')
		if brace < 0 {
			return len(p.body)
		}
		ahead.at += brace + 1
		end := ahead.at
		if next := ahead.peek(); next == ',' || next == '}' {
			return end
		}
	}
}

func (p *parser) labels() (summary.Labels, error) {
	pairs := make([]summary.Label, 0, 8)
	err := p.object(func(name []byte) (err error) {
		if len(pairs) == summary.MaxLabels {
			return p.errorf("too many labels: the limit is %d", summary.MaxLabels)
		}
		label := summary.Label{Name: string(name)}
		if !p.null() {
			label.Value, err = p.text()
		}
		pairs = append(pairs, label)
		return err
	})
	if err != nil {
		return summary.Labels{}, err
	}
	labels, err := summary.LabelsOf(pairs)
	if err != nil {
		err = p.errorf("%v", err)
	}
	return labels, err
}

var kindsByField = map[string]summary.Kind{"gauges": summary.Gauge, "counters": summary.Counter, "distributions": summary.Distribution, "sets": summary.Set}

// keys reads lists of metrics' names, by kind.
func (p *parser) keys() (keys []summary.Key, err error) {
	err = p.object(func(field []byte) error {
		kind, ok := kindsByField[string(field)]
		if !ok {
			return p.errorf("unknown field: the fields are gauges, counters, distributions and sets")
		}
		more, err := array(p, func(p *parser) (summary.Key, error) {
			name, err := p.text()
			return summary.Key{Kind: kind, Name: name}, errors.Join(err, p.countName())
		})
		keys = append(keys, more...)
		return err
	})
	return keys, err
}

func (p *parser) countName() error {
	if p.names++; p.names > maxNames {
		return fmt.Errorf("too many metrics: the limit is %d, so split them over several requests", maxNames)
	}
	return nil
}

func (p *parser) observation() (summary.Observation, error) {
	var o summary.Observation
	fields := 0
	err := p.object(func(name []byte) (err error) {
		fields++
		switch string(name) {
		case "value":
			o.Value, err = p.float()
		case "weight":
			o.Weight, err = p.whole()
		default:
			err = p.errorf("unknown field: the fields are value and weight")
		}
		return err
	})
	if err == nil && fields != 2 {
		err = p.errorf("an observation needs both value and weight")
	}
	return o, err
}

// maxForgotten bounds the names in one request, each of which is announced by itself.
const maxForgotten = 100

// decodeForget reads the body of POST /v1/forget.
func decodeForget(body []byte) (gone api.Forget, err error) {
	named := false
	err = parse(body, func(p *parser) error {
		return p.object(func(name []byte) (err error) {
			var keep uint64
			switch string(name) {
			case "region":
				gone.Region, err = p.text()
			case "names":
				gone.Names, err = array(p, (*parser).text)
				named = true
			case "keep":
				keep, err = p.whole()
				gone.Keep = int(min(keep, summary.MaxNodes))
			case "seeds":
				if gone.Seeds = p.word("true"); !gone.Seeds {
					err = p.unexpected("true")
				}
			default:
				err = fmt.Errorf("unknown field %.64q: the fields are region with names or keep, or else seeds", name)
			}
			return err
		})
	})
	switch {
	case err != nil:
	case named && (len(gone.Names) == 0 || len(gone.Names) > maxForgotten):
		// An empty list must not pass for the whole region.
		err = fmt.Errorf("names must have from 1 to %d names", maxForgotten)
	case named && (gone.Keep > 0 || gone.Seeds):
		err = errors.New("names goes with neither keep nor seeds")
	case !named && (gone.Region != "") == gone.Seeds:
		err = errors.New(`name the region to forget: {"region": "fra"}, or nodes: {"names": ["web-1"]}, or else the seeds: {"seeds": true}`)
	}
	return gone, err
}
