package member

import (
	"peerstat/internal/protocol/link"
)

// Pick returns one of the live contacts at random.
func (t *Table) Pick(among []Contact) (link.Peer, bool) {
	live := Live(among)
	if live == 0 {
		return link.Peer{}, false
	}
	skip := t.rand.IntN(live)
	for i := range among {
		if !among[i].Down {
			skip--
			if skip < 0 {
				return among[i].Peer, true
			}
		}
	}
	return link.Peer{}, false
}

// PickFar returns a live contact in another region at random. It seldom picks a region that is a tiny
// share of the fleet, whose few nodes would otherwise get as much traffic as all of a large one's.
func (t *Table) PickFar() (p link.Peer, ok bool) {
	for range 8 {
		p, ok = t.Pick(t.far)
		if !ok {
			break
		}
		if nodes, fleet := t.Size(p.ID.Region); t.rand.IntN(fleet+1) <= max(nodes, 1)*tinyShare && !t.wide || t.wide && !t.spares(p.ID.Region) {
			break
		}
	}
	return p, ok
}

// Representative returns a contact, live or not, from a region drawn in proportion to its size.
func (t *Table) Representative() (chosen link.Peer, ok bool) {
	sum := 0
	consider := func(region []Contact) {
		known, _ := t.Size(region[0].ID.Region)
		nodes := max(len(region), known)
		sum += nodes
		if t.rand.IntN(sum) < nodes {
			chosen, ok = region[t.rand.IntN(len(region))].Peer, true
		}
	}
	if len(t.home) > 0 {
		consider(t.home)
	}
	for start, end := 0, 0; start < len(t.far); start = end {
		_, end = t.group(t.far, start, t.far[start].ID)
		if !t.spares(t.far[start].ID.Region) {
			consider(t.far[start:end])
		}
	}
	return chosen, ok && !t.IsJoining()
}

// HasLost reports whether any contact has been found silent since the process began.
func (t *Table) HasLost() bool { return t.lost != 0 }

// Any returns a live contact at random, from the node's own region if it has one.
func (t *Table) Any() (link.Peer, bool) {
	if p, ok := t.Pick(t.home); ok {
		return p, true
	}
	return t.PickFar()
}

// Relay picks a third node through which to reach a silent one. As a rule that is one in
// the node's own region for a peer there, and in another region otherwise. Unusual swaps the two.
func (t *Table) Relay(to link.Peer, unusual bool) (link.Peer, bool) {
	if unusual && to.ID.Region == t.self.Region && t.now.Mono > t.heardHome+strandedAfter {
		t.strandedUntil = t.now.Mono + 2*strandedAfter
	}
	near := (to.ID.Region == t.self.Region) != unusual
	if len(t.home) < Neighbours/2 && t.rand.IntN(2) == 0 {
		near = false // too few at home to rely on
	}
	for try := range 8 {
		p, ok := t.Pick(t.home)
		if near == (try >= 4) {
			p, ok = t.PickFar()
		}
		if ok && p.Addr != to.Addr {
			return p, true
		}
	}
	return link.Peer{}, false
}
