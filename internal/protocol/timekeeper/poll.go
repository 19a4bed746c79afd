package timekeeper

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
)

const (
	// A node that is in no majority's total by lateTotal after a close looks to its clock.
	lateTotal = time.Second
	// A node with cause for doubt polls pollPeers, and judges after pollTakes.
	pollPeers = 4
	pollTakes = 500 * time.Millisecond
	// A new process that finds peers silent makes up to firstPolls before it is counted, since they may drop what its clock has stamped.
	firstPolls = 2
	// Any other node that is left out asks one peer every spotCheck, since a late total is seldom its clock's fault.
	spotCheck = 10 * time.Second
	// At most maxWitnesses replies are remembered, for witnessLasts before the newest.
	maxWitnesses, witnessLasts = 15, 15 * time.Second
	// A verdict that a vouched peer has given stands for verdictLasts, unless that peer or other vouched ones take it back.
	verdictLasts = time.Minute
	// unansweredPolls take a second and a half.
	unansweredPolls = 3
	// secondOpinion is how long a node that peers contradict waits for others before it blames its own clock.
	secondOpinion = 2 * time.Second
	// A reply that took longer than slowestReply agrees with too many clocks to speak for one that has moved.
	slowestReply = 2 * time.Second
	// A vouched clock gives way to loneAgainst peers that disagree, if they are over three in four of the witnesses.
	loneAgainst = 8
	// A clock that is slewed away has lost its vouching before it is off by runsAwayBy.
	runsAwayBy = 2 * time.Second
)

// pollGap is the time between polls while the doubt lasts.
var pollGap = clock.Backoff{First: pollTakes, Longest: 5 * time.Second}

// evidence is what is known of the clock since its last step.
type evidence struct {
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
	winding  windDown
	standing
}

type witness struct {
	peer            ident.ID
	at, ahead       time.Duration
	agrees, vouched bool
	// origin is the peer's wall time when this machine's oscillator read zero.
	origin time.Duration
}

// sample takes a measurement of a peer's clock, which is uncertain by half the round trip, and reports whether it agrees.
func (k *evidence) sample(now, ahead, roundTrip time.Duration) bool {
	if ahead.Abs() > Limit+roundTrip/2 {
		return false
	}
	k.confirmed, k.agreedAt, k.ahead = true, now, k.ahead+(ahead-k.ahead)/4
	return true
}

// welcomed is sample for the reply to a hello, which comes however wrong either clock is.
func (k *evidence) welcomed(at clock.Time, w link.Welcome) bool {
	now := at.Mono
	if !k.Doubted() {
		k.doubtedAt = now
	}
	agrees := k.sample(now, w.Ahead, w.RoundTrip)
	if agrees && w.Vouched {
		k.challengedUntil = 0
	}
	reply := witness{w.From.ID, now, w.Ahead, agrees, w.Vouched, at.Wall + w.Ahead - at.Oscillator()}
	k.take(reply)
	return agrees
}

// take adds a reply to the witnesses.
func (k *evidence) take(reply witness) {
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
func (k *evidence) dissent() (ahead []time.Duration) {
	for _, w := range k.witnesses {
		if !w.agrees {
			ahead = append(ahead, w.ahead)
		}
	}
	slices.Sort(ahead)
	return ahead
}

// wrong applies the rule to the witnesses. The node has a vote too if it is vouched for.
func (k *evidence) wrong(now time.Duration, vouched bool) bool {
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

// standsFirm reports whether a vouched clock outweighs a poll that goes against it. Peers whose clocks run away may still be vouched
// for, and be most of one poll. So it gives way only to most of the fleet, or if hardly any agree.
func (k *Keeper) standsFirm() bool {
	against := k.dissent()
	if len(against) > 0 && against[len(against)/2].Abs() > runsAwayBy {
		return false // The machine has stood still, perhaps with other agents on it.
	}
	isAlone := len(against) >= loneAgainst && 4*len(against) > 3*len(k.witnesses)
	return k.Vouched() && 2*len(against) <= k.fleet && !isAlone
}

// pollClocks asks random peers for the time while no majority vouches for it, and returns when it next has work.
// A total is most often late for the whole fleet at once, so lateness alone costs one question an epoch.
func (k *Keeper) pollClocks() time.Duration {
	if k.winding.borrowed {
		return clock.Never
	}
	if k.anchor == (anchor{}) && k.host.Joined() || k.isSetRight() {
		k.anchor = anchor{Time: *k.now}
	}
	late := k.now.MonoAt(k.host.Epochs.Close(k.counted+1)) + min(lateTotal, k.host.Epochs.Length/2)
	if k.now.Mono < late && !k.doubtsClock() {
		k.witnesses, k.gap, k.judging, k.spotAt = nil, 0, false, 0
		return late
	}
	judgeAt := k.polledAt + pollTakes + 4*k.host.Link.Queueing()
	if k.judging && k.now.Mono < judgeAt {
		return judgeAt
	}
	if k.judging {
		wrong := k.wrong(k.now.Mono, k.Vouched()) && !k.standsFirm()
		if wrong && k.windsDownFirst() {
			return k.now.Mono
		}
		k.blameClock(wrong)
	}
	if !k.questionsClock(late) {
		k.gap = 0
		return k.spotCheck()
	}
	k.outdatePoll()
	if k.gap == 0 || k.now.Mono >= k.polledAt+k.gap {
		k.polledSkew, k.host.Link.Vouched = k.skew(), k.Vouched()
		k.gap, k.polledAt, k.judging = pollGap.Next(k.gap), k.now.Mono, true
		k.polls++
		k.askTheTime(pollPeers)
		k.host.Polled()
		return k.now.Mono + pollTakes
	}
	if k.Challenged() {
		return min(k.polledAt+k.gap, k.challengedUntil)
	}
	return k.polledAt + k.gap
}

// doubtsClock reports whether the node has cause to poll even while its totals come in time.
func (k *Keeper) doubtsClock() bool {
	return k.Challenged() || k.off || k.Astray() || k.winding.last == 0 && (k.isSkewed() || k.isMoving())
}

// questionsClock reports whether a node whose total has been late since a time has any cause to think that its clock is why.
func (k *Keeper) questionsClock(late time.Duration) bool {
	switch {
	case k.doubtsClock(), !k.confirmed:
		return true
	case slices.ContainsFunc(k.witnesses, func(w witness) bool { return !w.agrees && w.at+witnessLasts > k.now.Mono }):
		return true
	case k.counted == 0:
		return k.polls < firstPolls && k.host.Contacts.HasLost()
	}
	// A clock that is far off gets no acknowledgement. Nor does a node that is cut off, so that is worth one poll.
	return k.agreedAt < late-lateTotal && k.polledAt < late && !k.host.Link.KeepsPausing()
}

// spotCheck asks one peer now and then, each node at a moment of its own, and returns when it next will.
func (k *Keeper) spotCheck() time.Duration {
	switch {
	case k.spotAt == 0:
		k.spotAt = max(k.now.Mono, k.owedAt) + time.Duration(1+ident.Mix(k.host.Link.Self().ID.Node, uint64(k.host.Boot), uint64(k.counted))%uint64(spotCheck))
	case k.now.Mono >= k.spotAt:
		k.spotAt, k.host.Link.Vouched = k.now.Mono+spotCheck, k.Vouched()
		k.askTheTime(1)
	}
	return k.spotAt
}

// Challenged reports whether the node keeps its readings back. With borrowed time it has taken none that could be misdated.
func (k *Keeper) Challenged() bool {
	return k.now.Mono < k.challengedUntil && !k.winding.borrowed
}

func (k *Keeper) askTheTime(peers int) {
	var asked []link.Addr
	for range peers {
		if p, ok := k.host.Contacts.Representative(); ok && !slices.Contains(asked, p.Addr) {
			asked = append(asked, p.Addr)
			k.host.Link.Hello(p.Addr, false)
		}
	}
}

func (k *Keeper) blameClock(wrong bool) {
	if wrong != k.off {
		k.gap = pollTakes // a new verdict is soon checked
	}
	if wrong && !k.off {
		k.winding, k.median, *k.now = windDown{}, offset{}, k.machine
		k.host.Wrong()
	}
	k.off, k.judging = wrong, false
	k.host.Link.Vouched = k.Vouched()
}

// Doubted reports whether peers have given reason to think the clock wrong.
func (k *evidence) Doubted() bool { return k.off || !k.confirmed && len(k.witnesses) > 0 }

// Blamed reports whether the doubt is firm enough to tell the operator. The first few peers may be the wrong ones.
func (k *Keeper) Blamed() bool {
	return k.Doubted() && k.now.Mono >= k.doubtedAt+secondOpinion
}

// Offset returns how far the node's clock is ahead of its peers', or while it is doubted, of those that disagree.
func (k *evidence) Offset() time.Duration {
	if ahead := k.dissent(); k.Doubted() && len(ahead) > 0 {
		return -ahead[len(ahead)/2]
	}
	if k.off && k.contradicted.vouched {
		return -k.contradicted.ahead
	}
	return -k.ahead
}
