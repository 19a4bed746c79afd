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
			t.down = last.down
		}
	}
}

// childrenAreIn reports whether the node has nobody left to wait for.
func (r *round) childrenAreIn() bool {
	if r.alarm.reached(r.start() + r.wait(r.alarm.scaled(longestWait), 2)) {
		return true
	}
	// A stripe that only peers have begun has no part of this node's to come.
	if !r.hasOwn && (r.lane == engine.Headline || !r.alarm.reached(r.start()+r.wait(patience, 3))) {
		return false
	}
	// A process that has just started may have children that it does not know of.
	before := r.before()
	unknown := before == nil || before.begunAt > before.Close
	if unknown && !r.ladder.isLeaf() && !r.alarm.reached(r.start()+r.wait(patience, 3)) {
		return false
	}
	return !slices.ContainsFunc(r.ties, r.waitsFor)
}

// waitsFor reports whether a child's offer may still come, and no other child has brought the same nodes.
func (r *round) waitsFor(t *tie) bool {
	isMate := t.isMate() && t.up != bridge
	expected := t.awaited || t.isChild() && t.heard.any()
	switch {
	case !expected, t.heard.any() && !t.isChild() && !isMate:
		return false
	case t.heard.flags&flagReady != 0, isMate && len(t.offered) > 0:
		return false
	}
	return !r.alarm.reached(r.patienceFor(t)) && !r.bag.holdsMostOf(t.usual)
}

func (r *round) patienceFor(t *tie) time.Duration {
	if t.heard.any() {
		return t.heard.at + r.wait(busyEvery+patience, 4)
	}
	return r.start() + max(t.heard.lag, 0) + r.wait(patience, 3)
}
