package stop

import (
	"slices"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

// When nearly all of a large fleet stops, many nodes know none of those that stay. One that has found such a peer
// refers the others to it. Those that it cannot reach may be cut off until it has gone, so it has that peer call them.
const (
	// Peers that stay are scarce if scarceShare others are stopping or have stopped for each.
	scarceShare = 10
	// maxUnheard peers fit in one datagram, and a node calls at most maxSought at a time.
	maxUnheard, maxSought = 32, 256
)

// sought is a peer that is called for a node that has stopped.
type sought struct {
	link.Peer
	call  *link.Transfer
	until time.Duration
	// found is set once it has answered, and the engine has been told.
	found bool
}

// sortCandidates returns the candidates that stay and those that are stopping too, and whether there are some of the first, but few.
func (h *handOver) sortCandidates() (stayingPeers, stopping []*candidate, scarce bool) {
	for _, to := range h.candidates {
		if to.closed {
			stopping = append(stopping, to)
		} else if to.stays {
			stayingPeers = append(stayingPeers, to)
		}
	}
	return stayingPeers, stopping, len(stayingPeers) > 0 && len(stopping)+len(h.gone) >= scarceShare*len(stayingPeers)
}

// referToStayingPeer tells the peers that are stopping too of one that stays, if those are scarce, or few and found late.
// By then the others' tries are rare, and the loss of one could end their wait.
func (m *Machine) referToStayingPeer() {
	stayingPeers, stopping, scarce := m.handOver.sortCandidates()
	isLate := m.exit.silent && len(stayingPeers) > 0 && len(stopping) >= fewShare*len(stayingPeers) && !m.link.Strained()
	if !scarce && !isLate {
		return
	}
	for i, to := range stopping {
		if !to.referred {
			to.referred = true
			m.link.Send(to.Peer, link.KindHandOver, stayingPeers[i%len(stayingPeers)].Append(handOverNote(refers)))
		}
	}
}

// nameUnheard tells the peers that stay of the candidates that may be running and have said nothing, and of each other.
func (m *Machine) nameUnheard() {
	stayingPeers, _, scarce := m.handOver.sortCandidates()
	unheard := slices.DeleteFunc(slices.Clone(m.handOver.candidates), func(to *candidate) bool {
		wanted := to.sought || scarce && to.missed
		return to.heardAt != 0 || !wanted
	})
	if len(stayingPeers) > 1 && (scarce || len(unheard) > 0) {
		unheard = append(unheard, stayingPeers...) // They may not know each other, and would each make a total.
	}
	for some := range slices.Chunk(unheard, maxUnheard) {
		note := wire.AppendInt(handOverNote(namesUnheard), len(some))
		for _, to := range some {
			note = to.Append(note)
		}
		for _, to := range stayingPeers[:min(len(stayingPeers), targets)] {
			m.exit.goodbyes = append(m.exit.goodbyes, m.link.Deliver(to.Peer, link.KindHandOver, note, link.Eager, m.goodbyesEnd()))
		}
	}
}

// seekUnheard calls the peers that such a note names. One that is stopping offers its readings to whoever it hears.
func (m *Machine) seekUnheard(r *wire.Reader) error {
	h, unheard := &m.handOver, make([]link.Peer, r.Int(maxUnheard))
	for i := range unheard {
		unheard[i] = link.ReadPeer(r)
	}
	if r.Err() != nil || m.exit.stopping {
		return r.Err()
	}
	h.sought = slices.DeleteFunc(h.sought, func(s sought) bool { return s.until <= m.now.Mono })
	until := min(m.now.MonoAt(m.lastReturnAt(m.host.Own.Open())), m.now.Mono+Limit)
	for _, p := range unheard {
		called := slices.ContainsFunc(h.sought, func(s sought) bool { return s.Peer == p })
		if !called && len(h.sought) < maxSought && p.ID != m.self && !h.hasAdopted(p.ID) {
			m.link.Favour(p, until)
			h.sought = append(h.sought, sought{Peer: p, call: m.link.Deliver(p, link.KindCheck, nil, link.Slow, until), until: until})
		}
	}
	return nil
}

// HintFound tells the engine of the peers that have answered a call. They may find
// no place among the contacts, which are still full of nodes that have stopped. It comes before the engine's step.
func (m *Machine) HintFound() {
	for i := range m.handOver.sought {
		if s := &m.handOver.sought[i]; !s.found && s.call.Acked() && m.host.Engine != nil {
			s.found = true
			m.host.Engine.Hint(s.Peer)
		}
	}
}

// inheritSought makes candidates of the peers that a node still calls when it stops too, so that it names them in its turn.
func (m *Machine) inheritSought() {
	h := &m.handOver
	for _, s := range h.sought {
		if s.call.Acked() || s.until <= m.now.Mono || h.hasAdopted(s.ID) {
			continue
		}
		s.call.Cancel()
		if h.byPeer[s.Peer] == nil {
			h.add(&candidate{Peer: s.Peer})
		}
		h.byPeer[s.Peer].sought = true
	}
}
