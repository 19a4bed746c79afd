package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

// Stops reach the ledger through a majority's total. If most of a fleet stops in an epoch that gets none, no later one can be
// a majority's either. So the nodes that took their summaries pool the names, until those make up the majority that was lacking.
const (
	// maxUnseen bounds the names. They are kept only in a fleet of which they can be half.
	maxUnseen = 512
	// A name is kept for unseenEpochs. For the first pooledEpochs of those, its holder sends it to one contact an epoch.
	unseenEpochs, pooledEpochs = 30, 8
)

// stopper is a node that stopped cleanly in an epoch for which no majority's total is known.
type stopper struct {
	id    ident.ID
	epoch int64
}

// NoteUnseenStop takes such a node.
func (l *Ledger) NoteUnseenStop(id ident.ID, epoch int64) {
	if l.sum > 2*maxUnseen || epoch > l.closed || epoch <= l.closed-unseenEpochs {
		return
	}
	at, found := slices.BinarySearchFunc(l.unseen, id, func(s stopper, id ident.ID) int {
		return cmp.Or(cmp.Compare(s.id.Region, id.Region), cmp.Compare(s.id.Node, id.Node))
	})
	if found {
		l.unseen[at].epoch = max(l.unseen[at].epoch, epoch)
	} else if len(l.unseen) < maxUnseen {
		l.unseen = slices.Insert(l.unseen, at, stopper{id, epoch})
	}
}

// pooling reports whether any name is new enough to be sent unasked.
func (l *Ledger) pooling() bool {
	return slices.ContainsFunc(l.unseen, func(s stopper) bool { return s.epoch > l.closed-pooledEpochs })
}

// countUnseen takes an epoch's final total, and enters the stops if they and its nodes are most of the fleet.
func (l *Ledger) countUnseen(t *total.Total) {
	if len(l.unseen) == 0 {
		l.entered = false
		return
	}
	rows := l.byID()
	l.unseen = slices.DeleteFunc(l.unseen, func(s stopper) bool {
		r := rows[s.id.Region]
		return r == nil || l.closeOf(s.epoch) <= r.date || s.epoch <= l.closed-unseenEpochs
	})
	if l.IsMajority(t) && !l.entered {
		// A majority that does not know of a stop misses the start that cancels it.
		l.unseen = nil
		return
	}
	known := 0
	for _, r := range t.Regions() {
		known += r.Counted - r.Starting // which may be among the names
	}
	type when struct {
		region uint32
		epoch  int64
	}
	stops := map[when]change{}
	for _, s := range l.unseen {
		if at := (when{s.id.Region, s.epoch}); s.epoch < t.Epoch {
			stops[at] = change{epoch: s.epoch, stopped: stops[at].stopped + 1, stoppers: stops[at].stoppers | summary.FilterOf(s.id)}
			known++
		}
	}
	if l.Unsure || !total.Majority(known, l.sum-l.surplus()) {
		return
	}
	for _, s := range l.unseen {
		if c, ok := stops[when{s.id.Region, s.epoch}]; ok {
			rows[s.id.Region].note(c)
		}
	}
	l.entered = true
	l.changed()
}

func (l *Ledger) appendUnseen(b []byte) []byte {
	b = wire.AppendInt(b, len(l.unseen))
	var epoch int64
	for _, s := range l.unseen {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, s.id.Region), s.id.Node)
		b, epoch = binary.AppendVarint(b, s.epoch-epoch), s.epoch
	}
	return b
}

// readUnseen takes in what appendUnseen wrote, and reports whether the writer has some names and lacks others.
func (l *Ledger) readUnseen(r *wire.Reader) (lacks bool) {
	names := r.Int(maxUnseen)
	var epoch int64
	for range names {
		id := ident.ID{Region: r.Uint32(), Node: r.Uint64()}
		if epoch += r.Varint(); r.Err() == nil {
			l.NoteUnseenStop(id, epoch)
		}
	}
	return names > 0 && len(l.unseen) > names
}
