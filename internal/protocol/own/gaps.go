package own

import (
	"errors"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/protocol/wal"
)

// A full disk, damage or an unpacked backup can leave a gap among a row's entries. If the row was sent after the gap began,
// replicas have writes that the log lacks, and the log has later ones, so neither copy may replace the other.
// Such a row is held back, and rebuilt from the replicas' copy and the entries after that.

// mendGap is how often the replicas are asked for it.
const mendGap = 2 * time.Second

// rebuilding is a row of an earlier process: some copy of it, and the log's entries after that.
type rebuilding struct {
	replay
	tenure body.Tenure
	row    settle.Row
	// base is the weight of the copy, and covered the number of the last entry.
	base, covered uint64
	// open is the epoch in which the last entry was logged, and gapIn the earliest in which a missing one can have been, or zero.
	open, gapIn int64
	// isLate is set for a row of late writes, whose pages also close within an epoch.
	isLate bool
}

func (r *rebuilding) begin(from settle.Row, covered uint64, epochs clock.Epochs) (err error) {
	r.row, r.base, r.covered = from, from.Weight, covered
	if r.open, _ = epochs.OfMinutes(from.Start/60, 1); from.Weight == 0 {
		return nil
	}
	if r.figures, err = body.Decode(from.Body); err == nil {
		_, last := r.figures.Span()
		r.open = last + 1
	}
	return err
}

func (r *rebuilding) take(number uint64, e entry) {
	if number <= r.covered {
		return
	}
	next, open := r.covered+1, e.epoch+e.late
	if r.covered == 0 && number > settle.OnTime {
		next += settle.OnTime
	}
	if open > r.open { // A close has used up a number.
		next++
	}
	if number > next && r.gapIn == 0 {
		r.gapIn = r.open
	}
	r.add(e)
	r.covered, r.row.Weight, r.open, r.isLate = number, number, open, e.place.Expected == 0
}

// mayLackMore reports whether a lighter copy can have writes that this one lacks. One that has a gap's own page is heavier.
func (r *rebuilding) mayLackMore() bool { return r.gapIn != 0 && (r.open > r.gapIn || r.isLate) }

// finish gives the row its body, and reports whether there is any.
func (r *rebuilding) finish() bool {
	figures := r.end()
	if figures == nil {
		return false
	}
	if _, r.tenure.Last = figures.Span(); figures.Covers(r.tenure.Last).Has(r.row.ID) && r.tenure.Disk != 0 {
		if _, signed := figures.Tenure(); !signed {
			figures = body.Signed(figures, r.tenure)
		}
	}
	r.row.Body, r.figures = figures.Bytes(), nil
	return true
}

// holdGapped keeps the rows that have gaps from being Put.
func (b *Book) holdGapped() {
	for _, r := range b.gapped {
		b.rebuilt = slices.DeleteFunc(b.rebuilt, func(row settle.Row) bool { return row.Key == r.row.Key })
	}
}

// mending is the search for the replicas' copies of the rows that have gaps.
type mending struct {
	// reads are under way. askAt is the earliest for more, and until dueAt a copy may have yet to reach the replicas.
	reads        int
	askAt, dueAt time.Duration
}

// Mend asks the replicas for the rows that have gaps if that is due, and returns when it next may be. Call it once the node has joined.
// It gives up on a heavier copy only while the node is part of a majority. To wait for every node would never end in a large fleet.
func (b *Book) Mend(read func(settle.Query, func([]settle.Row, error))) time.Duration {
	m, now := &b.mending, b.host.Now
	if len(b.gapped) > 0 && m.reads == 0 && now.Mono >= m.askAt {
		if !b.host.Names.Knows(b.open) {
			m.dueAt = now.Mono + settle.ReturnsIn
		}
		isLast := now.Mono >= m.dueAt
		m.reads = len(b.gapped)
		for _, r := range slices.Clone(b.gapped) {
			read(settle.Query{Shard: r.row.Shard(), From: r.row.Start, To: r.row.End()}, func(copies []settle.Row, err error) {
				b.mend(r, copies, isLast && err == nil)
			})
		}
	}
	if len(b.gapped) == 0 || m.reads > 0 {
		return clock.Never
	}
	return m.askAt
}

func (b *Book) mend(r *rebuilding, copies []settle.Row, areAll bool) {
	var best *rebuilding
	var err error
	b.host.Offload(func() { best, err = b.rebuildFrom(copies, r) }, func() {
		b.mending.reads, b.mending.askAt = b.mending.reads-1, b.host.Now.Mono+mendGap
		switch at := slices.Index(b.gapped, r); {
		case at < 0: // A stop has released it.
		case best.mayLackMore() && (!areAll || err != nil):
			b.gapped[at] = best
		default:
			b.gapped = slices.Delete(b.gapped, at, at+1)
			b.keepRebuilt(best)
			b.Step()
		}
	})
}

// rebuildFrom returns a row as rebuilt from the heaviest copy of it among some rows of its minute. It waits for the disk.
// With an error it may have passed over a better one.
func (b *Book) rebuildFrom(copies []settle.Row, r *rebuilding) (_ *rebuilding, failure error) {
	for _, c := range copies {
		if c.Period, c.Booked = r.row.Period, r.row.Booked; c.Key != r.row.Key || c.Weight <= r.base {
			continue
		}
		better := &rebuilding{replay: newReplay(r.origin, c.Key, r.region, b.host.Epochs), tenure: r.tenure}
		err := better.begin(c, c.Weight, b.host.Epochs)
		if err == nil {
			err = b.log.ReadEntries(streamOf(c.Key), func(number uint64, encoded []byte) {
				if e, err := readEntry(encoded); err == nil {
					better.take(number, e)
				}
			})
		}
		if err != nil && !errors.Is(err, wal.ErrDamaged) { // Open has reported any damage.
			failure = err
			continue
		}
		if better.covered >= r.covered && better.finish() {
			r = better
		}
	}
	return r, failure
}

// releaseGapped is for a stop, which may be the last use of this disk. Each such row says that its last epoch is incomplete.
func (b *Book) releaseGapped() {
	for _, r := range b.gapped {
		b.keepRebuilt(r)
	}
	b.gapped = nil
}
