package node

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// listedFor is how long a peer that is neither tied nor a contact stays in Peers.
const listedFor = time.Minute

// KeepTraces makes the node keep what Trace and Peers tell. It changes nothing that the node does.
func (n *Node) KeepTraces() {
	n.link.KeepRecords()
	if tracer, ok := n.engine.(engine.Tracer); ok {
		tracer.KeepTraces()
	}
}

// Trace returns the node's part in a recent epoch, if it had one.
func (n *Node) Trace(now clock.Time, epoch int64) (engine.Trace, bool) {
	n.catchUp(now)
	if tracer, ok := n.engine.(engine.Tracer); ok {
		return tracer.Trace(epoch)
	}
	return engine.Trace{}, false
}

// Uncounted says why the node takes no part in the open epoch, or returns "".
func (n *Node) Uncounted(now clock.Time) string {
	n.catchUp(now)
	return n.uncounted()
}

// RegionNames returns the names of the regions that the node expects, by id.
func (n *Node) RegionNames() map[uint32]string {
	names := map[uint32]string{n.self.ID.Region: n.cfg.Region}
	for _, region := range n.members.Sizes() {
		names[region.ID] = region.Name
	}
	return names
}

// Peer is all that a node knows of another.
type Peer struct {
	link.Record
	Role engine.Role
	// Contact is set if it is in the table, and Down if that has it as not up.
	Contact, Down bool
}

// Peers returns the parents and children, the contacts, and whoever else has lately been heard or tried.
func (n *Node) Peers(now clock.Time) []Peer {
	n.catchUp(now)
	var peers []Peer
	index := map[link.Peer]int{}
	entry := func(p link.Peer) *Peer {
		if _, listed := index[p]; !listed {
			index[p], peers = len(peers), append(peers, Peer{Record: link.Record{Peer: p}})
		}
		return &peers[index[p]]
	}
	if tracer, ok := n.engine.(engine.Tracer); ok {
		for _, tie := range tracer.Ties() {
			entry(tie.Peer).Role = tie.Role
		}
	}
	for _, c := range slices.Concat(n.contacts.Home(), n.contacts.Far()) {
		p := entry(c.Peer)
		p.Contact, p.Down = true, c.Down
	}
	for _, r := range n.link.Records() {
		_, listed := index[r.Peer]
		if listed || now.Mono < max(r.HeardAt, r.RelayedAt, r.TriedAt)+listedFor {
			entry(r.Peer).Record = r
		}
	}
	return peers
}
