package own

import (
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// A copy of a folder knows nothing of what its original did afterwards, and nor may its replicas if they are on copies too.
// So its check (behind.go) begins only once it is among most of a fleet that is sure of its members. Until then it gives out no position or number.
//
// If an operator has said that the copies are the whole fleet, they may be of different times, and all the node's replicas may be older
// than some sum that has its later writes. So it waits for every node that is expected, and gives no position if the fleet ran on after its log.

// quickRestore is within how long of a log's end the restored nodes' own epochs may lie beside it in the history.
const quickRestore = 3 * time.Minute

// restore is a copy's wait for its fleet.
type restore struct {
	waits, reading bool
	// isOutlived is set if the original may have taken writes of which no replica has the marks.
	isOutlived bool
	// dueAt is when the copies will have exchanged their rows, or zero while any is missing.
	dueAt time.Duration
}

// awaitsFleet reports whether the node may be on a copy, and cannot tell yet what its original did.
func (b *Book) awaitsFleet() bool {
	if c := &b.check; !c.mayAsk && (b.feeders.isCopy || b.host.Names.Copied()) {
		c.restore.waits = true
	}
	return b.check.restore.waits
}

// stepRestore ends that wait if it can, and returns when to try again.
func (b *Book) stepRestore(read func(settle.Query, func([]settle.Row, error))) time.Duration {
	c, r, now := &b.check, &b.check.restore, b.host.Now.Mono
	was := b.host.Names.Earlier(0)
	r.isOutlived = r.isOutlived || was.Exists && c.logEnd == 0 || was.Ran > c.logEnd+unsavedEpochs || was.Ended > 0 && was.Ended >= c.logEnd-1 && !was.IsNext
	switch {
	case r.reading:
		return clock.Never
	case b.host.Names.Copied() || !b.host.Names.Knows(b.open) || was.IsVouched && b.host.LacksNodes():
		r.dueAt = 0
		return clock.Never
	case !was.IsVouched: // Replicas that have run on know all that the original did.
		r.isOutlived = false
	case r.dueAt == 0:
		r.dueAt = now + settle.ReturnsIn
		return r.dueAt
	case now < r.dueAt:
		return r.dueAt
	case !r.isOutlived && c.logEnd > 0 && c.firstEpoch > c.logEnd+b.epochsIn(quickRestore):
		b.askHistory(read)
		return max(r.dueAt, now+askGap)
	}
	b.endRestore()
	return now
}

// askHistory finds out whether any node was counted just after the log's end. The roster forgets that too soon.
func (b *Book) askHistory(read func(settle.Query, func([]settle.Row, error))) {
	r, after := &b.check.restore, b.check.logEnd+unsavedEpochs
	span := settle.MinuteOf(b.host.Epochs, after)
	if b.host.Now.Wall-b.host.Epochs.Open(after) > time.Hour { // Replicas may have only its hour.
		span = span.In(settle.Hour)
	}
	r.reading = true
	read(settle.Query{Shard: settle.TopShard(0), From: span.Start, To: span.End(), Metrics: []string{"-"}}, func(rows []settle.Row, err error) {
		if r.reading, r.dueAt = false, b.host.Now.Mono+askGap; err != nil {
			return
		}
		for _, row := range rows {
			figures, err := body.Decode(row.Body)
			r.isOutlived = r.isOutlived || err != nil || figures.RanUntil(b.host.Epochs) >= after
		}
		b.endRestore()
	})
}

func (b *Book) endRestore() {
	c := &b.check
	c.restore.waits, c.mayAsk, c.joinedAt = false, true, b.host.Now.Mono
}
