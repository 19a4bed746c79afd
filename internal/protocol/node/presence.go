package node

import (
	"cmp"

	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
)

// A clean stop tells the fleet that the node will write no more, and its windows then turn final without it. So the next process
// confirms no write until that word is taken back. It is once the process hears a node that windows wait for: either that one
// reaches the rest, or it is cut off too and keeps them open. After a stop of the whole fleet there may be no such node,
// so a total that has nearly all the expected nodes does as well.

// presence says whether the fleet's windows wait for a node. The numbers are saved.
type presence uint8

const (
	awaited presence = iota
	// A newcomer has given no word, so it takes writes. But to hear it says nothing of the rest.
	newcomer
	signedOff
)

const signedOffMessage = "this node told the fleet that it had stopped, and has reached no node that kept running, so windows would be final without its writes: " +
	"mend the link to the other nodes, or if they are gone for good, run 'peerstat forget'"

func (n *Node) setPresence(p presence) { n.standing.presence, n.link.Unawaited = p, p != awaited }

func (n *Node) isSignedOff() bool { return n.standing.presence == signedOff }

func (n *Node) signOnWith(from link.Sender) {
	if !from.Unawaited && from.ID != n.self.ID {
		n.setPresence(awaited)
	}
}

func (n *Node) signOnIn(t *total.Total) {
	known := max(t.Expected, n.members.Fleet()) // Nodes that only --expect speaks of have had no word from this one.
	if total.NearlyAll(t.Counted+t.Idle, min(cmp.Or(n.cfg.Expect, known), known)) {
		n.setPresence(awaited)
	}
}

// nextPresence returns that of a process which starts on the state as it is now. A stop that ends with no peer running leaves nobody to rely on it.
func (n *Node) nextPresence() presence {
	// One that has no counted epoch hands nothing over, so no peer tells it that it stays.
	wasBrief := n.calendar.open < n.calendar.first && n.contacts.Len() > 0 && n.standing.presence == awaited && n.members.Fleet() > 1
	if n.exit.Stopping() && (n.exit.PeerStays() || wasBrief) {
		return signedOff
	}
	return n.standing.presence
}
