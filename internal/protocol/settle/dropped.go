package settle

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"peerstat/internal/base/wire"
)

// Dropped records the times of which a node has evicted more than detail. Nothing awaits dated writes, and before the fleet began
// nothing else would show that rows are missing. So the record is kept with the rows, and outlasts the process as they do.
// The zero value has no time. A value is never changed.
type Dropped struct {
	// hoursTo is the time up to which the readers' hours have been evicted, and their days with them.
	hoursTo int64
	// minutes has the times of those that were evicted before an hour had them, oldest first: at most one in each hour.
	minutes []stretch
	// The last such eviction of any rows was at lastAt, in seconds since 1970, to stay under a ceiling.
	lastAt, ceiling int64
}

// Union returns a record of the times of both, but for minutes that could no longer grow when the newest were evicted.
func (d Dropped) Union(o Dropped) Dropped {
	if d.hoursTo = max(d.hoursTo, o.hoursTo); o.lastAt >= d.lastAt {
		d.lastAt, d.ceiling = o.lastAt, o.ceiling
	}
	all := slices.Concat(d.minutes, o.minutes)
	slices.SortFunc(all, func(a, b stretch) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(b.to, a.to)) })
	all = slices.CompactFunc(all, func(a, b stretch) bool { return a.from == b.from })
	for len(all) > 0 && all[0].to < all[len(all)-1].from-int64(OpenFor/time.Second) {
		all = all[1:]
	}
	d.minutes = all
	return d
}

// Equal reports whether two records are the same.
func (d Dropped) Equal(o Dropped) bool {
	return d.hoursTo == o.hoursTo && d.lastAt == o.lastAt && d.ceiling == o.ceiling && slices.Equal(d.minutes, o.minutes)
}

// Append appends the record as it is stored.
func (d Dropped) Append(b []byte) []byte {
	b = wire.AppendInt(binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(b, d.hoursTo), d.lastAt), d.ceiling), len(d.minutes))
	for _, m := range d.minutes {
		b = binary.AppendVarint(binary.AppendVarint(b, m.from), m.to)
	}
	return b
}

// ReadDropped reads what Append wrote.
func ReadDropped(r *wire.Reader) Dropped {
	d := Dropped{hoursTo: r.Varint(), lastAt: r.Varint(), ceiling: r.Varint()}
	d.minutes = readList(r, r.Len(), func() stretch { return stretch{r.Varint(), r.Varint()} })
	return d
}

// noteDropped is told of an eviction after which some total may be short, before its rows go.
func (s *Service) noteDropped(ev eviction, floor int64) {
	d := Dropped{lastAt: int64(s.Now.Wall / time.Second), ceiling: s.Store.Capacity()}
	if slices.Contains(ev.classes, monthEnds) {
		d.hoursTo = floor
	}
	if slices.Contains(ev.classes, readMinutes) {
		d.minutes = []stretch{{Period{Start: floor - 1}.In(Hour).Start, floor}}
	}
	s.Store.NoteDropped(d)
	s.room.overfullUntil = s.Now.Mono + warnsFor
}

// resumeWarning goes on with an earlier process's warning, unless the ceiling has been raised since.
func (s *Service) resumeWarning() {
	if d := s.Store.Dropped(); s.Store.Capacity() <= d.ceiling {
		s.room.overfullUntil = s.Now.Mono + warnsFor - max(s.Now.Wall-time.Duration(d.lastAt)*time.Second, 0)
	}
}

// droppedOf returns the parts of a query's time that could still grow, and of which the node has evicted more than detail.
func (s *Service) droppedOf(q Query) (parts []stretch) {
	if q.Step == Verbatim || q.Shard.Level == Cluster {
		return nil
	}
	d, wanted := s.Store.Dropped(), stretch{max(q.From, s.closedDays()), q.To}
	for _, dropped := range append([]stretch{{to: d.hoursTo}}, d.minutes...) {
		if wanted.meets(dropped) {
			parts = append(parts, wanted.overlap(dropped))
		}
	}
	return parts
}

// IsDropped reports whether a row of a read's result only says that its step has been dropped for room, as may others that have no row.
func (r Row) IsDropped() bool { return r.Weight == 0 }

// withDroppedStep adds such a row to a top shard's result, if a step that has none lies in some dropped times. It owes one of its minutes.
func (q Query) withDroppedStep(result []Row, dropped []stretch, figures Figures) (_ []Row, err error) {
	if q.Step <= 0 || q.Shard.Level != History {
		return result, nil
	}
	for _, d := range dropped {
		for start := d.from - (d.from-q.From)%q.Step; start < d.to; start += min(q.Step, d.to-start) {
			step := Row{Key: Key{Source: Source(q.Shard), Period: Period{Start: start}}}
			at, has := slices.BinarySearchFunc(result, step, func(a, b Row) int { return a.Compare(b.Key) })
			owed := q.owing(step.Key, []gap{{d, Key{Source: Source{Level: Fleet, MetricShard: q.Shard.MetricShard}}}}, figures)
			if !has && owed != nil {
				step.Body, err = figures.BestOver([][]Row{owed}, q.Metrics)
				return slices.Insert(result, at, step), err
			}
		}
	}
	return result, nil
}
