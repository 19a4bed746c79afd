package rollcall

import (
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
)

// A node that has a total and its place in it sends nothing, so it cannot notice that its parents have died. Others
// who notice a break in the tree show their total to nodes behind it. One that lacks it tests its parents, and so finds the break too.

// rumours is what a node has told of breaks in the tree.
type rumours struct {
	// losses is the ladder's count when the node last had parents that it trusted.
	losses int
	// left is how many more totals it tells of, and told the last of them.
	left int
	told rank
	// compared is set once it has shown a short total to the other regions.
	compared bool
	// unshown are the links left of a pass that shows the total over all. The last of the passes began at shownAt.
	unshown []link.Peer
	passes  int
	shownAt time.Duration
	// affordAt is when the pass goes on, after the datagram rate limit has run out.
	affordAt time.Duration
	// fellFrom is what the total counted before it was lost or gave way to a smaller one. The node tells of that at fallAt, unless that is 0.
	fellFrom int
	fallAt   time.Duration
	// heard is a heavier total that a peer has shown. The node takes it from there at followAt, unless the tree has brought it.
	heard    rank
	from     link.Peer
	followAt time.Duration
}

// rumourTotals is how many revisions a node tells of after a failover. Whoever lacks the first total polls for it.
const rumourTotals = 2

// behindChild is how many contacts in a silent child's region are shown the total.
const behindChild = 4

// takeRumour has the node test its own upstreams first, since hundreds may have heard the same peer.
func (r *round) takeRumour(from link.Peer, shown rank) {
	u := &r.rumours
	if !u.heard.beats(r.rank) {
		u.followAt = r.now() + r.wait(r.alarm.scaled(followAfter), 3)
		r.polling.checkAt = r.now()
	}
	if r.total == nil {
		u.followAt = max(u.followAt, r.start()+r.wait(r.alarm.scaled(stallAfter), 3))
	}
	if !u.heard.beats(shown) {
		u.heard, u.from = shown, from
	}
}

func (r *round) stepRumours() {
	u := &r.rumours
	// A strained node makes no bridge, so it keeps what it has heard until it can.
	if u.heard.beats(r.rank) && !r.strained() && r.alarm.reached(u.followAt) {
		r.follow(u.from, u.heard)
		u.heard = rank{}
	}
	if r.ladder.losses >= u.losses+r.ladder.want {
		u.losses, u.left, u.told = r.ladder.losses, rumourTotals, rank{}
	}
	if r.total == nil && r.now() > r.ladder.lostAt+r.wait(searchAfter, 4) {
		u.left = 0 // the break came before any total, so those behind it have polled and found it too
	}
	heavyLoss := r.link().Patience(briefTries) > briefTries // every node then sees breaks all the time
	if r.total == nil || !r.link().Punctual() || r.link().Strained() || heavyLoss {
		return
	}
	changed := len(r.versions) > 1 || r.total.earlier != nil || r.rank.lost
	// At the next close, each node that may lack a revision tests its parents itself. In that crowd a queue looks like a break.
	checked := r.later() != nil && r.heldAt < r.later().Close
	if u.left > 0 && u.told != r.rank && changed && !checked {
		u.left, u.told = u.left-1, r.rank
		r.show(r.siblings())
	}
	if u.fallAt > 0 && r.alarm.reached(u.fallAt) {
		u.fallAt = 0
		r.tellOfFall()
	}
	r.stepCalls()
	if !u.compared && r.mayHaveRival() {
		u.compared = true
		r.compare()
	}
	for _, t := range r.ties {
		sent := t.lastNews
		if !t.isChild() || sent == nil || !sent.gives || sent.bypassed || sent.Misses() < briefTries || sent.Flowing() {
			continue
		}
		if !r.alarm.reached(sent.at + r.link().Timeout(t.Peer) + r.wait(doubt/2, 2)) {
			continue
		}
		sent.bypassed = true
		for _, page := range t.offered {
			if len(page.Roll) > 1 || page.Region != r.h.Self.ID.Region {
				r.show(r.behind(t, page.Region))
			}
		}
	}
}

// noteFall is called before a total is given up, or replaced by one that counts fewer. The nodes that the
// next one lacks may be alive behind a break, and content with the old. The tree is given its time first.
func (r *round) noteFall() {
	u := &r.rumours
	u.fellFrom, u.fallAt = max(u.fellFrom, r.rank.counted), r.now()+r.wait(r.alarm.scaled(fallAfter), 3)
}

// tellOfFall shows the total around, unless it has all its nodes again. A node with no parent, or at either end
// of a bridge, knows that the tree is of little use, and so tries all its links.
func (r *round) tellOfFall() {
	bridged := func(t *tie) bool { return t.up == bridge || t.down == bridge }
	switch {
	case !r.rank.lost && r.rank.counted >= r.rumours.fellFrom:
	case len(r.ladder.parents) == 0 || slices.ContainsFunc(r.ties, bridged):
		for _, p := range r.h.Contacts.Links() {
			r.sendSearch(p, 0)
		}
	default:
		r.show(r.siblings())
	}
}

// mayHaveRival reports whether the head of a region has long had a majority's total that lacks many nodes. Parts
// that went to one root before a break go to another after it, so both may have a majority, and neither side searches.
func (r *round) mayHaveRival() bool {
	short := r.hasMajority && !total.NearlyAll(r.rank.present(), r.h.Roster.Running())
	return short && r.ladder.isHead() && !r.rank.sealed && r.alarm.reached(r.heldAt+r.wait(r.alarm.scaled(2*stallAfter), 3))
}

// stepCalls has a node show its total over all its links, a few times, where their far ends may not find it by themselves.
func (r *round) stepCalls() {
	u := &r.rumours
	if !r.overdue() {
		return
	}
	var nextPass func() time.Duration
	switch {
	case r.isUnheard():
		nextPass = func() time.Duration { return max(r.heldAt, u.shownAt) + r.wait(r.alarm.scaled(slowestReply), 3) }
	case r.isOnlyWay():
		nextPass = func() time.Duration { return u.shownAt + r.wait(r.alarm.scaled(trickle), 3) }
	default:
		return
	}
	if len(u.unshown) == 0 && u.passes < silentTries && r.alarm.reached(nextPass()) {
		hasFound := func(p link.Peer) bool { return r.tied[p] != nil && r.tied[p].down == bridge }
		u.unshown, u.passes, u.shownAt = slices.DeleteFunc(r.h.Contacts.Links(), hasFound), u.passes+1, r.now()
		r.alarm.reached(nextPass())
	}
	for len(u.unshown) > 0 && r.alarm.reached(u.affordAt) {
		if r.link().Send(u.unshown[0], link.KindSearch, r.searchBody(0)) {
			u.unshown = u.unshown[1:]
		} else {
			u.affordAt = r.now() + trickle
		}
	}
}

// isUnheard reports whether no peer has the majority's total that the node has made. The others
// are making one without this node, and may lack so little that they hardly look for it.
func (r *round) isUnheard() bool {
	has := func(t *tie) bool {
		return !r.rank.beats(t.belief.rank) || t.givenAt > 0 && r.tree.health(t.peer) != silent
	}
	return r.reigns() && len(r.ties) > 0 && !slices.ContainsFunc(r.ties, has)
}

// isOnlyWay reports whether so many peers have made the node their bridge that it may be the only way for others too.
// Those have spent their datagrams on links that do not work, and this node can afford to find them.
func (r *round) isOnlyWay() bool {
	bridged := 0
	for _, t := range r.ties {
		if t.down == bridge {
			bridged++
		}
	}
	return r.lane == engine.Headline && bridged >= manyBridged && r.mayBeRevised() && !r.pastLastCall()
}

// compare shows the total to each other region, and asks for a heavier one. A root tries all its links, since it may be alone.
func (r *round) compare() {
	var peers []link.Peer
	for _, c := range r.siblings() {
		peers = append(peers, c.Peer)
	}
	if r.ladder.isTop() {
		peers = r.h.Contacts.Links()
	}
	for _, p := range peers {
		r.sendSearch(p, flagPoll)
	}
}

// behind returns contacts in a region that may get their totals through a child. The very nearest are
// the child, its mates and the next in line, which are tied to this node or may have failed with the child.
func (r *round) behind(child *tie, region uint32) []member.Contact {
	near := r.h.Contacts.Nearest(ident.ID{Region: region}.Prefix(ident.RegionDepth), child.ID.Node, 2*behindChild)
	near = slices.DeleteFunc(near, func(c member.Contact) bool { return r.tied[c.Peer] != nil })
	return near[max(len(near)-behindChild, 0):]
}

// siblings returns the contacts that may have had the same parents as this node, or have them further up.
func (r *round) siblings() []member.Contact {
	home := r.h.Contacts.Home()
	switch {
	case r.ladder.isLeaf():
		return home[:min(len(home), member.Neighbours)]
	case r.ladder.isHead() && r.tree.isWide() && len(r.ladder.parents) > 0:
		// Most nodes may be heads. The regions that are nearest by id have the same gateways.
		return r.h.Contacts.Toward(r.h.Self.ID, member.Live(home)+behindChild)
	case r.ladder.isHead() || r.ladder.gateway:
		return slices.Concat(slices.CompactFunc(slices.Clone(r.h.Contacts.Far()), func(a, b member.Contact) bool {
			return a.ID.Region == b.ID.Region
		}), home)
	}
	return home
}

func (r *round) show(to []member.Contact) {
	for _, c := range to {
		if !c.Down {
			r.sendSearch(c.Peer, 0)
		}
	}
}
