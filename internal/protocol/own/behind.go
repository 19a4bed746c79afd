package own

import (
	"bytes"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/protocol/wal"
)

// A log is behind if its node ran on without it: the disk is new, a snapshot, or hung, or the node used another folder meanwhile.
// Its rows do no harm, but it would take again what keepers already have. So each page marks the feeders that wrote in its epoch,
// and a process asks its keepers for those marks before it takes a named write.
//
// Keepers that lack a mark prove nothing, since a stop may leave its rows with any peer. So a process that lacks its predecessor's
// log asks until it has that one's last marks, or until those have had time to reach the keepers.

const (
	// Keepers are asked for the rows from retryFor before the log's end on, or with no log for those of the last lookBack.
	retryFor, lookBack = 15 * time.Minute, 6 * time.Hour
	// They are asked every askGap for settle.ReturnsIn, or for askFor while they lack an epoch or a node is away. Busy hosts pass a minute on only after its end.
	askGap, askFor = time.Second, 2 * time.Minute
	// A crash can leave a log unsavedEpochs short, unless those had writes.
	unsavedEpochs = 2
	// memoMark stands for the feeders inside the agent, and lastMark says that a process has stopped and marked all its feeders.
	// No feeder has these names.
	memoMark, lastMark = "", "\xff"
)

// check is the question whether the log is behind. A process with no feeder never asks it.
type check struct {
	// logEnd is the last epoch in which the recovered log is known to have been written, or zero.
	logEnd int64
	// firstEpoch is this process's, and counted the last that is known to count another.
	firstEpoch, counted int64
	// stoppedIn is the epoch of the latest lastMark. ranUntil is the latest in which a process whose rows had none at the last read is known to have run.
	stoppedIn, ranUntil int64
	// markedIn is the epoch of the latest other mark.
	markedIn int64
	// began is the monotonic time of the process's first page, and askAt the earliest for another read.
	began, askAt time.Duration
	// absentAt is when some node was last known to be away, whose disk may have the rows.
	absentAt time.Duration
	// wanted is set once a feeder needs the result, asked once a read has ended, and answered once one has succeeded.
	wanted, asking, asked, answered bool
	// over is set once nothing more is to be learnt.
	over, behind bool
	// handOver is the state of this process's last memoMark, and handedOver has those of others.
	handOver, handedOver []byte
}

// WantCheck has the keepers asked, unless the process is too old to get a retry of another's write. It reports whether that is news.
func (b *Book) WantCheck() bool {
	isNews := !b.check.wanted && b.age() < retryFor
	b.check.wanted = b.check.wanted || isNews
	return isNews
}

func (b *Book) age() time.Duration { return b.host.Now.Mono - b.check.began }

// Checking reports whether named writes, positions and memos must wait for the keepers.
func (b *Book) Checking() bool {
	c := &b.check
	return c.wanted && !c.over && (!c.asked || b.awaitsPredecessor())
}

// awaitsPredecessor reports whether another process may have taken writes that neither the log nor the keepers have shown.
// That can turn true later, since seeds that restart together on empty disks at first take themselves for a new fleet.
func (b *Book) awaitsPredecessor() bool {
	c := &b.check
	counted, sure := b.predecessor()
	if b.feeders.sound && !c.behind && counted <= c.logEnd+unsavedEpochs {
		return false
	}
	if !sure {
		counted = c.firstEpoch
	}
	return c.stoppedIn < max(counted, c.ranUntil)
}

// predecessor is Names.Predecessor, but remembers the latest epoch that that has given.
func (b *Book) predecessor() (counted int64, sure bool) {
	counted, sure = b.host.Names.Predecessor()
	b.check.counted = max(b.check.counted, counted)
	return b.check.counted, sure
}

// rowsAreDue reports whether all that an earlier process has left with peers has had time to reach the keepers.
func (b *Book) rowsAreDue() bool {
	counted, sure := b.predecessor()
	c, now := &b.check, b.host.Now
	ago := b.age()
	if sure && counted > 0 {
		ago = max(ago, now.Wall-b.host.Epochs.Close(counted+newsTakes))
	}
	lacksNoEpoch := sure && (c.markedIn >= counted || c.markedIn == 0 && b.host.Epochs.MinuteOf(c.ranUntil) >= b.host.Epochs.MinuteOf(counted))
	return ago >= askFor || lacksNoEpoch && min(ago, now.Mono-c.absentAt) >= settle.ReturnsIn
}

// Behind reports whether keepers have shown that the recovered memos are out of date.
func (b *Book) Behind() bool { return b.check.behind }

// HandOver sets what the process's last row carries for later ones.
func (b *Book) HandOver(state []byte) { b.check.handOver = state }

// HandedOver returns what earlier processes gave to HandOver, joined, as far as keepers have shown it.
func (b *Book) HandedOver() []byte { return b.check.handedOver }

// Check asks the keepers if that is due, and returns when it next may be. Call it once the node has joined.
func (b *Book) Check(read func(settle.Query, func([]settle.Row, error))) time.Duration {
	c := &b.check
	if !c.asking && b.host.Now.Mono >= c.askAt && b.Checking() {
		if b.host.LacksNodes() {
			c.absentAt = b.host.Now.Mono
		}
		isLast := b.rowsAreDue()
		c.asking = true
		read(b.ownRows(), func(rows []settle.Row, err error) {
			c.asking, c.asked, c.answered, c.askAt = false, true, c.answered || err == nil, b.host.Now.Mono+askGap
			if err == nil {
				b.learn(rows)
			}
			if isLast && c.answered || b.age() >= askFor {
				if c.over = true; b.awaitsPredecessor() { // Any position is from before that process.
					b.feeders.forgetPositions()
				}
			}
		})
	}
	if c.asking || !b.Checking() {
		return clock.Never
	}
	return c.askAt
}

func (b *Book) ownRows() settle.Query {
	now, from := b.host.Now.Wall, b.host.Now.Wall-lookBack
	if end := b.check.logEnd; end > 0 {
		from = min(b.host.Epochs.Open(end), now) - retryFor
	}
	if now-from > time.Hour { // Keepers have only the hours of old minutes.
		from = from.Truncate(time.Hour)
	}
	return settle.Query{Shelf: settle.Source{ID: b.host.ID}.Shelf(), From: int64(max(from, 0) / time.Second), To: int64((now + 2*time.Minute) / time.Second), Metrics: []string{"-"}}
}

func (b *Book) learn(rows []settle.Row) {
	c, behind := &b.check, false
	var marks []body.Mark
	ranUntil, stopped := map[uint32]int64{}, map[uint32]bool{}
	for _, r := range rows {
		figures, err := body.Decode(r.Body)
		if err != nil || r.ID != b.host.ID || b.isOwnBoot(r.Boot) {
			continue
		}
		for _, m := range figures.Marks() {
			if m.Feeder == lastMark {
				stopped[r.Boot], c.stoppedIn = true, max(c.stoppedIn, m.Epoch)
			} else {
				marks, behind, c.markedIn = append(marks, m), behind || m.Epoch > c.logEnd, max(c.markedIn, m.Epoch)
				ranUntil[r.Boot] = max(ranUntil[r.Boot], m.Epoch)
			}
		}
		if _, last := figures.Span(); figures.CountsNodes() {
			behind = behind || b.host.Epochs.MinuteOf(last) > b.host.Epochs.MinuteOf(c.logEnd+unsavedEpochs)
			first, _ := b.host.Epochs.OfMinutes(b.host.Epochs.MinuteOf(last), 1) // A row that is read spans whole minutes.
			ranUntil[r.Boot] = max(ranUntil[r.Boot], first)
		}
	}
	c.ranUntil = 0
	for _, r := range rows {
		if !stopped[r.Boot] {
			c.ranUntil = max(c.ranUntil, ranUntil[r.Boot])
		}
	}
	if behind && c.logEnd > 0 && !c.behind {
		c.behind = true
		b.feeders.forgetPositions()
		b.memos.last++ // The gap tells every later process too.
		b.noteMemo([]byte{})
	}
	for _, m := range marks {
		if m.Feeder != memoMark {
			b.feeders.learn(m)
		} else if !bytes.Contains(c.handedOver, m.State) {
			c.handedOver = slices.Concat(c.handedOver, m.State)
		}
	}
}

// seal gives the open page its marks, once it takes no more writes.
func (b *Book) seal(p *Page) {
	if p == nil || p != b.unsealed {
		return
	}
	last, checked := b.host.Stopping(), b.check.answered && !b.Checking()
	b.unsealed, p.marks = nil, b.feeders.marks(last, checked)
	if b.memos.unmarked || b.check.handOver != nil {
		b.memos.unmarked, p.marks = false, append(p.marks, body.Mark{Feeder: memoMark, Epoch: p.epoch, State: b.check.handOver})
	}
	if last && (checked || b.age() >= retryFor || !b.awaitsPredecessor()) {
		p.marks = append(p.marks, body.Mark{Feeder: lastMark, Epoch: p.epoch})
	}
}

// take notes a named write. From then on it is too late to wait for a predecessor's.
func (b *Book) take(named Feeder, epoch, open int64, ticket wal.Ticket) {
	b.feeders.take(named, epoch, open, ticket)
	b.check.over = b.check.over || b.check.asked && named.ID != ""
}

func (b *Book) madeUpBoot(nth uint64) uint32 { return uint32(ident.Mix(uint64(b.host.Boot), nth, 0)) }

func (b *Book) isOwnBoot(boot uint32) bool {
	for nth := range b.madeUp {
		if boot == b.madeUpBoot(nth+1) {
			return true
		}
	}
	return boot == b.host.Boot
}
