package settle

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// To add up a busy hour or day takes many seconds of CPU. So a shard's primary does it as the rows come: it keeps a subtotal
// of each sixth, one step at a time, and at the end adds up those. The other replicas wait for its result. Reads use subtotals too.
//
// Subtotals are a cache in the node's own store, and no peer sees them. One is used only while it weighs as much as its parts.

const (
	sixths = 6
	// A sixth has a subtotal if its rows take heavySixth bytes. None is looked for unless a row of heavyRow bytes has come within heavyLasts.
	heavySixth, heavyRow, heavyLasts = 512 << 10, 16 << 10, 2 * time.Hour
	// A node takes one step in stepGap.
	stepGap = 2*beat - beat/2
	// Steps are spread over spreadFor, or all nodes of a host would take theirs at once. Hours go up the tree when that is over, or each level
	// would be added up anew for each of its parts.
	spreadFor, risesAfter = 8 * time.Minute, 12 * time.Minute
	// Other nodes than the primary begin othersWait after the period's end. From pacedFor on a sum waits for nothing,
	// since its minutes may be evicted. Nor does it while the store is over its ceiling by one part in mostExcess.
	othersWait, pacedFor, mostExcess = 20 * time.Minute, time.Hour, 32
	// ofSubtotal is the booking in a subtotal's key, whose period is the first of its sixth. Nothing is booked in 1970.
	ofSubtotal Booking = 1
)

type subtotals struct {
	held               map[Key]subtotal
	stepAt, heavyUntil time.Duration
}

type subtotal struct {
	weight uint64
	madeAt time.Duration
	// failed is set if it could not be made. Its rows are then used as they are.
	failed bool
}

// IsSubtotal reports whether a row adds up a sixth of the hour or day that has its period.
func (k Key) IsSubtotal() bool { return k.Booked == ofSubtotal }

// Within returns the period that has all of a row's epochs.
func (k Key) Within() Period {
	if k.IsSubtotal() {
		return k.In(k.Span + 1)
	}
	return k.In(max(k.Span, Minute))
}

// subtotal returns the key of the subtotal that a row would be a part of. Sums of bookings have none.
func (k Key) subtotal() (Key, bool) {
	whole, ok := k.rolledInto()
	if !ok || whole.Booked != 0 {
		return Key{}, false
	}
	return Key{whole.Source, Period{Start: k.Start - k.Start%(whole.Span.Seconds()/sixths), Span: whole.Span - 1}, ofSubtotal}, true
}

// whole and sixthEnd are for the key of a subtotal.
func (k Key) whole() Key      { return Key{Source: k.Source, Period: k.Within()} }
func (k Key) sixthEnd() int64 { return k.Start + k.Within().Span.Seconds()/sixths }

// note reports whether a stored row is a subtotal, and if so takes it.
func (t *subtotals) note(key Key, weight uint64) bool {
	if key.IsSubtotal() {
		t.held[key] = subtotal{weight: weight}
	}
	return key.IsSubtotal()
}

func (s *Service) dropSubtotals(gone func(Key) bool) {
	for _, key := range slices.SortedFunc(maps.Keys(s.subtotals.held), Key.Compare) {
		if gone(key) {
			delete(s.subtotals.held, key)
			s.Store.Delete(key)
		}
	}
}

func (s *Service) sinceEnd(p Period) time.Duration {
	return s.Now.Wall - time.Duration(p.End())*time.Second
}

// isSpent reports whether a subtotal is of no more use. Readers use the history's, mostly for the ends of a window.
func (s *Service) isSpent(k Key) bool {
	kept := pacedFor
	if k.Level == History {
		kept = max(MinutesFor, time.Duration(k.Within().Span.Seconds())*time.Second)
	}
	return s.sinceEnd(k.Within()) > kept || k.isAheadOf(s.Now.Wall) || s.isBelow(s.room.floors, k) || len(s.held(k.Shard()).rows) == 0
}

// withSubtotals returns rows of one stream, given by key and weight, with subtotals in the place of all the rows of their time.
func withSubtotals(rows []Row, held map[Key]subtotal) []Row {
	if len(held) == 0 {
		return rows
	}
	weights := map[Key]uint64{}
	for _, row := range rows {
		if key, ok := row.subtotal(); ok {
			weights[key] += row.plainWeight(row.Weight)
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(weights), Key.Compare) {
		isInside := func(row Row) bool { return key.Start <= row.Start && row.Start < key.sixthEnd() }
		isStranger := func(row Row) bool { in, _ := row.subtotal(); return isInside(row) && in != key }
		if t := held[key]; t.weight == weights[key] && !t.failed && !slices.ContainsFunc(rows, isStranger) {
			rows = append(slices.DeleteFunc(rows, isInside), Row{Key: key, Weight: weights[key]})
		}
	}
	return rows
}

// staleSixths returns the sums that would make the subtotals which a shard lacks, of the hours and days that are still paced.
// It also returns the keys of all such hours and days that are heavy.
func (s *Service) staleSixths(sh *shard) (stale []*sum, heavy []Key) {
	if sh.isLight {
		return nil, nil
	}
	sh.isLight = sh.name.Level != History // Any other shard has at most ten rows in a sixth.
	var all []*sum
	byKey, bytes := map[Key]*sum{}, map[Key]int64{}
	for i := range sh.rows {
		e := &sh.rows[i]
		key, ok := e.subtotal()
		if !ok || s.sinceEnd(key.Within()) >= pacedFor {
			continue
		}
		if byKey[key] == nil {
			byKey[key] = &sum{shard: sh, Row: Row{Key: key.whole()}, subtotal: key}
			all = append(all, byKey[key])
		}
		m, size := byKey[key], s.Store.Size(e.Key)
		sh.isLight = sh.isLight && size < 2*heavyRow
		m.Weight, m.parts, bytes[key] = m.Weight+e.plainWeight(e.weight), append(m.parts, e.Key), bytes[key]+size
	}
	for _, m := range all {
		if bytes[m.subtotal] < heavySixth {
			continue
		}
		if heavy = append(heavy, m.Key); s.subtotals.held[m.subtotal].weight != m.Weight {
			stale = append(stale, m)
		}
	}
	return stale, heavy
}

// spread returns how long a source's steps are put off. Readers gain from the history's.
func (s Source) spread() time.Duration {
	if s.Level == History {
		return 0
	}
	return time.Duration(s.hash()) * time.Second % spreadFor
}

// waitsToRise reports whether a sum is of heavy hours, of which more are about to be made.
func (s *Service) waitsToRise(m *sum) bool {
	if m.Span != Hour || m.Booked != 0 || m.parts[0].Span != Hour || s.sinceEnd(m.Period) >= risesAfter+time.Duration(m.Level)*2*beat {
		return false
	}
	var bytes int64
	for _, key := range m.parts {
		bytes += s.Store.Size(key)
	}
	return bytes >= heavySixth
}

// inSteps is given the sums that are due. It leaves out the heavy hours and days but for one step, which may be a subtotal.
func (s *Service) inSteps(due []*sum) []*sum {
	t := &s.subtotals
	if s.Now.Mono > t.heavyUntil && len(t.held) == 0 || s.stopping || s.isBehind() {
		return due
	}
	s.dropSubtotals(s.isSpent)
	excess := s.Store.Excess()
	if excess > s.Store.Capacity()/mostExcess {
		return due
	}
	due = slices.DeleteFunc(due, s.waitsToRise)
	var steps []*sum
	for _, sh := range s.shards {
		stale, heavy := s.staleSixths(sh)
		mayMake := func(m *sum) bool { return sh.first || s.sinceEnd(m.Period) >= othersWait+m.spread() || excess > 0 }
		isPaced := func(m *sum) bool { return m.shard == sh && slices.Contains(heavy, m.Key) }
		for _, m := range due {
			if isPaced(m) && mayMake(m) && !slices.ContainsFunc(stale, func(sixth *sum) bool { return sixth.Key == m.Key }) {
				steps = append(steps, m)
			}
		}
		for _, m := range stale {
			// A sixth waits for its last rows, which as a rule come within a minute, or half an hour.
			hasEnded := m.subtotal.sixthEnd()+max(Minute.Seconds(), m.subtotal.Span.Seconds()/2)+int64(m.spread()/time.Second) <= s.cutoff(sh.name)
			isWanted := m.End() > s.cutoff(sh.name) && sh.first || slices.ContainsFunc(due, func(whole *sum) bool { return whole.shard == sh && whole.Key == m.Key })
			if hasEnded && isWanted && mayMake(m) && !slices.ContainsFunc(m.parts, s.unreadable.has) {
				steps = append(steps, m)
			}
		}
		due = slices.DeleteFunc(due, isPaced)
	}
	if len(steps) == 0 || s.Now.Mono < t.stepAt {
		return due
	}
	t.stepAt = s.Now.Mono + stepGap
	// A sixth that keeps gaining late writes does not hold up the others.
	return append(due, slices.MinFunc(steps, func(a, b *sum) int { return cmp.Compare(t.held[a.subtotal].madeAt, t.held[b.subtotal].madeAt) }))
}

// inputs returns the keys and weights of the rows that a sum is made from.
func (s *Service) inputs(m *sum) []Row {
	rows := make([]Row, len(m.parts))
	for i, key := range m.parts {
		rows[i] = Row{Key: key, Weight: m.shard.weight(key)}
	}
	if whole, _ := m.parts[0].rolledInto(); whole != m.Key || m.subtotal.IsSubtotal() {
		return rows
	}
	return withSubtotals(rows, s.subtotals.held)
}

func (s *Service) keepSubtotal(m *sum) {
	row := m.made[0]
	failed := m.err != nil
	s.subtotals.held[m.subtotal] = subtotal{row.Weight, s.Now.Mono, failed}
	if row.Key = m.subtotal; !failed {
		s.Store.Put(row)
	}
}
