package alert

import (
	"math/rand/v2"
	"slices"

	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

const (
	// handicap is added to the ticket of a node that cannot deliver, which puts it behind all that may be able to.
	handicap = 1 << 31
	// A node whose rules would read its answers from inside a cut has one of the last cutTickets below that.
	cutTickets = 1 << 24
	// A ticket is in the second answer after it is entered. One that would have won three in a row is being left out.
	leftOutAfter = 3
	// About so many nodes of a fleet send all the same if totals have no room for their lots.
	volunteers = 64
)

// entry is a node's part in a lot.
type entry struct {
	number     uint32
	handicap   bool
	wasCut     bool
	overlooked int
	// drewBest is set if the last draw went by its best ticket.
	drewBest bool
}

func newEntry() entry { return entry{number: rand.Uint32N(handicap)} }

func (e *entry) ticket() uint32 {
	switch {
	case e.handicap:
		return e.number + handicap
	case e.wasCut:
		return e.cutTicket()
	}
	return e.number
}

func (e *entry) cutTicket() uint32 { return handicap - cutTickets + e.number/(handicap/cutTickets) }

// draw returns the node's place among the senders of a total's side, or summary.Winners if it is none of them.
// It is called once for each answer. Crowded says that the total had no room for the lot.
func (e *entry) draw(id uint64, t *total.Total) (place int, crowded bool) {
	lot, listed := t.Lots.Find(id)
	ticket := e.ticket()
	// Its place holds until a change between these two has reached the total.
	if at := slices.IndexFunc(lot.Tickets, func(t uint32) bool { return t == e.number || t == e.cutTicket() }); at >= 0 && !e.handicap {
		ticket = lot.Tickets[at]
	}
	place, won := slices.BinarySearch(lot.Tickets, ticket)
	e.drewBest = ticket == e.number
	if won || place == summary.Winners {
		e.overlooked = 0
		return place, false
	}
	// A node that hears totals and is not counted in them may be the only one that has the rules.
	e.overlooked++
	crowded = !listed && len(t.Lots.All()) == summary.MaxLots
	if e.overlooked < leftOutAfter || crowded && uint64(e.number)*uint64(t.Counted) >= volunteers*handicap {
		place = summary.Winners
	}
	return place, crowded && e.overlooked >= leftOutAfter
}
