package settle

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
)

// HistoryReplicas is how many nodes keep each top shard.
var HistoryReplicas = TopShard(0).copies()

// ErrUnreached is the result of a read that no replica answered in time.
var ErrUnreached = errors.New("no node that keeps the fleet's history has answered")

// errTooSlow is ErrUnreached for a read that a replica has taken on, and has not finished in time.
var errTooSlow error = tooSlow{}

type tooSlow struct{}

func (tooSlow) Is(err error) bool { return err == ErrUnreached }

func (tooSlow) Error() string {
	return "a node that keeps the history took the read and has not finished it in time, so ask for a shorter window, by fewer labels, or again later"
}

// maxResult bounds a result that could be asked for in parts. One row may be as large as MaxBody.
const maxResult = 8<<20 - 64<<10

// ErrTooLarge is the result of a read that does not fit one message.
var ErrTooLarge = errors.New("the result would be over 8 MiB, so name fewer metrics with metric, or ask for fewer steps")

// Query asks a shard's replicas for a stretch of time. The result has a row for each step that has any figures, oldest
// first, whose Start is the step's. A top shard gives the best of its rows. Any other gives each source apart.
type Query struct {
	Shard Shard
	// From and To are in seconds since 1970. The rows that lie wholly between them are read, so an end that cuts
	// a minute takes that minute's Live rows, and one that cuts an hour whose minutes have expired takes none of it.
	From, To int64
	// Step is the seconds that each row of the result adds up, counted from From. Zero gives one row.
	Step int64
	// Metrics are names. None selects all.
	Metrics []string
	// Labels, if there are any, are the only ones that the result must tell apart. No label is named "".
	Labels []string
	// Of, if not zero, is the only node whose rows are needed of a cluster's shard.
	Of ident.ID
	// Members, if there are any, ask a cluster's shard for their rows of the period between From and To, as they are.
	Members ident.Ranges
	// Cuts is set if an end that cuts an hour whose minutes are gone is to take the counters of its whole quarters. It needs a Step of zero.
	Cuts bool
	// youngFrom, if not zero, is the start of the first hour that may still be on its way up the tree, and whose minutes the replica has.
	youngFrom int64
	// expiredTo is the time by which an hour must have ended for its minutes to have expired.
	expiredTo int64
	// The replica has evicted its minutes up to evictedTo. Those from recentFrom on are the last to go.
	evictedTo, recentFrom int64
	// marks are those of the replica's Dropped.
	marks []Row
	// leading and epochs are the Service's.
	leading map[Key]time.Duration
	epochs  clock.Epochs
}

func (q Query) append(b []byte) []byte {
	b = binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(Source(q.Shard).Append(b), q.From), q.To), q.Step)
	for _, names := range [...][]string{q.Metrics, q.Labels} {
		b = wire.AppendInt(b, len(names))
		for _, name := range names {
			b = wire.AppendBytes(b, name)
		}
	}
	if q.Shard.Level == Cluster {
		b = appendMembers(q.Of.Append(b), q.Members)
	}
	if q.Cuts {
		b = wire.AppendBool(b, true)
	}
	return b
}

func readQuery(r *wire.Reader) Query {
	names := func() []string { return readList(r, r.Len(), func() string { return string(r.Bytes(r.Len())) }) }
	q := Query{Shard: readShard(r), From: r.Varint(), To: r.Varint(), Step: r.Varint(), Metrics: names(), Labels: names()}
	if q.Shard.Level == Cluster {
		q.Of, q.Members = ident.ReadID(r), readMembers(r)
	}
	q.Cuts = r.Len() > 0 && r.Bool()
	return q
}

// step returns the start of the step that a period lies in, if it lies wholly in one.
func (q Query) step(p Period) (start int64, ok bool) {
	if p.Start < q.From || p.End() > q.To {
		return 0, false
	}
	if q.Step <= 0 {
		return q.From, true
	}
	start = p.Start - (p.Start-q.From)%q.Step
	return start, p.End()-start <= q.Step
}

// hasInOneStep reports whether the time between two seconds lies wholly in one step.
func (q Query) hasInOneStep(from, to int64) bool {
	first, hasFirst := q.step(Period{Start: from, Span: Epoch})
	last, hasLast := q.step(Period{Start: to - 1, Span: Epoch})
	return hasFirst && hasLast && first == last
}

// weigh returns the weight of the rows that a query could use.
func (sh *shard) weigh(q Query) (weight uint64) {
	for i := range sh.rows {
		if e := &sh.rows[i]; e.Start >= q.From && e.End() <= q.To || q.cutOf(e.Period) != (Cut{}) {
			weight += e.plainWeight(e.weight)
		}
	}
	return weight
}

// lightBytes is how much of the store a read loads before it waits for its turn.
const lightBytes = 1 << 20

// errAbandoned ends a read whose readers have given up, so that it holds up no others.
var errAbandoned = errors.New("nobody waits for the read")

// loader is the store as one read uses it. Large reads take turns, since each has its own copy of the rows.
type loader struct {
	Store
	turn  *sync.Mutex
	bytes int
	holds bool
	// passes counts the calls of the store that have begun and those that have ended, so it is odd during one.
	passes atomic.Uint64
	// abandoned is set once nobody waits for the result.
	abandoned *atomic.Bool
}

// Get implements Store.
func (l *loader) Get(key Key) (Row, error) {
	if !l.holds && l.bytes > lightBytes {
		l.turn.Lock()
		l.holds = true
	}
	if l.abandoned.Load() {
		return Row{}, errAbandoned
	}
	l.passes.Add(1)
	row, err := l.Store.Get(key)
	l.passes.Add(1)
	l.bytes += len(row.Body)
	return row, err
}

// Peek implements Store. Briefs are too small to wait for a turn.
func (l *loader) Peek(key Key, bytes int) Row {
	l.passes.Add(1)
	defer l.passes.Add(1)
	return l.Store.Peek(key, bytes)
}

func (l *loader) end() {
	if l.holds {
		l.turn.Unlock()
	}
}

// A disk hangs if it takes hangsAfter to give back one row.
const hangsAfter = 2 * time.Second

// watchDisk calls hung if a read waits for one row from one look to the next. It looks until the read has ended.
func (s *Service) watchDisk(l *loader, passes uint64, ended *bool, hung func()) {
	s.after(hangsAfter, func() {
		switch now := l.passes.Load(); {
		case *ended:
		case now == passes && now%2 == 1:
			hung()
		default:
			s.watchDisk(l, now, ended, hung)
		}
	})
}

// readKept is readLocal for rows that other replicas have too. While the disk hangs it fails, so that those are asked.
func (s *Service) readKept(q Query, abandoned *atomic.Bool, done func([]Row, error)) {
	if s.reads.hung > 0 || max(q.From, 0) < s.unreadable.unlistedTo {
		done(nil, ErrUnreached)
		return
	}
	store, ended := s.newLoader(abandoned), false
	s.readLocal(q, store, func(rows []Row, err error) {
		if ended {
			s.reads.hung--
			return
		}
		ended = true
		done(rows, err)
	})
	if !ended && s.Fleet() > 1 {
		s.watchDisk(store, 0, &ended, func() {
			ended = true
			s.reads.hung++
			done(nil, ErrUnreached)
		})
	}
}

func (s *Service) newLoader(abandoned *atomic.Bool) *loader {
	return &loader{Store: s.Store, turn: &s.Reading, abandoned: abandoned}
}

// readLocal answers a query from the node's own rows.
func (s *Service) readLocal(q Query, store *loader, done func([]Row, error)) {
	switch q.Step {
	case weightsOnly:
		done(s.answerWeights(), nil)
		return
	case EvictedTo:
		done(s.evictedTo(), nil)
		return
	}
	index, figures, isOneSided := slices.Clone(s.held(q.Shard).rows), s.Figures, q.Step != Verbatim && s.readsOneSided(q)
	q.youngFrom = max(int64((s.Now.Wall-recentFor-time.Hour)/time.Second), s.room.floors[readMinutes])
	q.expiredTo, q.recentFrom = int64((s.Now.Wall-MinutesFor)/time.Second), int64((s.Now.Wall-recentFor)/time.Second)
	q.evictedTo, q.leading, q.epochs = s.room.floors[readMinutes], maps.Clone(s.leading), s.Epochs
	q.marks = s.Store.Dropped().marks
	var subtotals map[Key]subtotal
	if q.Shard.Level == History {
		subtotals = maps.Clone(s.subtotals.held)
	}
	var rows []Row
	var missed misses
	var err error
	s.Offload(func() {
		defer store.end()
		rows, missed, err = q.answer(index, subtotals, store, figures)
	}, func() {
		s.missed(missed)
		done(setOneSided(rows, isOneSided), err)
	})
}

func (q Query) answer(index []entry, subtotals map[Key]subtotal, store Store, figures Figures) (result []Row, missed misses, err error) {
	if q.Step == Verbatim {
		return q.verbatim(index, store)
	}
	if q.Members != nil {
		return q.memberRows(index, store)
	}
	part := func(k Key) Period {
		if _, whole := q.step(k.In(Minute)); whole && k.Span == Epoch {
			return k.In(Minute)
		}
		return k.Period
	}
	covered, gaps, err := q.cover(index, func(row Row) Amounts { return missed.amountsOf(store, figures, row) })
	if missed.any() {
		return nil, missed, ErrUnreached
	} else if err != nil {
		return nil, missed, err
	}
	// A part of a sixth may weigh just as much as a stale subtotal of all of it.
	maps.DeleteFunc(subtotals, func(k Key, _ subtotal) bool { return len(gaps) > 0 || !q.hasInOneStep(k.Start, k.sixthEnd()) })
	keys, parts, bytes := []Key{}, map[Key][]Row{}, 0
	for _, k := range covered {
		if q.Of != (ident.ID{}) && k.ID != q.Of {
			continue
		}
		key := Key{Source: k.Source}
		if key.Start, _ = q.step(Period{Start: max(k.Start, q.From)}); q.Shard.Level == History {
			key.Source = Source(q.Shard)
		}
		if parts[key] = append(parts[key], k); len(parts[key]) == 1 {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, Key.Compare)
	for _, key := range keys {
		rows := missed.getBriefly(store, figures, withSubtotals(parts[key], subtotals), part, q.Metrics, q.Labels)
		if missed.any() {
			return nil, missed, ErrUnreached
		}
		sum := Row{Key: key}
		for _, row := range rows {
			sum.Weight += row.plainWeight(row.Weight)
		}
		sum.Body, err = over(figures, append(dropMembers(slices.Clone(rows)), q.owing(key, gaps, figures)...), part, q.Metrics, q.Labels...)
		if missed.any() {
			return nil, missed, ErrUnreached
		} else if _, isMalformed := errors.AsType[*MalformedError](err); isMalformed {
			missed.blame(rows, err)
			return nil, missed, ErrUnreached
		} else if err != nil {
			return nil, missed, err
		}
		if result, bytes = append(result, sum), bytes+len(sum.Body); bytes > maxResult && len(result) > 1 {
			return nil, missed, ErrTooLarge
		}
	}
	if q.Shard == TopShard(0) {
		gaps = append(gaps, q.evictedDetail(index)...)
	}
	result, err = q.withDropped(result, &shard{rows: index}, gaps, figures)
	return result, missed, err
}

// stream returns the key that a row shares with those that are read together with it, whatever their bookings, in a period of some span.
func (q Query) stream(k Key, span Span) Key {
	if q.Shard.Level == History {
		k.Source = Source(q.Shard)
	}
	return Key{Source: k.Source, Period: k.In(span)}
}

// cover returns the keys and weights of the fewest rows that make up a query's time, and the gaps that they leave (cut.go).
// An hour or a day stands for its parts unless they outweigh it.
func (q Query) cover(index []entry, amountsOf func(Row) Amounts) (rows []Row, gaps []gap, err error) {
	lacks, stands := map[Key]int64{}, map[Key]bool{} // lacks has by how much the parts of a row outweigh it.
	doubted := map[Key]bool{}
	for _, e := range index {
		if e.Span >= Hour {
			lacks[e.Key] -= int64(e.weight)
			_, isWhole := q.step(e.Period)
			stands[q.stream(e.Key, e.Span)] = isWhole || e.End() <= q.expiredTo && q.cutOf(e.Period) != (Cut{})
		}
		if whole, ok := e.rolledInto(); ok {
			lacks[whole] += int64(e.weightIn(whole, e.weight))
			// A metric shard has no row of a minute with none of its metrics. So a region's hour may outweigh its minutes, and yet lack a process.
			doubted[whole] = e.Level == Region && e.Span == Minute && e.Booked == 0 && q.youngFrom > 0 && whole.Start >= q.youngFrom
		}
	}
	hasInterimParts := func(k Key) bool { return k.Level > Process && k.isBackfill() }
	for whole, weight := range lacks {
		if weight > 0 || weight < 0 && doubted[whole] {
			if delete(stands, q.stream(whole, Day)); !hasInterimParts(whole) {
				delete(stands, q.stream(whole, whole.Span))
			}
		}
	}
	if q.Shard.Level != Cluster {
		if gaps, err = q.fillGaps(index, stands, amountsOf); q.cutsEvictedHours(index, lacks) {
			err = errHoursEvicted
		}
	}
	for _, e := range index {
		_, isRead := q.step(e.Period)
		cut := q.cutOf(e.In(Hour))
		switch {
		case stands[q.stream(e.Key, Day)]:
			isRead = e.Span == Day
		case e.Span == Day:
			isRead = false
		case stands[q.stream(e.Key, Hour)] && (e.Span == Hour || cut == Cut{} || e.Start%Hour.Seconds() < int64(cut.To)*quarterSeconds):
			isRead = e.Span == Hour && (!hasInterimParts(e.Key) || e.isInterim() == (lacks[e.bookedHour()] > 0))
		default:
			isRead = isRead && e.Span < Hour
		}
		if isRead {
			rows = append(rows, Row{Key: e.Key, Weight: e.weight, Cut: q.cutOf(e.Period)})
		}
	}
	return rows, gaps, err
}
