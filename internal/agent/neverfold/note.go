package neverfold

import (
	"encoding/binary"
	"slices"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
)

// A note has the samples, which only peers that stay up would bring back. For each full metric it then has
// the series that the node knows of, so that its next process takes no new ones while it reads the history.

const noteFormat, hashSize = 1, 8

// Note returns what the node's next process should Recall, or nil if that has not changed since the last call.
func (g *Guard) Note(now time.Duration) []byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.advance(now); g.all == g.saved && !g.hasListed {
		return nil
	}
	g.saved, g.hasListed = g.all, false
	note := wire.AppendBytes([]byte{noteFormat}, string(g.all))
	for key, m := range g.metrics {
		if m.overflow != nil && m.listed != nil {
			note = wire.AppendInt(wire.AppendBytes(append(note, byte(key.Kind)), key.Name), hashSize*len(m.listed))
			for _, hash := range m.listed {
				note = binary.BigEndian.AppendUint64(note, hash)
			}
		}
	}
	return note
}

// Recall takes an earlier process's note, of any age, in a fleet of so many nodes. It ignores what it cannot read.
func (g *Guard) Recall(now time.Duration, note []byte, nodes int) {
	r := wire.NewReader(note)
	if r.Byte() != noteFormat {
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
