package node

import (
	"encoding/binary"
	"slices"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

// arrival is the care that a process takes if it joins during an epoch that it counts in. Another of its name may have handed
// that epoch over and gone meanwhile. Only the peers nearest to the name would know, so it confirms nothing until it has heard them.
type arrival struct {
	joined bool
	// waryUntil bounds the wait, since those peers may be down.
	waryUntil time.Duration
	asked     []link.Peer
}

// unheardAdopters returns the peers that a process must yet hear before it confirms a write.
func (n *Node) unheardAdopters() []link.Peer {
	if n.now.Mono >= n.clones.arrival.waryUntil || n.claims() {
		return nil
	}
	return slices.DeleteFunc(n.nearestContacts(), func(p link.Peer) bool { return n.contacts.HasHeard(p.ID) })
}

// nearestContacts returns the peers that any process of this name turns to first.
func (n *Node) nearestContacts() []link.Peer {
	live := n.liveContacts()
	return live[:min(len(live), adopters)]
}

// stepArrival asks them for contacts. Each reply comes with any warning, and may name peers that are nearer still.
func (n *Node) stepArrival() {
	a := &n.clones.arrival
	if !a.joined && n.trusted() {
		a.joined = true
		if n.counts(n.calendar.open) {
			a.waryUntil = n.now.Mono + 2*n.callGap()
		}
	}
	for _, p := range n.unheardAdopters() {
		if !slices.Contains(a.asked, p) {
			a.asked = append(a.asked, p)
			n.contacts.Swap(p)
		}
	}
}

// warnOfLeaf tells a process that another of its name has handed this node an epoch that it may yet put itself into.
// The warning has the receiver's own address, so an earlier release ignores it.
func (n *Node) warnOfLeaf(to link.Sender) {
	for _, l := range n.handOver.leaves {
		if l.epoch >= n.calendar.open-1 && l.node.First() == to.ID && l.toldBoot != to.Boot && to.ID != n.self.ID && n.mayStillCount(l) {
			l.toldBoot = to.Boot
			body := wire.AppendBool(binary.AppendVarint(to.Addr.Append(nil), l.epoch), l.precious)
			n.link.Deliver(to.Peer, link.KindClone, body, link.Steady, n.now.MonoAt(n.epochs.Close(l.epoch)))
		}
	}
}
