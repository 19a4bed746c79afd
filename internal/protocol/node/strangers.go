package node

import (
	"net/netip"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
)

const (
	// strangerLasts is six times the gap at which an agent tries the contacts that it has lost.
	strangerLasts = 30 * time.Second
	// maxStrangers bounds those remembered. The one heard longest ago makes room.
	maxStrangers = 64
)

// stranger is an agent that has the network's key and that this node cannot work with, since it has another
// datagram format or epoch length. Nothing says how many nodes it stands for, so no answer beside it is whole.
type stranger struct {
	addr  link.Addr
	heard time.Duration
}

// HeardStranger reports a datagram that was sealed with the network's key, in another format.
func (n *Node) HeardStranger(now clock.Time, from netip.AddrPort) {
	n.noteStranger(link.AddrOf(from), now.Mono)
}

func (n *Node) noteStranger(addr link.Addr, now time.Duration) {
	others := slices.DeleteFunc(n.standing.strangers, func(s stranger) bool { return s.addr == addr })
	n.standing.strangers = append(others[max(len(others)+1-maxStrangers, 0):], stranger{addr, now})
}

// noteCaller takes the source of each datagram. A node that takes itself for a fleet of one has just learned better.
func (n *Node) noteCaller(from netip.AddrPort) {
	if n.contacts.Alone() {
		n.standing.caller = stranger{link.AddrOf(from), n.now.Mono}
	}
}

// strangers returns those heard lately whose addresses have not become working contacts since, the latest last.
func (n *Node) strangers() []stranger {
	n.standing.strangers = slices.DeleteFunc(n.standing.strangers, func(s stranger) bool {
		joined := func(c member.Contact) bool { return c.Addr == s.addr && !c.Down && c.Seen > s.heard }
		return n.now.Mono >= s.heard+strangerLasts || slices.ContainsFunc(n.contacts.Home(), joined) || slices.ContainsFunc(n.contacts.Far(), joined)
	})
	return n.standing.strangers
}

// Stranger returns the address of the last agent heard that has the network's key and cannot be worked with, if there is one.
func (n *Node) Stranger(now clock.Time) (netip.AddrPort, bool) {
	n.catchUp(now)
	if list := n.strangers(); len(list) > 0 {
		return list[len(list)-1].addr.AddrPort(), true
	}
	return netip.AddrPort{}, false
}
