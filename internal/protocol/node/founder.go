package node

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
)

// meetingLasts is how long a network of one waits for a first peer that has fallen silent.
const meetingLasts = 2 * time.Second

// stepFounder lets a node that was a network by itself be so again, if its first peers go before they have confirmed
// its clock and its floors. Nobody else could confirm them, so it would never answer. It returns when it next has work.
func (n *Node) stepFounder() time.Duration {
	alone := n.contacts.Alone()
	n.founder = alone || (n.founder || n.contacts.IsLast) && !n.trusted()
	if !n.founder || alone || n.contacts.HasSeeds() && !n.contacts.IsLast || n.time.Doubted() {
		return clock.Never
	}
	if at := n.link.HeardAt() + min(meetingLasts, n.cfg.Epoch/2); n.now.Mono < at {
		return at
	}
	for _, c := range slices.Concat(n.contacts.Home(), n.contacts.Far()) {
		n.contacts.Remove(c.ID.Prefix(ident.LeafDepth))
	}
	return clock.Never
}
