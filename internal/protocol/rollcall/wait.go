package rollcall

import (
	"slices"
	"time"

	"peerstat/internal/protocol/engine"
)

// expectChildren ties the node to its children and mates of the last epoch.
func (r *round) expectChildren() {
	before := r.before()
	if before == nil {
		return
	}
	for _, last := range before.ties {
		alike := before.lane == r.lane || last.ID.Region == r.h.Self.ID.Region && last.down != standby
		if !alike || !last.isChild() && !last.isMate() || !last.heard.any() || r.tree.health(last.peer) == silent {
			continue
		}
		t := r.tie(last.Peer)
		if t == nil {
			return
		}
		t.usual, t.awaited = last.offered, t.heard.lag < r.wait(slowTrip/2, 1)
		if !t.heard.any() && before.lane == r.lane {
			t.down, t.heard.height, t.heard.due = last.down, last.heard.height, last.heard.due
		}
	}
}

// childrenAreIn reports whether the node has nobody left to wait for.
func (r *round) childrenAreIn() bool {
	// However stretched the waits are, the node's parts must leave before the last call.
	// One that has only just started has its usual wait, which is short unless it is late itself.
	bounded := (r.begunAt <= r.Close || r.link().Lateness() > patience) && !r.tree.mayBeNarrow()
	if bounded && r.alarm.reached(r.Close+(r.lastCall()-r.Close)*3/4) {
		return true
	}
	// A node whose own summary does not come still carries the others.
	if !r.hasOwn && !r.alarm.reached(r.start()+r.wait(patience, 3)) {
		return false
	}
	// A process that has just started may have children that it does not know of.
	before := r.before()
	unknown := before == nil || before.begunAt > before.Close
	if unknown && !r.ladder.isLeaf() && !r.alarm.reached(r.start()+r.wait(patience, 3)) {
		return false
	}
	if r.reshaped() {
		return (r.ladder.isLeaf() || r.alarm.reached(r.start()+patience)) && !r.gathering()
	}
	return !slices.ContainsFunc(r.ties, r.waitsFor) && !r.gathering()
}

// waitsFor reports whether a child's offer may still come, and no other child has brought the same nodes.
func (r *round) waitsFor(t *tie) bool {
	if !t.awaited || r.passesOn(t.Peer) || t.hasDelivered() || t.heard.any() && t.down == none && t.up != mate {
		return false
	}
	height := t.heard.height
	if t.isMate() {
		height = 0
	}
	return !r.alarm.reached(r.start()+r.wait(r.dueFrom(t), 3+height)) && !r.bag.holdsMostOf(t.usual)
}

// hasDelivered reports whether a child has offered what it carries, and not only sent its own part ahead.
func (t *tie) hasDelivered() bool {
	return t.hasOffered() && t.heard.flags&flagWaiting == 0
}

// dueFrom returns how long after the close a living child's offer has come: its own longest wait, its trip, and time for retries.
// All waits run from the close, so those for dead nodes on several levels do not add up.
func (r *round) dueFrom(t *tie) time.Duration {
	least, retry := patience, perLevel
	if r.hurries() {
		least, retry = quickPatience, quickPerLevel
	}
	return t.heard.lag + max(least, t.heard.due+retry)
}

// due returns how long after the close the node may wait for the children that it has now, on hosts that keep up.
func (r *round) due() (due time.Duration) {
	for _, t := range r.ties {
		if (t.isChild() || t.isMate()) && t.heard.lag < slowTrip/2 {
			due = max(due, r.dueFrom(t))
		}
	}
	return min(due, longestWait)
}

// hurries reports whether the round's time goes on round trips, and not on large messages or late hosts.
func (r *round) hurries() bool { return r.ladder.hurries() }

func (l *ladder) hurries() bool {
	return l.lane == engine.Headline && !l.large && l.h.Link.Punctual() && !l.h.Link.Strained()
}
