package own

import (
	"errors"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// A copy of a folder knows nothing of what its original did afterwards, and nor may its replicas if they are on copies too.
// So its check (behind.go) begins only once it is among most of a fleet that is sure of its members. Until then it gives out no position or number.
//
// If an operator has said that the copies are the whole fleet, they may be of different times, and all the node's replicas may be older
// than some sum that has its later writes. So it waits for every node that is expected, and gives no position if any was counted between its log's end and its start.
// The node that was copied last delivers its own last rows, so the history shows that whichever copies its replicas are.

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
		r.dueAt = now + risesIn
		return r.dueAt
	case now < r.dueAt:
		return r.dueAt
	case !r.isOutlived && c.logEnd > 0 && c.firstEpoch >= c.logEnd+unsavedEpochs:
		b.askHistory(read)
		return max(r.dueAt, now+askGap)
	}
	b.endRestore()
	return now
}

// askHistory finds out whether any node was counted between the log's end and this process's start. The roster may have missed or forgotten that.
// The periods at both ends are read apart, since they also have epochs outside that time.
func (b *Book) askHistory(read func(settle.Query, func([]settle.Row, error))) {
	r, epochs, from, to := &b.check.restore, b.host.Epochs, b.check.logEnd+unsavedEpochs, b.check.firstEpoch
	periodOf := func(epoch int64) settle.Period {
		if b.host.Now.Wall-epochs.Open(epoch) > settle.MinutesFor-time.Hour { // Replicas may have only its hour.
			return settle.MinuteOf(epochs, epoch).In(settle.Hour)
		}
		return settle.MinuteOf(epochs, epoch)
	}
	first, last := periodOf(from), periodOf(to)
	bounds := slices.Compact([]int64{first.Start, first.End(), max(first.End(), last.Start), max(first.End(), last.End())})
	r.reading = true
	var ask func(bounds []int64)
	ask = func(bounds []int64) {
		read(settle.Query{Shard: settle.TopShard(0), From: bounds[0], To: bounds[1], Metrics: []string{"-"}}, func(rows []settle.Row, err error) {
			opens, closes := epochs.OfMinutes(bounds[0]/60, (bounds[1]-bounds[0])/60)
			r.isOutlived = r.isOutlived || err != nil && !errors.Is(err, settle.ErrUnreached) || slices.ContainsFunc(rows, func(row settle.Row) bool {
				figures, err := body.Read(row, opens, closes)
				if err != nil {
					return true
				}
				c, _ := figures.Census()
				return int64(c.Epochs-c.Missing) > max(from-opens-int64(c.Lead), 0)+max(closes-to, 0)
			})
			switch {
			case r.isOutlived || err == nil && len(bounds) == 2:
				b.endRestore()
			case err == nil:
				ask(bounds[1:])
			default:
				r.reading, r.dueAt = false, b.host.Now.Mono+askGap
			}
		})
	}
	ask(bounds)
}

func (b *Book) endRestore() {
	c := &b.check
	c.restore.waits, c.mayAsk, c.joinedAt = false, true, b.host.Now.Mono
}
