package settle

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/ident"
)

// A job makes at most maxSums sums, and begins no other once it has read sumBytes.
const maxSums, sumBytes = 64, 4 << 20

// sum is a row to be made from rows of one shard.
type sum struct {
	shard *shard
	// Row's weight is that of the parts in the index.
	Row
	parts []Key
	// inputs are the keys and weights of the parts, or of their subtotals.
	inputs []Row
	// subtotal is set if the parts are only a sixth, whose sum is kept under that key.
	subtotal Key

	made   []Row
	missed misses
	err    error
	done   bool
}

// rolledInto returns the key of the hour or day that a row is part of, if its shard makes one. Caches make none.
// Hours are what a row becomes before its minutes expire, and days spare the reader of a month.
func (k Key) rolledInto() (Key, bool) {
	switch name, span := k.Shard(), max(k.Span+1, Hour); {
	case name.copies() == 1 || name.Level > History || span > Day:
		return Key{}, false
	case name.Level == Cluster:
		return k.hour(), span == Hour
	case k.isInterim():
		return k.bookedHour(), true
	case name.Level == History:
		return Key{Source: Source(name), Period: k.In(span)}, true
	case span == Day:
		return Key{Source: k.Source, Period: k.In(Day)}, true
	}
	return k.bookedHour(), true
}

// lastRollUp is how many seconds after an hour's end the fleet's minutes are added up, shortly before they expire.
// As a rule their hour has long come from below, but the rows there may have been lost.
const lastRollUp = int64((MinutesFor - 10*time.Minute) / time.Second)

// eachSum yields the keys of the sums that a shard makes of a row, and the cutoff from which it makes each.
func (sh *shard) eachSum(k Key, yield func(sum Key, dueAt int64)) {
	if key, ok := k.rolledInto(); ok {
		yield(key, key.dueAt())
	}
	if key := k.bookedHour(); k.Level == Fleet && k.Span == Minute {
		yield(key, key.End()+lastRollUp)
	}
	if !sh.first || sh.name.Level >= History || k.Span == Day {
		return
	}
	above := Key{Source(sh.name), k.Period, k.Booked}
	if above.isInterim() && k.Level == Process {
		yield(above.bookedHour(), above.bookedHour().dueAt())
	}
	if !above.isInterim() || above.isBackfill() { // Any other dated write has gone up in its minute.
		yield(above, above.dueAt())
	}
}

// standsFor reports whether a sum of some weight leaves none to make of parts that have another. A booking's may be heavier, and yet lack one.
func (k Key) standsFor(sum, parts uint64) bool { return sum == parts || sum > parts && !k.hasMembers() }

// sums returns what is left to add up of a shard: each row whose parts outweigh it.
func (s *Service) sums(sh *shard) (sums []*sum) {
	cutoff := s.cutoff(sh.name)
	if sh.summedTo == cutoff {
		return nil
	}
	into := func(e *entry, add func(Key)) {
		if max(e.Start, e.Booked.period().Start)+Day.Seconds() <= sh.summedTo {
			return
		}
		sh.eachSum(e.Key, func(sum Key, dueAt int64) {
			if sh.summedTo < dueAt && dueAt <= cutoff {
				add(sum)
			}
		})
	}
	weights, due := map[Key]uint64{}, map[Key]*sum{}
	for i := range sh.rows {
		into(&sh.rows[i], func(key Key) { weights[key] += sh.rows[i].weightIn(key, sh.rows[i].weight) })
	}
	for key, weight := range weights {
		// A block's sum becomes several rows, and to hold one says nothing of the others.
		held := key.Level != Block && key.standsFor(s.held(key.Shard()).soundWeight(key), weight)
		if !held && !key.standsFor(sh.summed[key], weight) && (key.Level == Process || !s.expired(key)) {
			due[key] = &sum{shard: sh, Row: Row{Key: key, Weight: weight}}
			sums = append(sums, due[key])
		}
	}
	if len(sums) == 0 {
		sh.summedTo = cutoff
		return nil
	}
	for i := range sh.rows {
		into(&sh.rows[i], func(key Key) {
			if m := due[key]; m != nil {
				m.parts = append(m.parts, sh.rows[i].Key)
			}
		})
	}
	return sums
}

// sum makes the newest of the sums that are due, beside the node, and goes on while there are more.
func (s *Service) sum(due func(*shard) []*sum) {
	if s.summing || !s.HasRoom() {
		return
	}
	var sums []*sum
	for _, sh := range s.shards {
		sums = append(sums, due(sh)...)
	}
	sums = slices.DeleteFunc(sums, func(m *sum) bool { return slices.ContainsFunc(m.parts, s.unreadable.has) })
	if sums = s.inSteps(sums); len(sums) == 0 {
		return
	}
	// Two shards may make the same hour, and which comes first decides how it is sent.
	slices.SortStableFunc(sums, func(a, b *sum) int { return cmp.Or(cmp.Compare(b.End(), a.End()), a.Compare(b.Key)) })
	job, store, figures := sums[:min(len(sums), maxSums)], s.Store, s.Figures
	for _, m := range job {
		m.inputs = s.inputs(m)
	}
	s.summing, s.summingSince = true, s.Now.Mono
	s.Offload(func() {
		if store.Lag() == Prompt {
			store.CatchUp()
		}
		for i, bytes := 0, 0; i < len(job) && bytes < sumBytes; i++ {
			bytes += job[i].make(store, figures)
		}
	}, func() {
		s.summing = false
		for _, m := range job {
			s.summed(m)
		}
		if s.stopping || !sums[len(sums)-1].done && !s.yields() {
			s.sum(due)
		}
	})
}

// make adds up the parts, and returns how many bytes they have.
func (m *sum) make(store Store, figures Figures) (bytes int) {
	m.done = true
	part := func(k Key) Period { return k.In(m.Span - 1) }
	var rows []Row
	if m.Level == History {
		rows = m.missed.getBriefly(store, figures, m.inputs, part, nil, nil)
	} else {
		for _, input := range m.inputs {
			rows = append(rows, m.missed.getParts(store, input.Key)...)
		}
	}
	if m.missed.any() {
		return 0
	}
	bytes = bytesOf(rows)
	var members ident.Ranges
	if m.hasMembers() {
		members = membersOf(rows)
	}
	for m.add(rows, members, figures, part); m.err != nil && !m.subtotal.IsSubtotal() && !m.missed.any(); m.add(rows, members, figures, part) {
		i := m.missed.blame(rows, m.err)
		if i < 0 || m.missed.any() {
			m.missed.flawed = nil // Stand-ins have not helped.
			break
		}
		if rows[i] = standIn(rows[i], figures); rows[i].hasMembers() {
			rows[i].Body = withMembers(nil, rows[i].Body)
		}
	}
	return bytes
}

// add sets made, or else err.
func (m *sum) add(rows []Row, members ident.Ranges, figures Figures, part func(Key) Period) {
	made := Row{Key: m.Key}
	for _, row := range rows {
		made.Weight += row.weightIn(m.Key, row.Weight)
	}
	switch rows = dropMembers(slices.Clone(rows)); {
	case m.Span == Day:
		made.Body, m.err = over(figures, rows, part, nil)
	case m.Level == History:
		made.Body, m.err = figures.JoinBest(slices.Collect(byPart(rows, part)))
	case m.Level == rows[0].Level:
		made.Body, m.err = figures.Join(rows)
	default:
		made.Body, m.err = figures.Add(rows)
	}
	if m.err == nil && m.isRead() && (m.Level == History || !m.subtotal.IsSubtotal()) {
		made.Body = figures.Brief(made.Body)
	}
	if m.made = []Row{made}; m.err == nil && m.Level == Block {
		var bodies [MetricShards][]byte
		bodies, m.err = figures.Split(made.Body)
		m.made = nil
		for metricShard, body := range bodies {
			if made.MetricShard, made.Body = uint8(metricShard), body; body != nil {
				m.made = append(m.made, made)
			}
		}
	}
	for i := range m.made {
		if m.hasMembers() {
			m.made[i].Body = withMembers(members, m.made[i].Body)
		}
		if len(m.made[i].Body) > MaxBody {
			m.err = ErrTooLarge
		}
	}
}

// over adds up one stretch of time. On a top shard the rows of each part of it overlap, and only their best counts.
func over(figures Figures, rows []Row, part func(Key) Period, metrics []string, labels ...string) ([]byte, error) {
	parts := slices.Collect(byPart(rows, part))
	if rows[0].Shard().Level != History {
		return figures.Over(slices.Concat(parts...), metrics, labels...)
	}
	return figures.BestOver(parts, metrics, labels...)
}

// summed stores a sum. The shard's other replicas make their own hours and days, so they are asked before being sent one.
func (s *Service) summed(m *sum) {
	if s.missed(m.missed); !m.done || m.missed.any() {
		return
	}
	if m.subtotal.IsSubtotal() {
		s.keepSubtotal(m)
		return
	}
	if m.err != nil {
		m.made = nil
		s.expiry.failed++
	}
	for _, row := range m.made {
		if row.Level != Process && !s.hasRoomFor(row.Key) {
			if s.isBelow(s.room.floors, row.Key) {
				s.noteDropped(Dropped{marks: s.appendMarkAbove(nil, row)})
			}
			continue
		}
		s.sides.inherit(row.Key, m.parts)
		s.admit(row, func(sh *shard, e *entry) {
			if e.Level != Block && e.weight == m.Weight {
				delete(m.shard.summed, e.Key)
			}
			if sh != m.shard {
				s.offer(sh)
				return
			}
			e.unsent, e.unsure, e.given = 0, e.unsent, sh.find(m.parts[0]) != nil && sh.find(m.parts[0]).given
			if s.goesByTheHour(m.parts[0]) {
				s.sendLateHour(sh, e)
			}
		})
	}
	if m.Level == Block || !m.standsFor(s.held(m.Shard()).weight(m.Key), m.Weight) {
		if m.shard.summed == nil {
			m.shard.summed = map[Key]uint64{}
		}
		m.shard.summed[m.Key] = m.Weight
	}
}
