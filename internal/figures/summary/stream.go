package summary

import (
	"cmp"

	"peerstat/internal/figures/histogram"
	"peerstat/internal/figures/sketch"
)

// maxPending is how many observations a stream gathers before it sorts them.
const maxPending = 1024

// stream takes any number of observations in bounded memory.
type stream struct {
	pending []Observation // in neither ranks nor sum yet
	ranks   sketch.Stream
	sum     adder

	buckets    *histogram.Histogram // in place of pending and ranks
	sumUnknown bool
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

// absorb adds all that other has taken, and leaves it unchanged.
func (s *stream) absorb(other *stream) {
	s.ranks.AddStream(&other.ranks)
	s.sum.add(&other.sum.sum)
	if other.buckets != nil {
		s.sumUnknown = s.sumUnknown || other.sumUnknown
		s.buckets = new(histogram.Merge(*cmp.Or(s.buckets, new(histogram.Histogram)), *other.buckets).Prune())
	}
	for _, o := range other.pending {
		s.observe(o)
	}
}

// spread returns a copy of all that the stream has taken.
func (s *stream) spread() *spread {
	s.flush()
	frozen := &spread{ranks: s.ranks.Sketch(), buckets: s.buckets, sum: s.sum.result()}
	if s.sumUnknown {
		frozen.sum = unknownSum
	}
	return frozen
}
