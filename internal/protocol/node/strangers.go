package node

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
)

const (
	// strangerLasts is six times the gap at which an agent tries the contacts that it has lost.
	strangerLasts = 30 * time.Second
	// maxStrangers bounds those remembered. The one heard longest ago makes room.
	maxStrangers = 64
	// slowestSave is how long after the time in a state its file may be made. That time is of the last step, and a resting node takes one every 8 s.
	slowestSave = 15 * time.Second
)

// DoubtNewcomers begins the Doubt of an answer that lacks many nodes which the fleet has heard, and does not expect yet.
const DoubtNewcomers = "the fleet has heard from new nodes that are not counted yet"

// stranger is an agent that has the network's key and another release's datagram format.
// Nothing says how many nodes it stands for, so no answer beside it is whole.
type stranger struct {
	addr  link.Addr
	heard time.Duration
}

// HeardStranger reports a datagram that was sealed with the network's key, in another format.
func (n *Node) HeardStranger(now clock.Time, from netip.AddrPort) {
	addr := link.AddrOf(from)
	others := slices.DeleteFunc(n.standing.strangers, func(s stranger) bool { return s.addr == addr })
	n.standing.strangers = append(others[max(len(others)+1-maxStrangers, 0):], stranger{addr, now.Mono})
	n.answers.reviewed, n.next = 0, min(n.next, now.Mono)
}

// noteCaller is given each datagram. If the node takes itself for a fleet of one, any datagram but a replay shows that it is not.
// A datagram counts if its time stamp is fresh or, since either clock may be wrong, later than any before.
func (n *Node) noteCaller(d Datagram) {
	if !n.contacts.Alone() {
		return
	}
	s := &n.standing
	sent, fresh := link.SentAt(d.Payload, n.now.Wall)
	if fresh || s.calledAt != 0 && sent > s.calledAt {
		s.caller, n.answers.reviewed = stranger{addr: link.AddrOf(d.From), heard: n.now.Mono}, 0
	}
	s.calledAt = max(s.calledAt, sent)
}

// strangers returns those heard lately whose addresses have not become working contacts since, the latest last.
func (n *Node) strangers() []stranger {
	n.standing.strangers = slices.DeleteFunc(n.standing.strangers, func(s stranger) bool {
		joined := func(c member.Contact) bool { return c.Addr == s.addr && !c.Down && c.Seen > s.heard }
		return n.now.Mono >= s.heard+strangerLasts || slices.ContainsFunc(n.contacts.Home(), joined) || slices.ContainsFunc(n.contacts.Far(), joined)
	})
	return n.standing.strangers
}

// Stranger returns the address of the last agent heard that has the network's key and another format, if there is one.
func (n *Node) Stranger(now clock.Time) (netip.AddrPort, bool) {
	n.catchUp(now)
	if list := n.strangers(); len(list) > 0 {
		return list[len(list)-1].addr.AddrPort(), true
	}
	return netip.AddrPort{}, false
}

// isCopy reports whether saved state lay in a file that was made well after it. It was then put back
// from a backup, and says nothing of the nodes that have joined since.
func isCopy(saved []byte, born time.Duration) bool {
	return born > time.Duration(wire.NewReader(saved[1:]).Varint())*time.Second+slowestSave
}

// recallsMore reports whether the saved state listed twice the nodes that are expected, and the fleet knows of none that have gone.
func (n *Node) recallsMore(expected int) bool {
	return n.members.Recalled.Nodes > 0 && !total.Majority(expected, n.members.Recalled.Nodes) && !n.members.HasFallen()
}

// knowsTooFew reports whether a starved newcomer had over twice as many contacts when a total's epoch opened as it expects nodes.
// Its floors are then from before the fleet's first total, and it may hear nobody for epochs.
func (n *Node) knowsTooFew(t *total.Total) bool {
	f := n.calendar.flight(t.Epoch)
	return n.link.Newcomer && n.link.Strained() && f != nil &&
		f.contacts > 2*max(t.Expected, t.Counted+t.Idle, n.members.Fleet()) && !n.members.HasFallen()
}

// lacksNewcomers reports whether the fleet has heard from over a tenth more nodes than a total counts, some of which it may not expect.
// A total of a fleet's first epoch counts no node, and goes by those that sit out.
func (n *Node) lacksNewcomers(t *total.Total) bool {
	strays := n.members.Strays(t)
	return strays > 0 && 10*(t.Counted+t.Idle+strays) > 11*cmp.Or(t.Counted, t.Idle)
}

// doubt says what sign there is of nodes that a total does not expect, or returns "".
func (n *Node) doubt(t *total.Total) string {
	switch caller := n.standing.caller; {
	case t.HearsStrangers() || len(n.strangers()) > 0:
		return "agents of another release are heard, and cannot be counted: finish the upgrade or the rollback"
	case caller != stranger{} && n.now.Mono < caller.heard+strangerLasts && n.contacts.Alone():
		return fmt.Sprintf("this node has no peer, but the agent at %v calls it: give it --join", caller.addr)
	case n.lacksNewcomers(t) && total.NearlyAll(t.Counted, t.Expected): // On the small side of a cut, any two that it once heard are a tenth.
		return fmt.Sprintf(DoubtNewcomers+", up to %d: "+
			"if that lasts, look at 'peerstat status' on them, and at their hosts' load", n.members.Strays(t))
	case n.members.Copied():
		return "these nodes know the fleet only from saved state that was put back from a copy, and it may have grown since: " +
			"if there are no others, run 'peerstat forget --seeds'"
	case n.recallsMore(t.Expected):
		return fmt.Sprintf("this node's saved state lists %d nodes, and the others do not answer: if they are gone, run 'peerstat forget --seeds'",
			n.members.Recalled.Nodes)
	}
	return ""
}
