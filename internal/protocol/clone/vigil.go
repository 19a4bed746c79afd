package clone

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/link"
)

// longestListen is the longest that a new process waits for a namesake, and so the longest pause that can do no harm.
const longestListen = time.Second

// vigil is the care that a process takes when it wakes from a pause. Another of its name may have taken its place meanwhile, and
// confirmed writes. The peers nearest to the name would know, and their warning comes with the acknowledgement of any message.
type vigil struct {
	// owed is set from the pause until there is cause to ask, and long if a replacement would not have waited the pause out.
	owed, long bool
	// until bounds the wait, since those peers may be down.
	until time.Duration
	asks  []*link.Transfer
}

// listensFor is how long a peer or a clone is given to answer, beyond its round trip.
func (a *Arbiter) listensFor() time.Duration { return min(a.callGap(), longestListen) }

// Woke takes the end of a pause, and asks the known clones afresh. The peers are asked only once their answer is needed.
func (a *Arbiter) Woke(pause time.Duration) {
	v := &a.vigil
	v.owed, v.long = true, v.owed && v.long || pause > longestListen
	v.until = max(v.until, a.now.Mono+a.listensFor())
	for i := range a.others {
		if o := &a.others[i]; o.running || o.awaitedUntil != 0 {
			a.awaitClone(o)
		}
	}
}

// owesAsking reports whether the process has woken and has yet to ask. On an overloaded host every process
// keeps waking, and to ask each time would prolong the overload. So there it asks only after a long pause.
func (a *Arbiter) owesAsking() bool {
	v := &a.vigil
	return v.owed && (v.long || !a.host.Link.KeepsPausing())
}

// MustAsk reports whether the process may confirm no write for the open epoch before AskBeforeTaking.
func (a *Arbiter) MustAsk() bool { return a.owesAsking() && a.isUntaken(a.calendar.Open()) }

// AskBeforeTaking asks the nearest peers, if the process has woken and is about to take an epoch.
func (a *Arbiter) AskBeforeTaking(epoch int64) {
	v := &a.vigil
	if !v.owed || !a.isUntaken(epoch) || a.stopping || len(v.asks) > 0 {
		return
	}
	asks := a.owesAsking()
	if v.owed = false; !asks {
		return
	}
	nearest := a.host.Contacts.Adopters()
	for _, p := range nearest {
		v.until = max(v.until, a.now.Mono+a.listensFor()+a.host.Link.RoundTrip(p))
	}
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
	next := clock.Never
	a.vigil.asks = slices.DeleteFunc(a.vigil.asks, func(ask *link.Transfer) bool { return ask.Acked() || a.now.Mono >= a.vigil.until })
	if len(a.vigil.asks) > 0 {
		next = a.vigil.until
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
