package summary

import (
	"iter"
	"slices"

	"peerstat/internal/base/wire"
)

// neverFoldsTag comes before the places of the metrics that never fold.
const neverFoldsTag = 4

func (s *Summary) appendNeverFolding(b []byte) []byte {
	var places []byte
	for i := range s.Metrics {
		if m := &s.Metrics[i]; m.neverFolds && m.Series != nil {
			places = wire.AppendInt(places, i)
		}
	}
	if places == nil {
		return b
	}
	return wire.AppendBytes(append(b, neverFoldsTag), places)
}

func (s *Summary) readNeverFolding(r *wire.Reader) {
	for places := wire.NewReader(r.Bytes(r.Len())); places.Len() > 0 && r.Err() == nil; {
		if at := places.Int(len(s.Metrics)); at < len(s.Metrics) && places.Err() == nil {
			s.Metrics[at].neverFolds = true
		} else {
			r.Fail("no such metric")
		}
	}
}

// Series yields the metric and the labels of each reading in a prepared batch.
func (b *Batch) Series() iter.Seq2[Key, Labels] {
	return func(yield func(Key, Labels) bool) {
		for i := range b.prepared {
			w := &b.prepared[i]
			if labels, _ := w.series(b); w.effect == adds && !yield(w.Key, labels) {
				return
			}
		}
	}
}

// Without returns a copy of a prepared batch in which the readings of some series only make their metrics incomplete.
func (b *Batch) Without(refused func(Key, Labels) bool) *Batch {
	rest := *b
	rest.prepared, rest.counted = slices.Clone(b.prepared), nil
	for i := range rest.prepared {
		w := &rest.prepared[i]
		if labels, _ := w.series(b); w.effect == adds && refused(w.Key, labels) {
			*w = write{Key: w.Key, effect: flags}
		}
	}
	return &rest
}
