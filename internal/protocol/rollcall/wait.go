package rollcall

import (
	"cmp"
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
			t.down, t.heard.height = last.down, last.heard.height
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
	if !t.awaited || r.passesOn(t.Peer) || len(t.offered) > 0 || t.heard.any() && t.down == none && t.up != mate {
		return false
	}
	// The waits of all levels run from the close, so each adds only the time for a few tries.
	height := t.heard.height
	if t.isMate() {
		height = 0
	}
	// A node that stood in for a parent has lost some children without a word. It must not outwait its own parents for those.
	if l := r.ladder; r.lane == engine.Headline && len(l.parents) > 0 && t.Reachable() {
		if l.isLeaf() && len(l.mates) == 0 && !t.heard.any() {
			return false
		}
		height = min(height, max(l.height()-1, 0))
	}
	due := r.start() + max(t.heard.lag, 0) + r.wait(patience+time.Duration(height)*perLevel, 3+height)
	// Two gateways bring the same regions at about the same time. The second adds only its own part, which is worth a few tries.
	if len(t.usual) > 1 && mostOf(r.bag.common(t.usual), nodesIn(t.usual)) {
		t.coveredAt = cmp.Or(t.coveredAt, r.now())
		due = min(due, t.coveredAt+r.wait(perLevel, 3))
	}
	return !r.alarm.reached(due) && !r.bag.holdsMostOf(t.usual)
}
