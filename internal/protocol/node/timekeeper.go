package node

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

const (
	// clockLimit is how far a node's clock may be from its peers', or step, before it sits out.
	clockLimit = 500 * time.Millisecond
	// A node that is in no majority's total by lateTotal after a close looks to its clock.
	lateTotal = time.Second
	// A node with cause for doubt polls pollPeers, and judges after pollTakes. The gaps double up to slowestPoll.
	pollPeers              = 4
	pollTakes, slowestPoll = 500 * time.Millisecond, 5 * time.Second
	// A new process makes up to firstPolls before it is counted. They also measure its round trips to the regions.
	firstPolls = 8
	// Any other node that is left out asks one peer every spotCheck, since a late total is seldom its clock's fault.
	spotCheck = 10 * time.Second
	// At most maxWitnesses replies are remembered, for witnessLasts before the newest.
	maxWitnesses, witnessLasts = 15, 15 * time.Second
	// A verdict that a vouched peer has given stands for verdictLasts, unless that peer or other vouched ones take it back.
	verdictLasts = time.Minute
	// A majority's total vouches for a clock for anchorEpochs and anchorLasts. After that, a majority that has stepped prevails.
	anchorEpochs, anchorLasts = 3, 10 * time.Second
	// An oscillator is off by at most one part in oscillatorError, which is also the most that NTP corrects for good.
	oscillatorError = 2000
	// secondOpinion is how long a node that peers contradict waits for others before it blames its own clock.
	secondOpinion = 2 * time.Second
	// A reply that took longer than slowestReply agrees with too many clocks to speak for one that has moved.
	slowestReply = 2 * time.Second
)

// timekeeper judges the node's wall clock, and never adjusts it. Its rule is that the fleet's time is
// that of the nodes in a majority's total, since clocks far apart cannot get into one total.
//
// So a node that is in the latest such total is right. Any other asks random peers, and is wrong if
// most of those that a majority has lately vouched for disagree, or if nobody at all agrees.
// A total is most often late for the whole fleet at once, so lateness alone costs one question an epoch.
type timekeeper struct {
	// counted is the last epoch in which the node was in a majority's total.
	counted int64
	// steady is the last epoch with a total that counted any node.
	steady    int64
	witnesses []witness // one for each peer, newest last
	// confirmed is set once any peer has agreed, last at agreedAt. off is the last poll's verdict.
	confirmed, off      bool
	agreedAt, doubtedAt time.Duration
	// ahead is a moving estimate of how far the agreeing peers' clocks are ahead.
	ahead time.Duration
	// gap is the time from the last poll to the next, or zero while the node needs none.
	gap, polledAt time.Duration
	// judging is set from a poll until its verdict.
	judging bool
	// polls counts them all, and spotAt is the next spot check, or zero while the node needs none.
	polls  int
	spotAt time.Duration
	// early is the last peer whose datagram came from the future, at earlyAt. Two together challenge the
	// clock: the node keeps its readings back until a vouched peer agrees, or until challengedUntil.
	early                    ident.ID
	earlyAt, challengedUntil time.Duration
	// contradicted is the last vouched peer that disagreed, unless it has agreed since.
	contradicted witness
	// seconded is when the fleet last spoke for a clock that was adrift, or zero.
	seconded anchor
	creep    creep
	runaway  runaway
	winding  windDown
	// moved is how far the clock has lately been stepped or slewed while the fleet vouched for it.
	moved time.Duration
}

type witness struct {
	peer            ident.ID
	at, ahead       time.Duration
	agrees, vouched bool
	// origin is the peer's wall time when this machine's oscillator read zero.
	origin time.Duration
}

// sample takes a measurement of a peer's clock, which is uncertain by half the round trip, and reports whether it agrees.
func (k *timekeeper) sample(now, ahead, roundTrip time.Duration) bool {
	if ahead.Abs() > clockLimit+roundTrip/2 {
		return false
	}
	k.confirmed, k.agreedAt, k.ahead = true, now, k.ahead+(ahead-k.ahead)/4
	return true
}

// heardEarly takes a datagram that is stamped far ahead. A machine that has stood still wakes to many.
func (k *timekeeper) heardEarly(now time.Duration, from ident.ID) {
	if from != k.early && now < k.earlyAt+pollTakes && k.gap == 0 {
		k.challengedUntil = now + secondOpinion
	}
	k.early, k.earlyAt = from, now
	k.creep.dispute(now)
}

// welcomed is sample for the reply to a hello, which comes however wrong either clock is.
func (k *timekeeper) welcomed(at clock.Time, w link.Welcome) bool {
	now := at.Mono
	if !k.doubted() {
		k.doubtedAt = now
	}
	agrees := k.sample(now, w.Ahead, w.RoundTrip)
	if agrees && w.Vouched {
		k.challengedUntil = 0
	}
	reply := witness{w.From.ID, now, w.Ahead, agrees, w.Vouched, at.Wall + w.Ahead - at.Oscillator()}
	k.creep.note(reply)
	k.runaway.note(reply)
	k.take(reply)
	return agrees
}

// take adds a reply to the witnesses.
func (k *timekeeper) take(reply witness) {
	k.witnesses = slices.DeleteFunc(k.witnesses, func(o witness) bool { return o.peer == reply.peer || o.at+witnessLasts < reply.at })
	k.witnesses = append(k.witnesses[max(len(k.witnesses)+1-maxWitnesses, 0):], reply)
	switch {
	case !reply.agrees && reply.vouched:
		k.contradicted = reply
	case reply.agrees && reply.peer == k.contradicted.peer:
		k.contradicted = witness{}
	}
}

// dissent returns how far ahead the clocks that disagree are, in order.
func (k *timekeeper) dissent() (ahead []time.Duration) {
	for _, w := range k.witnesses {
		if !w.agrees {
			ahead = append(ahead, w.ahead)
		}
	}
	slices.Sort(ahead)
	return ahead
}

// wrong applies the rule to the witnesses. The node has a vote too if it is vouched for.
func (k *timekeeper) wrong(now time.Duration, vouched bool) bool {
	margin := 0
	if vouched {
		margin = 1
	}
	for _, w := range k.witnesses {
		if w.vouched && w.agrees {
			margin++
		} else if w.vouched {
			margin--
		}
	}
	alone := len(k.dissent()) > 1 && (!k.confirmed || k.agreedAt+witnessLasts < k.witnesses[len(k.witnesses)-1].at)
	// The few replies of some polls may all be from clocks that are as wrong.
	stands := k.off && margin == 0 && k.contradicted.vouched && now < k.contradicted.at+verdictLasts
	return margin < 0 || alone || stands
}

// pollClocks asks random peers for the time while no majority vouches for it, and returns when it next has work.
func (n *Node) pollClocks() time.Duration {
	k := &n.time
	if k.winding.borrowed {
		return clock.Never
	}
	if n.anchor == (anchor{}) && n.trusted() || n.isSetRight() {
		n.anchor = anchor{Time: n.now}
	}
	late := n.now.MonoAt(n.epochs.Close(k.counted+1)) + min(lateTotal, n.cfg.Epoch/2)
	if n.now.Mono < late && !n.challenged() && !k.off && !n.astray() {
		k.witnesses, k.gap, k.judging, k.spotAt = nil, 0, false, 0
		return late
	}
	judgeAt := k.polledAt + pollTakes + 4*n.link.Queueing()
	if k.judging && n.now.Mono < judgeAt {
		return judgeAt
	}
	if k.judging {
		wrong := k.wrong(n.now.Mono, n.vouched()) && !n.standsFirm()
		if wrong && n.windsDownFirst() {
			return n.now.Mono
		}
		n.blameClock(wrong)
	}
	if !n.questionsClock(late) {
		k.gap = 0
		return n.spotCheck()
	}
	if k.gap == 0 || n.now.Mono >= k.polledAt+k.gap {
		k.gap, k.polledAt, k.judging = min(max(2*k.gap, pollTakes), slowestPoll), n.now.Mono, true
		k.polls++
		n.askTheTime(pollPeers)
		n.testAddress()
		return n.now.Mono + pollTakes
	}
	if n.challenged() {
		return min(k.polledAt+k.gap, k.challengedUntil)
	}
	return k.polledAt + k.gap
}

// questionsClock reports whether a node whose total has been late since a time has any cause to think that its clock is why.
func (n *Node) questionsClock(late time.Duration) bool {
	k := &n.time
	switch {
	case n.challenged(), k.off, n.astray(), !k.confirmed:
		return true
	case slices.ContainsFunc(k.witnesses, func(w witness) bool { return !w.agrees && w.at+witnessLasts > n.now.Mono }):
		return true
	case k.counted == 0:
		return k.polls < firstPolls
	}
	// A clock that is far off gets no acknowledgement. Nor does a node that is cut off, so that is worth one poll.
	return k.agreedAt < late-lateTotal && k.polledAt < late && !n.link.KeepsPausing()
}

// spotCheck asks one peer now and then, each node at a moment of its own, and returns when it next will.
func (n *Node) spotCheck() time.Duration {
	k := &n.time
	switch {
	case k.spotAt == 0:
		k.spotAt = n.now.Mono + time.Duration(1+ident.Mix(n.self.ID.Node, uint64(n.boot), uint64(k.counted))%uint64(spotCheck))
	case n.now.Mono >= k.spotAt:
		k.spotAt, n.link.Vouched = n.now.Mono+spotCheck, n.vouched()
		n.askTheTime(1)
	}
	return k.spotAt
}

// challenged reports whether the node keeps its readings back. With borrowed time it has taken none that could be misdated.
func (n *Node) challenged() bool {
	return n.now.Mono < n.time.challengedUntil && !n.time.winding.borrowed
}

func (n *Node) askTheTime(peers int) {
	var asked []link.Addr
	for range peers {
		if p, ok := n.contacts.Representative(); ok && !slices.Contains(asked, p.Addr) {
			asked = append(asked, p.Addr)
			n.link.Hello(p.Addr, false)
		}
	}
}

func (n *Node) blameClock(wrong bool) {
	k := &n.time
	if wrong != k.off {
		k.gap = pollTakes // a new verdict is soon checked
	}
	if wrong && !k.off {
		// What was read by a wrong clock belongs to no epoch.
		k.winding, n.now = windDown{}, n.machine
		n.restartCalendar()
		n.answers.open = slices.DeleteFunc(n.answers.open, func(d *draft) bool { return d.shown == nil })
	}
	k.off, k.judging = wrong, false
	n.link.Vouched = n.vouched()
}

// doubted reports whether peers have given reason to think the clock wrong.
func (k *timekeeper) doubted() bool { return k.off || !k.confirmed && len(k.witnesses) > 0 }

// blamed reports whether the doubt is firm enough to tell the operator. The first few peers may be the wrong ones.
func (k *timekeeper) blamed(now time.Duration) bool {
	return k.doubted() && now >= k.doubtedAt+secondOpinion
}

// offset returns how far the node's clock is ahead of its peers', or while it is doubted, of those that disagree.
func (k *timekeeper) offset() time.Duration {
	if ahead := k.dissent(); k.doubted() && len(ahead) > 0 {
		return -ahead[len(ahead)/2]
	}
	if k.off && k.contradicted.vouched {
		return -k.contradicted.ahead
	}
	return -k.ahead
}

// anchor is the last reading of the clocks that a majority vouched for, or else the first by which the process took part. It outlasts a step.
// Clocks that go wrong together and are cut off have no witness against them, but each has left its anchor.
type anchor struct {
	clock.Time
	vouched bool
}

// drift returns how far the wall clock has been stepped since the anchor, or slewed by more than any oscillator needs.
func (a anchor) drift(now clock.Time) time.Duration {
	if a == (anchor{}) {
		return 0
	}
	slewed, usual := now.Slewed-a.Slewed, (now.Mono-a.Mono)/oscillatorError
	return now.StepSince(a.Time) + slewed - min(max(slewed, -usual), usual)
}

// adrift reports whether the clock has left the time that the fleet vouched for. Only a majority's total ends that.
func (n *Node) adrift() bool { return n.anchor.drift(n.now).Abs() > clockLimit }

// astray reports whether the clock is adrift and nothing speaks for its new time. Peers on the same machine agree
// with it, and without a majority nobody can contradict it, so the node takes no readings and sits out.
func (n *Node) astray() bool {
	seconded := n.time.seconded
	return n.adrift() && (seconded == anchor{} || seconded.drift(n.now).Abs() > clockLimit) && !n.contacts.Alone()
}

// isSetRight reports whether a clock that no majority has ever vouched for has been stepped to the time of nodes that have kept theirs.
// A total that counts any node is of those, and this node, which sits out, is in it only if they hear it.
func (n *Node) isSetRight() bool {
	k := &n.time
	if n.anchor.vouched || !n.adrift() || len(k.witnesses) == 0 || len(k.dissent()) > 0 {
		return false
	}
	lister, ok := n.engine.(engine.Lister)
	return ok && lister.Roll(k.steady).Has(roll.KeyOf(n.self.ID, false))
}

// second lets a node that is adrift be counted, so that a majority's total can vouch for it again.
func (n *Node) second() {
	if n.adrift() {
		n.time.seconded = anchor{Time: n.now}
	}
}

// vouched reports whether the node has lately been in a majority's total, by the time that its clock shows now.
func (n *Node) vouched() bool {
	return n.wasVouched() && !n.adrift() && !n.time.winding.borrowed
}

// wasVouched reports whether the node has lately been in a majority's total, and has not been found wrong since.
func (n *Node) wasVouched() bool {
	return n.anchor.vouched && !n.time.off && n.now.Mono < n.anchor.Mono+anchorEpochs*n.cfg.Epoch+anchorLasts
}

// stepped reports whether the wall clock has jumped since the last call into the node.
func (n *Node) stepped(now clock.Time) bool {
	return now.StepSince(n.machine).Abs() > clockLimit
}
