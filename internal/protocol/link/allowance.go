package link

import "time"

// This file decides whether a datagram may be sent. Slow looks like dead, and every cure for dead
// sends more, so trouble may change whom a node sends to, but hardly how much.
//
// A datagram is paid for by the first of these that has anything left:
//
//   - a datagram heard from the same peer, which covers acknowledgements and replies;
//   - the allowance of its Channel, if it goes to a parent or a child;
//   - the surplus, which only a node whose timers and replies are on time may spend;
//   - the probes' own allowance, if it looks for a parent or a bridge;
//   - the reserve, which is small.
//
// A node that nobody acknowledges soon has only the reserve. It is mute, deaf or cut off, or its
// datagrams wait in a queue that more would only lengthen.
//
// A message that fits into a waiting datagram is free. So are the symbols of a long message that
// its peer is taking, since acknowledgements open their window.
var (
	channelRate = rate{every: 500 * time.Millisecond, burst: 24}
	reserveRate = rate{every: 400 * time.Millisecond, burst: 12}
	// probeRate is for finding parents and bridges, which must not wait behind all else that a starting node has to say.
	probeRate = rate{every: 400 * time.Millisecond, burst: 16}
	// The surplus lets a node that is cut off try each of its links five times.
	surplusRate = rate{every: 50 * time.Millisecond, burst: 900}
	// unheardRate is in bytes, and an acknowledgement from anyone fills its bucket.
	unheardRate = rate{every: time.Millisecond, burst: 56_000}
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
	replies                           recent[Addr, uint8]
	reserve, probes, surplus, unheard bucket
	// nextAck is when a node that is unheard may acknowledge a peer again.
	nextAck recent[Addr, time.Duration]
	// heardAt is when a datagram last came from anyone.
	heardAt time.Duration
	// stopping is set for a process's last seconds, in which it may spend the surplus however late it is.
	stopping bool
}

func (e *Endpoint) earnReply(from Addr) {
	e.allowance.heardAt = e.now.Mono
	most := uint8(maxReplies)
	if !e.Punctual() {
		most = 1
	}
	owed, _ := e.allowance.replies.get(from)
	e.allowance.replies.put(from, min(owed+1, most), e.now.Mono, replyLasts, maxOwed)
}

// Envelope is about what a datagram costs beyond its message.
const Envelope = 80

// afford pays for a message of some size, and reports whether it could. The channel may be nil.
func (e *Endpoint) afford(to Peer, kind Kind, size int, c *Channel) bool {
	if e.waiting(to, Addr{}, size) != nil {
		e.chargeUnheard(size)
		return true
	}
	a, now := &e.allowance, e.now.Mono
	owed, _ := a.replies.get(to.Addr)
	switch {
	case c == nil && owed > 0:
		a.replies.put(to.Addr, owed-1, now, replyLasts, maxOwed)
		e.chargeUnheard(size + Envelope)
	case c != nil && e.heard() && c.allowance.take(e.channelRate(), now):
		if e.Strained() {
			c.allowance += bucket(time.Duration(min(size/MaxPayload, channelRate.burst)) * e.channelRate().every)
		}
		e.chargeUnheard(size + Envelope)
	default:
		if kind == KindSearch && now-a.heardAt > tellGap {
			size -= Envelope / 2 // a node that hears nothing has no replies to pay for, and its one link may be the last that it tries
		}
		return e.affordSurplus(size) || e.affordProbe(kind) || a.reserve.take(reserveRate, now)
	}
	return true
}

func (e *Endpoint) channelRate() rate {
	scaled := channelRate
	scaled.every = time.Duration(float64(scaled.every) * min(float64(e.epoch)/float64(referenceEpoch), 1))
	return scaled
}

// refund gives a channel back the datagram that its peer has acknowledged, unless there is trouble.
func (e *Endpoint) refund(c *Channel) {
	if e.Punctual() {
		c.allowance -= bucket(e.channelRate().every)
	}
}

// affordAck pays for acknowledging a whole message. A mute node is asked again and again, so
// one that is on time and unheard answers each peer only once in tellGap.
func (e *Endpoint) affordAck(to Peer) bool {
	if e.waiting(to, Addr{}, 0) != nil || !e.Punctual() || e.Strained() {
		return true
	}
	if !e.heard() {
		next, _ := e.allowance.nextAck.get(to.Addr)
		if e.now.Mono < next {
			return false
		}
		e.allowance.nextAck.put(to.Addr, e.now.Mono+tellGap, e.now.Mono, tellGap, maxOwed)
	}
	e.chargeUnheard(Envelope)
	return true
}

// affordTry pays for a transfer's next datagram.
func (e *Endpoint) affordTry(t *Transfer, size int) bool {
	return e.afford(t.to, t.kind, size, t.payer)
}

func (e *Endpoint) affordProbe(kind Kind) bool {
	return (kind == KindProbe || kind == KindSearch) && e.allowance.probes.take(probeRate, e.now.Mono)
}

// affordExtra pays for a datagram that is neither a reply nor on a channel.
func (e *Endpoint) affordExtra(size int) bool {
	return e.affordSurplus(size) || e.allowance.reserve.take(reserveRate, e.now.Mono)
}

func (e *Endpoint) affordSurplus(size int) bool {
	a, now := &e.allowance, e.now.Mono
	if (e.Punctual() && e.heard() || a.stopping) && a.surplus.take(surplusRate, now) {
		e.chargeUnheard(size + Envelope)
		return true
	}
	return false
}

// hasPlenty reports whether the node has over half of its surplus.
func (e *Endpoint) hasPlenty() bool {
	return e.allowance.surplus.freeAt(rate{surplusRate.every, surplusRate.burst / 2}) <= e.now.Mono
}

func (e *Endpoint) heard() bool { return e.allowance.unheard.freeAt(unheardRate) <= e.now.Mono }

func (e *Endpoint) chargeUnheard(size int) {
	bytes := min(size, MaxPayload+Envelope)
	e.allowance.unheard = bucket(max(time.Duration(e.allowance.unheard), e.now.Mono) + time.Duration(bytes)*unheardRate.every)
}

// surplusAt returns when the surplus, taken at a rate, next pays for a datagram.
func (e *Endpoint) surplusAt(r rate) time.Duration {
	return max(e.allowance.surplus.freeAt(r), e.delay.onTimeAt(), e.allowance.unheard.freeAt(unheardRate))
}

// SearchAt returns when the node may next send a KindSearch. That leaves a share of the surplus and of the probes to others.
func (e *Endpoint) SearchAt() time.Duration {
	probes, surplus := probeRate, surplusRate
	probes.burst, surplus.burst = probes.burst/2, surplus.burst*7/8
	return max(e.now.Mono, min(e.allowance.probes.freeAt(probes), e.surplusAt(surplus)))
}

// extraAt returns when the node may next send a datagram that is neither a reply nor on a channel.
func (e *Endpoint) extraAt() time.Duration {
	a := &e.allowance
	return max(e.now.Mono, min(a.reserve.freeAt(reserveRate), e.surplusAt(surplusRate)))
}

// Stopping fills the surplus for a process that is about to stop, and has readings to hand over.
func (e *Endpoint) Stopping() { e.allowance.stopping, e.allowance.surplus = true, 0 }
