package rollcall

import (
	"slices"
	"time"

	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
)

// Six slow links take 4 s each way, which is too long to find out first that a heavier total at the far end lacks
// some nodes. So over slow links parts go unasked, whichever way the total came and whoever is in it.
//
// Two nodes of a region may each have a slow link to another, and the way between them leads through the tree.
// All nodes on such ways relay: they flood their parents and slow bridges, and those below them that relay too.

// Once it has a majority's total, a node of a wide fleet relays only while it holds up to mostRelayedRegions.
const mostRelayedRegions = 24

// floods reports whether a peer gets every part.
func (r *round) floods(t *tie) bool {
	if r.relaysTo(t) && t.up != mate || r.relays && t.relaysBelow() {
		return true
	}
	// Where all links are slow the tree is no longer than any other way, and each shard would flood all its bridges.
	affordable := r.bag.bytes < maxFlood && (r.lane == engine.Headline || !r.tree.allSlow)
	return (t.up == bridge || t.down == bridge) && affordable && r.link().RoundTrip(t.Peer) > slowTrip && !r.strained()
}

// relaysTo reports whether an upstream is to relay too. A node has several quick bridges, which have
// several each and lead in circles, so by them relaying would spread to the whole fleet and keep itself going.
func (r *round) relaysTo(t *tie) bool {
	return r.relays && t.up != none && (t.up != bridge || r.isSlow(t, slowTrip))
}

func (t *tie) relaysBelow() bool { return t.down != none && t.heard.flags&flagRelay != 0 }

// stepRelay decides whether the node relays. Its upstreams are told when it begins to.
func (r *round) stepRelay() {
	relays := r.mayRelay()
	if relays && !r.relays {
		r.showUpstreams()
		r.growth++
	}
	r.relays = relays
}

// mayRelay reports whether the node is on the way from a slow link to a root, and the total still lacks many nodes.
// A node whose links are all slow starts nothing, since nobody is behind it.
func (r *round) mayRelay() bool {
	if !r.lacksMany() || r.tree.mayBeNarrow() || r.link().Starved() {
		return false
	}
	// A busy carrier looks slow to all its heads, and would flood each of them with whole zones that the fleet's total has.
	if r.hasMajority && r.tree.isWide() && len(r.bag.piles) > mostRelayedRegions {
		return false
	}
	abroad := func(t *tie) bool { return t.ID.Region != r.h.Self.ID.Region }
	leadsToSlowLink := func(t *tie) bool {
		return t.relaysBelow() || t.up != none && abroad(t) && r.isSlow(t, slowTrip) && !r.tree.allSlow
	}
	if !slices.ContainsFunc(r.ties, leadsToSlowLink) || !r.alarm.reached(r.start()+r.alarm.scaled(searchAfter)) || r.strained() {
		return false
	}
	if slices.ContainsFunc(r.ties, func(t *tie) bool { return !abroad(t) && r.isSlow(t, slowTrip/2) }) {
		return false // it is more likely a queue, which floods would lengthen
	}
	held := 0
	for _, o := range r.e.rounds {
		if o.Epoch == r.Epoch {
			held += o.bag.bytes
		}
	}
	return held < maxRelayed
}

// isSlow reports whether a peer's round trip is over a limit, or its messages take half of that to come.
func (r *round) isSlow(t *tie, limit time.Duration) bool {
	return t.heard.any() && t.heard.lag > limit/2 || r.link().RoundTrip(t.Peer) > limit
}

func (r *round) lacksMany() bool {
	return r.rank.lost || sweepShare*(r.h.Roster.Running()-r.rank.present()) > r.h.Roster.Running()
}

// mayBeOvertaken reports whether a far heavier total may be seconds on its way over slow links. A seal would beat it.
func (r *round) mayBeOvertaken() bool { return r.relays || r.tree.allSlow && r.lacksMany() }

// holdsAll reports whether floods have brought a region's head every node, so that it need not wait for a root that is seconds away.
func (r *round) holdsAll() bool {
	usual := r.h.Roster.Running()
	if before := r.before(); before != nil && before.hasMajority && total.NearlyAll(before.rank.present(), usual) {
		usual = min(usual, before.rank.present())
	}
	return r.relays && r.ladder.isHead() && r.bag.present() >= usual && r.rank.present() < usual
}

// floodCover returns the largest parts of a pile that have nodes which a peer lacks. Parts that
// were cut to what it lacks would overlap those that take other ways, and could not be added up.
// Each goes once. A peer that asks for some of its nodes apart would take it for the reply, and ask again for ever.
func (r *round) floodCover(t *tie, p *pile) []*part {
	parts, _ := p.cover(p.held.Minus(p.withheld))
	return slices.DeleteFunc(parts, func(o *part) bool {
		return t.belief.holds.Of(p.region).Holds(o.roll) || slices.Contains(t.belief.spanned, o)
	})
}
