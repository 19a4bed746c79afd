package rollcall

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
)

// arrivals is how quickly this epoch's parts have come. Waits stretch with the worst delay of the last two epochs,
// which was often a moment's burst. Once most parts are in, their time says more about how long the rest may take.
type arrivals struct {
	// mostAt is when three quarters of the awaited nodes were in, and nearlyAllAt when a root had nearly all of the fleet.
	mostAt, nearlyAllAt time.Duration
}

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

// sendBy returns when a node's parts must set out, to be in before the last call.
func (r *round) sendBy() time.Duration { return r.Close + (r.lastCall()-r.Close)*3/4 }

// childrenAreIn reports whether the node has nobody left to wait for.
func (r *round) childrenAreIn() bool {
	// However stretched the waits are, the node's parts must leave before the last call.
	// One that has only just started has its usual wait, which is short unless it is late itself.
	bounded := (r.begunAt <= r.Close || r.link().Lateness() > patience) && !r.tree.mayBeNarrow()
	if bounded && r.alarm.reached(r.sendBy()) {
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
	// The root of a large fleet has a wait of its own for stragglers.
	if r.lane == engine.Headline && r.ladder.isTop() && r.usualNodes() > manyNodes && total.NearlyAll(r.bag.present(), r.usualNodes()) {
		return !r.gathering()
	}
	// After a whole epoch the rest are likelier to be slow than dead, and worth their full wait.
	if r.arrivals.mostAt == 0 && before != nil && !before.whole() && r.mostHaveOffered() {
		r.arrivals.mostAt = r.now()
	}
	return !slices.ContainsFunc(r.ties, r.waitsFor) && !r.gathering()
}

// mostHaveOffered reports whether the awaited children that have offered carried three quarters of their nodes in the last epoch.
func (r *round) mostHaveOffered() bool {
	offered, all := 0, 0
	for _, t := range r.ties {
		if t.awaited {
			all += nodesIn(t.usual)
			offered += min(len(t.offered), 1) * nodesIn(t.usual)
		}
	}
	return all > fewChildren && 4*offered >= 3*all
}

// waitForRest is wait, from the round's start. Once most of a small headline is in, it stretches to at most half as long again as that took.
func (r *round) waitForRest(d time.Duration, queues int) time.Duration {
	stretched := r.wait(d, queues)
	if r.arrivals.mostAt == 0 || r.lane != engine.Headline || r.tree.large {
		return stretched
	}
	return min(stretched, max(d, (r.arrivals.mostAt-r.start())*3/2))
}

// hasLeft reports whether an awaited child has told the epoch before, since this one closed, that it has other parents now.
func (r *round) hasLeft(t *tie) bool {
	before := r.before()
	if t.heard.any() || before == nil || before.lane != r.lane {
		return false
	}
	last := before.tied[t.Peer]
	return last != nil && !last.isChild() && !last.isMate()
}

// waitsFor reports whether a child's offer may still come, and no other child has brought the same nodes.
func (r *round) waitsFor(t *tie) bool {
	if !t.awaited || r.passesOn(t.Peer) || len(t.offered) > 0 || t.heard.any() && t.down == none && t.up != mate || r.hasLeft(t) {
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
	due := r.start() + max(t.heard.lag, 0) + r.waitForRest(patience+time.Duration(height)*perLevel, 3+height)
	// Two gateways bring the same regions at about the same time. The second adds only its own part, which is worth a few tries.
	if len(t.usual) > 1 && mostOf(r.bag.common(t.usual), nodesIn(t.usual)) {
		t.coveredAt = cmp.Or(t.coveredAt, r.now())
		due = min(due, t.coveredAt+r.wait(perLevel, 3))
	}
	return !r.alarm.reached(due) && !r.bag.holdsMostOf(t.usual)
}
