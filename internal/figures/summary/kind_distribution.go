package summary

import (
	"encoding/binary"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/sketch"
)

// distributionKind collects observations in a stream, whose digest is a spread.
type distributionKind struct{}

func (distributionKind) count(b *Batch) int { return len(b.Distributions) + len(b.Weighted) }

func (distributionKind) list(ws []write, b *Batch) []write {
	for name, values := range b.Distributions {
		if len(values) > 0 {
			ws = append(ws, write{Key: Key{Distribution, name}})
		}
	}
	for name, obs := range b.Weighted {
		if len(obs) > 0 && len(b.Distributions[name]) == 0 {
			ws = append(ws, write{Key: Key{Distribution, name}})
		}
	}
	return ws
}

func (distributionKind) complete(w *write, b *Batch) error {
	return w.observe(b.Distributions[w.Name], b.Weighted[w.Name])
}

// observe checks the observations and collects them in w.
func (w *write) observe(values []float64, weighted []Observation) error {
	w.amount = uint64(len(values))
	for _, v := range values {
		if err := checkValue(w.Key, v); err != nil {
			return err
		}
	}
	for _, o := range weighted {
		if err := checkValue(w.Key, o.Value); err != nil {
			return err
		}
		if o.Weight == 0 {
			return refuse(w.Key, ErrValue, "an observation's weight must be at least 1")
		}
		w.amount = min(w.amount+min(o.Weight, MaxObservations+1), MaxObservations+1)
	}
	if err := w.checkRoom(0); err != nil {
		return err
	}
	if len(values)+len(weighted) < maxPending {
		w.more = &observed{values: values, weighted: weighted}
		return nil
	}
	s := &stream{pending: make([]Observation, 0, maxPending)}
	s.observeAll(values, weighted)
	s.flush()
	s.pending, w.more = nil, s
	return nil
}

func (distributionKind) appendWrite(b []byte, w *write) []byte {
	short, isShort := w.more.(*observed)
	b = wire.AppendBool(b, !isShort)
	if !isShort {
		return w.more.digest().append(b)
	}
	b = wire.AppendInt(b, len(short.values))
	for _, v := range short.values {
		b = appendFloat(b, v)
	}
	b = wire.AppendInt(b, len(short.weighted))
	for _, o := range short.weighted {
		b = binary.AppendUvarint(appendFloat(b, o.Value), o.Weight)
	}
	return b
}

func (distributionKind) readWrite(r *wire.Reader, w *write) {
	if r.Bool() {
		weight, d := readSpread(r, false)
		if all, ok := d.(*spread); ok && r.Err() == nil {
			s := new(stream)
			s.addSpread(all)
			w.amount, w.more = weight.lo, s
		}
		return
	}
	values := make([]float64, r.Int(min(r.Len(), maxPending)))
	for i := range values {
		values[i] = readFloat(r)
	}
	weighted := make([]Observation, r.Int(min(r.Len(), maxPending)))
	for i := range weighted {
		weighted[i] = Observation{Value: readFloat(r), Weight: r.Uvarint()}
	}
	if w.observe(values, weighted) != nil || w.amount == 0 {
		r.Fail("bad observations")
	}
}

func (distributionKind) freeze(c *cell) (uint64, digest) { return c.amount, c.collector.digest() }

func (distributionKind) readFigures(r *wire.Reader, packed bool) (uint128, digest) {
	return readSpread(r, packed)
}

// observed is a write's short lists of observations. They stay the batch's own, since they are cheaper to sort together, later.
type observed struct {
	values   []float64
	weighted []Observation
}

func (o *observed) addTo(series collector) collector {
	s := orNew[stream](series)
	s.observeAll(o.values, o.weighted)
	return s
}

func (o *observed) digest() digest { return o.addTo(nil).digest() }

// maxPending is how many observations a stream gathers before it sorts them.
const maxPending = 1024

// stream takes any number of observations in bounded memory.
type stream struct {
	pending []Observation // in neither ranks nor sum yet
	ranks   sketch.Stream
	sum     adder
	// packed has the earlier readings, if the stream has been shrunk. They are in none of the other fields.
	packed digest
}

// loose returns the memory of the readings that are not packed.
func (s *stream) loose() int {
	const observationSize, thresholdSize = 16, 24
	return observationSize*cap(s.pending) + thresholdSize*s.ranks.Len()
}

// shrink prunes the readings to a budget of bytes, and packs them.
func (s *stream) shrink(budget int) { *s = stream{packed: s.digest().prune(budget, 1).pack()} }

// addSpread takes the readings of a digest.
func (s *stream) addSpread(all *spread) {
	s.ranks.AddSketch(all.ranks)
	s.sum.add(all.exactSum(new(exact)))
}

func (s *stream) observe(o Observation) {
	s.pending = append(s.pending, o)
	if len(s.pending) == maxPending {
		s.flush()
	}
}

func (s *stream) observeAll(values []float64, weighted []Observation) {
	for _, v := range values {
		s.observe(Observation{Value: v, Weight: 1})
	}
	for _, o := range weighted {
		s.observe(o)
	}
}

func (s *stream) flush() {
	if len(s.pending) > 0 {
		s.ranks.Add(s.pending)
		s.sum.addSorted(s.pending)
		s.pending = s.pending[:0]
	}
}

func (s *stream) addTo(series collector) collector {
	to := orNew[stream](series)
	to.ranks.AddStream(&s.ranks)
	to.sum.add(&s.sum.sum)
	to.observeAll(nil, s.pending)
	if s.packed != nil {
		to.addSpread(s.packed.unpack().(*spread))
	}
	return to
}

func (s *stream) digest() digest {
	if s.flush(); s.packed != nil {
		s.addSpread(s.packed.unpack().(*spread))
		s.packed = nil
	}
	return &spread{ranks: s.ranks.Sketch(), sum: s.sum.result()}
}
