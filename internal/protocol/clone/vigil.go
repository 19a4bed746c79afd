package clone

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/link"
)

// longestListen is the longest that a new process waits for a namesake, and so the longest pause that can do no harm.
const longestListen = time.Second

// readingTakes is enough for a process that wakes to read its socket.
const readingTakes = 100 * time.Millisecond

// vigil is the care that a process takes when it wakes from a pause. Another of its name may have taken its place meanwhile, and
// confirmed writes. The peers nearest to the name would know, and their warning comes with the acknowledgement of any message.
type vigil struct {
	// owed is set from the pause until there is cause to ask. longest is the longest pause of that time.
	owed    bool
	longest time.Duration
	// until is when a clone has had its time to answer after the last pause.
	until time.Duration
	asks  []*link.Transfer
	// asksUntil bounds the wait for those, since the peers may be down. overtime is set once a pause has put it off.
	asksUntil time.Duration
	overtime  bool
}

// long reports whether a replacement would not have waited the pause out.
func (v *vigil) long() bool { return v.longest > longestListen }

// listensFor is how long a peer or a clone is given to answer, beyond its round trip.
func (a *Arbiter) listensFor() time.Duration { return min(a.callGap(), longestListen) }

// Woke takes the end of a pause, and asks the known clones afresh. The peers are asked only once their answer is needed.
func (a *Arbiter) Woke(pause time.Duration) {
	v := &a.vigil
	if !v.owed {
		v.longest = 0
	}
	v.owed, v.longest = true, max(v.longest, pause)
	v.until = max(v.until, a.now.Mono+a.listensFor())
	// Answers may be waiting in the socket. On a starved host every timer ends a pause, so they get time only once.
	if len(v.asks) > 0 && !v.overtime && v.asksUntil < a.now.Mono+readingTakes {
		v.asksUntil, v.overtime = a.now.Mono+readingTakes, true
	}
	for i := range a.others {
		if o := &a.others[i]; o.running || o.awaitedUntil != 0 {
			a.awaitClone(o)
		}
	}
}

// owesAsking reports whether the process has woken and has yet to ask. On an overloaded host every process
// keeps waking, and to ask each time would prolong the overload. So there it asks only after a long pause.
// On a dense host each close is a short one. A replacement would have waited that out, and been heard since.
func (a *Arbiter) owesAsking() bool {
	v := &a.vigil
	isPast := a.host.Link.Strained() && v.longest <= a.listensFor() && a.now.Mono >= v.until
	return v.owed && (v.long() || !a.host.Link.KeepsPausing() && !isPast)
}

// MustAsk reports whether the process may confirm no write for the open epoch before AskBeforeTaking.
func (a *Arbiter) MustAsk() bool { return a.owesAsking() && a.isUntaken(a.calendar.Open()) }

// AskBeforeTaking asks the nearest peers, if the process has woken and is about to take an epoch.
func (a *Arbiter) AskBeforeTaking(epoch int64) {
	v := &a.vigil
	if !v.owed || !a.isUntaken(epoch) || a.stopping || len(v.asks) > 0 {
		return
	}
	if a.owesAsking() {
		a.ask()
	}
	v.owed = false
}

// ask must wait until the last questions have ended. A starved node that replaced them after each pause would never take an answer.
func (a *Arbiter) ask() {
	v := &a.vigil
	nearest := a.host.Contacts.HandOverTargets()
	for _, p := range nearest {
		v.until = max(v.until, a.now.Mono+a.listensFor()+a.host.Link.RoundTrip(p))
	}
	v.asksUntil, v.overtime = v.until, false
	for _, p := range nearest {
		v.asks = append(v.asks, a.host.Link.Deliver(p, link.KindCheck, nil, link.Steady, v.until))
	}
}

// awaitClone keeps this process from taking a new epoch until a clone has said whether it has.
func (a *Arbiter) awaitClone(o *clone) {
	o.awaitedUntil, o.until = a.now.Mono+a.listensFor(), max(o.until, a.now.Mono+missedCalls*a.callGap())
	o.mayHaveReplaced, a.nextCall = a.now.Mono < a.vigil.until, a.now.Mono
}

// stepVigil ends the waits that are over, and returns when the next will be.
// A process that has been away leaves its epochs to a clone that does not answer, since their link may be all that has failed.
func (a *Arbiter) stepVigil() time.Duration {
	v, next := &a.vigil, clock.Never
	v.asks = slices.DeleteFunc(v.asks, func(ask *link.Transfer) bool { return ask.Acked() || a.now.Mono >= v.asksUntil })
	if len(v.asks) > 0 {
		next = v.asksUntil
	}
	for i := range a.others {
		switch o := &a.others[i]; {
		case o.awaitedUntil == 0:
		case a.now.Mono < o.awaitedUntil:
			next = min(next, o.awaitedUntil)
		case o.mayHaveReplaced:
			a.yieldThrough(a.calendar.Open())
			fallthrough
		default:
			o.awaitedUntil = 0
		}
	}
	return next
}

func (a *Arbiter) awaitsAny() bool {
	return slices.ContainsFunc(a.others, func(o clone) bool { return o.awaitedUntil != 0 })
}

// Undecided reports whether the process has no readings for an epoch, and has yet to find out if another of its name has.
func (a *Arbiter) Undecided(epoch int64) bool {
	listens := len(a.vigil.asks) > 0 || a.awaitsAny()
	return listens && a.isUntaken(epoch)
}

// AnyUndecided reports whether any epoch in flight is Undecided.
func (a *Arbiter) AnyUndecided() bool {
	for epoch := a.calendar.Oldest(); epoch <= a.calendar.Open(); epoch++ {
		if a.Undecided(epoch) {
			return true
		}
	}
	return false
}

func (a *Arbiter) isUntaken(epoch int64) bool {
	s := a.calendar.State(epoch)
	return epoch <= a.calendar.Open() && s.Counts && !s.Fed && !s.Frozen
}
