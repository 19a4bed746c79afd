package settle

import (
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
)

const (
	// A request that is sent anyway has a check if the last is nearly checkGap old. Otherwise a tie is checked every
	// checkGap, or below the group at a tenth of the age of the shard's newest row, up to longestCheckGap.
	checkGap, longestCheckGap = 70 * time.Second, 10 * time.Minute
	// recent is how old a row may be, in seconds, to be offered to a stand-in at once.
	recent = 600
)

// tie is what a node knows of one replica's copy of a shard.
type tie struct {
	link.Peer
	// bit is the tie's in each entry.
	bit uint8
	// named are the replicas that the peer has named, and boot the process that did.
	named []link.Peer
	boot  uint32
	// checked is set once the peer has compared its rows. From then on it has each row whose bits are clear.
	checked   bool
	checkedAt time.Duration
	// tried is set once a stopping node has planned a request for it.
	tried bool
	// agreed is set if the last check found no difference.
	agreed bool
	// hasMarks is set while the peer has all the node's marks of dropped rows.
	hasMarks bool
	// covered has the pairs of digests, of buckets that differ, with which the peer wanted nothing.
	covered map[int]uint64
	// patientUntil is until when old rows wait, since the peer stands in for a replica that may only be restarting.
	patientUntil time.Duration
	// leftOut counts the rounds in a row that have had no room for its request.
	leftOut int32
	// weight is how much of its peer's window the request that is out takes.
	weight int16
	// nearest is set on the first of the shard's ties.
	nearest bool
	// due is set when there may be something to send, busy while a request is out, and cut once the peer is no replica.
	due, busy, cut bool
	// form is that of its next large row. sentOpen is set if the last was of the open minute, and kept is the version of that which the peer has.
	form     form
	sentOpen bool
	kept     *Row
	// sending is the request that is out, since sentAt.
	sending *link.Transfer
	sentAt  time.Duration
}

// reset forgets which rows a replica has. The rows after the cutoff are due to it again, and the next check compares the rest.
func (sh *shard) reset(t *tie, cutoff int64) {
	t.checked, t.covered, t.hasMarks = false, nil, false
	for i := range sh.rows {
		e := &sh.rows[i]
		e.unsent, e.unsure = e.unsent&^t.bit, e.unsure&^t.bit
		if e.End() > cutoff {
			e.owe(t.bit)
		}
	}
}

// inStep reports whether all the replicas that a shard is tied to have its rows up to a cutoff, and all of them if the node is stopping.
func (s *Service) inStep(sh *shard, cutoff int64) bool {
	var bits uint8
	for _, t := range sh.ties {
		if bits |= t.bit; !t.checked {
			return false
		}
	}
	return !slices.ContainsFunc(sh.rows, func(e entry) bool {
		return (e.unsent|e.unsure)&bits != 0 && (e.End() <= cutoff || s.stopping)
	})
}

// sendsOneCopy reports whether the live answer needs the CPU or the bandwidth that second copies of an open minute would take.
func (s *Service) sendsOneCopy() bool { return s.Link.Strained() || s.Link.Narrow() }

// isUrgent reports whether a row goes to a replica before its period has ended. A process's row goes to two other nodes,
// so that it outlives the loss of two disks. A strained node sends only its own, and its replica passes that on a second later (own.go).
// Any other row goes to the primary, and but for strain from there to the second, which is in another region: a reader may already rely on it.
// A stopping one sends all, since a row's process may have gone before it. The rest of that rule is isOrphan.
func (s *Service) isUrgent(sh *shard, t *tie, e *entry) bool {
	switch {
	case s.stopping, e.isOrphan():
		return true
	case e.Level != Process:
		return t.nearest && (s.makes(e) || e.Level == Live && !sh.first || sh.first && e.Level != Answer && !s.sendsOneCopy())
	case s.sendsOneCopy() && !s.copiesByTies(e.Key):
		return t.nearest && s.isOwn(e) && !s.yields()
	}
	// The primary passes a row on to the next, unless that is where it came from.
	return s.isOwn(e) || !sh.first || t.nearest || slices.ContainsFunc(sh.ties, func(o *tie) bool { return o.nearest && o.ID == e.ID })
}

// skips reports whether a stop has no time for a row, which has other replicas.
func (s *Service) skips(sh *shard, e *entry) bool {
	return s.stopping && s.Link.Strained() && !s.mayBeLast(sh, e)
}

// lacksSecondCopy reports whether all the replicas that a shard is tied to may lack a process's row. No node can make such a row again,
// so it does not wait for a replica that may only be restarting.
func (sh *shard) lacksSecondCopy(e *entry) bool {
	return e.Level == Process && !slices.ContainsFunc(sh.ties, func(t *tie) bool { return (e.unsent|e.unsure)&t.bit == 0 })
}

// awaitsMinutes reports whether a row is a process's hour, of which a peer may lack a minute that it would take. If only the hour
// arrived, its writes would pass for delivered, and be in no window of minutes.
func (s *Service) awaitsMinutes(sh *shard, t *tie, e *entry, blind bool) bool {
	if e.Level != Process || e.Span != Hour {
		return false
	}
	for key := range e.minutes {
		if s.goesByTheHour(key) {
			break
		}
		if m := sh.find(key); m != nil && (blind || (m.unsent|m.unsure)&t.bit != 0) && !s.skips(sh, m) {
			return true
		}
	}
	return false
}

// plan returns the next request for a tie, without the rows' bodies, or nil if there is nothing to say.
// It has at most room rows and offers, and the newest go first.
func (s *Service) plan(sh *shard, t *tie, room int) *request {
	q := &request{shard: sh.name, named: hashPeers(t.named), marks: s.marksFor(sh, t), check: check{to: s.compared(sh.name)}}
	c, newest := &q.check, int64(0)
	c.from = c.to
	for run := range sh.runs {
		if newest = max(newest, run[len(run)-1].End()); run[0].End() <= c.to {
			c.from = min(c.from, run[0].Start)
		}
	}
	left := s.pickRows(sh, t, q, room)
	s.takeTurns(t, q)
	q.patch = s.planPatch(sh, t, q)
	s.setFlags(sh, t, q)
	idle := len(q.rows)+len(q.offers) == 0
	if !t.checked || !left && len(q.offers) == 0 && s.Now.Mono >= t.checkedAt+gapAfterCheck(sh.name.Level, idle, c.to-newest) {
		s.addCheck(sh, t, q)
	} else if idle && q.marks == nil {
		return nil
	}
	return q
}

// pickRows adds the rows that the peer lacks, and offers those that it may lack. It reports whether any had to be left for later.
func (s *Service) pickRows(sh *shard, t *tie, q *request, room int) (left bool) {
	blind := s.passing && !t.tried && sh.name.Level == Cluster
	patient := s.Now.Mono < t.patientUntil && !s.stopping
	var spare []Row
	due := q.check.to
	if !sh.first {
		due = s.cutoff(sh.name)
	}
	for i := len(sh.rows) - 1; i >= 0 && (blind || !left || len(q.rows)+len(q.offers) < room); i-- {
		switch e := &sh.rows[i]; {
		case !blind && ((e.unsent|e.unsure)&t.bit == 0 || !t.checked && !s.stopping):
		case e.unsent&t.bit != 0 && s.unreadable.has(e.Key):
		case s.skips(sh, e), s.awaitsMinutes(sh, t, e, blind):
		case blind && (e.safe || e.unsent&t.bit == 0) && (t.boot == 0 || (e.unsent|e.unsure)&t.bit != 0):
			if len(spare) < maxRows/2 {
				spare = append(spare, Row{Key: e.Key, Weight: e.weight})
			}
		case !t.checked && !s.stopping || (e.unsent|e.unsure)&t.bit == 0:
		case e.End() > due && !s.isUrgent(sh, t, e):
		case len(q.rows)+len(q.offers) >= room:
			left = true
		case e.unsent&t.bit != 0 && len(q.rows) < maxRows:
			q.rows = append(q.rows, Row{Key: e.Key})
		case e.unsent&t.bit == 0 && len(q.offers) < maxOffers && (!patient || e.End() > q.check.to-recent || e.isOrphan() || sh.lacksSecondCopy(e)):
			q.offers = append(q.offers, Row{Key: e.Key, Weight: e.weight})
		default:
			left = true
		}
	}
	q.needed, t.tried = len(q.rows), s.passing
	q.rows = append(q.rows, spare[:min(len(spare), maxRows-len(q.rows))]...)
	return left
}

// setFlags tells the peer the sender's role and state, and what kind of rows the request has.
func (s *Service) setFlags(sh *shard, t *tie, q *request) {
	if s.stopping {
		q.flags |= stops
	}
	if sh.first {
		q.flags |= spareCopy
	}
	if t.Peer == s.company.joining {
		q.flags |= lastResort
	}
	if q.oneSidedFor = s.oneSidedFor(q.rows).Truncate(time.Second); q.oneSidedFor > 0 {
		q.flags |= oneSided
	}
	isOrphan := func(row Row) bool { return sh.find(row.Key).isOrphan() }
	if !sh.first && !s.stopping && (slices.ContainsFunc(q.rows, isOrphan) || slices.ContainsFunc(q.offers, isOrphan)) {
		q.flags |= orphans
	}
}

// gapAfterCheck returns how long to wait between two comparisons of a shard whose newest row is so many seconds old.
// A comparison comes a little early if it can share a request with rows, and later the older the rows are.
func gapAfterCheck(level Level, idle bool, age int64) time.Duration {
	switch {
	case !idle:
		return checkGap - 3*beat
	case level == Group:
		return groupBatch*time.Second/2 + beat // halfway between batches
	case level < Group:
		return min(max(time.Duration(age)*time.Second/10, checkGap), longestCheckGap)
	}
	return checkGap
}

// addCheck has a request check the sources of which this node holds rows. A replica has those of others too.
func (s *Service) addCheck(sh *shard, t *tie, q *request) {
	c, sources := &q.check, []Source{}
	for i := range sh.rows {
		e := &sh.rows[i]
		if len(sources) > maxScope || slices.Contains(sources, e.Source) {
			continue
		}
		sources, c.scope = append(sources, e.Source), append(c.scope, e.hash())
		if !sh.first && !s.makes(e) {
			q.flags |= wantsToDrop
		}
	}
	if len(sources) > maxScope && !sh.first {
		q.flags |= wantsToDrop
	}
	if len(sources) > maxScope || sh.first {
		c.scope = nil
	}
	if sh.first {
		c.from = 0 // It must learn that others have older rows, or it would answer reads without them.
	}
	if t.named == nil && !s.stopping { // If the peer agrees, it need not list them.
		q.expected, _ = s.choose(sh.name, sh.name.copies(), sh.known(), nil)
		q.named = hashPeers(q.expected)
	}
	q.flags |= checks
	_, c.digest = sh.digests(c)
	c.lag = s.lag()
}

// answered takes the reply to a request, or nil if there was none.
func (s *Service) answered(sh *shard, t *tie, q *request, r *reply) {
	if t.busy, t.sending = false, nil; t.cut {
		return
	}
	if s.passed[t.Peer] != nil || r == nil && s.stopping {
		s.elect(sh)
		return
	}
	if r == nil {
		sh.doubtPatch(t, q)
		return
	}
	a := readResponse(r.Reader)
	if _, offers := q.sent(); r.Err() != nil || len(a.wanted) != (len(offers)+7)/8 {
		return
	}
	if a.flags&unsaved != 0 && s.seeksAnotherDisk(sh, t) {
		return
	}
	if q.marks != nil {
		t.hasMarks = sameMarks(q.marks, s.Store.Dropped().marks)
	}
	s.markRefused(sh, q, a)
	if t.checked && r.boot != t.boot { // What an earlier process took may have been in its memory alone.
		sh.reset(t, s.compared(sh.name))
	}
	if s.stopping && a.capacity >= s.capacityBits() {
		s.company.givenUp.raise(a.floors)
	}
	if a.capacity >= s.capacityBits()+roomierBits {
		s.room.roomierUntil = s.Now.Mono + roomierLasts
	}
	if r.boot != t.boot {
		t.boot, t.covered = r.boot, nil
	}
	rests := s.patchAnswered(t, q, a) || r.flags&busy != 0
	for _, row := range q.rows {
		if q.flags&spareCopy != 0 {
			s.copying.copied(row, t.ID, 1)
		} else {
			s.copying.copied(row, t.ID, 2)
		}
	}
	for i, row := range slices.Concat(q.offers, q.rows) {
		if e := sh.find(row.Key); e != nil && e.weight <= row.Weight {
			e.unsent, e.unsure = e.unsent&^t.bit, e.unsure&^t.bit
			if i >= len(q.offers) && s.speaksFor(a, e) {
				s.take(sh, e, a.floors)
				e.unproven = unprovenBeats
				s.prove(e, q, a)
			}
			if i < len(q.offers) && a.wants(i) {
				e.unsent, t.covered = e.unsent|t.bit, nil
			}
		}
	}
	if q.flags&checks != 0 {
		t.checked, t.checkedAt, t.agreed = !s.passing || q.flags&stops != 0, s.Now.Mono, a.flags&differs == 0
	}
	if a.flags&differs != 0 {
		sh.doubt(t, &q.check, a.buckets, s.stopping)
	} else if q.flags&checks != 0 {
		t.covered = nil
	}
	s.delivered(sh, t, q, a)
	t.due, s.sender.due = s.stopping || !rests, true
	if a.flags&renames != 0 {
		t.named = a.named
		s.elect(sh)
	} else if q.expected != nil && q.flags&checks != 0 {
		t.named = q.expected
	}
}

// doubt marks the rows of the buckets in which a peer differs, to be offered. It may simply have more.
// Those of the peer's empty buckets go unasked, if they are recent or the node is in haste.
func (sh *shard) doubt(t *tie, c *check, theirs map[int]uint64, haste bool) {
	ours, _ := sh.digests(c)
	covered := map[int]uint64{}
	for bucket, digest := range ours {
		if digest != theirs[bucket] {
			covered[bucket] = ident.Mix(digest, theirs[bucket], 0)
		}
	}
	for i := range sh.rows {
		if e := &sh.rows[i]; covered[e.bucket()] != 0 && covered[e.bucket()] != t.covered[e.bucket()] && c.covers(e) {
			if e.unsure |= t.bit; theirs[e.bucket()] == 0 && (haste || e.End() > c.to-recent && e.Level != Answer) {
				e.unsent |= t.bit
			}
		}
	}
	t.covered = covered
}

// speaksFor reports whether a peer that has been sent a row, or has not asked for it, thereby has it.
func (s *Service) speaksFor(a *response, e *entry) bool {
	return a.flags&unsaved == 0 && !s.isBelow(a.floors, e.Key) && !s.mayBeRefused(e.Key)
}

// delivered acts on the rows that a replica is known to have: it reports the node's own, and drops others' if it may.
func (s *Service) delivered(sh *shard, t *tie, q *request, a *response) {
	has := func(e *entry) bool { return t.checked && (e.unsent|e.unsure)&t.bit == 0 && s.speaksFor(a, e) }
	for i := range sh.rows {
		if e := &sh.rows[i]; has(e) {
			if s.prove(e, q, a); !e.taken {
				s.take(sh, e, a.floors)
			}
		}
	}
	switch {
	case a.flags&releases == 0 || sh.first || len(q.rows) > 0:
	case sh.name != AnswersShard:
		s.drop(sh, func(e *entry) bool { return has(e) && q.check.covers(e) && !s.makes(e) })
	case s.inStep(sh, EpochOf(s.Epochs, s.Epochs.FirstInFlight(s.Now.Wall)).Start):
		s.stopSharing(sh)
	}
}
