package limit

// This file gets counts to the root, and has the root decide.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

// These are shares of an epoch, from a node's first answer.
const (
	// A leaf reports after leafWait, when the total has gone on. A parent gathers its children's reports for gatherWait.
	leafWait, gatherWait = 0.01, 0.025
	// A root decides once all have reported, or after rootWait. If many have not, or some were as slow in the last round, it waits until lastWait at most.
	rootWait, lastWait = 0.15, 0.3
	// One whose last answer was whole only after a while waits as long for this one, and until wholeWait at most.
	wholeWait = 0.48
	// A root that decides later than lateRoot has been paused.
	lateRoot = 0.5
)

const (
	// leastRootWait covers a round trip across the world, if the epoch has room for it.
	leastRootWait = 800 * time.Millisecond
	// A peer has takeWait to take a report, and its sender waits ackWait longer to hear of that.
	takeWait, ackWait = 5 * time.Second, 3 * time.Second
	// handOverGap is how often a process that is stopping passes on what it has admitted since.
	handOverGap = 100 * time.Millisecond
)

// upward is the counts that a node has, and the reports that it has sent and taken.
type upward struct {
	// own are the gate's tallies of the last epoch, until they are put on the pile.
	own         map[Subject]*tally
	isCollected bool
	// usual is the node's moving average of each listed subject's admissions, while the fleet is whole.
	usual map[Subject]average
	// averaged counts the rounds that those are from, up to usualEpochs.
	averaged int

	// pile, versions and news are what the node has yet to pass on or decide.
	pile     map[Subject]*count
	versions versions
	news     []posting
	// late is how many nodes' counts of the round before are on the pile, as its late demand.
	late int
	// isDue is set if those are to be reported to the parent, which happens no earlier than flushAt.
	isDue   bool
	flushAt time.Duration
	// parent has had the node's last report of this epoch. isReleased is set once the ledger has given up what is due in it,
	// and cleared if the node then holds more as a root: it may get a parent again.
	parent     link.Peer
	isReleased bool
	wasParent  bool
	// calledIn is the last epoch in which the service began or took a report. replicas are those that it has called as a root.
	calledIn int64
	replicas []replica
	// slowest is how long after its answer the node took its last report of this round, and wasSlowest that of the round before.
	slowest, wasSlowest time.Duration
	// wholeAfter is how long after its first answer the node had one that was not partial, if that first one was. wasWholeAfter is that of the round before.
	wholeAfter, wasWholeAfter time.Duration
	// hasHandedOver is set once a process that is stopping has reported.
	hasHandedOver bool

	serial     uint64
	deliveries []delivery
	// receipts have the epochs in which reports were taken.
	receipts map[receipt]int64
}

// average is a moving average of admissions, and those of the epoch that it has yet to take in.
type average struct{ usual, next float64 }

// delivery is a report whose counts are the sender's again, unless it is acknowledged in time.
type delivery struct {
	*link.Transfer
	*report
	until time.Duration
}

type receipt struct {
	from   ident.ID
	boot   uint32
	serial uint64
}

// closeEpoch begins a round. Counts that have missed theirs go into it.
func (s *Service) closeEpoch(open int64) {
	u := &s.up
	s.collect()
	left := u.pile
	u.pile, u.late = map[Subject]*count{}, 0
	age := count.aged
	if s.list.epoch == s.open-1 && open == s.open+1 {
		age, u.late = count.delayed, u.versions.nodes()
	}
	for subject, c := range left {
		s.heap(subject, age(*c))
	}
	s.open = open
	u.own, u.isCollected, u.versions, u.parent, u.isReleased = s.gate.close(), false, nil, link.Peer{}, false
	u.wasParent, u.flushAt = len(s.down.children) > 0, 0
	u.slowest, u.wasSlowest, u.wholeAfter, u.wasWholeAfter = 0, u.slowest, 0, u.wholeAfter
	maps.DeleteFunc(u.receipts, func(_ receipt, epoch int64) bool {
		return s.Epochs.Close(epoch)+takeWait+2*ackWait < s.Now.Wall || epoch > open
	})
}

// heap adds a count to the pile. What finds no room there is dropped, but for use of a quota.
func (s *Service) heap(subject Subject, c count) {
	if c.admitted+c.denied+c.usual == 0 && c.late == (demand{}) && (c.carried == 0 || s.list.find(subject) == nil) && c.owed == 0 {
		return
	}
	switch sum := s.up.pile[subject]; {
	case sum != nil:
		sum.add(c)
	case subject.Ends == blocked && len(s.up.pile) >= maxKeys/2:
	case len(s.up.pile) < maxKeys || s.list.find(subject) != nil || c.owed > 0 && len(s.up.pile) < maxKeys+shards*shardKeys:
		s.up.pile[subject] = new(c)
	case c.owed > 0:
		s.gate.Ledger.hold(subject, c.amount, c.owed)
	}
}

// collect puts the node's own tallies on the pile: those of listed subjects exactly, and an unbiased sample of the rest.
func (s *Service) collect() {
	u := &s.up
	if u.isCollected {
		return
	}
	nextClose := s.Now.MonoAt(s.Epochs.Close(s.open))
	for subject, t := range u.own {
		if t.fullAt > nextClose {
			s.gate.keepBucket(subject, t.amount)
		}
		chance := 1.0
		if s.list.find(subject) == nil {
			chance = min(samples*(t.admitted+t.denied)/s.listedFrom(subject, t.amount), 1)
		}
		if unit(ident.Mix(subject.hash(), uint64(s.open), uint64(s.Boot))) < chance {
			s.heap(subject, count{amount: t.amount, admitted: t.admitted / chance, denied: t.denied / chance, lag: t.lag / chance})
		}
	}
	if s.isAnswered() {
		s.collectUsual()
	}
	if s.version != 0 {
		u.versions = u.versions.plus(Version{s.version, 1, s.Name})
	}
	u.own, u.isCollected = nil, true
}

// unit maps random bits to a number from 0 up to 1.
func unit(bits uint64) float64 { return float64(bits>>11) / (1 << 53) }

// listedFrom returns about the count in an epoch at which a subject is listed.
func (s *Service) listedFrom(subject Subject, amount float64) float64 {
	if subject.isQuota() {
		return paceOf(amount-s.gate.Ledger.used(subject), s.Epochs.Length)
	}
	return amount * s.Epochs.Length.Seconds()
}

// collectUsual keeps the node's averages in step with the root's while the fleet is whole, and reports them while it is not.
func (s *Service) collectUsual() {
	const negligible = 0.001
	u := &s.up
	last := u.usual
	u.usual = make(map[Subject]average, len(last))
	// Only the list tells whether the root took an epoch for whole. The node's own first answer may be partial every time.
	wasWhole := s.list.partial == 0 && s.list.epoch == s.open-2
	for i := range s.list.entries {
		e := &s.list.entries[i]
		a, admitted := last[e.Subject], cmp.Or(u.own[e.Subject], &tally{}).admitted
		switch {
		case u.averaged < usualEpochs: // The process is new, and its predecessor is taken to have had as much.
			a.usual = admitted
		case wasWhole:
			a.usual = averaged(a.usual, a.next)
		}
		if s.side.Partial {
			s.heap(e.Subject, count{amount: e.amount, usual: a.usual})
		}
		if a.next = admitted; a.usual+a.next > negligible {
			u.usual[e.Subject] = a
		}
	}
	u.averaged = min(u.averaged+1, usualEpochs)
}

func (s *Service) isListed(subject Subject) bool { return s.list.find(subject) != nil }

// upstream returns whom the node reports to, unless it is the root. Of two nodes that have made the same total only one may be,
// or each would book use onto the same sums. If lists stop coming, as when each takes the other for it, both decide again.
func (s *Service) upstream() (link.Peer, bool) {
	if peer, ok := s.Giver(); ok || s.list.epoch < s.side.Epoch-listedEpochs {
		return peer, ok
	}
	return s.Senior()
}

// stepRound reports to the peer that brought the total, or decides if there is none.
func (s *Service) stepRound() time.Duration {
	u, now := &s.up, s.Now.Mono
	if u.flushAt == 0 {
		if u.flushAt = s.sideAt + s.part(leafWait); u.wasParent {
			u.flushAt = s.sideAt + s.part(gatherWait)
		}
	}
	parent, hasParent := s.upstream()
	// Only a report brings the list, so a node that has changed trees sends one.
	hasMoved := hasParent && !parent.Is(u.parent) && (s.list.epoch < s.side.Epoch || s.list.nodes <= s.side.Counted/2)
	if hasParent && u.isReleased && !u.isDue && !hasMoved || !hasParent && s.list.epoch >= s.side.Epoch && !u.isDue {
		return clock.Never
	}
	flushAt := u.flushAt
	if hasParent && s.down.isBehind { // The root hears of a better list only from a child that has it.
		flushAt = max(flushAt, s.sideAt+s.part(rootWait)/2)
	}
	if now < flushAt {
		return flushAt
	}
	s.collect()
	if !hasParent {
		return s.stepRoot()
	}
	if !u.isReleased {
		// A relay hears of no changes to the ledger, so it cannot tell when its use becomes due.
		share := min(float64(s.version), 1) / slack / float64(max(s.side.Expected, 1))
		s.gate.Ledger.expire(s.closedAt())
		s.release(share)
	}
	if s.takesPart() || len(u.pile)+len(u.news) > 0 {
		s.flush(parent)
	}
	u.parent, u.isReleased, u.isDue, u.flushAt = parent, true, false, now+s.part(gatherWait)
	return clock.Never
}

// closedAt returns the Unix time at which the last epoch closed.
func (s *Service) closedAt() int64 { return int64(s.Epochs.Open(s.open) / time.Second) }

func (s *Service) release(share float64) {
	var due []row
	news := s.gate.Ledger.release(s.closedAt(), share, s.isListed, func(subject Subject, quota, use float64) {
		due = append(due, row{subject, count{amount: quota, owed: use}})
	})
	for _, r := range due {
		s.heap(r.Subject, r.count)
	}
	s.up.news = append(s.up.news, news...)
}

// flush sends a peer all that the node has, in as many reports as that takes.
func (s *Service) flush(to link.Peer) {
	u := &s.up
	rows := make([]row, 0, len(u.pile))
	for subject, c := range u.pile {
		rows = append(rows, row{subject, *c})
	}
	slices.SortFunc(rows, func(a, b row) int { return a.compare(b.Subject) })
	slices.Reverse(u.news) // so that the latest of each subject stays
	slices.SortStableFunc(u.news, func(a, b posting) int { return a.compare(b.Subject) })
	news := slices.CompactFunc(u.news, func(a, b posting) bool { return a.Subject == b.Subject })
	for isFirst := true; isFirst || len(rows)+len(news) > 0; isFirst = false {
		u.serial++
		m := &report{serial: u.serial, epoch: s.open - 1, takeBy: (s.Now.Wall + takeWait).Milliseconds(), has: s.list.rank}
		if m.isCurrent = s.isCurrent(); !m.isCurrent && s.down.sourceIn == s.open {
			m.source = new(s.down.source)
		}
		m.rows, rows = rows[:min(len(rows), maxRows)], rows[min(len(rows), maxRows):]
		m.news, news = news[:min(len(news), maxRows)], news[min(len(news), maxRows):]
		if len(rows)+len(news) == 0 { // The root takes these for a sign that all has come.
			m.versions, m.late = u.versions, u.late
		}
		const within = takeWait + ackWait
		u.deliveries = append(u.deliveries, delivery{s.deliver(to, m.encode(), within), m, s.Now.Mono + within})
	}
	u.pile, u.versions, u.news, u.late = map[Subject]*count{}, nil, nil, 0
}

// stepDeliveries takes back the reports that were not taken in time.
func (s *Service) stepDeliveries() time.Duration {
	next := clock.Never
	s.up.deliveries = slices.DeleteFunc(s.up.deliveries, func(d delivery) bool {
		switch {
		case d.Acked():
		case s.Now.Mono < d.until:
			next = min(next, d.until)
			return false
		default:
			s.takeBack(d)
		}
		return true
	})
	return next
}

// takeBack keeps a report's counts and news for the next round. The news may withdraw a holding whose use is among the counts.
func (s *Service) takeBack(d delivery) {
	d.Cancel()
	s.gate.Ledger.markNews(d.news)
	for _, r := range d.rows {
		s.heap(r.Subject, r.aged())
	}
	s.holdPile()
}

// holdPile moves the pile's use of quotas into the ledger, where it is saved.
func (s *Service) holdPile() {
	for subject, c := range s.up.pile {
		if c.owed > 0 {
			s.gate.Ledger.hold(subject, c.amount, c.owed)
			c.owed = 0
		}
	}
}

func (s *Service) takeReport(from link.Sender, r *wire.Reader) error {
	u, m := &s.up, readReport(r)
	id := receipt{from.ID, from.Boot, m.serial}
	switch _, isRepeat := u.receipts[id]; {
	case r.Err() != nil || isRepeat:
		return r.Err()
	case s.Stopping() || s.Now.Wall.Milliseconds() > m.takeBy:
		return link.ErrEpoch
	case len(u.receipts) >= maxReceipts:
		return link.ErrLimit
	}
	s.advance(m.epoch)
	s.hearFrom(m.isEarlier)
	u.receipts[id], u.calledIn = s.open, s.open
	age := count.aged
	switch m.epoch {
	case s.open - 2:
		age, u.late = count.delayed, u.late+m.versions.nodes()
	case s.open - 1:
		u.versions, u.late = u.versions.plus(m.versions...), u.late+m.late
		if m.isCurrent {
			s.noteSource(from.Peer)
		} else if m.source != nil {
			s.noteSource(*m.source)
		}
		s.adopt(from.Peer, m.has)
		if s.isAnswered() {
			u.slowest = s.Now.Mono - s.sideAt
		}
	}
	_, hasParent := s.upstream()
	for _, row := range m.rows {
		if m.epoch != s.open-1 {
			row.count = age(row.count)
		}
		if row.owed > 0 && (!hasParent || !s.isAnswered()) { // It may stay here for a while.
			s.gate.Ledger.hold(row.Subject, row.amount, row.owed)
			row.owed, u.isReleased = 0, false
		}
		s.heap(row.Subject, row.count)
	}
	u.news = append(u.news, s.gate.Ledger.merge(m.news, !hasParent)...)
	if !u.isDue && u.isReleased {
		u.flushAt = max(u.flushAt, s.Now.Mono+s.part(leafWait))
	}
	u.isDue = true
	return nil
}

// stepRoot makes the epoch's list when it is time.
func (s *Service) stepRoot() time.Duration {
	u, side := &s.up, s.side
	if u.isDue {
		s.holdPile()
		u.isReleased = false
	}
	u.isDue, u.news = false, nil
	// A side that has only just lost most of the fleet is often back by the next epoch. So the list stands, and the counts are carried.
	isJustCut := s.list.epoch == side.Epoch-1 && 2*side.Counted < s.list.nodes
	// So it does while the root is catching up, since its peers would take its ledger for whole.
	isCatchingUp := s.down.catchUpBy != 0 && s.Now.Mono < s.down.waitingSince+longestPause
	if s.list.epoch >= side.Epoch || isJustCut || isCatchingUp || !s.takesPart() {
		return clock.Never
	}
	reports, wait := u.versions.nodes(), max(s.part(rootWait), min(max(leastRootWait, u.wasSlowest+s.part(rootWait)/3), s.part(lastWait)))
	switch {
	case s.down.isBehind || s.list.heardOf(reports, side) < nearlyAll:
		wait = max(wait, s.part(lastWait))
	case !side.Partial && reports >= side.Counted:
		wait = 0
	}
	if side.Partial && u.wasWholeAfter > 0 { // The missing nodes may only be slow, and the whole answer may have another root.
		wait = max(wait, min(u.wasWholeAfter+s.part(rootWait), s.part(wholeWait)))
	}
	if s.Now.Mono < s.sideAt+wait {
		return s.sideAt + wait
	}
	// The last round's late reports stand in for as many that are missing now. Their nodes are within reach, whatever the answer says.
	standIns := min(u.late, max(side.Expected-reports, 0))
	if reports += standIns; standIns > 0 && s.list.heardOf(reports, Side{Counted: side.Expected}) >= nearlyAll {
		side.Counted, side.Partial = side.Expected, false
	}
	heard := s.list.heardOf(reports, side)
	// Most reports have gone to another root, or are still on their way. A list from the rest would be a guess, so a recent one stands.
	if heard < 0.5 && side.Epoch-s.list.epoch < listedEpochs {
		return clock.Never
	}
	s.holdPile()
	ledger := &s.gate.Ledger
	ledger.expire(s.closedAt())
	for subject, c := range u.pile {
		if c.standIn(float64(standIns) / float64(max(u.late, 1))); subject.isQuota() {
			ledger.noteAdmitted(subject, c.amount, c.admitted)
		}
	}
	next := nextList(s.list, u.pile, reports, side, s.Epochs.Length, ledger.used)
	// Use that is added to an old sum is lost when a newer one comes. So a root that may lack the majority's last ledger
	// books nothing in this round, in which its children compare theirs with it.
	// Nor does one that may have been cut off or paused since the answer.
	isCurrent := s.list.hasMajority && s.down.isInStep && !s.down.isBehind
	mayBook := side.Majority && isCurrent && heard > 0.5 && s.Now.Mono < s.sideAt+s.part(lateRoot)
	changes, omitted := ledger.publish(s.closedAt(), mayBook, func(subject Subject) bool { return next.find(subject) != nil })
	next.changes, next.omitted, next.versions = changes, next.omitted+omitted, u.versions
	_, next.holdingsSum = ledger.checksum()
	next.encoded = next.encode()
	u.pile, u.versions, u.late, u.isReleased = map[Subject]*count{}, nil, 0, false
	// A root that is current stays so while it fetches a peer's news, or new agents would find no node that is.
	s.enforce(next, !s.isFetching() || s.isCurrent())
	s.callReplicas()
	return clock.Never
}

// handOver gives a peer all the use of quotas that a stopping process holds, since the node may never be back.
func (s *Service) handOver() time.Duration {
	u := &s.up
	if s.Now.Mono < u.flushAt {
		return u.flushAt
	}
	u.flushAt = s.Now.Mono + handOverGap
	to, ok := s.Giver()
	if !ok || len(u.deliveries) > 0 { // That peer may be stopping too.
		to, ok = s.Contact()
	}
	if ok {
		// A peer that lacks the ledger fetches it on any report.
		if s.release(0); len(u.pile)+len(u.news) > 0 || !u.hasHandedOver && s.gate.Ledger.hasShared() {
			s.flush(to)
			u.hasHandedOver = true
		}
	}
	return u.flushAt
}

// Close puts the use of quotas that no peer has taken back into the ledger, for the node's next process.
func (s *Service) Close() {
	s.gate.closeLedger()
	for _, d := range s.up.deliveries {
		if !d.Acked() {
			s.takeBack(d)
		}
	}
	s.up.deliveries = nil
	s.holdPile()
}
