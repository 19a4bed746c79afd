package summary

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"peerstat/internal/base/wire"
)

// Ceilings on Lots.
const (
	// MaxLots is how many lots a summary keeps: those with the lowest ids.
	MaxLots = 8
	// Winners is how many tickets a lot keeps: the lowest.
	Winners = 3
	// MaxNote is the most bytes in a lot's note.
	MaxNote = 2048

	maxLotsSize = MaxLots * (MaxNote + 64)
)

// lotsTag comes before encoded Lots.
const lotsTag = 2

// A Lot picks a few of the nodes that offer to do one task. Each puts a ticket into its headline, so a total
// names the winners among the nodes that it counts, and brings a note from one of them to all.
type Lot struct {
	ID uint64
	// Tickets rise.
	Tickets []uint32
	// Of two notes, a merge keeps the one of the higher Rank. With a Rank of 0 there is no note.
	Rank uint64
	Note string
}

// Lots is an encoded list of lots, by rising id. A merge does not depend on the order of its parts.
type Lots string

// Pack returns the list that has only this lot.
func (l Lot) Pack() Lots {
	b := wire.AppendInt(binary.BigEndian.AppendUint64(nil, l.ID), len(l.Tickets))
	for _, ticket := range l.Tickets {
		b = binary.BigEndian.AppendUint32(b, ticket)
	}
	return Lots(wire.AppendBytes(binary.AppendUvarint(b, l.Rank), l.Note))
}

// All returns the lots, up to any that is malformed.
func (ls Lots) All() (all []Lot) {
	for r := wire.NewReader([]byte(ls)); r.Len() > 0 && len(all) < MaxLots; {
		l := Lot{ID: r.Uint64(), Tickets: make([]uint32, r.Int(Winners))}
		for i := range l.Tickets {
			l.Tickets[i] = r.Uint32()
		}
		if l.Rank, l.Note = r.Uvarint(), string(r.Bytes(MaxNote)); r.Err() != nil {
			break
		}
		all = append(all, l)
	}
	return all
}

// Find returns one lot, if the list has it.
func (ls Lots) Find(id uint64) (Lot, bool) {
	for _, l := range ls.All() {
		if l.ID == id {
			return l, true
		}
	}
	return Lot{ID: id}, false
}

// Plus merges two lists.
func (ls Lots) Plus(other Lots) (sum Lots) {
	if ls == "" || other == "" {
		return ls + other
	}
	all := append(ls.All(), other.All()...)
	slices.SortFunc(all, func(a, b Lot) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(b.Rank, a.Rank), strings.Compare(b.Note, a.Note))
	})
	for kept := 0; kept < MaxLots && len(all) > 0; kept++ {
		l := all[0]
		for all = all[1:]; len(all) > 0 && all[0].ID == l.ID; all = all[1:] {
			l.Tickets = append(l.Tickets, all[0].Tickets...)
		}
		slices.Sort(l.Tickets)
		l.Tickets = slices.Compact(l.Tickets)
		l.Tickets = l.Tickets[:min(len(l.Tickets), Winners)]
		sum += l.Pack()
	}
	return sum
}
