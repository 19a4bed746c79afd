package settle

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"peerstat/internal/base/wire"
)

// Nothing awaits dated writes, and a debt ends after eight days, so rows that are dropped for room would leave no sign.
// Each leaves a mark instead: the key and weight of a row that the history's metric shard 0 should have. That shard vouches for all
// other shards and regions (body.Proof), so they need no marks. Marks travel up the tree and between the history's replicas, ahead of
// any row, and last as long as the history. A replica that has the marked rows ignores them. On any other, their time is dropped.

// maxMarks bounds a record. Past it, the oldest hours are marked as a whole.
const maxMarks = 4096

// Dropped is the record of marks that a store keeps. The zero value has none. A value is never changed.
type Dropped struct {
	// marks have no bodies, and are in order of key.
	marks []Row
	// The node last evicted more than detail at lastAt, in seconds since 1970, to stay under a ceiling.
	lastAt, ceiling int64
	// asOf, if not zero, is the time by which a union with this record lets marks lapse. It is not stored.
	asOf time.Duration
}

// lostHour returns a mark that no row can satisfy, since none has its booking.
func lostHour(in Period) Row {
	return Row{Key: Key{Source{Level: Fleet}, in.In(Hour), 1}, Weight: 1 << 56}
}

// lostMinute is that for a minute. The rest of its hour is not affected while the mark lasts.
func lostMinute(minute Period) Row {
	return Row{Key: Key{Source{Level: Fleet}, minute, 60 << 1}, Weight: 1 << 40}
}

// Union returns a record with the heavier mark of each key. Those of minutes and hours lapse once only a coarser row may be left of them.
func (d Dropped) Union(o Dropped) Dropped {
	if o.lastAt >= d.lastAt {
		d.lastAt, d.ceiling = o.lastAt, o.ceiling
	}
	weights := weightsOf(slices.Concat(d.marks, o.marks))
	counts := map[Period]int{}
	for key := range weights {
		closes := Key{Period: key.In(Hour)}
		if key.expiredAt(o.asOf) || key.Span < Day && closes.expiredAt(o.asOf) {
			delete(weights, key)
		} else if key.Span < Day {
			counts[closes.Period]++
		}
	}
	left := len(weights)
	for _, hour := range slices.SortedFunc(maps.Keys(counts), func(a, b Period) int { return cmp.Compare(a.Start, b.Start) }) {
		if lost := lostHour(hour); left > maxMarks || weights[lost.Key] > 0 {
			weights[lost.Key], left = lost.Weight, left-counts[hour]+1
		}
	}
	maps.DeleteFunc(weights, func(k Key, _ uint64) bool {
		lost := lostHour(k.Period).Key
		return k.Span < Day && k != lost && weights[lost] > 0
	})
	d.marks = marksOf(weights)
	return d
}

func weightsOf(marks []Row) map[Key]uint64 {
	weights := map[Key]uint64{}
	for _, m := range marks {
		weights[m.Key] = max(weights[m.Key], m.Weight)
	}
	return weights
}

func marksOf(weights map[Key]uint64) (marks []Row) {
	for _, key := range slices.SortedFunc(maps.Keys(weights), Key.Compare) {
		marks = append(marks, Row{Key: key, Weight: weights[key]})
	}
	return marks
}

func sameMarks(a, b []Row) bool {
	return slices.EqualFunc(a, b, func(x, y Row) bool { return x.Key == y.Key && x.Weight == y.Weight })
}

// Equal reports whether two records are the same.
func (d Dropped) Equal(o Dropped) bool {
	return d.lastAt == o.lastAt && d.ceiling == o.ceiling && sameMarks(d.marks, o.marks)
}

// Append appends the record as it is stored.
func (d Dropped) Append(b []byte) []byte {
	b = binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(b, 0), d.lastAt), d.ceiling)
	return appendRows(wire.AppendInt(b, 0), d.marks)
}

// ReadDropped reads what Append wrote. A record may also have times with no weights: all hours up to one, and some stretches of minutes.
func ReadDropped(r *wire.Reader) Dropped {
	hoursTo := r.Varint()
	d := Dropped{lastAt: r.Varint(), ceiling: r.Varint()}
	for hour := max(hoursTo-int64(OpenFor/time.Second), 0); hour < hoursTo; hour += Hour.Seconds() {
		d.marks = append(d.marks, lostHour(Period{Start: hour}))
	}
	for _, minutes := range readList(r, r.Len(), func() stretch { return stretch{r.Varint(), r.Varint()} }) {
		d.marks = append(d.marks, lostHour(Period{Start: minutes.from}))
	}
	if r.Len() > 0 {
		d.marks = append(d.marks, readMarks(r)...)
	}
	return Dropped{}.Union(d)
}

func readMarks(r *wire.Reader) []Row {
	marks := readRows(r, maxMarks)
	if slices.ContainsFunc(marks, func(m Row) bool { return !m.isMarked() || len(m.Body) > 0 }) {
		r.Fail("a mark is not of the history")
	}
	return marks
}

// isMarked reports whether a row leaves a mark of its own key.
func (k Key) isMarked() bool { return k.Shard() == TopShard(0) && k.Span > Epoch }

// noteDropped adds to the store's record, and has peers told of any new marks.
func (s *Service) noteDropped(more Dropped) {
	if len(more.marks) == 0 && more.lastAt == 0 {
		return
	}
	was := s.Store.Dropped().marks
	more.asOf = s.agedTo()
	if s.Store.NoteDropped(more); sameMarks(was, s.Store.Dropped().marks) {
		return
	}
	for _, sh := range s.shards {
		for _, t := range sh.ties {
			t.hasMarks = false
		}
	}
}

// markEvicted is told of the rows that go in an eviction after which some total may be short, before they do.
func (s *Service) markEvicted(goes func(*entry) bool) {
	d := Dropped{lastAt: int64(s.Now.Wall / time.Second), ceiling: s.Store.Capacity()}
	for sh, e := range s.entries {
		switch {
		case !goes(e):
		case e.isMarked():
			d.marks = append(d.marks, Row{Key: e.Key, Weight: e.weight})
		case s.isRising(sh, e):
			d.marks = s.appendMarkAbove(d.marks, Row{Key: e.Key, Weight: e.weight})
		}
	}
	s.noteDropped(d)
	s.room.overfullUntil = s.Now.Mono + warnsFor
}

// isRising reports whether a row has yet to reach the node that adds it up, and no other node would send it there.
func (s *Service) isRising(sh *shard, e *entry) bool { return !sh.first && !e.taken && s.makes(e) }

// appendMarkAbove marks the fleet's sum of a row that may not have reached it. The sum shows by itself if it lacks an undated row.
// A minute needs no mark once its hour has ended, since that goes up too. A new row's writes are certainly lost, whatever other nodes'
// make the sum weigh. An older one may only have been added up again, and a cramped node's will be.
func (s *Service) appendMarkAbove(marks []Row, row Row) []Row {
	sum := Key{Source{Level: Fleet}, row.Period, row.Booked}
	if row.Span == Hour {
		sum = sum.bookedHour()
	}
	settled := int64((s.Now.Wall - freshFor) / time.Second)
	switch isRollUp := row.isBackfill() && row.Booked == row.Booked.hour(); {
	case row.Booked == 0 || row.MetricShard != 0 || row.Span == Minute && row.In(Hour).End() <= settled:
		return marks
	case row.Level == Fleet || isRollUp || s.cramped() || row.Booked.period().End() <= settled:
		return append(marks, Row{Key: sum, Weight: row.weightIn(sum, row.Weight)})
	case row.Span == Minute:
		return append(marks, lostMinute(row.Period))
	}
	return append(marks, lostHour(row.Period))
}

// markRefused is told of a peer's reply to a request.
func (s *Service) markRefused(sh *shard, q *request, a *response) {
	if a.floors == (floors{}) {
		return
	}
	var marks []Row
	for _, row := range slices.Concat(q.offers, q.rows) {
		switch e := sh.find(row.Key); {
		case e == nil || !s.isBelow(a.floors, e.Key):
		case e.Booked != 0 && e.Span == Hour && e.given && !e.taken && a.capacity >= s.capacityBits():
			marks = append(marks, lostHour(e.Period)) // Other nodes' writes may make up its weight.
		case s.isRising(sh, e):
			marks = s.appendMarkAbove(marks, Row{Key: e.Key, Weight: e.weight})
		}
	}
	s.noteDropped(Dropped{marks: marks})
}

// marksFor returns those that a tie's next request must have.
func (s *Service) marksFor(sh *shard, t *tie) []Row {
	if t.hasMarks || sh.name.MetricShard != 0 || sh.name == AnswersShard || sh.first && sh.name.Level < History {
		return nil
	}
	return s.Store.Dropped().marks
}

// resumeWarning goes on with an earlier process's warning, unless the ceiling has been raised since.
func (s *Service) resumeWarning() {
	if d := s.Store.Dropped(); s.Store.Capacity() <= d.ceiling {
		s.room.overfullUntil = s.Now.Mono + warnsFor - max(s.Now.Wall-time.Duration(d.lastAt)*time.Second, 0)
	}
}

// markedWhole returns the key of the row that has all of a marked one.
func (k Key) markedWhole() (Key, bool) {
	if k.Span == Minute {
		return k.bookedHour(), true
	}
	return k.rolledInto()
}

// dueWeights returns what the marked rows should weigh, and with them the hours and days of those that a shard lacks.
// It also returns what the parts of each of those should weigh together.
func (sh *shard) dueWeights(marks []Row) (due, ofParts map[Key]uint64) {
	if len(marks) == 0 {
		return nil, nil
	}
	due, ofParts = weightsOf(marks), map[Key]uint64{}
	for _, span := range []Span{Hour, Day} {
		lacks := map[Key]uint64{}
		for key, weight := range due {
			if whole, ok := key.markedWhole(); ok && whole.Span == span && weight > sh.weight(key) {
				lacks[whole] += key.weightIn(whole, weight) - key.weightIn(whole, sh.weight(key))
			}
		}
		for i := range sh.rows {
			e := &sh.rows[i]
			if whole, ok := e.markedWhole(); ok && e.isMarked() && whole.Span == span && lacks[whole]+due[whole] > 0 {
				ofParts[whole] += e.weightIn(whole, e.weight)
			}
		}
		for whole, weight := range lacks {
			ofParts[whole] += weight
			due[whole] = max(due[whole], ofParts[whole])
		}
	}
	return due, ofParts
}

// markWholes keeps the marks of hours and days up to date, since they outlast those of their parts.
func (s *Service) markWholes() {
	due, _ := s.held(TopShard(0)).dueWeights(s.Store.Dropped().marks)
	s.noteDropped(Dropped{marks: marksOf(due)})
}

// droppedTimes returns the periods of the marked rows that a shard lacks, as finely as the marks tell them.
func (sh *shard) droppedTimes(marks []Row) (times []stretch) {
	due, ofParts := sh.dueWeights(marks)
	for key, weight := range due {
		whole, hasWhole := key.markedWhole()
		if weight > max(sh.weight(key), ofParts[key]) && (!hasWhole || sh.weight(whole) < due[whole]) {
			times = append(times, stretch{key.Start, key.End()})
		}
	}
	return times
}

// evictedDetail returns the times that a query needs in finer rows than are left of them. Those go oldest first, and need no marks.
// A window with Cuts takes an hour's quarters for its minutes (cut.go).
func (q Query) evictedDetail(index []entry) (gaps []gap) {
	ofParts, first := map[Key]uint64{}, map[Key]int64{}
	for _, e := range index {
		if whole, ok := e.markedWhole(); ok && e.isMarked() {
			if start, has := first[whole]; !has || e.Start < start {
				first[whole] = e.Start
			}
			ofParts[whole] += e.weightIn(whole, e.weight)
		}
	}
	for _, e := range index {
		_, isWhole := q.step(e.Period)
		hadMinutes := (q.Step > 0 || !q.Cuts) && e.Level == Fleet && e.Span == Hour && e.End() > q.expiredTo
		if isWhole || e.Span != Day && !hadMinutes || e.weight <= ofParts[e.Key] {
			continue
		}
		gone := stretch{e.Start, e.End()}
		if start, has := first[e.Key]; has && e.Booked == 0 { // A booking's minutes may come after an eviction.
			gone.to = start
		}
		gaps = append(gaps, gap{gone, e.Key})
	}
	return gaps
}

// IsAbsent reports whether a row of a read's result only says that its step has been dropped, as may others that have no row.
func (r Row) IsAbsent() bool { return r.Weight == 0 }

// hasMarksFor reports whether the node has marks that may bear on a query.
func (s *Service) hasMarksFor(q Query) bool {
	return q.Shard == TopShard(0) && q.Step >= 0 && len(s.Store.Dropped().marks) > 0
}

// withOwnMarks is withDropped for the result of an earlier release, which has no marks.
// Nothing shows which of the marked rows it has, so it is taken to lack those that this node does.
func (s *Service) withOwnMarks(q Query, result []Row) ([]Row, error) {
	q.marks, q.epochs = s.Store.Dropped().marks, s.Epochs
	return q.withDropped(result, s.held(q.Shard), nil, s.Figures)
}

// withDropped flags the rows of a top shard's result whose steps have any dropped time. It adds one for the first such step, or step with a gap, that has none.
func (q Query) withDropped(result []Row, top *shard, gaps []gap, figures Figures) (_ []Row, err error) {
	if q.Shard.Level != History {
		return result, nil
	}
	if q.Shard.MetricShard == 0 {
		for _, d := range top.droppedTimes(q.marks) {
			gaps = append(gaps, gap{stretch: d})
		}
	}
	gaps = slices.DeleteFunc(gaps, func(g gap) bool { return q.leading[g.hour] != 0 || !q.hasEpochs(q.wanted(g.stretch)) })
	length := min(cmp.Or(max(q.Step, 0), never), q.To-q.From)
	for i, row := range result {
		result[i].Dropped = slices.ContainsFunc(gaps, func(g gap) bool { // A booking's minutes may be few, and its gap is only a guess.
			return g.hour.Booked == 0 && q.hasEpochs(g.overlap(stretch{row.Start, row.Start + min(length, q.To-row.Start)}))
		})
	}
	slices.SortFunc(gaps, func(a, b gap) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to)) })
	for _, g := range gaps {
		for d := q.wanted(g.stretch); d.from < d.to; d.from += length - (d.from-q.From)%length {
			step := Row{Key: Key{Source: Source(q.Shard), Period: Period{Start: d.from - (d.from-q.From)%length}}, Dropped: true}
			at, has := slices.BinarySearchFunc(result, step, func(a, b Row) int { return a.Compare(b.Key) })
			if has {
				continue
			}
			if owed := q.owing(step.Key, []gap{{g.stretch, Key{Source: Source{Level: Fleet, MetricShard: q.Shard.MetricShard}}}}, figures); owed != nil {
				step.Body, err = figures.BestOver([][]Row{owed}, q.Metrics)
				return slices.Insert(result, at, step), err
			}
		}
	}
	return result, nil
}

// AnyDropped reports whether a read's result has any dropped time.
func AnyDropped(rows []Row) bool {
	return slices.ContainsFunc(rows, func(row Row) bool { return row.Dropped })
}

// appendDoubts ends a reply with the flags of its rows. Its first byte is all that earlier releases read.
// The rest is left out if no row has dropped time, unless the reader asks for it in full.
func appendDoubts(b []byte, rows []Row, inFull bool) []byte {
	inFull = inFull || AnyDropped(rows)
	if isDoubted := AnyOneSided(rows) || AnyDropped(rows); isDoubted || inFull {
		b = wire.AppendBool(b, isDoubted)
	}
	if !inFull {
		return b
	}
	bits := make([]byte, (len(rows)+7)/8)
	for i, row := range rows {
		if row.Dropped {
			bits[i/8] |= 1 << (i % 8)
		}
	}
	return append(wire.AppendBool(b, AnyOneSided(rows)), bits...)
}

// readDoubts sets the flags that appendDoubts wrote, and reports whether they were in full.
func readDoubts(r *wire.Reader, rows []Row) (inFull bool) {
	isOneSided, bytes := r.Len() > 0 && r.Bool(), (len(rows)+7)/8
	if inFull = r.Len() > bytes; inFull {
		isOneSided = r.Bool()
		bits := r.Take(bytes)
		for i := range rows {
			rows[i].Dropped = bits[i/8]&(1<<(i%8)) != 0
		}
	}
	setOneSided(rows, isOneSided)
	return inFull
}
