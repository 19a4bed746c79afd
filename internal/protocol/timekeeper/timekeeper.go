// Package timekeeper decides whether a node's wall clock shows the fleet's time. It never adjusts the clock.
//
// The rule is that the fleet's time is that of the nodes in a majority's total, since clocks far apart cannot get into one total.
// So a node that is in the latest such total, and within Limit of the median clock there, is right. Any other asks random peers, and is wrong if
// most of those that a majority has lately vouched for disagree, or if nobody at all agrees.
//
// A Keeper is told each reading of the clocks, each measurement of a peer's clock, and each total that counts the node.
// It sends only hellos. It alone sets the time that the node goes by, and the link's Vouched. It drops no reading itself:
// it calls Host.Stepped or Host.Wrong when the node must, and its other verdicts are methods that change nothing.
//
// A Gate does the converse, and holds back the messages of a peer whose clock may be behind.
package timekeeper

import (
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
)

// Limit is how far a node's clock may be from its peers', or step, before it sits out.
const Limit = 500 * time.Millisecond

// Host is what a Keeper needs of its node. Its functions may ask for the Keeper's verdicts, but must tell it nothing.
type Host struct {
	Boot   uint32
	Epochs clock.Epochs
	// Now is the time that the node goes by. It is the last reading of the clocks, unless the time is Borrowed.
	Now      *clock.Time
	Link     *link.Endpoint
	Contacts Contacts

	// Joined reports whether the node may contribute and answer.
	Joined func() bool
	// Open returns the epoch that takes readings.
	Open func() int64
	// Writes returns the confirmed writes of the epochs in flight, oldest first.
	Writes func() []Writes
	// InTotal reports whether the node is known to be in an epoch's total, though it sits out.
	InTotal func(epoch int64) bool
	// AheadOfMaker is engine.Lister's Ahead.
	AheadOfMaker func(epoch int64) time.Duration

	// Stepped is told that the clock has jumped from a time to Now, and Wrong that it has been found wrong.
	// What was read by it belongs to no epoch, so the node must forget its readings.
	Stepped func(from clock.Time)
	Wrong   func()
	// Polled is told that peers have been asked the time.
	Polled func()
}

// Contacts are the peers that can be asked the time.
type Contacts interface {
	// Alone reports whether the node is a network by itself.
	Alone() bool
	// Representative draws a peer that stands for the fleet.
	Representative() (link.Peer, bool)
	// HasLost reports whether any has been found silent.
	HasLost() bool
}

// Writes are those that the node has confirmed for an epoch. First and Last are readings of the oscillator.
type Writes struct {
	Epoch       int64
	First, Last time.Duration
}

// Keeper judges one node's clock.
type Keeper struct {
	host Host
	now  *clock.Time
	// machine is the last reading of the clocks.
	machine clock.Time
	anchor  anchor
	// left is the confirmed time that the clock has stepped away from, or zero.
	left anchor
	// fleet is how many nodes were in the last majority's total that this one was in.
	fleet int
	// owedAt is when a new process should have had a total that counts it.
	owedAt time.Duration
	evidence
}

// New returns a keeper whose clock no peer has confirmed.
func New(h Host) *Keeper {
	owedAt := h.Now.MonoAt(h.Epochs.Close(h.Epochs.At(h.Now.Wall) + 1))
	return &Keeper{host: h, now: h.Now, machine: *h.Now, owedAt: owedAt}
}

// Advance takes a reading of the clocks, and sets Host.Now.
func (k *Keeper) Advance(now clock.Time) {
	if k.HasStepped(now) {
		from := *k.now
		k.noteStep()
		*k.now, k.machine = now, now
		k.host.Link.Vouched = k.Vouched()
		k.evidence = evidence{}
		k.host.Stepped(from)
		k.resumeTime()
		return
	}
	*k.now, k.machine = k.TimeAt(now), now
	k.borrowTime()
}

// Step asks peers the time and judges their replies, and returns when it next will.
func (k *Keeper) Step() time.Duration { return min(k.stepWindDown(), k.pollClocks()) }

// Timed takes a measurement of how far a peer's clock is ahead.
func (k *Keeper) Timed(ahead, roundTrip time.Duration) {
	k.sample(k.now.Mono, ahead, roundTrip)
}

// HeardEarly takes a datagram that is stamped far ahead. A machine that has stood still wakes to many.
func (k *Keeper) HeardEarly(from ident.ID) {
	now := k.now.Mono
	if from != k.early && now < k.earlyAt+pollTakes && k.gap == 0 {
		k.challengedUntil = now + secondOpinion
	}
	k.early, k.earlyAt = from, now
}

// Welcomed takes the reply to a hello, and reports whether the peer's clock agrees.
func (k *Keeper) Welcomed(w link.Welcome) bool {
	agrees := k.welcomed(*k.now, w)
	// A peer that moves with the clock speaks for it in advance, since both will lose their vouching at once.
	movesAlong := k.isMoving() && w.Ahead.Abs() < pollEvery
	if agrees && w.Vouched && w.RoundTrip <= slowestReply && (k.Adrift() || movesAlong) {
		k.seconded = anchor{Time: *k.now}
	}
	return agrees
}

// NoteTotal takes the epoch of a total that counts any node.
func (k *Keeper) NoteTotal(epoch int64) { k.steady = epoch }

// NoteMajority takes a majority's total that is known to count this process.
func (k *Keeper) NoteMajority(t *total.Total) {
	if t.Epoch < k.counted {
		return
	}
	k.noteClocks(t)
	if t.Epoch > k.counted {
		k.counted, k.anchor = t.Epoch, anchor{*k.now, true}
	}
	k.fleet, k.host.Link.Vouched = t.Counted+t.Idle, k.Vouched()
}

// HasStepped reports whether a reading of the clocks shows that the wall clock has jumped since Advance.
func (k *Keeper) HasStepped(now clock.Time) bool { return now.StepSince(k.machine).Abs() > Limit }

// Confirmed reports whether a peer has agreed with the clock since its last step, and it has not been found wrong.
func (k *Keeper) Confirmed() bool { return k.confirmed && !k.off }

// Off reports whether the clock has been found wrong. The node must sit out.
func (k *Keeper) Off() bool { return k.off }

// Counted returns the last epoch since the clock's last step in which the node was in a majority's total, or 0.
func (k *Keeper) Counted() int64 { return k.counted }

// LastMajority returns how many nodes the last such total had, and its monotonic time. Before any, that is when the node joined.
func (k *Keeper) LastMajority() (nodes int, at time.Duration) { return k.fleet, k.anchor.Mono }

// Unanswered reports whether several polls have had no reply, and nor has anything else.
func (k *Keeper) Unanswered() bool {
	return !k.confirmed && len(k.witnesses) == 0 && k.polls >= unansweredPolls
}
