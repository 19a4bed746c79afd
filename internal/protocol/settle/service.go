// Package settle brings every logged write into the fleet's history, once, however late.
//
// A row is the figures of some nodes in one period (row.go). Each key has one place in a tree of shards, whose shape
// is the same for every fleet. A shard's replicas are the running nodes nearest to a point (replicas.go).
// One rule runs it all: of two copies of a row, keep the heavier (shard.go).
//
// Every few seconds a node does the same for each shard of which it holds any row:
//
//  1. It gives the primary the rows that that lacks. If it is the primary, it gives them to the others (sync.go, receive.go).
//  2. If it is the primary, it adds up each period that has grown, and puts the sum on the shard above (sum.go).
//  3. It drops the rows that are too old (expire.go) or that it has no room for (evict.go), and other nodes' rows if it is no replica and all replicas have them.
//
// That is delivery, repair and healing. Nothing counts twice, because a sum has one row of each source. Nodes need not
// agree on who keeps what: a sum made from too few rows is lighter than the one made from all, and gives way to it.
// Dated writes have sums of their own, so they need no older row to reach the history (booking.go).
// Nothing awaits those writes, so such a sum must also contain the copy that it replaces (rivals.go).
//
// Like the node that drives it, a Service is a pure state machine and is not safe for concurrent use.
package settle

import (
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

const (
	// beat is the period of the loop. A late row rises by one level in each.
	beat = 5 * time.Second
	// Each node's beats come from leastPhase to mostPhase after a multiple of beat. With 10 s epochs,
	// the live answer is out by then, and the next epoch's search for parents is over.
	leastPhase, mostPhase = 2 * time.Second, 3500 * time.Millisecond
	// A node that yields runs the loop only at every other beat.
	yieldingBeat = 2*beat - beat/2
	// A node whose disk has held up a job for stuckAfter leaves the keeping to others.
	stuckAfter = 30 * time.Second
)

// Host is what a node lends its Service.
type Host struct {
	Boot    uint32
	Epochs  clock.Epochs
	Now     *clock.Time
	Rand    *rand.Rand
	Link    *link.Endpoint
	Store   Store
	Figures Figures
	// Offload runs a long job beside the node, and then done as a call on the node.
	Offload func(job, done func())
	// Contacts yields the peers that may be replicas, in the node's own region or in the others.
	Contacts func(abroad bool) iter.Seq[link.Peer]
	// Joined reports whether the node knows its peers and can trust its clock. Until then it only takes rows.
	Joined func() bool
	// Outranked, if not nil, reports whether an older process of the node's name runs. Two replicas of one id would never compare their rows.
	Outranked func() bool
	// IsApart, if not nil, reports whether the node is not known to be with most of the fleet.
	IsApart func() bool
	// Newest returns the wall time of the fleet's latest answer, or zero. Rows expire by it, and never by the bare clock.
	Newest func() time.Duration
	// Fleet returns about how many nodes there are, and RegionSize how many a region has.
	Fleet      func() int
	RegionSize func(region uint32) int
	// Turn, if not nil, is called before each turn of the loop, and may call Put.
	Turn func()
	// Taken, if not nil, is told when another node has a process's row up to some weight, or it is too old to count.
	Taken func(key Key, weight uint64)
	// Lost, if not nil, is told of a process's minute or hour that the store could not give back.
	Lost func(Key)
}

// Service is one node's part in settlement.
type Service struct {
	Host
	// shards are those of which the node holds any row, lowest first.
	shards []*shard
	// passed are the peers that are no replicas for now.
	passed map[link.Peer]*absence
	// doubted are those that are being probed for that.
	doubted map[link.Peer]bool
	// boots are the processes of the replicas that have been checked.
	boots      map[ident.ID]uint32
	calls      calls
	sender     sender
	applying   applying
	pace       pace
	reads      reads
	expiry     expiry
	room       room
	answers    answers
	copying    copying
	sides      sides
	rivals     rivals
	subtotals  subtotals
	unreadable unreadable
	// leading has until when the readers' hours and days that have just changed may be ahead of their parts.
	leading map[Key]time.Duration
	// Reading is held, beside the node, by the one large read that runs.
	Reading sync.Mutex
	// saves counts the jobs that wait for the disk.
	saves int
	// summing is set while sums are being made. That began at summingSince.
	summing      bool
	summingSince time.Duration
	relived      relived
	// hoursDue is set if a minute has been Put that peers take only as its hour.
	hoursDue bool
	// The loop last ran at ranAt, and is next due at beatAt.
	phase, ranAt, beatAt time.Duration
	// startedAt is when this process began, and firstPeerAt by when the oldest that has replied had.
	startedAt, firstPeerAt time.Duration
	// These are set by Stop and Pass.
	stopping, passing bool
	company           company
}

// New returns a service that holds the store's rows.
func New(h Host) *Service {
	s := &Service{Host: h, passed: map[link.Peer]*absence{}, doubted: map[link.Peer]bool{}, boots: map[ident.ID]uint32{}, ranAt: h.Now.Mono}
	s.startedAt, s.firstPeerAt = h.Now.Mono, clock.Never
	s.phase = leastPhase + time.Duration(h.Rand.Int64N(int64(mostPhase-leastPhase)))
	s.calls.lastID = uint16(h.Rand.Uint32())
	s.expiry.lateUntil, s.expiry.agedAt = h.Now.Mono+keepLateFor, h.Now.Mono
	s.subtotals.held, s.leading = map[Key]subtotal{}, map[Key]time.Duration{}
	s.scheduleBeat()
	if h.IsApart != nil {
		s.sides.allUntil = h.Now.Mono + followsIn
	}
	if !h.Store.IsListed() {
		s.unreadable.unlistedTo = int64(h.Now.Wall / time.Second)
	}
	heaviest := map[Period]uint64{}
	for key, weight := range h.Store.All() {
		if s.subtotals.note(key, weight) {
			continue
		}
		sh := s.shard(key.Shard())
		sh.rows = append(sh.rows, entry{Key: key, weight: weight})
		heaviest[key.Period] = max(heaviest[key.Period], key.plainWeight(weight))
	}
	s.expiry.newest = agedTo(heaviest, h.Now.Wall)
	for _, sh := range s.shards {
		slices.SortFunc(sh.rows, func(a, b entry) int { return a.Compare(b.Key) })
	}
	if s.unreadable.unlistedTo == 0 {
		s.takeOver()
		s.resumeWarning()
	}
	return s
}

// Put takes a row that was made on this node: a process's minute, an hour of a backfill, or a metric shard of a final answer.
// A process's minutes are added up into hours, so those of one boot and hour must come within minutes of each other
// once they are six hours old. A process's row should wait until the node HasRoom, and any other is left out meanwhile.
// One that is too long is never Taken, and has a stand-in (flawed.go).
func (s *Service) Put(row Row) {
	isTooLong := len(row.Body) > MaxBody
	if isTooLong {
		s.expiry.failed++
		row = standIn(row, s.Figures)
	}
	if row.Level != Process && (isTooLong || !s.HasRoom()) {
		return
	}
	if s.expired(row.Key) {
		s.expiry.lateUntil = max(s.expiry.lateUntil, s.Now.Mono+keepLateFor)
	}
	sh := s.shard(row.Shard())
	if s.keep(sh, row); isTooLong && sh.weight(row.Key) == row.Weight {
		sh.setFlaw(flawOf(row, lasting))
	}
	if e := sh.find(row.Key); e != nil && row.Level == Process {
		e.given, e.taken = true, false
		sh.reopenHour(row.Key)
		s.watchOwn(row)
	}
	if s.stopping || row.Level == Live {
		s.offer(sh)
	}
	s.hoursDue = s.hoursDue || s.goesByTheHour(row.Key)
}

// process returns the source of this process's own minutes.
func (s *Service) process() Source { return Source{ID: s.Link.Self().ID, Boot: s.Boot} }

// HasRoom reports whether the store can take more of the rows that are made on this node.
func (s *Service) HasRoom() bool { return s.Store.Lag() < Full }

// Step does what is due, and returns when more will be.
func (s *Service) Step() time.Duration {
	if s.Now.Mono >= s.calls.next {
		s.stepCalls()
	}
	if s.stopping && !s.passing {
		return s.calls.next
	}
	if s.Now.Mono >= s.beatAt {
		s.scheduleBeat()
		s.noteSide()
		if s.stopping || s.Joined() && (!s.yields() || s.Now.Mono >= s.ranAt+yieldingBeat) {
			s.run()
		}
	}
	s.hurryLateHours()
	next := min(s.stepCopying(), s.send())
	return min(next, s.beatAt, s.calls.next)
}

func (s *Service) scheduleBeat() {
	s.beatAt = s.Now.Mono + beat - ((s.Now.Wall-s.phase)%beat+beat)%beat
}

// run is one turn of the loop.
func (s *Service) run() {
	if s.ranAt = s.Now.Mono; s.Turn != nil {
		s.Turn()
	}
	s.forgetPeers()
	s.retryUnreadable()
	s.listAgain()
	s.expireReads()
	s.forgetLeads()
	s.forgetBases()
	s.expire()
	s.reopenEarlyRows()
	for _, sh := range s.shards {
		s.countBeat(sh)
		s.elect(sh)
	}
	s.compareRivals()
	s.mergeRivals()
	s.sum(s.sumsToMake)
}

// canKeep reports whether the node offers itself as a replica.
func (s *Service) canKeep() bool {
	return !s.stopping && !s.isAiling() && !s.cramped() && s.Link.Self().Reachable() && s.Joined() && (s.Outranked == nil || !s.Outranked())
}

// Handle takes one of this package's messages.
func (s *Service) Handle(from link.Sender, kind link.Kind, body []byte) error {
	s.Heard(from)
	r := wire.NewReader(body)
	switch kind {
	case link.KindRows:
		s.serveSync(from, r)
	case link.KindRead:
		s.serveRead(from, r)
	case link.KindKept:
		s.handleReply(from, r)
	default:
		return link.ErrKind
	}
	return r.Err()
}

// Status is what an operator is told of a node's rows.
type Status struct {
	// Rows are all that it holds. Untaken are those of its own processes that no other node is known to have.
	Rows, Untaken int
	// Memory estimates the bytes of their index.
	Memory int
	// Failed counts the rows that could not be made or were too long.
	Failed uint64
	// Evicted counts those that were dropped for room.
	Evicted uint64
	// Reach is Service.Reach.
	Reach time.Duration
}

// Status counts the node's rows.
func (s *Service) Status() Status {
	status := Status{Failed: s.expiry.failed, Evicted: s.room.evicted, Reach: s.Reach(), Memory: s.sides.memory()}
	for _, sh := range s.shards {
		status.Rows, status.Memory = status.Rows+len(sh.rows), status.Memory+sh.memory()
		for i := range sh.rows {
			if e := &sh.rows[i]; s.isOwn(e) && !e.taken && !s.IsTooOld(e.Key) {
				status.Untaken++
			}
		}
	}
	return status
}
