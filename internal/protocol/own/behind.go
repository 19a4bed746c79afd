package own

import (
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// A log is behind if its node ran on without it: the disk is new, a snapshot, or hung, or the node used another folder meanwhile.
// Its rows do no harm, but it would take again what keepers already have. So each page marks the feeders that wrote in its epoch,
// and a process asks its keepers for those marks before it takes a named write.

const (
	// Keepers are asked for the rows from retryFor before the log's end on, or with no log for those of the last lookBack.
	retryFor, lookBack = 15 * time.Minute, 6 * time.Hour
	// memoMark stands for the feeders inside the agent. No other has an empty name.
	memoMark = ""
)

// check is the question whether the log is behind. A process with no feeder never asks it.
type check struct {
	// logEnd is the last epoch in which the recovered log is known to have been written, or zero.
	logEnd int64
	// began is the monotonic time of the process's first page.
	began               time.Duration
	wanted, asked, done bool
	behind, unanswered  bool
}

// WantCheck has the keepers asked, unless the process is too old to get a retry of another's write. It reports whether that is news.
func (b *Book) WantCheck() bool {
	isNews := !b.check.wanted && b.age() < retryFor
	b.check.wanted = b.check.wanted || isNews
	return isNews
}

func (b *Book) age() time.Duration { return b.host.Now.Mono - b.check.began }

// Checking reports whether named writes, positions and memos must wait until keepers have been asked.
func (b *Book) Checking() bool { return b.check.wanted && !b.check.done }

// Behind reports whether keepers have shown that the recovered memos are out of date.
func (b *Book) Behind() bool { return b.check.behind }

// Check asks the keepers, if that is still to be done. Call it once the node has joined. If none answers, the log is believed.
func (b *Book) Check(read func(settle.Query, func([]settle.Row, error))) {
	c := &b.check
	if !c.wanted || c.asked {
		return
	}
	c.asked = true
	now, from := b.host.Now.Wall, b.host.Now.Wall-lookBack
	if c.logEnd > 0 {
		from = min(b.host.Epochs.Open(c.logEnd), now) - retryFor
	}
	if now-from > time.Hour { // Keepers have only the hours of old minutes.
		from = from.Truncate(time.Hour)
	}
	q := settle.Query{Shelf: settle.Source{ID: b.host.ID}.Shelf(), From: int64(max(from, 0) / time.Second), To: int64((now + 2*time.Minute) / time.Second), Metrics: []string{"-"}}
	read(q, func(rows []settle.Row, err error) {
		c.done, c.unanswered = true, err != nil
		b.learn(rows)
	})
}

func (b *Book) learn(rows []settle.Row) {
	c := &b.check
	var marks []body.Mark
	for _, r := range rows {
		figures, err := body.Decode(r.Body)
		if err != nil || r.ID != b.host.ID || b.isOwnBoot(r.Boot) {
			continue
		}
		// A crash can come between a close and its snapshot, unless the epoch had writes.
		_, last := figures.Span()
		c.behind = c.behind || figures.CountsNodes() && b.host.Epochs.MinuteOf(last) > b.host.Epochs.MinuteOf(c.logEnd+2)
		for _, m := range figures.Marks() {
			marks, c.behind = append(marks, m), c.behind || m.Epoch > c.logEnd
		}
	}
	if c.behind = c.behind && c.logEnd > 0; c.behind {
		b.feeders.forgetPositions()
		b.memos.last++ // The gap tells every later process too.
		b.noteMemo([]byte{})
	}
	for _, m := range marks {
		if m.Feeder != memoMark {
			b.feeders.learn(m)
		}
	}
}

// seal gives the open page its marks, once it takes no more writes.
func (b *Book) seal(p *Page) {
	if p == nil || p != b.unsealed {
		return
	}
	b.unsealed, p.marks = nil, b.feeders.marks(b.host.Stopping(), b.check.done && !b.check.unanswered)
	if b.memos.unmarked {
		b.memos.unmarked, p.marks = false, append(p.marks, body.Mark{Feeder: memoMark, Epoch: p.epoch})
	}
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
