package settle

import (
	"slices"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

// This is the receiver's side of the requests that sync.go makes: it stores their rows, and says which others it wants.

// serveSync takes a peer's rows, whether or not this node is a replica, and says which others it wants.
func (s *Service) serveSync(from link.Sender, r *wire.Reader) {
	id := r.Uint16()
	if id == 0 {
		s.replyNow(from.Peer, s.replyHead(id))
		return
	}
	q := readRequest(r, Source{ID: from.ID, Boot: from.Boot})
	if r.Err() != nil {
		return
	}
	replyLater := func(to link.Peer, body []byte) {
		s.Link.Deliver(to, link.KindKept, body, s.paceOf(body), s.Now.Mono+silence)
	}
	if !s.applyLater(q, func() { s.serveRequest(from, id, q, replyLater) }) {
		s.serveRequest(from, id, q, s.replyNow)
	}
}

func (s *Service) serveRequest(from link.Sender, id uint16, q *request, reply func(link.Peer, []byte)) {
	sh, back := s.held(q.shard), &tie{}
	if at := slices.IndexFunc(sh.ties, func(t *tie) bool { return t.ID == from.ID && (t.boot == from.Boot || t.boot == 0) }); at >= 0 { // It may be a clone.
		back = sh.ties[at]
	}
	passesOn := sh.passesOn() && len(q.rows) > 0
	lag := s.Store.Lag()
	if lag >= Behind { // A reply that declines says nothing of any row, so the sender goes elsewhere.
		reply(from.Peer, s.replyHeadAs(id, false))
		return
	}
	if q.shard.Level == Group || q.shard.Level == History {
		s.followLag(q.check.lag)
	}
	s.noteDropped(Dropped{marks: q.marks})
	// A new replica has only what the first has sent it. To check that, and send the open rows back, would double the cost of each new tie.
	isNew := len(sh.rows)+len(sh.ties) == 0 && q.flags&(spareCopy|stops) == spareCopy && q.shard != AnswersShard
	if isNew {
		back = &tie{Peer: from.Peer, bit: 1, boot: from.Boot, checked: true, checkedAt: s.Now.Mono}
	}
	for _, row := range q.rows {
		if s.takeRow(row, q, back) {
			if sh = s.held(q.shard); isNew {
				sh.ties = []*tie{back}
			}
			if row.Level == Process && row.ID == from.ID && q.flags&(stops|spareCopy) == 0 && s.Joined() && !s.Link.Narrow() {
				passesOn = true
				s.passOn(row)
			}
		}
	}
	s.answers.sharing = s.answers.sharing || q.shard == AnswersShard && !s.stopping // The sender relies on this copy.
	if q.flags&(stops|orphans) != 0 && len(sh.rows) > 0 && !s.stopping && s.Joined() {
		if q.flags&stops != 0 {
			s.passOver(from.Peer)
		}
		s.elect(sh)
		s.adopt(sh)
	} else if passesOn && !s.Link.Strained() {
		s.offer(sh)
	}
	a := &response{flags: takesPatches, floors: s.room.floors, capacity: s.capacityBits(), wanted: make([]byte, (len(q.offers)+7)/8)}
	if lag == Prompt {
		a.flags |= prompt
	}
	if q.isMisfit {
		a.flags |= misfit
	}
	for i, offer := range q.offers {
		if s.wants(sh, offer) {
			a.wanted[i/8] |= 1 << (i % 8)
		}
	}
	if q.flags&checks != 0 {
		s.serveCheck(from, sh, back, q, a)
	}
	if q.flags&stops != 0 {
		s.replyOnceSaved(from.Peer, id, sh, q, a)
	} else {
		reply(from.Peer, a.append(s.replyHead(id)))
	}
}

// passesOn reports whether the node gives the other replicas a shard's new rows at once.
func (sh *shard) passesOn() bool { return sh.first && sh.name != AnswersShard }

// takeRow stores one of a request's rows, if the node wants it. A node that stops wants none, and its reply declines.
func (s *Service) takeRow(row Row, q *request, back *tie) bool {
	sh, isEntrusted := s.held(q.shard), q.flags&stops != 0
	isRival := s.isRival(sh, row)
	if !s.wants(sh, row) || s.stopping || isRival && s.rivals.bytes > maxRivalBytes {
		return false
	}
	s.takeOneSided(row, q.oneSidedFor)
	s.admit(row, func(sh *shard, e *entry) {
		if e.entrusted = isEntrusted; !back.cut && e.weight == row.Weight {
			e.unsent &^= back.bit
		}
		if isRival && (isEntrusted || sh.passesOn() && !s.Link.Strained()) { // The request has been served.
			s.offer(sh)
		}
	})
	return true
}

// replyOnceSaved answers a peer that is stopping. If only the reply were lost, that would wait for it as for a slow disk.
func (s *Service) replyOnceSaved(to link.Peer, id uint16, sh *shard, q *request, a *response) {
	deliver := func(saved bool) {
		if !saved {
			a.flags |= unsaved
		}
		reply := a.append(s.replyHeadAs(id, s.canKeep() || q.flags&lastResort != 0 && !s.stopping))
		until := s.Now.Mono + silence/2
		s.Link.Favour(to, until)
		s.Link.Deliver(to, link.KindKept, reply, link.Eager, until)
	}
	if keys := s.unsaved(sh); len(keys) > 0 && !s.stopping {
		s.save(keys, deliver)
	} else {
		deliver(true)
	}
}

func (s *Service) serveCheck(from link.Sender, sh *shard, back *tie, q *request, a *response) {
	var sum uint64
	if a.buckets, sum = sh.digests(&q.check); sum != q.check.digest {
		a.flags |= differs
	} else if back.checked && !slices.ContainsFunc(sh.rows, func(e entry) bool { return e.End() <= q.check.to && !q.check.covers(&e) }) {
		back.checkedAt = s.Now.Mono // the peer has checked all that this node would
	}
	if a.named, _ = s.choose(sh.name, sh.name.copies(), sh.known(), nil); hashPeers(a.named) != q.named {
		a.flags |= renames
	}
	if q.flags&wantsToDrop != 0 && sh.first && back.bit == 0 && !slices.Contains(a.named, from.Peer) && s.inStep(sh, q.check.to) && len(s.unsaved(sh)) == 0 && !s.rivals.hasAny(sh.name) {
		a.flags |= releases
	}
}

func (s *Service) wants(sh *shard, row Row) bool {
	if s.isRival(sh, row) {
		return !s.rivals.has(row) && s.hasRoomFor(row.Key)
	}
	return s.replaces(sh, row) && s.hasRoomFor(row.Key) && (row.Level != Answer || row.Start >= s.answers.from)
}
