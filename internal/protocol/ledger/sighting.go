package ledger

import (
	"encoding/binary"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

// sighting is the most nodes that a total has shown in a region since its last fall, and the last epoch in which one did.
// It dates the count's rises: a fall from before it, which an old disk may bring at any time, says nothing of those nodes.
type sighting struct {
	epoch int64
	nodes int
}

func sightingOf(epoch int64, seen total.Region) sighting {
	// Idle nodes may be about to replace the counted ones, unless those are new too.
	return sighting{epoch, max(seen.Counted, seen.Idle+seen.Starting)}
}

// needs returns the count that a sighting proves, which includes the nodes that had left by then.
func (r *row) needs(s sighting) int {
	left, _ := r.gone(s.epoch)
	return min(s.nodes+left, summary.MaxNodes)
}

// sight takes a sighting for a row, unless it is from before the last fall or proves less than the row's own.
func (l *Ledger) sight(r *row, s sighting) {
	if s.nodes == 0 || l.closeOf(s.epoch) <= r.date {
		return
	}
	if more := r.needs(s) - r.needs(r.seen); more > 0 || more == 0 && s.epoch > r.seen.epoch {
		r.seen = s
	}
}

// bearOut keeps a row's count up to its sighting, or drops a sighting that a fall has overtaken.
func (l *Ledger) bearOut(r *row) {
	if l.closeOf(r.seen.epoch) <= r.date {
		r.seen = sighting{}
	}
	r.nodes = max(r.nodes, r.needs(r.seen))
}

func (l *Ledger) appendSightings(b []byte) []byte {
	b = wire.AppendInt(b, len(l.rows))
	var epoch int64
	for i := range l.rows {
		r := &l.rows[i]
		b = wire.AppendInt(binary.AppendVarint(binary.BigEndian.AppendUint32(b, r.id), r.seen.epoch-epoch), r.seen.nodes)
		epoch = r.seen.epoch
	}
	return b
}

func (l *Ledger) readSightings(r *wire.Reader, wall time.Duration) {
	rows := l.byID()
	var epoch int64
	for range r.Int(ident.MaxRegions) {
		of := rows[r.Uint32()]
		epoch += r.Varint()
		s := sighting{epoch, r.Int(summary.MaxNodes)}
		if of != nil && r.Err() == nil && epoch >= 0 && epoch <= l.epochs.At(wall) {
			l.sight(of, s)
		}
	}
	l.changed()
}

func (l *Ledger) byID() map[uint32]*row {
	rows := make(map[uint32]*row, len(l.rows))
	for i := range l.rows {
		rows[l.rows[i].id] = &l.rows[i]
	}
	return rows
}
