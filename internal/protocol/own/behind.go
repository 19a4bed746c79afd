package own

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// A log is behind if its node ran on without it: the disk is new, a snapshot, or hung, or the node used another folder meanwhile.
// Its rows do no harm, but it would take again what replicas already have. So each page marks the feeders that wrote in its epoch,
// and a process asks its replicas for those marks before it takes a named write.
//
// Replicas that lack a mark prove nothing, since a stop may leave its rows with any peer. So a process that lacks its predecessor's
// log asks until it has that one's last marks, or until those have had time to reach the replicas.
// One that ends sooner leaves the question to the next, in its log and in its own last marks.
// If they never come, the writes that could repeat that process's are flagged. See doubt.

const (
	// Replicas are asked for the rows from retryFor before the log's end on, or with no log for those from lookBack before the start on. See also olderRows.
	// A process that lacks its predecessor's log asks after retryFor even if no feeder has called, so that it can pass the marks on.
	retryFor, lookBack = 15 * time.Minute, 6 * time.Hour
	// They are asked every askGap for settle.ReturnsIn, or for askFor while they lack an epoch or a node is away. Busy hosts pass a minute on only after its end.
	askGap, askFor = time.Second, 2 * time.Minute
	// Once nobody waits for them, they are asked every idleAskGap until their reply is confirmed.
	idleAskGap = 30 * time.Second
	// A crash can leave a log unsavedEpochs short, unless those had writes.
	unsavedEpochs = 2
	// batchCheckpointMark stands for the feeders inside the agent. lastMark says that a process has stopped and marked its feeders, and has its gap and its register.
	// No feeder has these names.
	batchCheckpointMark, lastMark = "", "\xff"
)

// A gap stands for the node's processes from before epoch g.before, whose last marks have not been found.
// One of them ran at least until epoch g.ran, which is zero if the roster could not tell. The zero value is no gap.
type gap struct{ ran, before int64 }

func (g gap) append(b []byte) []byte {
	return binary.AppendVarint(binary.AppendVarint(b, g.ran), g.before)
}

func readGap(r *wire.Reader) gap { return gap{r.Varint(), r.Varint()} }

// ending is the last epoch in which a process is known to have run. If it stopped cleanly then, left is the gap that it had not closed.
type ending struct {
	epoch   int64
	stopped bool
	left    gap
}

// check is the question whether the log is behind.
type check struct {
	// logEnd is the last epoch in which the recovered log is known to have been written, or zero.
	logEnd int64
	// firstEpoch is this process's, and counted the last that is known to count another.
	firstEpoch, counted int64
	// inherited is the gap that the recovered log had, and endings are those of the other processes that replicas have shown, by boot.
	inherited gap
	endings   map[uint32]ending
	// markedIn is the epoch of the latest mark of a feeder.
	markedIn int64
	// began is the monotonic time of the process's first page, joinedAt that of its first chance to ask, and askedAt that of the end of its last read.
	began, joinedAt, askedAt time.Duration
	// absentAt is when some node was last known to be away, whose disk may have the rows.
	absentAt time.Duration
	// wanted is set once a feeder needs the result, asked once a read has ended, and answered once one has succeeded.
	wanted, asking, asked, answered bool
	// lacksEntries is set while named writes wait for some that the log could not give (unopened.go).
	lacksEntries bool
	// mayAsk is set once the node has joined, and any wait of restore is over.
	mayAsk  bool
	restore restore
	// lacksOlder is set from a read that gave errOlderDue until the next has ended.
	lacksOlder bool
	// hasNames is set once the roster has been sure of the predecessor for good. followsUnlogged is set if that one took no named writes.
	hasNames, followsUnlogged bool
	// confirmed is set once a read has succeeded among a majority: inside a cut, empty stand-ins may reply for the replicas.
	confirmed bool
	// recovered are the log's last writes with a feeder or a batch checkpoint, which no peer may have had. logged are the boots of its rows.
	recovered suspects
	logged    map[uint32]bool
	// heeded are the boots whose uncheckedMark has led to flags.
	heeded []uint32
	// renamedAfter is where the log ended under a former id, if this process has taken its node's place. Otherwise it is zero.
	renamedAfter int64
	// movedIn is the recovered log's move.markedIn.
	movedIn int64
	// over is set once nothing more is to be learnt.
	over bool
	// behind is set if any process has run after the log's end, and outrun if one of those has not marked all its feeders.
	// hasStaleBatchCheckpoints is also set if one has run after an earlier end of it, or under another id.
	behind, outrun, hasStaleBatchCheckpoints bool
	// covered has the last number that the recovered log had of each stream.
	covered map[string]uint64
	// arrived has the weights of the rows that replicas have shown.
	arrived map[arrival]uint64
	// handOver is the state of this process's last batchCheckpointMark, and handedOver has those of others.
	handOver, handedOver []byte
}

// WantCheck has the replicas asked. It reports whether that is news.
func (b *Book) WantCheck() bool {
	isNews := !b.check.wanted
	b.check.wanted = true
	return isNews
}

func (b *Book) age() time.Duration { return b.host.Now.Mono - b.check.began }

// Checking reports whether named writes and positions must wait for the replicas.
func (b *Book) Checking() bool {
	return b.lacksLatest() || b.check.wanted && (b.check.lacksOlder || b.check.lacksEntries)
}

func (b *Book) lacksLatest() bool {
	c := &b.check
	return c.wanted && !c.over && (!c.asked || b.awaitsPredecessor())
}

// CheckingBatchCheckpoints is Checking for the feeders inside the agent. Their senders cannot wait for long, so batch checkpoints in doubt are given up.
func (b *Book) CheckingBatchCheckpoints() bool {
	return b.lacksLatest() && !b.isOverdue() && (!b.awaitsFleet() || b.age() < askFor)
}

func (b *Book) isOverdue() bool { return b.check.asked && b.check.askedAt-b.check.joinedAt >= askFor }

// awaitsPredecessor reports whether another process may have taken writes that neither the log nor the replicas have shown.
// That can turn true later, since seeds that restart together on empty disks at first take themselves for a new fleet.
func (b *Book) awaitsPredecessor() bool { return b.awaited().until() > 0 }

// awaited describes the earlier processes whose last marks are still missing. If there are none, sure is set and the rest is zero.
type awaited struct {
	// counted is the last epoch that is known to count such a process, and ranUntil the last in which rows show one running.
	// All such processes are from before epoch a.before.
	counted, ranUntil, before int64
	// sure is set if no later epoch can have counted one.
	sure bool
}

func (a awaited) until() int64 {
	if !a.sure {
		return max(a.before, a.ranUntil)
	}
	return max(a.counted, a.ranUntil)
}

func (a awaited) hasRun() bool { return max(a.counted, a.ranUntil) > 0 }

// across returns what is awaited if the processes that have left a gap are accounted for.
func (b *Book) across(a awaited, g gap) awaited {
	if g == (gap{}) {
		return awaited{sure: true}
	}
	if a.sure && a.counted < g.before { // No total has counted them.
		return awaited{counted: max(a.counted, g.ran), before: g.before, sure: true}
	}
	_, hasNames := b.predecessor() // The roster may have learnt since that the name was new.
	return awaited{counted: g.ran, before: g.before, sure: g.ran > 0 || hasNames && !b.host.Names.RanBefore(g.before)}
}

// awaited goes back from this process through those that have left a log or stopped, to the first that is not accounted for.
func (b *Book) awaited() awaited {
	c, a := &b.check, awaited{before: b.check.firstEpoch}
	if b.awaitsFleet() || c.restore.isOutlived { // The original may have run until this process began.
		return awaited{counted: a.before - 1, before: a.before, sure: true}
	}
	a.counted, a.sure = b.predecessor()
	if !c.behind && b.logAccountsFor(a) {
		a = b.across(a, c.inherited)
	} else if a.sure {
		a.before = math.MaxInt64
	}
	boots := slices.SortedFunc(maps.Keys(c.endings), func(x, y uint32) int {
		a, b := c.endings[x], c.endings[y]
		return cmp.Or(cmp.Compare(b.epoch, a.epoch), cmp.Compare(b.rank(), a.rank()), cmp.Compare(x, y))
	})
	for _, boot := range boots {
		switch e := c.endings[boot]; {
		case e.epoch > a.before:
		case !e.stopped:
			a.ranUntil = max(a.ranUntil, e.epoch)
		case e.epoch >= a.until():
			if a = b.across(a, e.left); e.left.before >= c.logEnd && e.epoch > c.logEnd && b.logAccountsFor(a) {
				a = b.across(a, c.inherited)
			}
		}
	}
	return a
}

func (b *Book) logAccountsFor(a awaited) bool { return max(a.counted, 1) <= b.ownUntil() }

// ownUntil returns the last epoch in which a process that did not stop is taken for the log's own, or zero.
func (b *Book) ownUntil() int64 {
	if c := &b.check; b.feeders.sound && c.logEnd > 0 && !c.outrun {
		return c.logEnd + unsavedEpochs
	}
	return 0
}

// rank orders the endings of one epoch. A stop that has left no gap is the earliest.
func (e ending) rank() int64 {
	if !e.stopped {
		return math.MaxInt64
	}
	return e.left.before
}

// gap returns what the next process has to find out, if this one ends now.
func (b *Book) gap() gap {
	if b.check.over {
		return gap{}
	}
	if a := b.awaited(); a.until() > 0 {
		return gap{max(a.counted, a.ranUntil), min(a.before, b.check.firstEpoch)}
	}
	return gap{}
}

// saveGap logs the present gap. Call it before logging a further epoch, or the next process would take the log for up to date.
func (b *Book) saveGap() {
	t, node := &b.feeders, b.host.ID
	if t.hasMoved(node) && !b.check.confirmed {
		node = t.node
	}
	if g := b.gap(); g != t.gap || node != t.node || t.seat != b.host.Seat {
		t.gap, t.node, t.seat, t.changed = g, node, b.host.Seat, true
		t.save(b.log)
	}
}

// predecessor is Names.Predecessor, but remembers the latest epoch that that has given.
func (b *Book) predecessor() (counted int64, sure bool) {
	counted, sure = b.host.Names.Predecessor()
	c := &b.check
	c.counted, c.hasNames = max(c.counted, counted), c.hasNames || sure && b.age() >= retryFor
	return c.counted, sure || c.hasNames
}

// rowsAreDue reports whether all that an earlier process has left with peers has had time to reach the replicas.
// The roster may know only an early epoch of that process, or none. Rows of later ones show that.
func (b *Book) rowsAreDue() bool {
	a, c, now, epochs := b.awaited(), &b.check, b.host.Now, b.host.Epochs
	ago := now.Mono - c.joinedAt
	if a.ranUntil > a.counted+unsavedEpochs {
		return max(ago, now.Wall-epochs.Close(a.ranUntil)-retryFor) >= askFor
	}
	if a.sure && a.counted > 0 {
		ago = max(ago, now.Wall-epochs.Close(a.counted+newsTakes))
	}
	lacksNoEpoch := a.sure && (c.markedIn >= a.counted || c.markedIn == 0 && epochs.MinuteOf(a.ranUntil) >= epochs.MinuteOf(a.counted))
	return ago >= askFor || lacksNoEpoch && min(ago, now.Mono-c.absentAt) >= settle.ReturnsIn
}

// Behind reports whether replicas have shown that the recovered batch checkpoints are out of date.
func (b *Book) Behind() bool { return b.check.hasStaleBatchCheckpoints }

// HandOver sets what the process's last row carries for later ones.
func (b *Book) HandOver(state []byte) { b.check.handOver = state }

// HandedOver returns what earlier processes gave to HandOver, joined, as far as replicas have shown it.
func (b *Book) HandedOver() []byte { return b.check.handedOver }

// Check asks the replicas if that is due, and returns when it next may be. Call it once the node has joined.
func (b *Book) Check(read func(settle.Query, func([]settle.Row, error))) time.Duration {
	c := &b.check
	if b.feeders.move.from == b.host.ID { // The change has been undone.
		b.feeders.move.from, b.feeders.changed = ident.ID{}, true
	}
	if c.joinedAt == 0 && c.logEnd == 0 {
		b.feeders.joinedIn, b.feeders.changed = b.open, true
		b.saveGap()
		b.feeders.save(b.log)
	}
	if c.joinedAt = cmp.Or(c.joinedAt, b.host.Now.Mono); b.feeders.gap != (gap{}) {
		b.saveGap()
	}
	if b.awaitsFleet() {
		if next := b.stepRestore(read); c.restore.waits {
			return next
		}
	}
	if c.mayAsk = true; b.host.Now.Mono >= b.askAt() {
		if b.host.LacksNodes() {
			c.absentAt = b.host.Now.Mono
		}
		isLast, hasMajority := b.rowsAreDue(), b.host.Names.Knows(b.open)
		c.asking = true
		b.readOwnRows(read, func(rows []settle.Row, err error) {
			c.asking, c.asked, c.answered, c.askedAt = false, true, c.answered || err == nil, b.host.Now.Mono
			c.lacksOlder = errors.Is(err, errOlderDue)
			if b.learn(rows); err == nil {
				c.confirmed = c.confirmed || hasMajority
			} else if err.Error() == settle.ErrTooLarge.Error() { // A peer sends only the text. No later read would fit either.
				c.answered, c.confirmed = true, true
				b.feeders.lose(c.firstEpoch)
			}
			// A predecessor that is known to have run is awaited for as long as the replicas are out of reach.
			mayYetLearn := errors.Is(err, settle.ErrUnreached) && b.awaited().hasRun()
			if !c.over && !mayYetLearn && !c.lacksOlder && (isLast && c.answered && b.rowsAreDue() || b.isOverdue()) {
				b.endCheck()
			}
			if a := b.awaited(); !b.CheckingBatchCheckpoints() && c.logEnd > 0 && a.counted > c.logEnd+unsavedEpochs { // Only the roster has seen it.
				b.fallBehind()
			}
			if t := &b.feeders; c.confirmed && t.unchecked.boots != nil {
				t.unchecked.boots, t.changed = nil, true
			}
			b.saveGap()
			if b.saveIndexes(); c.lacksOlder {
				b.Check(read)
			}
		})
	}
	return b.askAt()
}

// askAt returns when the next read is due. The question stays open even if no feeder waits, and is then asked seldom.
func (b *Book) askAt() time.Duration {
	switch c := &b.check; {
	case c.asking:
	case b.Checking() && !c.asked, c.lacksOlder:
		return 0
	case b.Checking():
		return c.askedAt + askGap
	case b.host.Stopping():
	case c.wanted && !c.confirmed && (!c.answered || b.host.Names.Knows(b.open)):
		return c.askedAt + idleAskGap
	case !c.over && b.feeders.gap.ran > 0:
		return max(c.joinedAt, c.askedAt) + retryFor
	}
	return clock.Never
}

// endCheck gives up on any process whose last marks have not come. Any position is from before that one.
func (b *Book) endCheck() {
	if b.check.over = true; b.awaitsPredecessor() {
		b.feeders.voidPositions(b.awaited().until(), b.host.Boot)
		if !b.check.followsUnlogged {
			b.feeders.lose(b.check.firstEpoch)
		}
	}
}

// fallBehind notes that another process has run after the log's end.
func (b *Book) fallBehind() {
	if !b.check.behind {
		b.check.behind = true
		b.retract(b.check.logEnd + 1)
	}
}

// seal gives the open page its marks, once it takes no more writes.
func (b *Book) seal(p *Page) {
	if p == nil || p != b.unsealed {
		return
	}
	b.keepLife()
	last, checkedFrom := b.host.Stopping() || b.host.IsLast(p.epoch), p.epoch-int64(retryFor/b.host.Epochs.Length)
	if b.check.answered && !b.Checking() {
		checkedFrom = 0
	}
	b.unsealed, p.marks = nil, b.feeders.marks(p.row.key, last, checkedFrom)
	if b.batchCheckpoints.unmarked || b.check.handOver != nil {
		b.batchCheckpoints.unmarked, p.marks = false, append(p.marks, body.Mark{Feeder: batchCheckpointMark, Epoch: p.epoch, State: b.check.handOver})
	}
	if u := &b.feeders.unchecked; u.boots != nil && len(u.guessed.keys) > 0 {
		p.marks = append(p.marks, body.Mark{Feeder: uncheckedMark, Epoch: p.epoch, State: u.append(nil)})
	}
	if b.saveGap(); last {
		p.marks = append(p.marks, b.feeders.lastMark(b.feeders.gap, p.epoch))
	}
}

func (t *feeders) lastMark(g gap, epoch int64) body.Mark {
	return body.Mark{Feeder: lastMark, Epoch: epoch, State: t.register().append(g.append(nil))}
}

// markLog gives the last marks of a process that stops before it has joined. It closes no page and cannot trust its clock, so they are dated as its log is.
func (b *Book) markLog() {
	if end := b.check.logEnd; b.check.joinedAt == 0 && b.feeders.sound && end > 0 && len(b.feeders.byID) > 0 {
		marks := append(b.feeders.marks(settle.Key{}, true, 0), b.feeders.lastMark(b.check.inherited, end))
		b.amend(b.host.ID, end, end, func(_, _ int64) *body.Body { return body.Marked(nil, end, marks) })
	}
}

// take notes a page's last write. After a named one it is too late to wait for a predecessor's.
func (b *Book) take(w *Write, p *Page, epoch int64) {
	named, entry := w.Feeder, entryRef{p.row.stream, p.row.last}
	if f := b.feeders.byID[named.ID]; f != nil {
		f.doubt = b.doubtOf(f)
	}
	if b.feeders.take(named, epoch, b.open, entry, p.ticket); w.BatchCheckpoint != nil {
		b.feeders.lastBatchCheckpoint, b.feeders.changed = entry, true
	}
	b.feeders.note(named, p.row.key, p.follows, p.row.last)
	if b.noteGuess(w, epoch); named.ID != "" {
		b.resume(&b.feeders.byID[named.ID].doubt, named.Sequence)
		b.check.over = b.check.over || b.check.asked
	}
}

// madeUpBoot numbers rows in order, so that a sum lists many as one range.
func (b *Book) madeUpBoot(nth uint64) uint32 {
	return uint32(ident.Mix(uint64(b.host.Boot), 0, 0) + nth)
}

func (b *Book) isOwnBoot(boot uint32) bool {
	return boot == b.host.Boot || uint64(boot-b.madeUpBoot(1)) < b.madeUp
}
