package node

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
func (n *Node) listensFor() time.Duration { return min(n.callGap(), longestListen) }

// beginVigil asks the known clones afresh. The peers are asked only once their answer is needed.
func (n *Node) beginVigil(pause time.Duration) {
	v := &n.clones.vigil
	v.owed, v.long = true, v.owed && v.long || pause > longestListen
	v.until = max(v.until, n.now.Mono+n.listensFor())
	for i := range n.clones.others {
		if o := &n.clones.others[i]; o.running || o.awaitedUntil != 0 {
			n.awaitClone(o)
		}
	}
}

// owesAsking reports whether the process has woken and has yet to ask. On an overloaded host every process
// keeps waking, and to ask each time would prolong the overload. So there it asks only after a long pause.
func (n *Node) owesAsking() bool {
	v := &n.clones.vigil
	return v.owed && (v.long || !n.link.KeepsPausing())
}

// askBeforeTaking asks the nearest peers, if the process has woken and is about to take an epoch.
func (n *Node) askBeforeTaking(f *flight) {
	v := &n.clones.vigil
	if !v.owed || !n.isUntaken(f) || n.exit.stopping || len(v.asks) > 0 {
		return
	}
	asks := n.owesAsking()
	if v.owed = false; !asks {
		return
	}
	nearest := n.nearestContacts()
	for _, p := range nearest {
		v.until = max(v.until, n.now.Mono+n.listensFor()+n.link.RoundTrip(p))
	}
	for _, p := range nearest {
		v.asks = append(v.asks, n.link.Deliver(p, link.KindCheck, nil, link.Steady, v.until))
	}
}

// awaitClone keeps this process from taking a new epoch until a clone has said whether it has.
func (n *Node) awaitClone(o *clone) {
	o.awaitedUntil, o.until = n.now.Mono+n.listensFor(), max(o.until, n.now.Mono+missedCalls*n.callGap())
	o.mayHaveReplaced, n.clones.nextCall = n.now.Mono < n.clones.vigil.until, n.now.Mono
	o.deferred = o.mayHaveReplaced && (n.epochs.At(n.now.Wall) > n.calendar.open || !n.claims())
}

// stepVigil ends the waits that are over, and returns when the next will be.
// A process that has been away leaves its epochs to a clone that does not answer, since their link may be all that has failed.
func (n *Node) stepVigil() time.Duration {
	c, next := &n.clones, clock.Never
	c.vigil.asks = slices.DeleteFunc(c.vigil.asks, func(ask *link.Transfer) bool { return ask.Acked() || n.now.Mono >= c.vigil.until })
	if len(c.vigil.asks) > 0 {
		next = c.vigil.until
	}
	for i := range c.others {
		switch o := &c.others[i]; {
		case o.awaitedUntil == 0:
		case n.now.Mono < o.awaitedUntil:
			next = min(next, o.awaitedUntil)
		case o.mayHaveReplaced:
			n.yieldThrough(n.calendar.open)
			fallthrough
		default:
			o.awaitedUntil = 0
		}
	}
	return next
}

func (c *clones) awaitsAny() bool {
	return slices.ContainsFunc(c.others, func(o clone) bool { return o.awaitedUntil != 0 })
}

// isUndecided reports whether the process has no readings for an epoch, and has yet to find out if another of its name has.
func (n *Node) isUndecided(f *flight) bool {
	listens := len(n.clones.vigil.asks) > 0 || n.clones.awaitsAny()
	return listens && n.isUntaken(f)
}

func (n *Node) isUntaken(f *flight) bool {
	return f.epoch <= n.calendar.open && n.counts(f.epoch) && !f.fed && f.own == nil
}

// Undecided reports whether a write should wait, since the node cannot yet say whether it would count.
// That takes a round trip as a rule, and a second or two if peers are silent. Record would not count it.
func (n *Node) Undecided(now clock.Time) bool {
	n.catchUp(now)
	if n.owesAsking() && n.isUntaken(n.openFlight()) {
		n.advance(now)
		n.askBeforeTaking(n.openFlight())
		n.step()
	}
	return n.StillUndecided()
}

// StillUndecided is Undecided as of the last call. A write that waits asks this, since running the node would add to a busy host's load.
func (n *Node) StillUndecided() bool { return n.isUndecided(n.openFlight()) }

// yieldThrough has the process sit out an epoch and those before it, unless it has readings for one that is not frozen yet.
func (n *Node) yieldThrough(epoch int64) {
	c := &n.calendar
	for _, f := range c.flights {
		if f.epoch > epoch || f.fed && f.own == nil && n.counts(f.epoch) {
			return
		}
		c.first = max(c.first, f.epoch+1)
	}
}
