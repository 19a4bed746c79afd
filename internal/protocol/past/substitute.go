package past

import (
	"errors"
	"maps"
	"time"

	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/settle"
)

// A node may end an epoch on a series shard's total that nobody has kept, because the other nodes ended on another.
// A window then takes the total that the live rows have, and states whom that counts. A read of that one epoch still fails.

// substitute is another total of a series shard and epoch, and until when it is fetched without a search for the node's own.
type substitute struct {
	recall.Cover
	until time.Duration
}

// noteSubstitute remembers the fullest total among some live rows that could take the place of one that they lack.
func (p *Reader) noteSubstitute(lacked settle.Key, rows []settle.Row) {
	var best recall.Cover
	for _, row := range rows {
		key := row.Key
		if key.ID = lacked.ID; key == lacked && row.ID.Node != 0 && int(row.Weight) > best.Counted {
			best = recall.Cover{Counted: int(row.Weight), Fingerprint: row.ID.Node}
		}
	}
	maps.DeleteFunc(p.substitutes, func(_ settle.Key, s substitute) bool { return s.until <= p.Now.Mono })
	if best.Counted > 0 {
		p.substitutes[lacked] = substitute{best, p.Now.Mono + 2*readFor}
	}
}

// fetchOrSubstitute fetches a series shard of an epoch that has ended, for a window. If it turns to a substitute, it changes the want to match.
func (r *read) fetchOrSubstitute(w *want, done func([][]byte, error)) {
	p := r.reader
	substituted := func() bool {
		s, found := p.substitutes[p.liveKey(w.Query)]
		if !found || s.until <= p.Now.Mono {
			return false
		}
		w.setCover(s.Cover)
		w.substituted = true
		p.fetchFinal(w.Query, done)
		return true
	}
	if substituted() {
		return
	}
	p.fetchFinal(w.Query, func(layers [][]byte, err error) {
		if !errors.Is(err, recall.ErrNotHeld) || !r.fetching() || !substituted() {
			done(layers, err)
		}
	})
}
