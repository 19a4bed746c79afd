package rollcall

import (
	"slices"

	"peerstat/internal/protocol/engine"
)

// seekParent gives a stripe a parent where the node only takes itself for the best, as after it was mute or its
// contacts have stopped. A bridge would also join the two, but none is used under strain.
func (r *round) seekParent() {
	headline := r.headline()
	if r.lane == engine.Headline || headline == nil || !r.ladder.isTop() {
		return
	}
	if headline.hasMajority && !r.polling.retested {
		r.polling.retested = true
		for _, c := range r.ladder.passed[:min(len(r.ladder.passed), retested)] {
			r.tree.recheck(r.tree.peer(c.Peer))
		}
	}
	if r.total == nil || r.isMaker() || r.total == r.polling.hinted {
		return
	}
	r.polling.hinted = r.total
	if !slices.Contains(r.tree.hints, r.total.holder) {
		r.tree.hint(r.total.holder)
		r.alarm.next = r.now()
	}
}
