package sketch

import "slices"

const (
	// streamGuard is the guard that a stream starts with: a rank error of 0.04%.
	streamGuard guard = 1.0 / 24
	// streamEntries is the length past which a stream loosens its guard.
	streamEntries = 8192
)

// Stream takes any number of one node's readings and keeps a few thousand
// thresholds, several times finer than Prune does. Unlike a Sketch it changes in
// place, so a steady flow allocates nothing. The zero value is empty.
type Stream struct{ entries []entry }

// Add takes the observations, which it sorts in place.
func (s *Stream) Add(obs []Observation) {
	more := borrow(len(obs))
	defer scratch.Put(more)
	s.take(appendExact(*more, obs))
}

// AddStream takes the readings of other, and leaves it unchanged.
func (s *Stream) AddStream(other *Stream) { s.take(other.entries) }

// AddSketch takes the readings of a sketch.
func (s *Stream) AddSketch(other Sketch) { s.take(other.entries) }

// Len returns the number of thresholds.
func (s *Stream) Len() int { return len(s.entries) }

// Sketch returns the sketch of the readings so far.
func (s *Stream) Sketch() Sketch { return Sketch{slices.Clone(s.entries)} }

func (s *Stream) take(more []entry) {
	if len(more) == 0 {
		return
	}
	work := borrow(len(s.entries) + len(more))
	defer scratch.Put(work)
	entries := mergeTwo(*work, s.entries, more)
	for g := streamGuard; len(entries) > streamEntries/4; g *= 2 {
		entries = squeeze(entries, min(g, guardFor(1)))
		if len(entries) <= streamEntries || g >= guardFor(1) {
			break
		}
	}
	s.entries = append(s.entries[:0], entries...)
}

// squeeze drops, in place, every threshold that the guard lets it.
func squeeze(es []entry, g guard) []entry {
	n, last := count(es), len(es)-1
	kept := es[:1]
	for i := 1; i < last; i++ {
		if !g.allows(kept[len(kept)-1].l, es[i+1].u, n) {
			kept = append(kept, es[i])
		}
	}
	return append(kept, es[last])
}
