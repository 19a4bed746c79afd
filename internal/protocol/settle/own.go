package settle

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
)

// A process's newest row has the only copy of a closed epoch, so it does not wait for replicas that may have failed. It leaves by leastPhase
// after the close, or as soon as it is made, for the primary, which passes it to the next. Whichever of the two has no reply after ownPatience
// gives it to the other replicas, and then every spareGap to peers that it has just heard, until two nodes beside its maker have it.
const (
	ownPatience, spareGap = time.Second, 500 * time.Millisecond
	spareRounds           = 6
)

// copying is the newest rows that have too few copies.
type copying struct {
	rows []*uncopied
	// heard are the last peers to have sent anything, the latest first.
	heard []link.Peer
	// spares are the copies that await replies.
	spares []*spare
}

type spare struct {
	Key
	weight   uint64
	transfer *link.Transfer
}

// isBehind reports whether an older version of a large row is still on its way. A copy of each newer one would queue up behind it,
// in memory. Those of a small row take next to none, so they never wait.
func (c *copying) isBehind(row Row) bool {
	return len(row.Body) > requestBytes && slices.ContainsFunc(c.spares, func(o *spare) bool {
		return o.Key == row.Key && o.weight < row.Weight && (o.transfer.Flowing() || o.transfer.Unpaid())
	})
}

type uncopied struct {
	Row
	// lacks is how many more peers should have it, beside holders. asked have been sent a spare copy.
	lacks          int
	holders, asked []ident.ID
	// Round 0 is for the primary, and 1 for the others. The next is due at dueAt.
	round int
	dueAt time.Duration
}

// ReturnsIn is how long the rows that a stop has left with any peer may take to reach their replicas.
const ReturnsIn = 4 * beat

// Release has the node's own rows leave now. It is for when the live answer no longer needs the link: at the close
// they would double the wait on busy hosts.
func (s *Service) Release() {
	if at, ok := s.locate(Source{ID: s.Link.Self().ID}.Shard()); ok && !s.stopping && s.Joined() && !s.Link.Strained() {
		s.offer(s.shards[at])
	}
}

// watchOwn sees to it that a row of the epoch that has just closed leaves in time. None does while the node yields.
func (s *Service) watchOwn(row Row) {
	closed := s.Epochs.At(s.Now.Wall) - 1
	if row.Period != MinuteOf(s.Epochs, closed) {
		return
	}
	s.copying.rows = append(s.copying.rows, &uncopied{Row: row, lacks: 2, dueAt: s.Now.MonoAt(s.Epochs.Close(closed) + leastPhase)})
}

// passOn takes on a row whose maker relies on this node for its second copy.
func (s *Service) passOn(row Row) {
	if row.Span == Minute && row.Start >= MinuteOf(s.Epochs, s.Epochs.At(s.Now.Wall-beat)-1).Start {
		s.copying.rows = append(s.copying.rows, &uncopied{Row: row, lacks: 1, round: 1, dueAt: s.Now.Mono + ownPatience})
	}
}

func (c *copying) hear(p link.Peer) {
	const kept = 6
	if !p.Reachable() || len(c.heard) > 0 && c.heard[0] == p {
		return
	}
	at := slices.Index(c.heard, p)
	if at < 0 {
		at = min(len(c.heard), kept-1)
		c.heard = append(c.heard[:at], p)
	}
	copy(c.heard[1:], c.heard[:at])
	c.heard[0] = p
}

// copied notes that a peer has taken a row, and sees to so many copies.
func (c *copying) copied(row Row, by ident.ID, copies int) {
	c.rows = slices.DeleteFunc(c.rows, func(u *uncopied) bool {
		if u.Key == row.Key && u.Weight <= row.Weight && by != row.ID && !slices.Contains(u.holders, by) {
			u.lacks, u.holders = u.lacks-copies, append(u.holders, by)
		}
		return u.lacks <= 0
	})
}

// stepCopying returns when it next has work.
func (s *Service) stepCopying() time.Duration {
	next := clock.Never
	s.copying.rows = slices.DeleteFunc(s.copying.rows, func(u *uncopied) bool {
		if s.Now.Mono >= u.dueAt {
			sh := s.held(u.Shard())
			switch {
			case s.stopping || !s.Joined() || len(sh.rows) == 0 || u.round > spareRounds || s.yields() || s.Link.Narrow() && u.holders != nil:
				return true
			case u.round == 0:
				s.elect(sh)
				u.dueAt = s.Now.Mono + ownPatience + 4*s.Link.Stretch()
			default:
				s.sendSpares(sh, u)
				u.dueAt = s.Now.Mono + spareGap + 4*s.Link.Stretch()
			}
			u.round++
		}
		next = min(next, u.dueAt)
		return false
	})
	return next
}

// copiesByTies reports whether a strained node's ties carry the second copy of a process's row too. Spare copies are neither patches nor paced.
func (s *Service) copiesByTies(key Key) bool {
	return s.isLarge(key) && !s.Link.Narrow() && !s.yields()
}

// sendSpares gives a row to further peers. One that is no replica passes it on to those, as it would any row.
func (s *Service) sendSpares(sh *shard, u *uncopied) {
	isSilent := func(t *tie) bool {
		return t.sending != nil && !t.sending.Acked() && !t.sending.Flowing() && s.Now.Mono >= t.sentAt+ownPatience/2
	}
	if s.isLarge(u.Key) && !slices.ContainsFunc(sh.ties, isSilent) { // Its ties have only not had their turn.
		s.offer(sh)
		return
	}
	isAwaited := func(p link.Peer) bool {
		return slices.ContainsFunc(sh.ties, func(t *tie) bool { return t.Peer == p && t.busy })
	}
	if s.copying.isBehind(u.Row) || slices.ContainsFunc(s.calls.open, func(c *call) bool {
		return c.transfer.Flowing() && (isAwaited(c.to) || slices.Contains(u.asked, c.to.ID))
	}) {
		return // More copies would only slow the one that is on its way.
	}
	peers := s.copying.heard
	if u.round == 1 {
		peers, _ = s.choose(sh.name, sh.name.copies(), sh.known(), nil)
	}
	peers = slices.DeleteFunc(slices.Clone(peers), func(p link.Peer) bool {
		return p.ID == u.ID || p.ID == s.Link.Self().ID || s.passed[p] != nil || slices.Contains(slices.Concat(u.holders, u.asked), p.ID) || isAwaited(p)
	})
	q := &request{shard: sh.name, flags: spareCopy, rows: []Row{u.Row}}
	for _, p := range peers[:min(len(peers), u.lacks)] {
		u.asked = append(u.asked, p.ID)
		sent := &spare{Key: u.Key, weight: u.Weight}
		s.copying.spares = append(s.copying.spares, sent)
		sent.transfer = s.call(p, link.KindRows, q.append(nil, s.process()), 0, func(r *reply) {
			s.copying.spares = slices.DeleteFunc(s.copying.spares, func(o *spare) bool { return o == sent })
			if r != nil && r.flags&declines == 0 {
				s.copying.copied(Row{Key: sent.Key, Weight: sent.weight}, p.ID, 1)
			}
		})
	}
}
