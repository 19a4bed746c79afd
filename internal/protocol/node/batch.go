package node

import (
	"net/netip"

	"peerstat/internal/base/clock"
)

// MaxBatch is the most datagrams to give to ReceiveAll. It bounds how long the first waits for its reply.
const MaxBatch = 64

// Datagram is a plaintext datagram and its source.
type Datagram struct {
	From    netip.AddrPort
	Payload []byte
}

// ReceiveAll is Receive for datagrams that were waiting together. The node reacts once, to all of them,
// so it does less work for each, shares datagrams between its replies, and retries nothing whose acknowledgement is among them.
func (n *Node) ReceiveAll(now clock.Time, datagrams []Datagram) {
	n.advance(now)
	for _, d := range datagrams {
		n.noteCaller(d)
		n.link.Receive(d.From, d.Payload)
	}
	n.step()
}
