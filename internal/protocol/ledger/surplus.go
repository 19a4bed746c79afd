package ledger

import (
	"encoding/binary"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

// A fleet that keeps replacing crashed nodes under new names keeps all their places, and would lose the majority that ages them out.
// So the places that a majority keeps beyond 3/2 of its nodes are a surplus: they are expected, but it need not outnumber them.

func (l *Ledger) surplus() (nodes int) {
	for i := range l.rows {
		nodes += l.rows[i].surplus
	}
	return nodes
}

// room returns how many more places a majority of so many nodes can keep before they are a surplus.
func (l *Ledger) room(epoch int64, up int) int {
	return up*3/2 + l.Stopped(epoch) + l.surplus() - l.sum
}

// boundSurplus takes a majority's regions. No node that is back is in the surplus.
func (l *Ledger) boundSurplus(epoch int64, regions []total.Region) {
	for i := range l.rows {
		r := &l.rows[i]
		if at, found := slices.BinarySearchFunc(regions, total.Region{Name: r.name}, total.Region.Compare); found {
			r.surplus = min(r.surplus, max(r.unexplained(epoch, regions[at]), 0))
		}
	}
}

func (l *Ledger) appendSurplus(b []byte) []byte {
	rows := slices.DeleteFunc(slices.Clone(l.rows), func(r row) bool { return r.surplus == 0 })
	b = wire.AppendInt(b, len(rows))
	for _, r := range rows {
		b = wire.AppendInt(wire.AppendInt(binary.BigEndian.AppendUint32(b, r.id), r.nodes), min(r.surplus, r.nodes))
	}
	return b
}

// readSurplus takes each surplus that is of the count which the ledger has.
func (l *Ledger) readSurplus(r *wire.Reader) {
	for range r.Int(ident.MaxRegions) {
		id, nodes := r.Uint32(), r.Int(summary.MaxNodes)
		surplus := r.Int(nodes)
		if at := slices.IndexFunc(l.rows, func(o row) bool { return o.id == id && o.nodes == nodes }); at >= 0 && r.Err() == nil {
			l.rows[at].surplus = max(l.rows[at].surplus, surplus)
		}
	}
}
