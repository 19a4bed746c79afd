package link

import (
	"cmp"
	"time"
)

// A sender that lowers its rate when it meets a queue leaves a narrow link half idle, since the queue is mostly others' and the low rate outlasts it.
// That does no harm to messages that can wait. But First messages need a narrow link kept full,
// so on such a link fixed windows replace the rates, and acknowledgements set the pace.
const (
	// A link is narrow for restAfter once a First message has met a queue of narrowQueue.
	narrowQueue = 2 * queueLimit
	// There each message has a turn's symbols in flight, the oldest message first, up to narrowFlight bytes in all.
	// A First message whose round trips are long goes on up to farFlight, which then still fills 2 Mbit/s.
	narrowFlight, farFlight = 16 << 10, 64 << 10
)

// Narrow reports whether a First message has lately met a queue, at this end or the other.
func (e *Endpoint) Narrow() bool { return e.now.Mono < e.pacer.narrowUntil }

// sampleWidth goes by how far one message's round trips grow, since a path that is merely slow delays all alike.
func (e *Endpoint) sampleWidth(f *flow, roundTrip time.Duration) {
	if roundTrip > f.least+narrowQueue {
		e.pacer.narrowUntil, e.pacer.throttle = e.now.Mono+restAfter, throttle{}
	}
}

// fixedWindow is window on a narrow link.
func (e *Endpoint) fixedWindow(t *Transfer) int {
	if e.pacer.flying >= e.flightFor(cmp.Or(e.pacer.next, t)) {
		return 0
	}
	return turn + e.passed(t.split)
}

// flightFor returns the bytes that may be in flight in all while a message is next in line.
func (e *Endpoint) flightFor(t *Transfer) int {
	abroad := t.to.ID.Region != e.self.ID.Region
	ackedLate := t.kind == KindTotal && len(e.assemblies) > 0 // behind the next epoch's offers
	if t.first && (abroad || ackedLate) {
		return farFlight
	}
	return narrowFlight
}

// passed returns how many flights do not count against a window. On a narrow link settling takes
// long, so those that were sent no later than one that has arrived do not.
func (e *Endpoint) passed(s *split) (symbols int) {
	for e.Narrow() && symbols < len(s.flights) && s.flights[symbols].at <= s.echoAt+time.Millisecond {
		symbols++
	}
	return symbols
}

// mayBeQueued reports whether a message that has had all its tries may only be waiting in a narrow link's queue.
func (e *Endpoint) mayBeQueued(t *Transfer) bool {
	return t.first && e.now.Mono < t.channel.askedAt+2*longestRoundTrip
}

// Rows give way to the readers that come up to rowsYieldFor after them. A busy replica always has some readers, and their reads cost most while the rows are behind.
const rowsYieldFor = 5 * time.Second

// precedence is higher for the paced transfers that go first. A layer has a deadline, which a record of the past has not until its replica stops.
func (e *Endpoint) precedence(t *Transfer) int {
	switch {
	case t.kind == KindHandOver && e.Strained():
		return 4
	case t.first, t.kind.Settles() && e.isHandOver(t):
		return 3
	case t.kind == KindRows && e.pacer.readersSince > t.started+rowsYieldFor && !e.rateLimiter.stopping && !e.Narrow():
		return 1
	case t.kind == KindRows:
		return -1
	case t.pace != Bulk, e.isHandOver(t):
		return 2
	case t.kind == KindLayer:
		return 1
	}
	return 0
}
