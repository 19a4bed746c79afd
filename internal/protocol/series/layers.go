package series

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/engine"
)

// taker waits for a shard's layers as they are encoded.
type taker struct {
	epoch int64
	lane  engine.Lane
	names []string
	until time.Duration
	done  func(engine.Outline, [][]byte)
}

// Outline returns a shard's best total, which counts nobody if none has come.
func (s *Store) Outline(epoch int64, lane engine.Lane) engine.Outline {
	if st := s.epoch(epoch).shard(lane); st != nil {
		return st.outline
	}
	return engine.Outline{}
}

// Layers returns the encoded layers of a shard's best total, or nil unless all are here.
// They have at least the named metrics, or all if there are no names.
func (s *Store) Layers(epoch int64, lane engine.Lane, names []string, effort Effort) (layers [][]byte) {
	st, m := s.epoch(epoch).shard(lane), everything
	if !st.outlined() {
		return nil
	}
	if len(names) > 0 {
		m = 0
		for _, name := range names {
			m |= bucketOf(name)
		}
	}
	for _, digest := range st.outline.Layers {
		if p := st.layer(digest).piece(m); p != nil {
			layers = append(layers, p.encoded)
		} else if effort != Peek {
			s.fetch(st.layer(digest), m, shared, effort)
		}
	}
	if len(layers) < len(st.outline.Layers) {
		return nil
	}
	return layers
}

// Await fetches Layers, and calls done once from Step: with the total that they add up to, or with none if that takes too long.
func (s *Store) Await(epoch int64, lane engine.Lane, names []string, until time.Duration, done func(engine.Outline, [][]byte)) {
	s.takers = append(s.takers, &taker{epoch, lane, names, until, done})
}

func (s *Store) stepTakers() time.Duration {
	next := clock.Never
	for i := 0; i < len(s.takers); {
		t := s.takers[i]
		if layers := s.Layers(t.epoch, t.lane, t.names, Hurry); layers != nil || t.until <= s.now() {
			s.takers = slices.Delete(s.takers, i, i+1)
			t.done(s.Outline(t.epoch, t.lane), layers)
		} else {
			i, next = i+1, min(next, t.until)
		}
	}
	return next
}
