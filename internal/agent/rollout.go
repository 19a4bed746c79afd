package agent

import "peerstat/internal/base/clock"

// HasHeardStranger reports whether the node has lately heard an agent with its key and another epoch length or datagram format.
func (a *Agent) HasHeardStranger() (heard bool) {
	a.drive(func(now clock.Time) { _, heard = a.node.Stranger(now) })
	return heard
}
