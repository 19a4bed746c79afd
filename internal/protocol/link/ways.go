package link

import (
	"slices"
	"time"
)

// A datagram goes to its peer's address, unless the peer is a guest or has an address of a family that this node
// lacks. It then goes back the way that the peer was last heard directly. Failing that it is carried: by the guest's
// host, or by a node that has both families. The reply comes directly if it can, and so opens a way.
const (
	// wayLasts is less than the 30 s for which most NATs keep an idle mapping.
	wayLasts = 25 * time.Second
	// maxWays bounds the ways that are remembered, in each of two generations.
	maxWays = 1 << 14
)

type ways struct {
	known recent[Addr, way]
	// gateway is the last node that has passed something on from the other family, or is of it and was heard directly.
	gateway Addr
	// expectedAt is when the node last sent something whose answer may come through its host.
	expectedAt time.Duration
	// lacks4 and lacks6 are set if the node has no address of that family.
	lacks4, lacks6 bool
}

// way is what a peer's last datagram has shown.
type way struct {
	// source is where the last direct one came from, at heardAt.
	source  Addr
	heardAt time.Duration
	// limit is the longest payload that the peer wants, or zero.
	limit int
}

func (w *ways) setFamilies(own []Addr) {
	w.lacks4 = len(own) > 0 && !slices.ContainsFunc(own, func(a Addr) bool { return !a.is6() })
	w.lacks6 = len(own) > 0 && !slices.ContainsFunc(own, Addr.is6)
}

// lacks reports whether the node cannot send to the family of an address.
func (w *ways) lacks(a Addr) bool {
	return (w.lacks6 && a.is6() || w.lacks4 && !a.is6()) && !a.AddrPort().Addr().IsLoopback()
}

// noteWay records how a datagram came. It must be meant for this node, and no replay.
func (e *Endpoint) noteWay(h header, source Addr) {
	w, from := &e.ways, h.from.Addr
	if w.lacks(from) && (from.Reachable() || h.route == fromRelay) {
		w.gateway = source
	}
	known, ok := w.known.get(from.process())
	if !ok && from.Reachable() && !w.lacks(from) && h.limit == 0 {
		return
	}
	if h.route == direct {
		known.source, known.heardAt = source, e.now.Mono
	}
	known.limit = h.limit
	w.known.put(from.process(), known, e.now.Mono, wayLasts, maxWays)
}

// wayTo returns the UDP address for a peer's datagrams, and whether that is another node's, which must carry them.
func (e *Endpoint) wayTo(peer Addr) (next Addr, carried bool) {
	w := &e.ways
	if peer.Reachable() && !w.lacks(peer) {
		return peer, false
	}
	known, _ := w.known.get(peer.process())
	switch fresh := e.now.Mono < known.heardAt+wayLasts; {
	case known.source != Addr{} && (fresh || peer.Host() == e.self.Addr):
		return known.source, false
	case !peer.Reachable():
		next, _ = e.wayTo(peer.Host())
		return next, true
	case w.gateway != Addr{}:
		return w.gateway, true
	}
	return peer, false
}

// noteSent takes a message for a peer. Another guest answers through this node's host, and so may whoever a request is passed on to.
func (e *Endpoint) noteSent(to Peer, kind Kind) {
	if !to.Reachable() || kind == KindWant || kind == KindAsk {
		e.ways.expectedAt = e.now.Mono
	}
}

// ExpectedAt returns when the node last sent something whose answer needs the way through its host, if it has one.
func (e *Endpoint) ExpectedAt() time.Duration { return e.ways.expectedAt }

// address returns where a datagram for a peer goes, and its header for that way.
func (e *Endpoint) address(peer Addr, h header) (Addr, header) {
	next, carried := e.wayTo(peer)
	if carried {
		h.route, h.hop, h.carried = toRelay, peer, true
	}
	return next, h
}
