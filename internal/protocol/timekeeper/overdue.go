package timekeeper

import (
	"bytes"
	"slices"
	"time"

	"peerstat/internal/base/clock"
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

// Gate tells a slow path, or a pause of this process, from a sender whose clock is behind, as after a
// pause of its whole machine. Such a sender would put readings into an epoch that is over. It drops
// this node's datagrams as being from the future, so its overdue messages wait for it to acknowledge one.
type Gate struct {
	link   *link.Endpoint
	now    *clock.Time
	checks []*check
}

// NewGate returns a gate that reads the time from now.
func NewGate(l *link.Endpoint, now *clock.Time) *Gate { return &Gate{link: l, now: now} }

// check is that of one peer.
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

// Hold reports whether a message must wait for a check of its sender's clock.
func (g *Gate) Hold(from link.Sender, kind link.Kind, body []byte) bool {
	age := g.now.Wall - from.Sent
	// On a starved host every message is old, and a check of each would add to the load.
	if age <= overdueAfter+2*g.link.Stretch() {
		return false
	}
	at := slices.IndexFunc(g.checks, func(c *check) bool {
		return c.peer == from.Peer && (!c.transfer.Acked() || age <= c.age+Limit)
	})
	switch {
	case at >= 0 && g.checks[at].transfer.Acked():
		return false
	case at < 0 && len(g.checks) >= maxChecks:
		g.checks = slices.Delete(g.checks, 0, 1)
		fallthrough
	case at < 0:
		until := g.now.Mono + checkFor
		at, g.checks = len(g.checks), append(g.checks, &check{
			peer: from.Peer, age: age, until: until, transfer: g.link.Deliver(from.Peer, link.KindCheck, nil, link.Steady, until),
		})
	}
	if c := g.checks[at]; c.size+len(body) <= maxHeld {
		c.held, c.size = append(c.held, heldMessage{from, kind, bytes.Clone(body)}), c.size+len(body)+1
	}
	return true
}

// Release passes on the messages whose senders have passed.
func (g *Gate) Release(handle func(from link.Sender, kind link.Kind, body []byte) error) {
	g.checks = slices.DeleteFunc(g.checks, func(c *check) bool {
		if !c.passed && c.transfer.Acked() {
			for _, m := range c.held {
				_ = handle(m.from, m.kind, m.body) // It was not acknowledged, so if it is refused it comes again.
			}
			c.held, c.passed, c.until = nil, true, g.now.Mono+checkLasts
		}
		return g.now.Mono >= c.until
	})
}
