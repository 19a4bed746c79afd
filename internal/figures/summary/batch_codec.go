package summary

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"peerstat/internal/base/wire"
)

// A batch is encoded for the write log, so speed comes before size. Each run of its writes that have the same labels becomes a batch:
//
//	flags | input | labels | number of writes | each: kind, effect, name, and what it adds
const (
	batchLost = 1 << iota
	batchLostAny
	batchBestEffort
)

// IsBlank reports whether a batch changes no Readings, as one that only makes a promise.
func (b *Batch) IsBlank() bool {
	return !b.Lost && !b.LostAny && !b.MayHaveReadings() && len(b.prepared)+len(b.Incomplete)+len(b.Missing)+len(b.Refused) == 0
}

// AppendBatches appends batches without their promises, or returns the error of one that is not valid. None may come from Condense.
func AppendBatches(b []byte, batches []*Batch) ([]byte, error) {
	var room [4][]write
	all, runs := room[:0], 0
	for _, batch := range batches {
		writes, err := batch.writes()
		if err != nil {
			return nil, err
		}
		for range batch.runs(writes) {
			runs++
		}
		all = append(all, writes)
	}
	b = wire.AppendInt(b, runs)
	for i, batch := range batches {
		flags := batchLost*oneIf(batch.Lost) | batchLostAny*oneIf(batch.LostAny) | batchBestEffort*oneIf(batch.BestEffort)
		for run := range batch.runs(all[i]) {
			labels, input := batch.Labels, batch.Input
			if len(run) > 0 {
				labels, input = run[0].series(batch)
			}
			b = wire.AppendInt(wire.AppendBytes(append(b, byte(flags), byte(input)), labels.text), len(run))
			for i := range run {
				b = run[i].append(b)
			}
		}
	}
	return b, nil
}

// runs splits a batch's writes wherever their labels or their input change. With no writes it yields one empty run.
func (b *Batch) runs(writes []write) iter.Seq[[]write] {
	return func(yield func([]write) bool) {
		start := 0
		for i := 1; i < len(writes); i++ {
			labels, input := writes[start].series(b)
			if next, nextInput := writes[i].series(b); next != labels || nextInput != input {
				if !yield(writes[start:i]) {
					return
				}
				start = i
			}
		}
		yield(writes[start:])
	}
}

func (w *write) append(b []byte) []byte {
	b = wire.AppendBytes(append(b, byte(w.Kind), byte(w.effect)), w.Name)
	if w.effect != adds {
		return b
	}
	return kinds[w.Kind].appendWrite(b, w)
}

func appendFloat(b []byte, v float64) []byte {
	return binary.BigEndian.AppendUint64(b, math.Float64bits(v))
}

func readFloat(r *wire.Reader) float64 {
	v := math.Float64frombits(r.Uint64())
	if !finite(v) {
		r.Fail("reading is not finite")
	}
	return v
}

// ReadBatches reads what AppendBatches wrote. The batches are prepared.
func ReadBatches(r *wire.Reader) (batches []*Batch) {
	for n := r.Int(r.Len()); n > 0 && r.Err() == nil; n-- {
		flags := r.Byte()
		b := &Batch{
			Lost: flags&batchLost != 0, LostAny: flags&batchLostAny != 0, BestEffort: flags&batchBestEffort != 0,
			Input: Input(r.Byte()), Labels: readLabelText(r), prepared: []write{},
		}
		for n := r.Int(r.Len()); n > 0 && r.Err() == nil; n-- {
			b.prepared = append(b.prepared, write{})
			b.prepared[len(b.prepared)-1].read(r)
		}
		batches = append(batches, b)
	}
	return batches
}

func readLabelText(r *wire.Reader) Labels {
	text := r.Bytes(maxLabelText)
	for each := wire.NewReader(text); each.Len() > 0; {
		each.Take(int(each.Byte()))
		if each.Take(int(each.Byte()) + 1); each.Err() != nil {
			r.Fail("labels are cut short")
		}
	}
	return Labels{string(text)}
}

func (w *write) read(r *wire.Reader) {
	w.Kind, w.effect, w.Name = Kind(r.Byte()), effect(r.Byte()), string(r.Bytes(MaxName))
	if w.Kind >= knownKinds || w.effect >= absorbs {
		r.Fail("unknown kind of write")
	} else if w.effect == adds {
		kinds[w.Kind].readWrite(r, w)
	}
}

// Keys returns the metrics that valid batches name, in order.
func Keys(batches []*Batch) (keys []Key) {
	for _, b := range batches {
		writes, _ := b.writes() // They are valid.
		for i := range writes {
			keys = append(keys, writes[i].Key)
		}
	}
	slices.SortFunc(keys, Key.compare)
	return slices.Compact(keys)
}
