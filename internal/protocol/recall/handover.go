package recall

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
)

// A node that stops has as a rule under two seconds, in which many others may be stopping too. So it does not look for
// a record's replicas. It gives the record to a neighbour, which does that at leisure or passes it on in turn.

// A record is offered to at most successorsAtHome nodes of the region, and then to the nearest abroad.
const successorsAtHome = 8

// Long figures are first offered to readersTried of the peers that have fetched them.
const readersTried = 3

// copyingFor is how long a successor may take to copy a record. Another is tried beside it once it has been silent for copyingGap.
const copyingFor, copyingGap = 7 * patience, patience / 3

// A successor gives up a copy as soon as the stopping node is slow. If there is no other, it is asked up to offersAgain times more.
const offersAgain = 8

// A hand-over that lasts partnersAskedAfter may have to be cut short, so it learns which records can be left behind.
const partnersAskedAfter = 1500 * time.Millisecond

// isBulky reports whether a record is a shard's regions, which are seldom read, and too large to copy at a moment's notice.
func (r *record) isBulky() bool { return r.finalTier() == shardRegions && r.size() > calmPageSize }

// isLong reports whether a record is a shard's figures, of a size that takes a busy host seconds to copy.
func (r *record) isLong() bool { return r.tier == shardFigures && r.size() > calmPageSize }

// handOverRecords gives away every held record, the newest first.
// Bulky ones go last. Those that no other node has go two at a time, or none might arrive in time.
func (sv *Service) handOverRecords() {
	var regions []*record
	sv.handing++
	rest := newGroup(func() {
		turns := &Queue{AtOnce: 2}
		for _, r := range regions {
			if r.size() > heavyRegions && len(r.partners) == 0 {
				turns.Run(func(next func()) { sv.handOver(r, next) })
			} else {
				sv.handOver(r, func() {})
			}
		}
		sv.handing--
	})
	for _, r := range slices.Backward(sv.store.sorted()) {
		if r.tier == cached || !sv.current(r) {
			continue
		}
		if sv.succession.held = append(sv.succession.held, r); r.isBulky() {
			regions = append(regions, r)
		} else {
			rest.add()
			sv.handOver(r, rest.finish)
		}
	}
	rest.finish()
	sv.After(partnersAskedAfter, sv.askPartners)
}

// askPartners finds out which other replicas of the unplaced records stay. One that stops later asks in its turn.
func (sv *Service) askPartners() {
	asked := map[*partner]bool{}
	for _, r := range sv.succession.held {
		for _, id := range r.partners {
			if p := sv.placing.partners[id]; p != nil && !asked[p] && !p.stays {
				asked[p] = true
				sv.ask(p.Peer, opPing, nil, hasty, patience, func(r reply) { p.stays = p.stays || !r.Bool() && r.ok() && r.from.Boot == p.boot })
			}
		}
	}
	if !sv.handedOver() {
		sv.After(patience, sv.askPartners)
	}
}

// handOver offers a record to one successor after another, until one has it. One that is overdue may yet take it.
func (sv *Service) handOver(r *record, done func()) {
	sv.renewSites(r)
	b := &handOver{service: sv, record: r, body: r.offer(leaving)}
	sv.succession.unplaced = append(sv.succession.unplaced, b)
	sv.handOvers.Run(func(release func()) {
		b.untried = sv.succession.inOrder(sv.successors(r))
		b.finish = sync.OnceFunc(func() {
			done()
			release()
		})
		sv.After(0, b.next)
		if r.rooted && r.tier == shardFigures {
			b.askReplicas()
		}
	})
}

// askReplicas ends the hand-over of a root's layers if a replica has them. Replicas fetch those by themselves, so as a rule one does.
func (b *handOver) askReplicas() {
	for _, s := range b.record.sites {
		w := b.service.walkTo(s, b.record)
		w.stopped = func() bool { return b.taken }
		w.done = func(replicas []*candidate) {
			if slices.ContainsFunc(replicas, func(c *candidate) bool { return c.holds && !c.retiring }) {
				b.take()
				b.withdraw()
				b.finish()
			}
		}
		b.service.walk(w)
	}
}

// withdraw ends the offers that are open, and their pages, which would slow those of the other records.
func (b *handOver) withdraw() {
	sv := b.service
	for len(b.open) > 0 && slices.Contains(sv.calls.open, b.open[0]) {
		sv.endCall(slices.Index(sv.calls.open, b.open[0]), noReply())
	}
}

func (s *succession) cancelPages(to ident.ID) {
	for _, page := range s.pages[to] {
		page.Cancel()
	}
}

// isHandingOver reports whether a record is on its way to a successor.
func (s *succession) isHandingOver(y key) bool {
	return slices.ContainsFunc(s.unplaced, func(b *handOver) bool { return b.record.key == y })
}

func (s *succession) notePage(to ident.ID, page *link.Transfer) {
	if s.pages == nil {
		s.pages = map[ident.ID][]*link.Transfer{}
	}
	s.pages[to] = append(s.pages[to], page)
}

func (b *handOver) take() {
	s := &b.service.succession
	b.taken = true
	s.held = slices.DeleteFunc(s.held, func(r *record) bool { return r == b.record })
	s.unplaced = slices.DeleteFunc(s.unplaced, func(o *handOver) bool { return o == b })
}

// succession is the state of a stopping node's records.
type succession struct {
	// held are those that no successor has. The unplaced are on their way.
	held     []*record
	unplaced []*handOver
	// stayingPeers are peers that are known not to be stopping, and goers those that have said that they are.
	stayingPeers, goers []link.Peer
	// overdue are the offers that have had no acknowledgement in time.
	overdue []*call
	// pages are the long ones that each successor has been sent.
	pages map[ident.ID][]*link.Transfer
}

// inOrder puts the peers that stay first if the best successor has left an earlier offer unanswered, so that a crashed one costs only one wait.
// Where most peers are stopping, one that has said nothing has more likely gone too, so the successors that are known to stay come first.
func (s *succession) inOrder(peers []link.Peer) []link.Peer {
	rank := func(p link.Peer) int {
		switch {
		case slices.Contains(s.goers, p):
			return 1
		case len(s.goers) > len(s.stayingPeers) && slices.Contains(s.stayingPeers, p):
			return -1
		}
		return 0
	}
	slices.SortStableFunc(peers, func(a, b link.Peer) int { return cmp.Compare(rank(a), rank(b)) })
	if len(peers) > 0 && slices.ContainsFunc(s.overdue, func(c *call) bool { return c.to == peers[0] && !c.transfer.Acked() }) {
		return slices.Concat(s.stayingPeers, peers[1:], peers[:1])
	}
	return peers
}

// handOver is a record on its way to a successor.
type handOver struct {
	service        *Service
	record         *record
	body           []byte
	untried, tried []link.Peer
	// willing are the peers that have tried to copy it and failed, and failures how often any has.
	willing  []link.Peer
	failures int
	// open are the offers that wait for a reply.
	open []*call
	// heardAt is when the first of those peers was last heard.
	heardAt time.Duration
	// stranded is set while there is nobody left to try.
	taken, stranded bool
	finish          func()
}

// next makes the next offer. Once the best successor has failed, those that are known to stay come first.
func (b *handOver) next() {
	peers := b.untried
	if len(b.tried) > 0 || len(peers) == 0 {
		peers = slices.Concat(b.service.succession.stayingPeers, peers)
	}
	mayTake := func(p link.Peer) bool {
		return !slices.Contains(b.tried, p) && !slices.Contains(b.service.succession.goers, p)
	}
	at := slices.IndexFunc(peers, func(p link.Peer) bool { return mayTake(p) && !b.wouldQueueAt(p) })
	if at < 0 {
		at = slices.IndexFunc(peers, mayTake)
	}
	if at < 0 && len(b.willing) > 0 {
		peers, at, b.willing = b.willing, 0, b.willing[1:]
	}
	b.stranded = at < 0
	switch {
	case b.taken || b.stranded && len(b.open) == 0:
		b.finish()
	case !b.stranded:
		b.offer(peers[at])
	}
}

// wouldQueueAt reports whether a record is long figures, and a peer is copying others. On busy hosts the successor's CPU sets the pace.
func (b *handOver) wouldQueueAt(p link.Peer) bool {
	return b.record.isLong() && slices.ContainsFunc(b.service.succession.unplaced, func(o *handOver) bool {
		return slices.ContainsFunc(o.open, func(c *call) bool { return c.to == p }) && o.record.isLong()
	})
}

func (b *handOver) offer(to link.Peer) {
	sv, replace := b.service, sync.OnceFunc(b.next)
	c := &call{op: opOffer, to: to, temper: patient, until: sv.Now.Mono + copyingFor}
	passOver := func() {
		sv.succession.overdue = append(sv.succession.overdue, c)
		replace()
	}
	c.overdue = passOver
	b.tried, b.open = append(b.tried, to), append(b.open, c)
	c.done = func(re reply) {
		b.open = slices.DeleteFunc(b.open, func(o *call) bool { return o == c })
		if re.ok() {
			b.take()
		}
		if !sv.isOffering(to.ID) {
			sv.succession.cancelPages(to.ID)
		}
		if re.tried && b.failures < offersAgain {
			b.willing, b.failures = append(b.willing, to), b.failures+1
		}
		replace()
		if b.taken || b.stranded {
			b.next()
		}
	}
	sv.call(c, b.body)
	sv.After(patience, func() { b.hedge(c, passOver) })
}

// hedge tries another successor, unless this one has the offer and is still heard. A second copy would only slow the first.
func (b *handOver) hedge(c *call, replace func()) {
	sv := b.service
	if len(b.open) == 1 && b.open[0] == c && c.transfer.Acked() && sv.Now.Mono < b.heardAt+copyingGap {
		sv.After(copyingGap, func() { b.hedge(c, replace) })
		return
	}
	replace()
}

// heardSuccessor takes a datagram as a sign that a peer is still copying what it has been offered.
func (sv *Service) heardSuccessor(from link.Peer) {
	for _, b := range sv.succession.unplaced {
		if len(b.open) > 0 && b.open[0].to == from {
			b.heardAt = sv.Now.Mono
		}
	}
}

// giveAnotherChance forgets that a peer has declined, as a new process does until it has joined.
func (b *handOver) giveAnotherChance(peer link.Peer) {
	if !slices.ContainsFunc(b.open, func(c *call) bool { return c.to == peer }) {
		b.tried = slices.DeleteFunc(b.tried, func(p link.Peer) bool { return p == peer })
	}
}

// Gone names a peer that is stopping too. It would decline an offer, or be silent for seconds if it has exited.
// So it gets no further offer, and those that it has are not waited for.
func (sv *Service) Gone(peer link.Peer) {
	s := &sv.succession
	if slices.Contains(s.goers, peer) {
		return
	}
	s.goers = append(s.goers, peer)
	s.cancelPages(peer.ID)
	for _, b := range s.unplaced {
		for _, c := range b.open {
			if c.to == peer && c.overdue != nil {
				sv.After(0, c.overdue)
			}
		}
	}
}

// Stays names a peer that is not stopping. It is offered the records that have found no successor.
func (sv *Service) Stays(peer link.Peer) {
	sv.succession.stayingPeers = append(sv.succession.stayingPeers, peer)
	sv.succession.goers = slices.DeleteFunc(sv.succession.goers, func(p link.Peer) bool { return p == peer })
	for _, b := range slices.Clone(sv.succession.unplaced) {
		b.giveAnotherChance(peer)
		if b.stranded {
			sv.handing++
			before := b.finish
			b.finish = sync.OnceFunc(func() {
				before()
				sv.handing--
			})
			b.next()
		}
	}
}

// Unplaced returns how many records a stopping node has yet to give away.
func (sv *Service) Unplaced() int { return len(sv.succession.unplaced) }

// HasLastCopy reports whether any of them has no other replica that is known to stay. It leaves out heavy regions, which take a strained node five seconds each.
func (sv *Service) HasLastCopy() bool {
	stays := func(id ident.ID) bool { p := sv.placing.partners[id]; return p != nil && p.stays }
	return slices.ContainsFunc(sv.succession.held, func(r *record) bool {
		return (!r.isBulky() || r.size() <= heavyRegions) && !slices.ContainsFunc(r.partners, stays)
	})
}

// IsCopying reports whether a peer has got the offer of such a record, and has yet to say whether it has it.
func (sv *Service) IsCopying(peer ident.ID) bool {
	copying := func(c *call) bool { return c.to.ID == peer && c.transfer.Acked() }
	return slices.ContainsFunc(sv.succession.unplaced, func(b *handOver) bool { return slices.ContainsFunc(b.open, copying) })
}

// successors returns the contacts that a search for a record would find first, and then any that are near.
// For a bulky one the other replicas come before those, since one that stays need not copy it. So do the readers of long figures.
func (sv *Service) successors(r *record) []link.Peer {
	var replicas []link.Peer
	if r.isLong() {
		replicas = atMost(slices.DeleteFunc(sv.LayerReaders(r.epoch, r.lane), func(p link.Peer) bool { return !p.Reachable() }), readersTried)
	}
	for _, id := range r.partners {
		if p := sv.placing.partners[id]; p != nil && p.misses == 0 && r.isBulky() {
			replicas = append(replicas, p.Peer)
		}
	}
	point := r.pointIn(sv.Self.ID.Region)
	home := sv.Contacts.Nearest(sv.Self.ID.Prefix(ident.RegionDepth), point, successorsAtHome)
	return slices.Concat(replicas, contactPeers(home), atMost(sv.nearestAbroad(), successorsAtHome))
}

// nearestAbroad returns the live contacts in other regions, the quickest to answer first.
func (sv *Service) nearestAbroad() (peers []link.Peer) {
	for _, c := range sv.Contacts.Far() {
		if !c.Down {
			peers = append(peers, c.Peer)
		}
	}
	slices.SortStableFunc(peers, func(a, b link.Peer) int { return cmp.Compare(sv.Link.Timeout(a), sv.Link.Timeout(b)) })
	return peers
}

// succeed takes the place of a node that is stopping. Its next process is often back before the replicas are looked for.
// One of those can be found already, so while it is strained it leaves the next copy to placeAgain.
func (sv *Service) succeed(r *record, leaver ident.ID) {
	r.inherited = true
	wasReplica := slices.Contains(r.partners, leaver)
	r.partners = slices.DeleteFunc(r.partners, func(id ident.ID) bool { return id == leaver })
	if !wasReplica || !sv.Link.Strained() {
		sv.placeSoon(r)
	}
}
