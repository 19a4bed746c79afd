package series

import (
	"cmp"
	"slices"

	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// Held returns those of a shard's layers that the node has whole.
func (s *Store) Held(epoch int64, lane engine.Lane) (layers [][]byte) {
	if st := s.epoch(epoch).shard(lane); st != nil {
		for _, l := range st.layers {
			if p := l.piece(everything); p != nil {
				layers = append(layers, p.encoded)
			}
		}
	}
	return layers
}

// Readers returns the peers that the node has served whole layers of a shard, those with the most bytes first. Bytes that are on their way count half.
func (s *Store) Readers(epoch int64, lane engine.Lane) (peers []link.Peer) {
	st, bytes := s.epoch(epoch).shard(lane), map[link.Peer]int{}
	if st == nil {
		return nil
	}
	var parts []*layer
	for _, l := range st.layers {
		if s.current(l) {
			parts = append(append(parts, l), l.chunks...)
		}
	}
	for _, l := range slices.DeleteFunc(parts, func(l *layer) bool { return l.sharing == nil }) {
		for _, r := range l.readers {
			if !r.served || r.mask != everything {
				continue
			}
			if bytes[r.Peer] == 0 {
				peers = append(peers, r.Peer)
			}
			size := l.cost(everything)
			if slices.ContainsFunc(s.clients, func(c *client) bool { return c.layer == l && c.reader == r.Peer }) {
				size /= 2
			}
			bytes[r.Peer] += size
		}
	}
	slices.SortStableFunc(peers, func(a, b link.Peer) int { return cmp.Compare(bytes[b], bytes[a]) })
	return peers
}
