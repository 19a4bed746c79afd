package rollcall

import (
	"time"

	"peerstat/internal/protocol/engine"
)

// A large fleet has latecomers for seconds after every close, and each revision wakes every node. So the root gathers them for long.
// But a node that was on time, and whose parents failed, would then keep the whole fleet waiting too. So offers say
// whether they have only latecomers, and the root revises soon for any other. See journal/prompt-nodes.md.

// hurries reports whether a root's next revision is for nodes that were on time.
func (r *round) hurries() bool {
	early := r.cameAt < r.start()+r.alarm.scaled(promptUntil)
	return r.promptPending && r.lane == engine.Headline && r.hasMajority && early && !r.tree.isOverloaded()
}

// promptRevisionAt returns when the root makes such a revision. The gaps grow with the epoch's age, so that there are few in all.
func (r *round) promptRevisionAt() time.Duration {
	gathered := min(r.grewAt+r.wait(r.alarm.scaled(lull/4), 1), r.pendingAt+r.wait(r.alarm.scaled(gather/2), 1))
	gap := max(r.wait(r.alarm.scaled(reviseGap), 1), (r.heldAt-r.start())/promptShare)
	return max(gathered, r.heldAt+gap)
}
