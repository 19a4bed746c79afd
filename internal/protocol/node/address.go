package node

import (
	"fmt"
	"net/netip"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/link"
)

// ProblemMTU says that large datagrams vanish on some path.
const ProblemMTU = "mtu"

// Move changes the address at which peers reach the node.
func (n *Node) Move(now clock.Time, to netip.AddrPort) {
	n.link.Move(link.AddrOf(to))
	n.run(now)
}

// SetLocal gives the addresses at which the node's socket takes datagrams, best first. They tell which address
// families it can send to, and with Config.Chooses its address is the best of them at which peers reach it.
func (n *Node) SetLocal(now clock.Time, addrs []netip.AddrPort) {
	own := make([]link.Addr, len(addrs))
	for i, a := range addrs {
		own[i] = link.AddrOf(a)
	}
	n.advance(now)
	n.link.SetLocal(own)
	n.step()
}

// Addr returns the node's present address, which is a guest's if peers cannot reach it unasked.
func (n *Node) Addr() link.Addr { return n.link.Self().Addr }

// stepAddress passes on what the link has found out about the network.
func (n *Node) stepAddress() {
	n.self = n.link.Self()
	n.host.Self, n.recall.Self = n.self, n.self
	size, peer, limited := n.link.Limit()
	if !limited {
		n.withdraw(ProblemMTU)
	} else if n.problem(ProblemMTU) < 0 {
		n.report(ProblemMTU, fmt.Sprintf("large datagrams vanish between this node and %v, as where a tunnel has a small MTU. Those of %d bytes arrive, "+
			"so longer ones now go in pieces. That costs a few more bytes and no figures: to end it, let that path carry packets of 1,280 bytes", peer.Addr, size))
	}
}
