package link

import "time"

// A starved node leaves seconds between its tries, so a message that leaves near its end would have one or two. A Timely
// one is tried more often then. Its link's budget still pays for each datagram. See journal/the-last-revision.md.

// isPressed reports whether a Timely message has under half an epoch left.
func (e *Endpoint) isPressed(t *Transfer) bool { return t.timely && t.until-e.now.Mono < e.epoch/2 }

// fitGap shortens the gap before a pressed message's next try.
func (e *Endpoint) fitGap(t *Transfer, gap time.Duration) time.Duration {
	if !e.isPressed(t) {
		return gap
	}
	return min(gap, max((t.until-e.now.Mono)/tellTries, tellGap))
}

// retryWithAck has a peer's pressed messages tried in the datagram that acknowledges it. That is free, however little the link has left.
func (e *Endpoint) retryWithAck(to Peer) {
	for _, t := range e.transfers {
		if e.isPressed(t) && t.to == to && !t.resting && !t.Flowing() && e.now.Mono > t.started+tellGap {
			t.next = e.now.Mono
		}
	}
}
