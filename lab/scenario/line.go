package scenario

import "time"

// queueBytes is what waits for a machine's link in each direction, at most: 20 ms at 100 Mbit/s, and 1 s at 2.
const queueBytes = 250_000

// Line is one direction of one machine's link. The zero value is idle.
type Line struct{ busyUntil time.Duration }

// Enter queues a datagram, and returns when the line starts to carry it and when it is through.
// It reports false if the queue is full. Bandwidth is Scenario.Bandwidth.
func (l *Line) Enter(at time.Duration, bytes int, bandwidth float64) (carried Span, ok bool) {
	if bandwidth == 0 {
		return Span{at, at}, true
	}
	perByte := 8 * float64(time.Second) / bandwidth
	from := max(at, l.busyUntil)
	if float64(from-at) > float64(queueBytes-bytes)*perByte {
		return Span{}, false
	}
	l.busyUntil = from + time.Duration(float64(bytes)*perByte)
	return Span{from, l.busyUntil}, true
}

// hostQueue is how many datagrams wait for a host's link in each direction, at most.
const hostQueue = 8192

// EnterHost is Enter for a link that a host's machines share, which carries any datagram in the same time. It has no limit while the fleet starts at a discount.
func (l *Line) EnterHost(at time.Duration, c *CPU) (through time.Duration, ok bool) {
	if c.isDiscounted(at) {
		return at, true
	}
	each := time.Second / time.Duration(c.HostRate)
	from := max(at, l.busyUntil)
	if from-at > hostQueue*each {
		return 0, false
	}
	l.busyUntil = from + each
	return l.busyUntil, true
}
