package own

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// errOlderDue says that a first read has left the older rows to the next. Batch checkpoints are too young to wait for those.
var errOlderDue = errors.New("older rows have yet to be read")

// readOwnRows reads those of the other processes that may have run before this one, or beside it at first.
// It gives rows with an error if it has the latest, but lacks those of older times or of a former id.
func (b *Book) readOwnRows(read func(settle.Query, func([]settle.Row, error)), done func([]settle.Row, error)) {
	c, now := &b.check, b.host.Now
	began := now.Wall - b.age()
	from := began - lookBack
	if c.logEnd > 0 {
		from = min(b.host.Epochs.Open(c.logEnd), began) - retryFor
	}
	if c.inherited != (gap{}) {
		from = min(from, min(b.host.Epochs.Open(c.inherited.before), began)-lookBack)
	}
	q := b.rowsSince(from)
	q.Of, q.To = b.host.ID, min(q.To, int64((now.Wall-(now.Mono-c.joinedAt)+retryFor+time.Hour).Truncate(time.Hour)/time.Second))
	read(q, func(rows []settle.Row, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		var queries []settle.Query
		if former := q; b.feeders.hasMoved(b.host.ID) {
			former.Shard, former.Of = settle.Source{ID: b.feeders.node}.Shard(), b.feeders.node
			queries = append(queries, former)
		}
		if older, isDue := b.olderRows(q, rows); isDue && c.asked {
			queries = append(queries, older)
		} else if isDue {
			err = errOlderDue
		}
		readAll(read, queries, rows, func(rows []settle.Row, lack error) {
			lack = cmp.Or(lack, err)
			b.readUnsent(read, rows, func(err error) {
				if err != nil {
					rows = nil
				}
				done(rows, cmp.Or(err, lack))
			})
		})
	})
}

// olderRows asks for those from before the latest, back to where the log was last checked. A new log needs none
// if a process has stopped since, and marked the feeders that it knew.
func (b *Book) olderRows(latest settle.Query, rows []settle.Row) (older settle.Query, isDue bool) {
	u := &b.feeders.unchecked
	older = b.rowsSince(max(b.host.Epochs.Open(u.since)-retryFor, b.host.Now.Wall-doubtFor))
	older.Of, older.To = b.host.ID, settle.Period{Start: latest.From}.In(settle.Hour).End()
	return older, u.boots != nil && older.From < latest.From && (u.since > 0 || !slices.ContainsFunc(rows, b.passesOnFeeders))
}

func (b *Book) passesOnFeeders(r settle.Row) bool {
	figures, err := body.Decode(r.Body)
	return err == nil && r.ID == b.host.ID && slices.ContainsFunc(figures.Marks(), isFeeders) &&
		slices.ContainsFunc(figures.Marks(), func(m body.Mark) bool { return m.Feeder == lastMark })
}

// readAll adds the results of some queries to those so far, and gives the errors of any that fail.
func readAll(read func(settle.Query, func([]settle.Row, error)), queries []settle.Query, rows []settle.Row, done func([]settle.Row, error)) {
	if len(queries) == 0 {
		done(rows, nil)
		return
	}
	read(queries[0], func(more []settle.Row, err error) {
		readAll(read, queries[1:], slices.Concat(rows, more), func(rows []settle.Row, later error) {
			if errors.Is(later, settle.ErrUnreached) { // It may yet succeed.
				err = later
			}
			done(rows, cmp.Or(err, later))
		})
	})
}

// rowsSince asks for the rows on the node's own history shard, without their figures.
func (b *Book) rowsSince(from time.Duration) settle.Query {
	now := b.host.Now.Wall
	if now-from > time.Hour { // Replicas have only the hours of old minutes.
		from = from.Truncate(time.Hour)
	}
	return settle.Query{Shard: settle.Source{ID: b.host.ID}.Shard(), From: int64(max(from, 0) / time.Second), To: int64((now + 2*time.Minute) / time.Second), Metrics: []string{"-"}}
}
