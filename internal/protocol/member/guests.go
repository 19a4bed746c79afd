package member

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
)

const (
	// maxGuests bounds the guests that a node remembers having heard, in each of two generations.
	maxGuests = 4096
	// A guest calls its host every callGap, which keeps the way through its NAT open and shows a new port.
	// While it expects answers by that way, it calls every busyGap. Two clones that missed four calls would both confirm writes.
	callGap, busyGap = 10 * time.Second, time.Second
	// A site that borrows has one seat for each seatSize of its nodes, or up to twice as many.
	seatSize = 8
)

// guests are the unreachable nodes that have been heard. They are no contacts, but their
// processes are followed in the same way, so that each learns of a clone or a predecessor.
type guests struct{ young, old map[ident.ID]*Contact }

func (g *guests) get(id ident.ID) *Contact {
	if c := g.young[id]; c != nil {
		return c
	}
	return g.old[id]
}

func (g *guests) forget(id ident.ID) {
	delete(g.young, id)
	delete(g.old, id)
}

// heardGuest records that a guest is up now. It may have been a contact until then.
func (t *Table) heardGuest(p link.Peer) {
	g, heard := &t.guests, Contact{Peer: p, Seen: t.now.Mono}
	if known := t.contact(p.ID); known != nil {
		heard.processes, heard.greetedAt = known.processes, known.greetedAt
	}
	if g.get(p.ID) == nil || t.isContact(p.ID) {
		t.Remove(p.ID.Prefix(ident.LeafDepth))
	}
	if g.young == nil || len(g.young) >= maxGuests {
		g.young, g.old = map[ident.ID]*Contact{}, g.young
	}
	g.young[p.ID], t.hasGuests = &heard, true
}

func (t *Table) isContact(id ident.ID) bool {
	_, _, found := t.find(id)
	return found
}

// contact returns what is known of a contact or a guest, or nil.
func (t *Table) contact(id ident.ID) *Contact {
	if list, at, found := t.find(id); found {
		return &(*list)[at]
	}
	return t.guests.get(id)
}

// Guests returns those that have lately called this node, in order of id. One that has just moved is among its last host's too.
func (t *Table) Guests() (peers []link.Peer) {
	ids := slices.AppendSeq(slices.Collect(maps.Keys(t.guests.young)), maps.Keys(t.guests.old))
	slices.SortFunc(ids, ident.ID.Compare)
	for _, id := range slices.Compact(ids) {
		if c := t.guests.get(id); c.greetedAt > max(t.now.Mono-3*callGap, 0) {
			peers = append(peers, c.Peer)
		}
	}
	return peers
}

// HasGuests reports whether any node of the fleet is known to have been a guest.
func (t *Table) HasGuests() bool { return t.hasGuests }

// Seat returns the point whose nearest nodes are the host and the parents of this one, if it is a guest. That is its own id,
// or else a point in its site's lender. It shares that with a few of the site's nodes, so that their parts are added up at once.
func (t *Table) Seat() ident.ID {
	lender := t.Lender(t.self.Region)
	if lender == t.self.Region {
		return t.self
	}
	seats := 0
	if t.Size != nil {
		nodes, _ := t.Size(t.self.Region)
		seats = nodes / (2 * seatSize)
	}
	return ident.ID{Region: lender, Node: ident.Mix(uint64(t.self.Region), t.self.Node>>(64-bits.Len(uint(seats))), 0)}
}

// lodging is a guest's tie to its host.
type lodging struct {
	// host is the last to have answered a call. call is on its way to called.
	host, called     link.Peer
	call             *link.Transfer
	calledAt, callAt time.Duration
}

// stepLodging keeps a guest with the contact that is nearest to its seat, and returns when it next has work.
func (j *Joiner) stepLodging() time.Duration {
	l, self := &j.lodging, j.link.Self().Addr
	if self.Reachable() {
		return clock.Never
	}
	switch {
	case l.call.Acked():
		l.host, l.call = l.called, nil
		j.link.Move(self.At(l.host.Addr))
	case l.call != nil && (l.call.Overdue() || j.now.Mono >= l.callAt):
		l.call.Cancel()
		l.call, l.callAt = nil, j.now.Mono
		j.Silent(l.called)
	}
	if c := j.contact(l.host.ID); l.call == nil && (c == nil || c.Down || j.link.ExpectedAt() > l.calledAt) {
		l.callAt = min(l.callAt, l.calledAt+busyGap)
	}
	if j.now.Mono < l.callAt {
		return l.callAt
	}
	l.calledAt, l.callAt = j.now.Mono, j.now.Mono+callGap
	seat := j.Seat()
	if nearest := j.Nearest(seat.Prefix(ident.RegionDepth), seat.Node, 1); len(nearest) > 0 {
		l.called = nearest[0].Peer
		l.call = j.link.Deliver(l.called, link.KindGreet, []byte{greetHolds | greetReply}, link.Steady, l.callAt)
	}
	return l.callAt
}
