package rollcall

import (
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/engine"
)

// seekParent gives a shard a parent where the node only takes itself for the best, as after it was mute or its
// contacts have stopped. A bridge would also join the two, but none is used under strain.
func (r *round) seekParent() {
	headline := r.headline()
	if r.lane == engine.Headline || headline == nil {
		return
	}
	r.askForBestRegion(headline)
	if !r.ladder.isTop() {
		return
	}
	r.hintHeadlinePeers(headline)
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

// hintHeadlinePeers makes candidates of the better nodes that the headline has heard, when all that the contacts named have stopped.
func (r *round) hintHeadlinePeers(headline *round) {
	if !r.tree.isShaken() || len(r.ladder.passed) == 0 {
		return
	}
	for _, t := range headline.ties {
		if t.heard.any() && !t.hinted && r.tree.health(t.peer) != silent && !r.ladder.isWorse(t.peer) {
			t.hinted, r.alarm.next = true, r.now()
			r.tree.hint(t.Peer)
		}
	}
}

// askForBestRegion has the headline's giver name nodes of a shard's best region, once those that the node knew there have failed.
// It may have passed none, since a contact that says goodbye is no candidate.
func (r *round) askForBestRegion(headline *round) {
	l := r.ladder
	if len(l.parents)+len(l.mates) > 0 || len(l.passed) == 0 && !l.isTop() || !headline.hasMajority || headline.giver == nil {
		return
	}
	// The reply may be lost. Without goodbyes the region is more likely out of reach, and one try is enough.
	if asked := r.polling.askedBestAt; asked != 0 && (!l.isTop() || !r.tree.isShaken() || r.now() < asked+r.wait(pollAfter, 2)) {
		return
	}
	r.polling.askedBestAt = r.now()
	best := r.h.Self.ID.Region
	for _, region := range r.h.Roster.Sizes() {
		if l.placeOf(region.ID).Compare(l.placeOf(best)) < 0 {
			best = region.ID
		}
	}
	if best != r.h.Self.ID.Region {
		cluster := ident.ID{Region: best}.Prefix(ident.RegionDepth)
		r.tree.probe(headline.giver.peer, candidate{cluster: cluster, point: l.lot().Point(best)}, silentTries)
	}
}
