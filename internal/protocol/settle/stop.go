package settle

import (
	"cmp"
	"math"
	"slices"
	"time"

	"peerstat/internal/protocol/link"
)

// A stopping node gives each shard that is not merely a cache to a node that stays. Another replica is best, since it has most
// rows already. But any node will do, since it passes on the rows that it is given.

// blindBytes is how much of a shard a stopping node sends without asking whether the target has it. A stop may leave no time to ask.
// It offers the next blindOffers rows.
const blindBytes, blindOffers = 16 << 10, 16

// replicasReplyIn is how long a last copy waits for a replica, before it also goes to a peer that is known to stay.
const replicasReplyIn = 600 * time.Millisecond

// A stop tries so many disks for a shard. After that it leaves the rows in a peer's memory, and does not count them as taken.
const disksTried = 3

// maxTargets bounds the peers that are given a shard at once. Each tie needs one of an entry's bits.
const maxTargets = 6

// freshFor is about how long a row takes to reach all its replicas.
const freshFor = 2 * time.Minute

// company is what a stopping node has learnt of its peers. Goers are stopping too, or are silent, or will not keep rows.
type company struct {
	stayingPeers, goers []link.Peer
	// joining is a staying peer that has yet to join, while there is no other. It is given the rows, but not relied on.
	joining link.Peer
	// overdue is set from replicasReplyIn after Pass, and on a strained node stalled from twice that.
	overdue, stalled bool
	movedAt          time.Duration
	// began is the wall time of Stop.
	began time.Duration
	// givenUp are the floors of targets with as much room as this node.
	givenUp floors
}

// isScaleIn reports whether so many go that to try the replicas in turn would take seconds.
func (c *company) isScaleIn() bool { return len(c.goers) > 1 && 4*len(c.goers) > len(c.stayingPeers) }

// parting is what a stopping node knows of one shard's other copies.
type parting struct {
	// holders are the replicas that were in step when the stop began, but for those found to have gone since (holders.go).
	holders []holder
	// vouched is set once one of those has said that it stays, and handed also once another peer has taken all of the shard.
	vouched, handed bool
	// refusals counts the targets that have turned out to be goers.
	refusals int32
	// unsaving are those whose disks have failed to take it.
	unsaving []link.Peer
}

// Progress is how far a stopping node's rows have come. That is the least of any shard.
type Progress uint8

const (
	// NoTarget means that some rows may be on no other node, and that no peer is known which would take them.
	NoTarget Progress = iota
	// LastCopies means that such rows are on their way.
	LastCopies
	// SpareCopies means that the rows which are left have other replicas.
	SpareCopies
	// Passed means that peers which stay have every row.
	Passed
)

// Stop has the node give up keeping. It sends nothing more until Pass, and withdraws the rows that still queue, since
// on a busy host those would hold up the hand-over for many seconds.
func (s *Service) Stop() {
	if s.stopping {
		return
	}
	s.stopping, s.company.began = true, s.Now.Wall
	for _, sh := range s.shards {
		for _, t := range sh.ties {
			s.withdraw(t)
		}
	}
}

// Pass has a stopping node send its rows, from now until it exits.
func (s *Service) Pass() {
	if s.passing {
		return
	}
	s.Stop()
	s.passing, s.beatAt, s.sender.freeAt = true, s.Now.Mono, s.Now.Mono
	for _, sh := range s.shards {
		for _, t := range sh.ties { // A reply that was lost would keep its tie busy for longer than a stop takes.
			s.abandon(t)
		}
	}
	s.after(replicasReplyIn, func() { s.company.overdue, s.beatAt = true, s.Now.Mono })
	if s.Link.Strained() {
		s.after(2*replicasReplyIn, s.noteStall)
	}
	s.askHolders()
}

// noteStall has the targets chosen again, for as long as a strained stop lasts.
func (s *Service) noteStall() {
	s.company.stalled, s.beatAt = true, s.Now.Mono
	s.after(replicasReplyIn, s.noteStall)
}

// isStuck reports whether a strained stop has waited for long for a shard's target, which may have exited after its acknowledgement.
func (s *Service) isStuck(sh *shard, p link.Peer) bool {
	return s.company.stalled && slices.ContainsFunc(sh.ties, func(t *tie) bool {
		return t.Peer == p && t.sending != nil && !t.sending.Flowing() && s.Now.Mono >= t.sentAt+2*replicasReplyIn
	})
}

// Progress is for a node that is stopping.
func (s *Service) Progress() Progress {
	if !s.passing || s.beatAt <= s.Now.Mono {
		return LastCopies
	}
	least := Passed
	for _, sh := range s.shards {
		least = min(least, s.progressOf(sh))
	}
	return least
}

func (s *Service) progressOf(sh *shard) Progress {
	isTarget := func(t *tie) bool { return t.Peer != s.company.joining }
	hasTarget := slices.ContainsFunc(sh.ties, isTarget)
	if hasTarget && len(s.lateHours(sh)) > 0 {
		return LastCopies
	}
	if sh.name.copies() == 1 || len(sh.rows) == 0 || sh.name == AnswersShard && !s.answers.sharing || hasTarget && s.inStep(sh, never) {
		return Passed
	}
	lacks := func(bits uint8) bool {
		return slices.ContainsFunc(sh.rows, func(e entry) bool { return (e.unsent|e.unsure)&bits != 0 && s.mayBeLast(sh, &e) })
	}
	if !s.replicasStay(sh) && slices.ContainsFunc(sh.ties, func(t *tie) bool { return isTarget(t) && t.checked && !lacks(t.bit) }) {
		sh.handed = true // If that peer stops next, it passes them on in turn.
	}
	switch isSpare := !slices.ContainsFunc(sh.rows, func(e entry) bool { return s.mayBeLast(sh, &e) }); {
	case !isSpare && !hasTarget:
		return NoTarget
	case !isSpare, s.replicasStay(sh) && !sh.handed:
		return LastCopies
	}
	return SpareCopies
}

// replicasStay reports whether a shard's rows seem to be on replicas that outlast this node. That may spare it sending them, but to exit it needs proof.
func (s *Service) replicasStay(sh *shard) bool {
	return sh.handed || len(sh.holders) > 0 && !s.company.stalled && sh.refusals < 2 && len(s.company.stayingPeers) > len(s.company.goers)
}

// mayBeLast reports whether a row could go with a stopping node. A strained node sends no others.
// It also leaves the newest sums to the replicas below, which can add them up again.
func (s *Service) mayBeLast(sh *shard, e *entry) bool {
	if !e.safe && e.taken && s.goesByTheHour(e.Key) { // No peer takes it but in its hour.
		e = cmp.Or(sh.find(e.hour()), e)
	}
	if e.proof == handedOver {
		return false
	}
	if e.Level == Process {
		return !e.safe || !s.replicasStay(sh)
	}
	return !s.replicasStay(sh) && (!s.isFresh(e) || !s.Link.Strained())
}

// isFresh goes by the stop's beginning, so that a row which it has left to others is not missed at its end.
func (s *Service) isFresh(e *entry) bool {
	return e.Level <= Live && time.Duration(e.End())*time.Second > s.company.began-freshFor
}

// Stranded returns the rows that a stopping node cannot show to be on the disk of a peer that stays, and that no peer can make again.
func (s *Service) Stranded() (keys []Key) {
	for _, sh := range s.shards {
		if sh.name.copies() == 1 || sh.name == AnswersShard {
			continue
		}
		for _, m := range s.lateHours(sh) {
			keys = append(keys, m.parts...)
		}
		for i := range sh.rows {
			switch e := &sh.rows[i]; {
			case e.proof >= savedForStop, s.mayBeRefused(e.Key):
			case s.isBelow(s.company.givenUp, e.Key) && (e.taken || !e.given):
			case e.Level == Process && sh.vouched && e.safe:
			case e.Level != Process && (sh.vouched || s.isFresh(e)):
			default:
				keys = append(keys, e.Key)
			}
		}
	}
	return keys
}

// MovedAt returns when a peer last saved one more row of a stopping node's history, or zero.
func (s *Service) MovedAt() time.Duration { return s.company.movedAt }

// isOnlyCopy reports whether a process's row may be on no other node that stays.
func (s *Service) isOnlyCopy(e *entry) bool {
	return !e.safe && (e.isOrphan() || s.isOwn(e))
}

// isOrphan reports whether a process's row has lost a holder to a stop. It is due at all its replicas now, whatever its age and however busy the host.
func (e *entry) isOrphan() bool { return e.Level == Process && e.entrusted }

// adopt makes the new rows of other processes due at all of a shard's replicas, because a node that held the shard has stopped.
// That node may have made any of those rows, or have had the only other copy.
func (s *Service) adopt(sh *shard) {
	cutoff := s.cutoff(sh.name)
	for i := range sh.rows {
		if e := &sh.rows[i]; e.Level == Process && !e.entrusted && !s.isOwn(e) && (e.End() > cutoff || e.unproven > 0) {
			if e.entrusted = true; !sh.first { // The offer tells the primary, which may have the row already.
				e.unsure = math.MaxUint8
			}
		}
	}
	for _, t := range sh.ties { // These may have stopped too.
		t.checkedAt = s.Now.Mono - longestCheckGap
	}
	s.offer(sh)
}

// Stays tells a stopping node of a peer that has joined, and is not stopping.
func (s *Service) Stays(p link.Peer) {
	if was := s.company.joining; was != (link.Peer{}) && was != p {
		s.Gone(was)
	}
	s.company.joining = link.Peer{}
	delete(s.passed, p)
	s.noteStayingPeer(p, true)
}

// Joining tells a stopping node of a peer that runs, and has not said that it stays. It may be unable to join before this node must exit.
func (s *Service) Joining(p link.Peer) {
	if len(s.company.stayingPeers) == 0 {
		s.Stays(p)
		s.company.joining = p
	}
}

// awaitOnlyTarget has a stop wait longer for a slow peer that it still hears, if it knows no other.
func (s *Service) awaitOnlyTarget(heard link.Peer) {
	if !s.company.overdue || !slices.Equal(s.company.stayingPeers, []link.Peer{heard}) {
		return
	}
	for _, c := range s.calls.open {
		if c.to == heard {
			c.heardBy = max(c.heardBy, min(s.Now.Mono+silence/2, c.sentAt+2*silence))
		}
	}
}

// Gone takes a peer's word that it exits.
func (s *Service) Gone(p link.Peer) {
	if s.stopping || slices.ContainsFunc(s.shards, func(sh *shard) bool { return slices.Contains(sh.known(), p) }) {
		s.passOver(p)
		s.noteStayingPeer(p, false)
	}
}

// targets returns the peers to which a stopping node gives a shard: one, or two if other replicas are going too. It stays with a tie until that fails.
func (s *Service) targets(sh *shard, replicas []link.Peer, replicaWent bool) []link.Peer {
	c, wanted, strained := &s.company, 1, s.Link.Strained()
	stays := func(p link.Peer) bool { return slices.Contains(c.stayingPeers, p) }
	// On busy hosts a replica's silence takes seconds to show, so the last writes go to a peer that is known to stay.
	hasty := strained && len(c.stayingPeers) > 0 && len(sh.holders) > 0 && slices.ContainsFunc(sh.rows, func(e entry) bool { return s.isOnlyCopy(&e) })
	var peers []link.Peer
	for _, t := range sh.ties {
		switch passed := s.passed[t.Peer] != nil; {
		case passed && !t.checked: // One that has begun to stop since it took the shard sees to that itself.
			sh.refusals++
		case !passed && (t.tried || !hasty || stays(t.Peer)):
			peers = append(peers, t.Peer)
		}
	}
	if !strained && (replicaWent || c.isScaleIn()) {
		wanted = 2
	}
	mustBeKnown := c.isScaleIn() || strained && len(c.stayingPeers) > 0 && (sh.refusals > 0 || hasty)
	untried := slices.DeleteFunc(slices.Concat(replicas, c.stayingPeers), func(p link.Peer) bool { return slices.Contains(sh.unsaving, p) })
	for _, p := range slices.Concat(untried, replicas, c.stayingPeers) {
		if len(peers) < wanted && !slices.Contains(peers, p) && (!mustBeKnown || slices.Contains(c.stayingPeers, p)) {
			peers = append(peers, p)
		}
	}
	if !c.overdue { // Until then its ties may be those of a primary.
		peers = peers[:min(len(peers), wanted)]
	}
	isReliable := func(p link.Peer) bool { return stays(p) && !s.isStuck(sh, p) }
	if (s.isLingering() || c.stalled) && len(peers) < maxTargets && !slices.ContainsFunc(peers, isReliable) && s.progressOf(sh) <= LastCopies {
		if at := slices.IndexFunc(c.stayingPeers, isReliable); at >= 0 {
			return append(peers, c.stayingPeers[at])
		}
	}
	return peers
}

// seeksAnotherDisk is told that a target has a shard in its memory alone. It reports whether that is given up for the next.
func (s *Service) seeksAnotherDisk(sh *shard, t *tie) bool {
	if len(sh.unsaving) >= disksTried {
		return false
	}
	t.cut, sh.unsaving = true, append(sh.unsaving, t.Peer)
	sh.ties = slices.DeleteFunc(sh.ties, func(o *tie) bool { return o == t })
	s.elect(sh)
	return true
}

// isLingering reports whether a stop's first targets have had their time. A strained node is left out: its waits are long already, and it sends few rows.
func (s *Service) isLingering() bool { return s.company.overdue && !s.Link.Strained() }

// offerFirst has a target that is found late asked which rows it lacks. It is often a restarted peer, with most of them on its disk.
// A strained node sends the rows that have just moved unasked, since each exchange takes it a second.
func (s *Service) offerFirst(sh *shard, t *tie) {
	if !s.stopping {
		return
	}
	lingering, strained := s.isLingering(), s.Link.Strained()
	for i := range sh.rows {
		if e := &sh.rows[i]; lingering && e.taken {
			e.unsent, e.unsure = e.unsent&^t.bit, e.unsure|e.unsent&t.bit
		} else if strained && e.Level == Process && !e.safe && e.unproven > 0 {
			e.unsent |= t.bit
		}
	}
}

// noteStayingPeer records whether a peer stays, and has the targets chosen again if that may change them.
func (s *Service) noteStayingPeer(p link.Peer, stays bool) {
	c := &s.company
	to, from := &c.goers, &c.stayingPeers
	if stays {
		to, from = from, to
	}
	if !s.stopping || slices.Contains(*to, p) {
		return
	}
	*to, *from = append(*to, p), slices.DeleteFunc(*from, func(o link.Peer) bool { return o == p })
	if !stays || len(c.stayingPeers) <= 2 || c.overdue {
		s.beatAt = s.Now.Mono
	}
}
