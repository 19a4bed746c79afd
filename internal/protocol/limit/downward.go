package limit

// This file gets the list to every node, and keeps the nodes' ledgers alike.

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

const (
	// A node that starts asks a peer every askGap. Once none has sent it more for catchUpWait, it decides quotas by what it has.
	askGap, catchUpWait = 400 * time.Millisecond, 3 * time.Second
	// ledgerWait is how long it waits from a list, or from word of a source, which show that some node had the whole ledger.
	// Its peers may have started with it, and have nothing more to send for a while.
	ledgerWait = 20 * time.Second
	// longestPause is how long a root that waits makes no list.
	longestPause = time.Minute
	// overdue is the share of an epoch, from its answer, after which a node asks for the list.
	overdue = 0.35
	// maxReferrals is how many a node follows in an epoch.
	maxReferrals = 64
	// maxPage is about the most postings in a reply. The first is short, since a node may ask many peers before one shows it that more will come.
	maxPage, firstPage = 4096, 64
)

// downward is whom a node gives the list to, and whom it has asked.
type downward struct {
	// children have reported in this round.
	children []child
	// isBehind is set while a child has shown a better list, and has yet to send it.
	isBehind bool
	// isInStep is set while the ledger has all that the root had when it made the list in force.
	isInStep bool
	// currentIn is the last round whose ledger it has. A node with limits is in every round, so one that brings it no list has had none.
	currentIn int64
	// askAt is when the node may next ask, and askedFor the last epoch whose list it has asked for.
	askAt    time.Duration
	askedFor int64
	// catchUpBy is zero once the gate decides quotas. waitingSince is when it was last set from zero.
	catchUpBy, waitingSince time.Duration
	referrals               int
	fetch                   fetch
	// source is a node below this one that had the current ledger when the epoch sourceIn was open.
	source   link.Peer
	sourceIn int64
}

// fetch is a comparison of ledgers that takes several pages. A node makes one at a time, since others would bring the same pages.
type fetch struct {
	from link.Peer
	// The page that begins at the shard next has been asked for, and is given up at until.
	next  byte
	until time.Duration
}

type child struct {
	link.Peer
	has rank
}

// adopt notes a peer that has reported, and evens out any difference between its list and this node's.
func (s *Service) adopt(peer link.Peer, has rank) {
	d := &s.down
	if len(d.children) < maxPeers && !slices.ContainsFunc(d.children, func(c child) bool { return c.Is(peer) }) {
		d.children = append(d.children, child{peer, has})
	}
	if has.outranks(s.list.rank) && has.epoch >= s.open-1-staleEpochs {
		d.isBehind = true
		s.ask(peer)
	}
	s.passDown()
}

// enforce puts a list in force, and passes it on.
func (s *Service) enforce(l *list, isInStep bool) {
	d := &s.down
	if isInStep {
		d.currentIn = min(max(d.currentIn, l.epoch), s.open-1)
		s.caughtUp()
	} else if s.list.epoch == 0 && (d.catchUpBy != 0 || s.version == 0) { // A node with no limits may be the root.
		s.waitForLedger(s.Now.Mono + ledgerWait)
	} else if l.epoch != 0 && d.catchUpBy != 0 && s.Now.Mono < d.waitingSince+longestPause {
		s.waitForLedger(s.Now.Mono + ledgerWait)
	}
	s.list, d.isBehind, d.isInStep = l, false, isInStep
	s.gate.enforce(l)
	s.diagnose()
	s.passDown()
}

// passDown gives this round's list to the children that lack it.
func (s *Service) passDown() {
	if s.list.epoch != s.open-1 {
		return
	}
	var body []byte
	for i := range s.down.children {
		if c := &s.down.children[i]; s.list.follows(c.has) {
			if body == nil {
				checksum, _ := s.gate.Ledger.checksum()
				body = binary.BigEndian.AppendUint32(wire.AppendBool([]byte{formList}, s.down.isInStep), checksum)
				body = append(body, s.list.encoded...)
			}
			c.has = s.list.rank
			s.deliver(c.Peer, body, s.part(1))
		}
	}
}

func (s *Service) takeList(from link.Peer, r *wire.Reader) error {
	isInStep, checksum := r.Bool(), r.Uint32()
	l, err := readList(bytes.Clone(r.Rest()))
	if err != nil || !l.follows(s.list.rank) || l.epoch >= s.open {
		return err
	}
	s.hearFrom(l.isEarlier)
	s.gate.Ledger.merge(l.changes, false)
	standings, holdings := s.gate.Ledger.checksum()
	isInStep = isInStep && standings == checksum
	if s.enforce(l, isInStep); !isInStep || holdings != l.holdingsSum && !l.isEarlier {
		s.askNow(from)
	}
	return nil
}

// hearFrom takes the release of a message's maker.
func (s *Service) hearFrom(isEarlier bool) {
	if isEarlier {
		s.gate.Ledger.noteMixed(int64(s.Now.Wall / time.Second))
		s.gate.Ledger.withdrawAll()
	}
}

// ask has a peer send its list if that is better, and the parts of its ledger that differ.
func (s *Service) ask(peer link.Peer) {
	if d := &s.down; s.Now.Mono >= d.askAt {
		d.askAt = s.Now.Mono + min(askGap, s.part(rootWait))
		s.askNow(peer)
	}
}

func (s *Service) askNow(peer link.Peer) {
	if !s.isFetching() {
		s.askFrom(peer, 0)
	}
}

func (s *Service) askFrom(peer link.Peer, shard byte) {
	sums := s.gate.Ledger.checksums()
	s.deliver(peer, appendChecksums(appendChecksums(appendRank([]byte{formAsk, shard}, s.list.rank), sums.standings), sums.holdings), s.part(1))
}

// isFetching reports whether a peer is known to have more of the ledger, and is sending it.
func (s *Service) isFetching() bool { return s.Now.Mono < s.down.fetch.until }

// isCurrent reports whether the node has the ledger of one of the last two rounds.
func (s *Service) isCurrent() bool { return s.down.isInStep && s.down.currentIn >= s.open-2 }

// isAwaitingLedger reports whether the node is catching up, and knows from a list that another has had more.
func (s *Service) isAwaitingLedger() bool { return s.down.catchUpBy != 0 && s.list.epoch != 0 }

// Refer takes a message for a node that has no current ledger. It sends a peer that asks for one on towards the root,
// since few nodes may have limits, and the root then has their ledger.
func Refer(l *link.Endpoint, from link.Peer, body []byte, giver func() (link.Peer, bool)) {
	if peer, ok := giver(); ok && len(body) > 0 && body[0] == formAsk {
		l.Send(from, link.KindLimits, peer.Append([]byte{formReferral}))
	}
}

// refer is Refer for a node that takes part. The root may be new itself, so a source comes first.
func (s *Service) refer(from link.Peer) {
	if d := &s.down; d.sourceIn == s.open || d.sourceIn == s.open-1 {
		s.Link.Send(from, link.KindLimits, wire.AppendBool(d.source.Append([]byte{formReferral}), true))
	} else {
		Refer(s.Link, from, []byte{formAsk}, s.Giver)
	}
}

// noteSource takes a report's word that a node has the current ledger. So the root hears of one within a round, wherever that is.
func (s *Service) noteSource(source link.Peer) {
	if source.ID == s.Link.Self().ID {
		return
	}
	if s.down.source, s.down.sourceIn = source, s.open; s.down.catchUpBy != 0 {
		s.waitForLedger(s.Now.Mono + ledgerWait)
		s.askNow(source)
	}
}

func (s *Service) takeReferral(r *wire.Reader) error {
	d, peer := &s.down, link.ReadPeer(r)
	isSource := r.Len() > 0 && r.Bool()
	if r.Err() != nil || d.catchUpBy == 0 || peer.ID == s.Link.Self().ID {
		return r.Err()
	}
	if isSource {
		s.waitForLedger(s.Now.Mono + ledgerWait)
	}
	if d.referrals < maxReferrals {
		d.referrals++
		s.askNow(peer)
	}
	return nil
}

func (s *Service) takeAsk(from link.Peer, r *wire.Reader) error {
	shard, has, sums := r.Byte(), readRank(r), checksums{standings: readChecksums(r)}
	isEarlier := r.Len() == 0
	if !isEarlier {
		sums.holdings = readChecksums(r)
	}
	if r.Err() != nil {
		return r.Err()
	}
	if s.hearFrom(isEarlier); isEarlier {
		sums.holdings = s.gate.Ledger.checksums().holdings
	}
	if !s.isCurrent() && shard == 0 {
		s.refer(from)
	}
	var encoded []byte
	if s.list.outranks(has) {
		encoded = s.list.encoded
	}
	most := maxPage
	if shard == 0 {
		most = firstPage
	}
	var p page
	if !s.isAwaitingLedger() || !s.isFetching() { // Otherwise its part would only keep the peer from fetching the whole.
		p = s.gate.Ledger.differing(&sums, shard, most)
	}
	body := appendRank(wire.AppendBool([]byte{formState, p.next}, s.isCurrent() && p.next == 0), s.list.rank)
	body = wire.AppendBytes(wire.AppendBytes(body, encoded), p.shards)
	s.deliver(from, binary.AppendVarint(appendPostings(body, p.postings), s.gate.Ledger.mixedUntil.Load()), s.part(1))
	return nil
}

func (s *Service) takeState(from link.Peer, r *wire.Reader) error {
	next, isInStep, has, encoded := r.Byte(), r.Bool(), readRank(r), r.Bytes(link.MaxMessage)
	p := page{shards: r.Bytes(shards), next: next}
	var mixedUntil int64
	if p.postings, p.isEarlier = readPostings(r); !p.isEarlier {
		mixedUntil = r.Varint()
	}
	if r.Err() != nil {
		return r.Err()
	}
	s.gate.Ledger.noteMixed(min(mixedUntil, int64(s.Now.Wall/time.Second)))
	s.hearFrom(p.isEarlier)
	hasRisen := s.gate.Ledger.reconcile(p)
	s.gate.Ledger.expire(s.closedAt())
	if s.followPage(from, p.next, hasRisen); isInStep {
		s.down.isInStep = s.down.isInStep || has == s.list.rank
		s.down.currentIn = max(s.side.Epoch, s.open-2)
		s.caughtUp()
	}
	if len(encoded) == 0 {
		return nil
	}
	l, err := readList(bytes.Clone(encoded))
	if err == nil && l.outranks(s.list.rank) && l.epoch < s.open {
		s.enforce(l, isInStep)
	}
	return err
}

// followPage asks for the page after a peer's, unless that one is no part of the fetch under way.
// A node that is starting goes on waiting for as long as pages bring news.
func (s *Service) followPage(from link.Peer, next byte, hasRisen bool) {
	d, now := &s.down, s.Now.Mono
	// Busy peers always have news. If this node is the root they are not current either, so only a whole fetch can end its wait.
	if d.catchUpBy != 0 && next == 0 && s.isFetching() && from.Is(d.fetch.from) && now >= d.waitingSince+longestPause {
		s.caughtUp()
	}
	if !s.isFetching() || from.Is(d.fetch.from) && (next == 0 || next > d.fetch.next) {
		if d.fetch = (fetch{}); next != 0 {
			d.fetch = fetch{from, next, now + s.part(1)}
			s.askFrom(from, next)
		}
	}
	if hasRisen && d.catchUpBy != 0 { // If this peer fails, or is not current itself, others are asked next.
		s.waitForLedger(max(d.fetch.until, now) + catchUpWait)
	}
}

// waitForLedger begins or lengthens the time in which the node asks peers for the ledger.
func (s *Service) waitForLedger(until time.Duration) {
	d := &s.down
	if d.catchUpBy == 0 {
		d.waitingSince = s.Now.Mono
	}
	d.catchUpBy = max(d.catchUpBy, until)
}

// givesUpAt returns when a node that is catching up decides by what it has. It first ends a fetch, whose next page may bring news.
func (d *downward) givesUpAt() time.Duration { return max(d.catchUpBy, d.fetch.until) }

func (s *Service) caughtUp() {
	s.down.catchUpBy = 0
	s.gate.setCaughtUp(true)
}

// stepAsking fetches the list from any peer when the node has just started, or its parent has not brought it.
func (s *Service) stepAsking() time.Duration {
	d, now := &s.down, s.Now.Mono
	due := clock.Never
	switch {
	case d.catchUpBy != 0 && s.version != 0 || s.isAwaitingLedger():
		due = d.askAt
	case s.version == 0:
	case s.isAnswered() && s.list.epoch < s.side.Epoch && d.askedFor != s.side.Epoch && s.up.isReleased:
		due = max(s.sideAt+s.part(overdue), d.askAt)
	}
	if now < due && d.catchUpBy != 0 {
		return min(due, d.givesUpAt())
	} else if now < due {
		return due
	}
	if peer, ok := s.Contact(); ok {
		s.ask(peer)
	}
	if d.askedFor = s.side.Epoch; d.catchUpBy == 0 {
		return clock.Never
	}
	return min(now+askGap, d.givesUpAt())
}
