package everylevel

import (
	"math"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
)

// checkSubscriptions probes, before the close, the siblings in which nobody has confirmed a subscription.
func (l *ladder) checkSubscriptions() time.Duration {
	if l.Now.Mono < l.Close-checkLead {
		return l.Close - checkLead
	}
	next := clock.Never
	for _, r := range l.rungs[1:] {
		for _, s := range r.slots {
			if s.subscription.Acked() {
				s.answered, s.silent, s.misses = true, false, 0
			}
			if !s.answered && s.awaited() {
				next = min(next, l.probe(s))
			}
		}
	}
	return next
}

// ask looks for what an open rung lacks. It returns when it will again, or Never if the rung waits for nothing.
func (l *ladder) ask(r *rung) time.Duration {
	now, next, first := l.Now.Mono, clock.Never, r.pollAt == 0
	for _, s := range r.slots {
		if !s.awaited() {
			continue
		}
		if first { // what was sent unasked may be on its way
			source, _ := l.Contacts.Pick(contactsIn(l.Contacts, s.cluster))
			s.probeAt = now + l.Link.Timeout(source)/2
		}
		next = min(next, l.probe(s))
	}
	if next == clock.Never {
		return next
	}
	if now >= r.pollAt {
		l.poll(r, first)
	}
	return min(next, r.pollAt)
}

// probe asks a random contact in a sibling, if that is due. It returns when it next is, or Never once the sibling is silent.
func (l *ladder) probe(s *slot) time.Duration {
	if l.Now.Mono < s.probeAt {
		return s.probeAt
	}
	tries := int(math.Ceil(math.Log(falseSilence) / math.Log(min(max(l.Link.Loss(), 0.1), 0.5))))
	to, up := l.Contacts.Pick(contactsIn(l.Contacts, s.cluster))
	s.silent = !up || s.misses >= tries
	if s.silent {
		return clock.Never
	}
	w := want{about: s.cluster, flags: skipAhead}
	if !s.answered && s.subscription != nil {
		w.flags |= subscribe
	}
	l.Link.Send(to, kindWant, l.encode(w))
	gap := l.Link.Timeout(to)
	s.misses++
	if s.misses > 1 && s.misses < tries {
		gap = max(hurriedGap, gap/8)
	}
	s.probeAt = l.Now.Mono + gap
	return s.probeAt
}

// poll asks a fellow member whether it has settled the rung. In a cell it also asks
// for the missing readings, so that they spread by any path.
func (l *ladder) poll(r *rung, first bool) {
	to, up := l.Contacts.Pick(contactsIn(l.Contacts, clusterOf(l.Self.ID, max(r.depth, regionDepth))))
	if !up {
		to, up = l.Contacts.Pick(contactsIn(l.Contacts, r.cluster))
	}
	r.pollAt = l.Now.Mono + l.Link.Timeout(to)
	if first || !up {
		return
	}
	l.Link.Send(to, kindWant, l.encode(want{about: r.cluster, flags: skipAhead}))
	for _, s := range r.slots {
		if r.childDepth == leafDepth && s.awaited() {
			l.Link.Send(to, kindWant, l.encode(want{about: s.cluster}))
		}
	}
}

func (l *ladder) restartComparing() {
	l.compareGap = firstCompare
	l.compareAt = l.Now.Mono + firstCompare
}

// compare tells a random contact what is held of the fleet and of each side of their
// smallest shared cluster, so that either can bring the other up to date.
func (l *ladder) compare() {
	l.compareGap = min(2*l.compareGap, l.Epochs.Length/5)
	l.compareAt = l.Now.Mono + l.compareGap
	top := l.rungs[len(l.rungs)-1]
	if top.best == nil && !l.passive {
		return
	}
	l.findSiblings()
	l.askMissingMates()
	to, up := l.Contacts.Pick(l.Contacts.Far())
	if !up || l.Rand.IntN(l.Contacts.RegionSize()+1) > 2 && l.Rand.IntN(4) > 0 {
		to, up = l.Contacts.Any()
		if !up {
			return
		}
	}
	about := []ident.Prefix{ident.Fleet}
	if !l.passive {
		shared := l.rungs[slices.IndexFunc(l.rungs, func(r *rung) bool { return has(r.cluster, to.ID) })]
		about = append(about, clusterOf(to.ID, shared.childDepth), clusterOf(l.Self.ID, shared.childDepth))
	}
	for _, p := range about {
		l.tell(to, p)
	}
}

// askMissingMates is to cell mates what a subscription's retries are to larger siblings.
func (l *ladder) askMissingMates() {
	for _, s := range l.rungs[0].slots {
		if mate := l.Contacts.In(s.cluster); s.held == nil && len(mate) > 0 {
			l.tell(mate[0].Peer, s.cluster)
		}
	}
	// A node that has heard from no more than half its cell may be reachable only through a third node.
	mates := contactsIn(l.Contacts, l.rungs[0].cluster)
	missing := slices.DeleteFunc(slices.Clone(mates), func(c member.Contact) bool {
		return l.find(c.ID.Prefix(ident.LeafDepth)) != nil
	})
	if l.own != nil && !l.relayed.Acked() && len(missing) > 0 && 2*len(missing) >= len(mates) {
		mate := missing[l.Rand.IntN(len(missing))]
		l.relayed = l.Link.Deliver(mate.Peer, kindPart, l.encodePart(l.own), link.Steady, l.Now.Mono+l.Epochs.Length/5)
	}
}

// tell says which version of a cluster is held here.
func (l *ladder) tell(to link.Peer, about ident.Prefix) {
	l.Link.Send(to, kindWant, l.encode(want{about: about, held: l.find(about).rank()}))
}
