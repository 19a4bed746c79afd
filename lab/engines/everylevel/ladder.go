package everylevel

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// ladder is one node's work on one epoch.
type ladder struct {
	*engine.Host
	engine.Round
	own   *version
	rungs []*rung // the cell first, the fleet last; nil until planned
	// passive marks a process too new to know its clusters. It only fetches the total.
	passive bool

	relayed     *link.Transfer // own, to a cell mate that cannot be reached directly
	subscribers []subscriber
	long        map[longReply]time.Duration // until when each is retried

	due, compareAt, compareGap time.Duration
}

// rung is one of the clusters around the node.
type rung struct {
	cluster           ident.Prefix
	depth, childDepth int
	slots             []*slot  // the children but the node's own
	best              *version // merged here or adopted; nil until settled
	stale             bool     // a child has changed since the last merge
	// pollAt is zero until the node starts to wait at this rung.
	pollAt, mergeAt, mergeGap time.Duration
}

// slot is a sibling cluster.
type slot struct {
	cluster      ident.Prefix
	held         *version
	subscription *link.Transfer
	// answered is set once a member has replied, and silent once too many probes in a row have had no reply.
	answered, silent bool
	misses           int
	probeAt          time.Duration
}

// plan lays out the rungs and subscribes to the siblings.
func (l *ladder) plan() {
	if l.rungs != nil {
		return
	}
	l.passive = !l.Counted && l.Now.Mono > l.Close-checkLead
	cellDepth, live := regionDepth, 0
	for _, c := range l.Contacts.Home() {
		if !c.Down {
			live++
			if live == cellSize {
				cellDepth += l.Self.ID.Shared(c.ID) + 1
			}
		}
	}
	child := leafDepth
	add := func(depth int) {
		l.rungs = append(l.rungs, &rung{cluster: clusterOf(l.Self.ID, depth), depth: depth, childDepth: child, mergeGap: revisionGap})
		child = depth
	}
	for depth := cellDepth; depth >= regionDepth; depth-- {
		add(depth)
	}
	for _, depth := range groupDepths {
		add(depth)
	}
	l.findSiblings()
}

// findSiblings adds a slot for each sibling that has a contact. One whose contacts are all down is not waited for.
func (l *ladder) findSiblings() {
	if l.passive {
		return
	}
	for _, r := range l.rungs {
		for _, c := range contactsIn(l.Contacts, r.cluster) {
			p := clusterOf(c.ID, r.childDepth)
			if has(p, l.Self.ID) || r.slot(p) != nil || c.Down && r.childDepth == leafDepth {
				continue
			}
			s := &slot{cluster: p}
			r.slots = append(r.slots, s)
			if r.childDepth == leafDepth {
				continue // cell mates send unasked
			}
			source, up := l.Contacts.Pick(contactsIn(l.Contacts, p))
			pace := link.Steady
			if !up {
				source, pace, s.silent = c.Peer, link.Slow, true
			}
			s.subscription = l.Link.Deliver(source, kindWant, l.encode(want{p, subscribe, rank{}}), pace, l.Deadline)
		}
	}
}

func (r *rung) slot(p ident.Prefix) *slot {
	for _, s := range r.slots {
		if s.cluster == p {
			return s
		}
	}
	return nil
}

// place returns the rung that is the cluster or, failing that, the rung of which it is a child.
func (l *ladder) place(p ident.Prefix) *rung {
	id, depth := locate(p)
	for _, r := range l.rungs {
		if r.cluster == p || r.childDepth == depth && has(r.cluster, id) && !has(p, l.Self.ID) {
			return r
		}
	}
	return nil
}

// find returns the version held of a cluster. A peer may end its cell deeper than
// this node does, so any part of the cell is merged on request.
func (l *ladder) find(p ident.Prefix) *version {
	if l.own != nil && p == l.own.cluster {
		return l.own
	}
	if r := l.place(p); r != nil {
		if r.cluster == p {
			return r.best
		} else if s := r.slot(p); s != nil {
			return s.held
		}
	} else if l.own != nil && l.rungs[0].best != nil && l.rungs[0].cluster.Holds(p) && has(p, l.Self.ID) {
		return l.merge(p, slices.DeleteFunc(l.children(0), func(v *version) bool { return !p.Holds(v.cluster) }))
	}
	return nil
}

func (l *ladder) close(own *summary.Summary) {
	l.plan()
	l.findSiblings()
	l.due = 0
	l.restartComparing()
	if l.passive {
		return
	}
	l.own, l.rungs[0].stale = newVersion(own, nil), true
	for _, c := range contactsIn(l.Contacts, l.rungs[0].cluster) {
		l.send(c.Peer, l.own)
	}
}

// take keeps a version of a sibling or of one of the node's own clusters, if it beats the one held.
func (l *ladder) take(r *rung, v *version) {
	if v.cluster != r.cluster {
		s := r.slot(v.cluster)
		if s == nil && len(r.slots) < maxSlots {
			s = &slot{cluster: v.cluster}
			r.slots = append(r.slots, s)
		}
		if s != nil && v.rank().beats(s.held.rank()) {
			s.held, r.stale = v, true
			s.subscription.Cancel()
		}
		return
	}
	if !v.rank().beats(r.best.rank()) {
		return
	}
	r.best = v
	if r.cluster == ident.Fleet {
		l.Publish(v.Total)
		l.restartComparing()
	} else {
		l.rungs[slices.Index(l.rungs, r)+1].stale = true
	}
	l.notify(r)
}

// step does what is due and returns when more will be.
func (l *ladder) step() time.Duration {
	now := l.Now.Mono
	if l.rungs == nil && now < l.Close-planLead {
		return l.Close - planLead
	}
	l.plan()
	if l.own == nil && !l.passive {
		return l.checkSubscriptions()
	}
	next := clock.Never
	if !l.passive {
		next = l.climb()
	}
	if now >= l.compareAt {
		l.compare()
	}
	return min(next, l.compareAt)
}

// climb merges each rung that is ready, and asks around at the lowest one that is open.
func (l *ladder) climb() time.Duration {
	now, next, reached := l.Now.Mono, clock.Never, -1
	for i, r := range l.rungs {
		if r.best != nil {
			reached = i
		}
	}
	// Revisions stop early enough for the last to reach everyone.
	if reached == len(l.rungs)-1 && now > l.Close+l.Epochs.Length*4/5 {
		return next
	}
	for i, r := range l.rungs {
		if i > reached {
			if at := l.ask(r); at != clock.Never {
				return min(next, at)
			}
		} else if r.best == nil && slices.ContainsFunc(r.slots, (*slot).awaited) {
			continue
		}
		if r.stale && now < r.mergeAt {
			next = min(next, r.mergeAt)
		} else if r.stale {
			l.settle(i)
		}
	}
	return next
}

func (s *slot) awaited() bool { return s.held == nil && !s.silent }

// children returns the versions held of a rung's children. The node's own comes first, and may be nil.
func (l *ladder) children(i int) []*version {
	children := []*version{l.own}
	if i > 0 {
		children[0] = l.rungs[i-1].best
	}
	for _, s := range l.rungs[i].slots {
		if s.held != nil {
			children = append(children, s.held)
		}
	}
	return children
}

// settle merges a rung's children, unless that cannot improve on what is held.
func (l *ladder) settle(i int) {
	r, children := l.rungs[i], l.children(i)
	r.stale = false
	if children[0] == nil {
		return
	}
	var sum summary.Head
	for _, c := range children {
		sum.Counted += c.Counted
		sum.Fingerprint += c.Fingerprint
	}
	if r.best != nil && (sum.Counted < r.best.Counted || sum.Fingerprint == r.best.Fingerprint) {
		return
	}
	if v := l.merge(r.cluster, children); v != nil {
		r.mergeAt, r.mergeGap = l.Now.Mono+r.mergeGap, min(2*r.mergeGap, l.Epochs.Length/10)
		l.take(r, v)
	}
}

// merge adds disjoint versions. It returns nil if summary.Merge refuses them.
func (l *ladder) merge(cluster ident.Prefix, children []*version) *version {
	var rows []total.Region
	parts := make([]*summary.Summary, len(children))
	for i, c := range children {
		parts[i], rows = c.Summary(), append(rows, c.Regions()...)
	}
	_, depth := locate(cluster)
	into := cluster
	if depth < regionDepth {
		into = ident.Fleet // pruned like the total, which leaves room for the rows
	}
	merged, err := l.Merge(l.Epoch, into, parts)
	if err != nil {
		return nil
	}
	labelled := *merged
	labelled.Prefix = cluster
	switch depth {
	case regionDepth:
		rows = []total.Region{total.RowOf(l.Region, merged.Head)}
	case 0:
		slices.SortFunc(rows, total.Region.Compare)
		rows = total.Complete(rows, l.Roster.Census(merged.Epoch, rows, nil))
	}
	return newVersion(&labelled, rows)
}
