package link

import (
	"time"

	"peerstat/internal/base/clock"
)

// This file decides whether a datagram may be sent. Slow looks like dead, and every cure for dead
// sends more, so trouble may change whom a node sends to, but hardly how much.
//
// This file is the rate limit on the datagrams that a node sends.
// Each datagram that it receives allows one reply. Any other that it sends is paid for from a fixed budget:
//
//   - that of its link of the tree, in its epoch and lane: offers, totals, revisions and polls alike;
//   - or that of its purpose: repair, upkeep or reads. They are apart so that none can shut out another.
//
// A healthy node may also spend a surplus. It is healthy while its timers and replies are on time, and peers acknowledge it.
// A node that nobody acknowledges loses its links' budgets too, since it is mute, deaf or cut off, or its
// datagrams wait in a queue that more would only lengthen.
//
// Settlement spends none of these. It has one rate limit for rows and one for reads, which shrink in trouble.
// Its replies to a stopping peer may also spend the budget for hand-overs.
//
// A message that fits into a waiting datagram is free. So are the symbols of a long message that
// its peer is taking, since acknowledgements open their window.
var (
	// A starved leaf's link can carry an offer or a total, and a few revisions and retries. See journal/slow-hosts.md.
	linkRates = rates{usual: rate{500 * time.Millisecond, 24}, busy: rate{3 * time.Second, 8}, starved: rate{4 * time.Second, 6}}
	// Repair keeps its rate on a host that is only busy. With less, a side whose cut has healed misses its epoch.
	purposeRates = [...]rates{
		repair: {usual: rate{400 * time.Millisecond, 16}, busy: rate{400 * time.Millisecond, 16}, starved: rate{time.Second, 12}},
		upkeep: {usual: rate{400 * time.Millisecond, 12}, busy: rate{3 * time.Second, 12}, starved: rate{3 * time.Second, 12}},
		reads:  {usual: rate{400 * time.Millisecond, 12}, busy: rate{400 * time.Millisecond, 12}, starved: rate{400 * time.Millisecond, 12}},
	}
	// The surplus lets a node that is cut off try each of its links five times.
	surplusRate = rate{every: 50 * time.Millisecond, burst: 900}
	// handOverRate lets a stopping node give one peer the summaries of a few hundred others.
	handOverRate = rate{every: 50 * time.Millisecond, burst: 300}
	// settleRate lets a replica serve a few dozen peers a second.
	settleRate = rate{every: 20 * time.Millisecond, burst: 240}
	// readRate lets a node read a window of each of a few hundred history shards at once.
	readRate = rate{every: 5 * time.Millisecond, burst: 1000}
	// untakenRate bounds those reads in trouble. Each that a peer acknowledges is given back.
	untakenRate = rate{every: 100 * time.Millisecond, burst: 50}
	// unheardRate is in bytes, and an acknowledgement from anyone fills its bucket.
	unheardRate = rate{every: time.Millisecond, burst: 48_000}
)

const (
	// A node keeps up to maxReplies unspent replies to each peer, for at least replyLasts.
	maxReplies, replyLasts = 4, 2 * time.Second
	// lateReplyGap leaves room for a reply that takes some work.
	lateReplyGap = time.Second
	// A link that has spent pollBelow datagrams of a starved budget is not polled, so that offers and retries find some left.
	pollBelow = 3
	// troubleFactor brings settlement's rate down to that of repair.
	troubleFactor = 20
	// favourLasts outlasts any stop.
	favourLasts = 30 * time.Second
	// maxNoted bounds each table of peers.
	maxNoted = 4096
	// referenceEpoch is the length for which the rates are given. A link's rises as epochs get shorter.
	referenceEpoch = 10 * time.Second
)

// purpose says which budget pays for a message that is not on a link of the tree.
type purpose uint8

const (
	// repair is what an epoch in flight waits for, such as probes, searches, bridges and checks.
	repair purpose = iota
	// upkeep can wait: hellos, contacts, floors and the roster.
	upkeep
	// reads are what users have asked for: series, members, the past and limits.
	reads
)

func (k Kind) purpose() purpose {
	switch k {
	case kindHello, KindSwap, KindContacts, KindGreet, KindFloors, KindRoster, KindRouted, KindLines:
		return upkeep
	case KindWant, KindLayer, KindComing, KindAsk, KindReply, KindList, KindLimits:
		return reads
	default:
		return repair
	}
}

type rateLimiter struct {
	replies                     recent[Addr, replies]
	budgets                     [len(purposeRates)]Budget
	surplus, handOvers, unheard bucket
	settling, reading, untaken  bucket
	// nextAck is when a node that is unheard may acknowledge a peer again.
	nextAck recent[Addr, time.Duration]
	// heardAt is when a datagram last came from anyone.
	heardAt time.Duration
	// searchedAt is when the node last sent a search.
	searchedAt time.Duration
	// stopping is set for a process's last seconds, in which it may spend the surplus however late it is.
	stopping bool
	favoured recent[Peer, time.Duration]
}

// replies is how many datagrams a peer has paid for, and when it last did.
type replies struct {
	owed    uint8
	heardAt time.Duration
	// lateAt is when a node in trouble may next spend one that it did not send at once.
	lateAt time.Duration
}

func (e *Endpoint) earnReply(from Addr) {
	e.rateLimiter.heardAt = e.now.Mono
	most := uint8(maxReplies)
	if !e.Punctual() {
		most = 1
	}
	r, _ := e.rateLimiter.replies.get(from)
	r.owed, r.heardAt = min(r.owed+1, most), e.now.Mono
	e.rateLimiter.replies.put(from, r, e.now.Mono, replyLasts, maxNoted)
}

// affordReply spends a reply that a peer is owed. A node that is unheard or behind a queue must send it at
// once, but for one in lateReplyGap. Otherwise whatever its peers send would pay for its repairs, and those for theirs.
func (e *Endpoint) affordReply(to Addr) bool {
	a, now := &e.rateLimiter, e.now.Mono
	r, _ := a.replies.get(to)
	queued := now > r.heardAt && (e.Congested() || !e.heard())
	if r.owed == 0 || queued && now < r.lateAt {
		return false
	}
	if queued {
		r.lateAt = now + lateReplyGap
	}
	r.owed--
	a.replies.put(to, r, now, replyLasts, maxNoted)
	return true
}

// Envelope is about what a datagram costs beyond its message.
const Envelope = 80

// afford pays for a message of some size, and reports whether it could. The link's budget is nil if it is on none.
func (e *Endpoint) afford(to Peer, kind Kind, size int, link *Budget) bool {
	if kind.Settles() {
		return e.waiting(to, Addr{}, size) != nil || e.affordSettling(kind) || e.affordFavoured(to, kind)
	}
	if kind == KindSearch && link == nil {
		e.rateLimiter.searchedAt = e.now.Mono
	}
	if e.waiting(to, Addr{}, size) != nil {
		e.chargeUnheard(size)
		return true
	}
	onLink := link != nil && e.heard()
	if onLink && link.take(e.linkRate(link), e.now.Mono) || !onLink && e.affordReply(to.Addr) {
		e.chargeUnheard(size + Envelope)
		return true
	}
	if onLink {
		return e.affordSurplus(kind, size)
	}
	return e.affordExtra(kind, size) || e.affordFavoured(to, kind)
}

// affordExtra pays for a datagram that is neither a reply nor on a link of the tree.
func (e *Endpoint) affordExtra(kind Kind, size int) bool {
	if kind.Settles() {
		return e.affordSettling(kind)
	}
	b, r := e.budgetFor(kind)
	return e.affordSurplus(kind, size) || b.take(r, e.now.Mono)
}

// forgoesSurplus reports whether a kind has no surplus however punctual the node is just now, as it often is on a saturated host.
// Reads keep it, since they come from users and not from the overload.
func (e *Endpoint) forgoesSurplus(kind Kind) bool { return e.rationed() && kind.purpose() != reads }

func (e *Endpoint) affordSurplus(kind Kind, size int) bool {
	healthy := e.Punctual() && e.heard() && !e.forgoesSurplus(kind)
	if !healthy && !e.rateLimiter.stopping || !e.rateLimiter.surplus.take(surplusRate, e.now.Mono) {
		return false
	}
	e.chargeUnheard(size + Envelope)
	return true
}

// rationed reports whether the lower rates apply. A process that is stopping has no time to wait for them.
func (e *Endpoint) rationed() bool { return e.Starved() && !e.rateLimiter.stopping }

func (e *Endpoint) rateNow(r rates) rate {
	switch {
	case !e.rationed():
		return r.usual
	case e.Saturated():
		return r.starved
	}
	return r.busy
}

// budgetFor returns the budget of a kind's purpose, and its rate now.
func (e *Endpoint) budgetFor(kind Kind) (*Budget, rate) {
	b, r := &e.rateLimiter.budgets[kind.purpose()], e.rateNow(purposeRates[kind.purpose()])
	b.fillAt(r, e.now.Mono)
	return b, r
}

// linkRate returns the rate at which a link's budget fills now.
func (e *Endpoint) linkRate(link *Budget) rate {
	r := e.rateNow(linkRates)
	if e.rationed() {
		r = r.times(link.weight())
	}
	r.every = time.Duration(float64(r.every) * min(float64(e.epoch)/float64(referenceEpoch), 1))
	link.fillAt(r, e.now.Mono)
	return r
}

// refund gives a healthy node's link back a datagram that has been acknowledged. Any node's gets back that of a Timely message.
// The root decides how many of those there are, and the earlier ones must not leave the last without a try.
func (e *Endpoint) refund(t *Transfer) {
	if link := t.payer; link != nil && (t.timely || e.Punctual() && !e.Starved()) {
		every := e.linkRate(link).every
		link.bucket -= bucket(every)
	}
}

// MayPoll reports whether a link can spare a message that only tests its peer.
func (e *Endpoint) MayPoll(link *Budget) bool {
	r := e.linkRate(link)
	return !e.rationed() || link.freeAt(rate{r.every, pollBelow}) <= e.now.Mono
}

// affordSettling pays for a message of settlement's. In trouble a row's costs troubleFactor times as much,
// and a read's must also wait until peers have taken the earlier ones.
func (e *Endpoint) affordSettling(kind Kind) bool {
	a, now, troubled := &e.rateLimiter, e.now.Mono, e.settlesInTrouble()
	if kind != KindRows {
		return (!troubled || a.untaken.take(untakenRate, now)) && a.reading.take(readRate, now)
	}
	paid := a.settling.take(settleRate, now)
	if paid && troubled {
		a.settling += bucket((troubleFactor - 1) * settleRate.every)
	}
	return paid
}

func (e *Endpoint) settlesInTrouble() bool { return !e.Punctual() && !e.rateLimiter.stopping }

// settlingAt returns when affordSettling next pays.
func (e *Endpoint) settlingAt(kind Kind) time.Duration {
	switch a := &e.rateLimiter; {
	case kind == KindRows:
		return a.settling.freeAt(settleRate)
	case e.settlesInTrouble():
		return max(a.reading.freeAt(readRate), a.untaken.freeAt(untakenRate))
	default:
		return a.reading.freeAt(readRate)
	}
}

// affordFavoured pays for a hand-over, a call that asks for one, or the reply that a stopping peer's rows are saved.
// In a mass stop the tries of peers that have gone use up all else.
func (e *Endpoint) affordFavoured(to Peer, kind Kind) bool {
	a, now := &e.rateLimiter, e.now.Mono
	until, _ := a.favoured.get(to)
	return (kind == KindHandOver || kind == KindCheck || kind == KindKept) && now < until && a.handOvers.take(handOverRate, now)
}

// Favour names a peer that may take this node's readings as it stops, or have some to give, until a monotonic time.
func (e *Endpoint) Favour(p Peer, until time.Duration) {
	e.rateLimiter.favoured.put(p, until, e.now.Mono, favourLasts, maxNoted)
}

// affordAck pays for acknowledging a whole message. A mute node is asked again and again, so
// one that is on time and unheard answers each peer only once in tellGap.
func (e *Endpoint) affordAck(to Peer) bool {
	if e.waiting(to, Addr{}, 0) != nil || !e.Punctual() || e.Strained() {
		return true
	}
	if !e.heard() {
		next, _ := e.rateLimiter.nextAck.get(to.Addr)
		if e.now.Mono < next {
			return false
		}
		e.rateLimiter.nextAck.put(to.Addr, e.now.Mono+tellGap, e.now.Mono, tellGap, maxNoted)
		e.askIfHeard(to)
	}
	e.chargeUnheard(Envelope)
	return true
}

// hasPlenty reports whether the node has over half of its surplus.
func (e *Endpoint) hasPlenty() bool {
	return e.rateLimiter.surplus.freeAt(surplusRate.share(1, 2)) <= e.now.Mono
}

func (e *Endpoint) heard() bool { return e.rateLimiter.unheard.freeAt(unheardRate) <= e.now.Mono }

// askIfHeard adds a probe to an acknowledgement, if the node may be unheard only because
// nothing that it sends asks for one. No transfer has the id 0.
func (e *Endpoint) askIfHeard(to Peer) {
	if len(e.transfers) == 0 {
		e.queue(to, Addr{}, byte(kindAck)|reliableBit, []byte{0, probe}, nil)
	}
}

// chargeUnheard counts a message that no acknowledgement has followed yet. A very long one counts only in part, so that it does not hold up all others.
func (e *Endpoint) chargeUnheard(size int) {
	bytes := min(size, unheardRate.burst/4)
	e.rateLimiter.unheard = bucket(max(time.Duration(e.rateLimiter.unheard), e.now.Mono) + time.Duration(bytes)*unheardRate.every)
}

// surplusAt returns when the surplus, taken at a rate, next pays for a datagram.
func (e *Endpoint) surplusAt(kind Kind, r rate) time.Duration {
	if e.forgoesSurplus(kind) {
		return clock.Never
	}
	return max(e.rateLimiter.surplus.freeAt(r), e.PunctualAt(), e.rateLimiter.unheard.freeAt(unheardRate))
}

// SearchAt returns when the node may next send a KindSearch. That leaves a share of the surplus and of repair's budget to others.
// But probes that wait take each datagram as it comes, so a search that has had none for as long may take the next.
func (e *Endpoint) SearchAt() time.Duration {
	b, r := e.budgetFor(KindSearch)
	turn := max(b.freeAt(r), e.rateLimiter.searchedAt+r.every)
	return max(e.now.Mono, min(b.freeAt(r.share(1, 2)), e.surplusAt(KindSearch, surplusRate.share(7, 8)), turn))
}

// affordableAt returns when afford next pays for a message that is no reply.
func (e *Endpoint) affordableAt(kind Kind, link *Budget) time.Duration {
	if kind.Settles() {
		return max(e.now.Mono, e.settlingAt(kind))
	}
	b, r := e.budgetFor(kind)
	if link != nil && e.heard() {
		b, r = link, e.linkRate(link)
	}
	return max(e.now.Mono, min(b.freeAt(r), e.surplusAt(kind, surplusRate)))
}

// Stopping fills the surplus for a process that is about to stop, and has readings to hand over.
func (e *Endpoint) Stopping() {
	e.rateLimiter.stopping, e.rateLimiter.surplus, e.rateLimiter.settling, e.pacer.floor = true, 0, 0, stoppingRate
}

// HeardAt returns when a datagram last came from anyone.
func (e *Endpoint) HeardAt() time.Duration { return e.rateLimiter.heardAt }
