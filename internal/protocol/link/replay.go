package link

import (
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// maxAge is the oldest time stamp accepted. It allows for slow links and short pauses.
	maxAge = 5 * time.Second
	// maxLead is the furthest that a time stamp may lie ahead. Two nodes whose clocks
	// differ by more than this and their delay cannot complete an exchange, so
	// neither can put a reading into the other's epochs.
	maxLead = 750 * time.Millisecond
	// maxRemembered bounds the datagrams remembered, in each of two generations.
	maxRemembered = 1 << 16
)

// guard tells a datagram that has come before from a new one.
type guard struct {
	seen recent[uint64, uint8]
	// young and old are the latest accepted time stamps in the generations of seen.
	young, old time.Duration
	// horizon is the latest time stamp that may have been accepted and is not remembered: by an earlier
	// process, or by this one. Age alone does not keep such datagrams out, since the wall clock may go back.
	horizon time.Duration
}

// justBefore returns the latest time stamp that a clock gave before it read wall.
func justBefore(wall time.Duration) time.Duration {
	return wall.Truncate(time.Millisecond) - time.Millisecond
}

// repeats reports whether a datagram has come before by this route, and whether by another, and remembers it.
func (e *Endpoint) repeats(datagram []byte, by route) (again, copied bool) {
	g, sum, bit := &e.guard, xxhash.Sum64(datagram), uint8(1)<<by
	routes, _ := g.seen.get(sum)
	if g.seen.turns(e.now.Mono, maxRemembered) {
		g.horizon, g.old, g.young = max(g.horizon, g.old), g.young, 0
	}
	g.seen.put(sum, routes|bit, e.now.Mono, maxAge+maxLead, maxRemembered)
	return routes&bit != 0, routes&^bit != 0
}

// acceptStamp reports whether a datagram's time stamp is recent enough for repeats to know it, and not too far ahead.
func (e *Endpoint) acceptStamp(h header) bool {
	g, sent := &e.guard, h.from.Sent
	mine := h.to == e.check(e.self.ID)
	switch age := e.now.Wall - sent; {
	case age > maxAge:
	case age < -maxLead:
		if mine && e.Early != nil {
			e.Early(h.from.ID)
		}
	case sent <= g.horizon:
		if mine && e.relives() {
			e.Hello(h.from.Addr, false)
		}
	default:
		g.young = max(g.young, sent)
		return true
	}
	return false
}

// relives reports whether the wall clock has gone back behind the horizon, so that only a handshake gets through.
func (e *Endpoint) relives() bool { return e.now.Wall <= e.guard.horizon }

// followPeer moves the horizon back if a Welcome, which cannot be a replay, shows that peers read the earlier time too.
func (e *Endpoint) followPeer(ahead, roundTrip time.Duration) {
	if g := &e.guard; e.relives() && ahead.Abs() <= maxLead+roundTrip/2 {
		g.horizon, g.old, g.young = justBefore(e.now.Wall-roundTrip+min(ahead, 0)), 0, 0
	}
}
