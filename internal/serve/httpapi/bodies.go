package httpapi

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"peerstat/api"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/own"
)

// Ceilings on one request, whose decoded form is many times its text.
const (
	maxWrites = 50_000
	maxNames  = 100_000
)

// writes is the body of POST /v1/readings.
type writes struct {
	epoch   *int64
	at      time.Duration
	feeder  own.Feeder
	batches []*summary.Batch
	// hasReadings and hasGauges are set once any write has some.
	hasReadings, hasGauges bool
	// Each write's gauges and counters are read into these, since a map costs more than the rest of a write.
	gauges   map[string]float64
	counters map[string]uint64
}

// decodeReadings reads one write, or an array of them. It keeps what take makes of each, as soon as that is read.
// That must not hold the write's maps, which the next write uses again.
func decodeReadings(body []byte, take func(*summary.Batch) ([]*summary.Batch, error)) (w writes, err error) {
	one := func(p *parser) error {
		b, err := w.next(p)
		if err != nil {
			return err
		}
		w.hasReadings, w.hasGauges = w.hasReadings || b.MayHaveReadings(), w.hasGauges || len(b.Gauges) > 0
		taken, err := take(b)
		w.batches = append(w.batches, taken...)
		return err
	}
	err = parse(body, func(p *parser) error {
		if p.dec.PeekKind() == '[' {
			return p.elements(one)
		}
		return one(p)
	})
	switch {
	case err != nil:
	case w.at != 0 && w.epoch != nil:
		err = errors.New(`give "at" or "epoch", not both`)
	case w.at != 0 && w.hasGauges:
		err = errors.New(`a request with "at" cannot have gauges, since a node has one reading of each for an epoch`)
	case w.feeder.ID != "" && w.feeder.Sequence == 0 && w.hasReadings:
		err = errors.New(`a request with a "feeder" and readings needs a "sequence", counting from 1`)
	}
	return w, err
}

func (w *writes) next(p *parser) (*summary.Batch, error) {
	if _, earlier := p.dec.StackIndex(p.dec.StackDepth()); earlier == maxWrites {
		return nil, fmt.Errorf("too many writes: the limit is %d, so split them over several requests", maxWrites)
	}
	if p.dec.PeekKind() == 'n' {
		_, err := p.expect('{', "a JSON object")
		return nil, err
	}
	b := new(summary.Batch)
	return b, p.object(func(name string) (err error) {
		switch name {
		case "epoch":
			err = w.setEpoch(p)
		case "labels":
			b.Labels, err = p.labels()
		case "gauges":
			w.gauges, err = metrics(p, w.gauges, (*parser).float)
			b.Gauges = w.gauges
		case "counters":
			w.counters, err = metrics(p, w.counters, (*parser).whole)
			b.Counters = w.counters
		case "distributions":
			b.Distributions, err = metrics(p, nil, func(p *parser) ([]float64, error) { return array(p, (*parser).float) })
		case "weighted":
			b.Weighted, err = metrics(p, nil, func(p *parser) ([]summary.Observation, error) { return array(p, (*parser).observation) })
		case "sets":
			b.Sets, err = metrics(p, nil, func(p *parser) ([]string, error) { return array(p, (*parser).text) })
		case "incomplete":
			b.Missing, err = p.keys()
		case "promise":
			b.Promise, err = p.promise()
		case "feeder":
			err = w.setFeeder(p)
		case "at":
			err = w.setAt(p)
		default:
			err = fmt.Errorf("unknown field %.64q: the fields are epoch, at, feeder, labels, gauges, counters, distributions, weighted, sets, incomplete and promise", name)
		}
		return err
	})
}

func (w *writes) promised() bool {
	return slices.ContainsFunc(w.batches, func(b *summary.Batch) bool { return b.Promise != nil })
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

func (w *writes) setAt(p *parser) error {
	if p.null() {
		return nil
	}
	text, err := p.str("a time such as 2027-01-05T10:00:00Z")
	if err != nil {
		return err
	}
	t, err := time.Parse(time.RFC3339, text)
	at := max(t.Sub(time.Unix(0, 0)), 1) // Zero would mean none.
	switch {
	case err != nil:
		return p.errorf("want a time such as 2027-01-05T10:00:00Z, got %.40q", text)
	case w.at != 0 && w.at != at:
		return p.errorf("an earlier write names another time: the writes of one request go to one epoch")
	}
	w.at = at
	return nil
}

func (w *writes) setFeeder(p *parser) error {
	if p.null() {
		return nil
	}
	var f own.Feeder
	err := p.object(func(name string) (err error) {
		switch name {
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

func (p *parser) labels() (summary.Labels, error) {
	pairs := make([]summary.Label, 0, 8)
	err := p.object(func(name string) (err error) {
		if len(pairs) == summary.MaxLabels {
			return p.errorf("too many labels: the limit is %d", summary.MaxLabels)
		}
		label := summary.Label{Name: name}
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
	err = p.object(func(field string) error {
		kind, ok := kindsByField[field]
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

// metrics reads an object of metrics. It empties and uses m, unless that is nil or so large that emptying it would be slow.
func metrics[V any](p *parser, m map[string]V, value func(*parser) (V, error)) (map[string]V, error) {
	const few = 8
	if m == nil || len(m) > few {
		m = map[string]V{}
	}
	clear(m)
	return m, p.object(func(name string) (err error) {
		if err = p.countName(); err == nil {
			m[name], err = value(p)
		}
		return err
	})
}

func (p *parser) observation() (summary.Observation, error) {
	var o summary.Observation
	fields := 0
	err := p.object(func(name string) (err error) {
		fields++
		switch name {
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
		return p.object(func(name string) (err error) {
			var keep uint64
			switch name {
			case "region":
				gone.Region, err = p.text()
			case "names":
				gone.Names, err = array(p, (*parser).text)
				named = true
			case "keep":
				keep, err = p.whole()
				gone.Keep = int(min(keep, summary.MaxNodes))
			case "seeds":
				_, err = p.expect('t', "true")
				gone.Seeds = true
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
