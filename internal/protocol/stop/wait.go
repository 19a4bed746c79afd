package stop

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
	"peerstat/internal/protocol/settle"
)

// A stop goes on past its ordinary time for one reason: the node has data that no peer which stays is known to have, and some peer may
// yet take it. So it must tell peers that are out of reach, which are worth waiting for, from peers that have stopped.
const (
	// A node that has found no target after shareAfter tells the peers that are stopping too who has gone.
	shareAfter = 600 * time.Millisecond
	// A peer that is taking data, or has yet to join, may be silent for lull.
	lull = 3 * time.Second
	// maxGone ids fit in one datagram.
	maxGone = 80
	// Contacts that are missed are few if fewShare times as many have stopped. Those abroad are a larger share than that.
	fewShare = 3
)

// takeRoll finds the nodes that are known to have stopped, and the candidates that may be running.
func (m *Machine) takeRoll() {
	h, gone := &m.handOver, map[ident.ID]bool{m.self: true}
	note := func(id ident.ID) {
		if !gone[id] {
			gone[id], h.gone = true, append(h.gone, id)
		}
	}
	for _, l := range slices.Backward(h.leaves) {
		note(l.node.First())
	}
	for _, c := range slices.Concat(m.host.Contacts.Home(), m.host.Contacts.Far()) {
		if c.SaidGoodbye() {
			note(c.ID)
		}
	}
	for _, c := range m.lastCompany() {
		if to := h.byPeer[c.Peer]; to != nil {
			to.company, to.missed = true, !gone[c.ID]
		}
	}
}

// lastCompany returns the contacts that may have been running when a majority's total last counted this node, or since.
// A crash may go unnoticed for long, so if they are more than that total had, the stale ones are left out.
func (m *Machine) lastCompany() []member.Contact {
	fleet, at := m.host.Fleet.LastMajority()
	company := slices.DeleteFunc(slices.Concat(m.host.Contacts.Home(), m.host.Contacts.Far()), func(c member.Contact) bool { return c.Down && c.Seen <= at })
	slices.SortStableFunc(company, func(a, b member.Contact) int { return cmp.Compare(b.Seen, a.Seen) })
	for len(company) >= max(fleet, 1) && company[len(company)-1].Seen < at-m.host.Epochs.Length {
		company = company[:len(company)-1]
	}
	return company
}

// shareGone tells the peers that are stopping too who has gone, while none is known to stay. It returns when it next has work.
func (m *Machine) shareGone() time.Duration {
	h := &m.handOver
	if len(h.gone) == 0 || h.hasStayingPeer() {
		return clock.Never
	}
	if at := m.exit.began + shareAfter; m.now.Mono < at {
		return at
	}
	for _, to := range h.candidates {
		if to.closed && !to.informed {
			to.informed = true
			m.link.Deliver(to.Peer, link.KindHandOver, goneNote(h.gone), link.Steady, m.now.Mono+hopeLasts)
		}
	}
	return clock.Never
}

func goneNote(gone []ident.ID) []byte {
	gone = gone[:min(len(gone), maxGone)]
	note := wire.AppendInt(handOverNote(namesGone), len(gone))
	for _, id := range gone {
		note = id.Append(note)
	}
	return note
}

// readGone takes a stopping peer's word that others have stopped.
func (h *handOver) readGone(r *wire.Reader) error {
	gone := make([]ident.ID, r.Int(maxGone))
	for i := range gone {
		gone[i] = ident.ReadID(r)
	}
	if r.Err() != nil {
		return r.Err()
	}
	for _, to := range h.candidates {
		to.missed = to.missed && !slices.Contains(gone, to.ID)
	}
	return nil
}

// lastReturnAt returns the wall time until which a peer that was out of reach is waited for. One that is back within half an epoch of the close is owed a place.
func (m *Machine) lastReturnAt(epoch int64) time.Duration {
	return m.host.Epochs.Close(epoch) + m.host.Epochs.Length*6/10
}

// unseen returns how many nodes may be running beside the company: those that had fallen silent earlier, and those behind NAT.
func (m *Machine) unseen() int { return m.host.Fleet.Absent() + m.hidden() }

// hidden estimates how many other nodes are behind NAT. In a small fleet those are all the running nodes that are not candidates.
// In a large one it cannot tell, and returns zero.
func (m *Machine) hidden() int {
	expected := m.host.Fleet.Expected()
	if fleet, _ := m.host.Fleet.LastMajority(); fleet > 0 && expected <= member.SmallFleet {
		return max(max(fleet, expected-m.host.Fleet.Absent())-1-len(m.handOver.candidates), 0)
	}
	return 0
}

// seesFleetStop reports whether the silent candidates have more likely crashed than been cut off: most of the fleet is stopping with this node,
// or the silent are few beside those that have stopped. A restart is then to be expected. It is false for a node that leaves for good.
func (m *Machine) seesFleetStop() bool {
	others := max(m.host.Fleet.Expected()-1, 1) // The absent count in proportion to the share of the fleet that this node knows.
	stopping, stopped, missed := 1, 0, (m.unseen()*min(len(m.handOver.candidates), others)+others-1)/others
	for _, to := range m.handOver.candidates {
		if to.closed {
			stopping++
		}
		switch {
		case to.missed && !to.closed:
			missed++
		case to.company:
			stopped++
		}
	}
	few := stopped > 0 && fewShare*missed <= stopped
	return !m.exit.forGood && (few || total.Majority(stopping, max(m.host.Fleet.Expected(), len(m.handOver.candidates)+1)))
}

func (h *handOver) hasStayingPeer() bool {
	return slices.ContainsFunc(h.candidates, func(to *candidate) bool { return to.stays && !to.closed })
}

func (h *handOver) othersStop() bool {
	return slices.ContainsFunc(h.candidates, func(to *candidate) bool { return to.closed })
}

// hasUntakenReadings reports whether the node's own rows, or summaries that an answer can still count, have readings that no peer has taken.
func (m *Machine) hasUntakenReadings() bool {
	return m.host.Rows.Untaken() > 0 || slices.ContainsFunc(m.unplaced(), func(l *leaf) bool { return l.precious && !m.expired(l) })
}

// isLastToGo reports whether every other node of the fleet has said that it is stopping too.
func (m *Machine) isLastToGo() bool {
	candidates := m.handOver.candidates
	return m.host.Fleet.Expected() <= len(candidates)+1 && !slices.ContainsFunc(candidates, func(to *candidate) bool { return !to.closed })
}

// takesItsDataAlong reports whether what no peer takes is lost for certain, and there are peers. Even one that has said goodbye may be back in time.
func (m *Machine) takesItsDataAlong() bool {
	return !m.host.Own.Lasts() && (len(m.handOver.candidates) > 0 || m.host.Own.Joined() && m.host.Fleet.Expected() > 1)
}

// silenceAllowed returns how long a candidate is awaited after it was last heard. One that has joined and answers no knock has most likely exited.
func (to *candidate) silenceAllowed(hasReadings bool) time.Duration {
	if to.joined && !to.stays && !hasReadings {
		return hopeLasts
	}
	return lull
}

// awaitedUntil returns how long the data that no peer has is worth waiting for, or zero.
func (m *Machine) awaitedUntil() time.Duration {
	x, h, hasReadings := &m.exit, &m.handOver, m.hasUntakenReadings()
	if !hasReadings && x.rows > settle.LastCopies {
		return 0
	}
	if m.takesItsDataAlong() || x.forGood && h.hasStayingPeer() {
		return x.limit()
	}
	until, anyMissed := max(m.hopeEnds(m.link.ResumedAt()), m.host.Rows.AwaitedUntil()), false
	if x.rows == settle.Passed { // Their target is running, although settlement's datagrams mark no candidate as heard.
		until = max(until, x.rowsPassedAt+lull)
	}
	for _, to := range h.candidates {
		if to.closed {
			continue
		}
		if to.stays || to.heardAt >= x.began+shareAfter { // One that was heard only as the stop began may have been on its way out.
			until = max(until, to.heardAt+to.silenceAllowed(hasReadings)+2*m.link.Stretch())
		}
		anyMissed = anyMissed || to.missed
	}
	switch fleetStops := m.seesFleetStop(); {
	case !anyMissed && (fleetStops || m.unseen() == 0), !hasReadings && (fleetStops || len(h.gone) == 0 && !h.othersStop()): // Other disks have those rows too.
		return until
	case fleetStops:
		return max(until, x.began+m.host.Epochs.Length/2)
	case m.hidden() > 0: // They are reached only once another node has restarted, which shorter epochs do not hasten.
		return x.limit()
	}
	return max(until, x.began+2*m.host.Epochs.Length, m.now.MonoAt(engine.LastTotalAt(m.host.Epochs, x.last)))
}
