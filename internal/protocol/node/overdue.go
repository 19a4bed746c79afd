package node

import (
	"bytes"
	"slices"
	"time"

	"peerstat/internal/protocol/link"
)

const (
	// overdueAfter is more than the slowest link that is owed a place takes.
	overdueAfter = time.Second
	// A check is tried for checkFor. If it passes, messages that old are taken from the peer for checkLasts.
	checkFor, checkLasts = 5 * time.Second, 30 * time.Second
	// At most maxChecks peers are checked at once, and maxHeld bytes wait for each. Their senders retry the rest.
	maxChecks, maxHeld = 256, 16 << 10
)

// check tells a slow path, or a pause of this process, from a sender whose clock is behind, as after a
// pause of its whole machine. Such a sender would put readings into an epoch that is over. It drops
// this node's datagrams as being from the future, so its overdue messages wait for it to acknowledge one.
type check struct {
	peer     link.Peer
	transfer *link.Transfer
	age      time.Duration
	until    time.Duration
	held     []heldMessage
	size     int
	passed   bool
}

type heldMessage struct {
	from link.Sender
	kind link.Kind
	body []byte
}

// holdIfOverdue reports whether a message must wait for a check of its sender's clock.
func (n *Node) holdIfOverdue(from link.Sender, kind link.Kind, body []byte) bool {
	age := n.now.Wall - from.Sent
	// On a starved host every message is old, and a check of each would add to the load.
	if age <= overdueAfter+2*n.link.Stretch() {
		return false
	}
	at := slices.IndexFunc(n.checks, func(c *check) bool {
		return c.peer == from.Peer && (!c.transfer.Acked() || age <= c.age+clockLimit)
	})
	switch {
	case at >= 0 && n.checks[at].transfer.Acked():
		return false
	case at < 0 && len(n.checks) >= maxChecks:
		n.checks = slices.Delete(n.checks, 0, 1)
		fallthrough
	case at < 0:
		until := n.now.Mono + checkFor
		at, n.checks = len(n.checks), append(n.checks, &check{
			peer: from.Peer, age: age, until: until, transfer: n.link.Deliver(from.Peer, link.KindCheck, nil, link.Steady, until),
		})
	}
	if c := n.checks[at]; c.size+len(body) <= maxHeld {
		c.held, c.size = append(c.held, heldMessage{from, kind, bytes.Clone(body)}), c.size+len(body)+1
	}
	return true
}

// stepChecks passes on the messages whose senders have passed.
func (n *Node) stepChecks() {
	n.checks = slices.DeleteFunc(n.checks, func(c *check) bool {
		if !c.passed && c.transfer.Acked() {
			for _, m := range c.held {
				_ = n.dispatch(m.from, m.kind, m.body) // It was not acknowledged, so if it is refused it comes again.
			}
			c.held, c.passed, c.until = nil, true, n.now.Mono+checkLasts
		}
		return n.now.Mono >= c.until
	})
}
