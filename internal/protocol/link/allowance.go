package link

import "time"

// This file decides whether a datagram may be sent. Slow looks like dead, and every cure for dead
// sends more, so trouble may change whom a node sends to, but hardly how much.
//
// A datagram is paid for by the first of these that has anything left:
//
//   - a datagram heard from the same peer, which covers acknowledgements and replies;
//   - the allowance of its Channel, if it goes to a parent or a child;
//   - the reserve, which is small;
//   - the surplus, which only a node whose own timers are on time may spend.
//
// A message that fits into a waiting datagram is free. So are the symbols of a long message that
// its peer is taking, since acknowledgements open their window.
var (
	channelRate = rate{every: 500 * time.Millisecond, burst: 24}
	reserveRate = rate{every: 400 * time.Millisecond, burst: 12}
	// The surplus lets a node that is cut off try each of its links three times.
	surplusRate = rate{every: 50 * time.Millisecond, burst: 500}
)

const (
	// A node keeps up to maxReplies unspent replies to each of maxOwed peers, for at least replyLasts.
	maxReplies, maxOwed, replyLasts = 4, 4096, 2 * time.Second
	// referenceEpoch is the length for which the rates are given. A channel's rises as epochs get shorter.
	referenceEpoch = 10 * time.Second
)

// rate is one datagram every so often, of which a burst can be saved up.
type rate struct {
	every time.Duration
	burst int
}

// bucket is the time at which a rate's burst will have been saved up again. The zero value is full.
type bucket time.Duration

// freeAt returns when the bucket next holds a datagram.
func (b bucket) freeAt(r rate) time.Duration {
	return time.Duration(b) - time.Duration(r.burst-1)*r.every
}

func (b *bucket) take(r rate, now time.Duration) bool {
	if b.freeAt(r) > now {
		return false
	}
	*b = bucket(max(time.Duration(*b), now) + r.every)
	return true
}

type allowance struct {
	replies          recent[Addr, uint8]
	reserve, surplus bucket
	// stopping is set for a process's last seconds, in which it may spend the surplus however late it is.
	stopping bool
}

func (e *Endpoint) earnReply(from Addr) {
	owed, _ := e.allowance.replies.get(from)
	e.allowance.replies.put(from, min(owed+1, maxReplies), e.now.Mono, replyLasts, maxOwed)
}

// afford pays for a message of some size, and reports whether it could. The channel may be nil.
func (e *Endpoint) afford(to Peer, size int, c *Channel) bool {
	a, now := &e.allowance, e.now.Mono
	if e.waiting(to, Addr{}, size) != nil {
		return true
	}
	if owed, _ := a.replies.get(to.Addr); owed > 0 {
		a.replies.put(to.Addr, owed-1, now, replyLasts, maxOwed)
		return true
	}
	scaled := channelRate
	scaled.every = time.Duration(float64(scaled.every) * min(float64(e.epoch)/float64(referenceEpoch), 1))
	return c != nil && c.allowance.take(scaled, now) || e.affordExtra()
}

// affordExtra pays for a datagram that is neither a reply nor on a channel.
func (e *Endpoint) affordExtra() bool {
	a, now := &e.allowance, e.now.Mono
	if (e.Punctual() || a.stopping) && a.surplus.take(surplusRate, now) {
		return true
	}
	return a.reserve.take(reserveRate, now)
}

// SpareAt returns when the node may next send a datagram that can wait. It leaves a share of the reserve and the surplus to others.
func (e *Endpoint) SpareAt() time.Duration {
	a, reserve, surplus := &e.allowance, reserveRate, surplusRate
	reserve.burst, surplus.burst = reserve.burst/4, surplus.burst*3/4
	return max(e.now.Mono, min(a.reserve.freeAt(reserve), max(a.surplus.freeAt(surplus), e.delay.punctualAt)))
}

// extraAt returns when the node may next send a datagram that is neither a reply nor on a channel.
func (e *Endpoint) extraAt() time.Duration {
	a := &e.allowance
	return max(e.now.Mono, min(a.reserve.freeAt(reserveRate), max(a.surplus.freeAt(surplusRate), e.delay.punctualAt)))
}

// Stopping fills the surplus for a process that is about to stop, and has readings to hand over.
func (e *Endpoint) Stopping() { e.allowance.stopping, e.allowance.surplus = true, 0 }
