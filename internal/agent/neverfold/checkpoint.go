package neverfold

import (
	"encoding/binary"
	"slices"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
)

// A checkpoint has the samples, which only peers that stay up would bring back. For each full metric it then has
// the series that the node knows of, so that its next process takes no new ones while it reads the history.

const checkpointFormat, hashSize = 1, 8

// Checkpoint returns what the node's next process should Recall, or nil if that has not changed since the last call.
func (g *Guard) Checkpoint(now time.Duration) []byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.advance(now); g.all == g.saved && !g.hasListed {
		return nil
	}
	g.saved, g.hasListed = g.all, false
	checkpoint := wire.AppendBytes([]byte{checkpointFormat}, string(g.all))
	for key, m := range g.metrics {
		if m.overflow != nil && m.listed != nil {
			checkpoint = wire.AppendInt(wire.AppendBytes(append(checkpoint, byte(key.Kind)), key.Name), hashSize*len(m.listed))
			for _, hash := range m.listed {
				checkpoint = binary.BigEndian.AppendUint64(checkpoint, hash)
			}
		}
	}
	return checkpoint
}

// Recall takes an earlier process's checkpoint, of any age, in a fleet of so many nodes. It ignores what it cannot read.
func (g *Guard) Recall(now time.Duration, checkpoint []byte, nodes int) {
	r := wire.NewReader(checkpoint)
	if r.Byte() != checkpointFormat {
		return
	}
	g.Hear(now, summary.Samples(r.Bytes(r.Len())), nodes)
	g.mu.Lock()
	defer g.mu.Unlock()
	for r.Len() > 0 && r.Err() == nil {
		key := summary.Key{Kind: summary.Kind(r.Byte()), Name: string(r.Bytes(r.Len()))}
		hashes := r.Bytes(r.Len())
		if r.Err() != nil || !slices.Contains(g.names, key.Name) || !g.all.Full(key) {
			continue
		}
		g.review(now, key)
		listed := make([]uint64, len(hashes)/hashSize)
		for i := range listed {
			listed[i] = binary.BigEndian.Uint64(hashes[i*hashSize:])
		}
		g.metrics[key].listed = listed
	}
}
