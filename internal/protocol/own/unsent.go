package own

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// A write's row may leave long after a later mark that lists its number, or never: a dated write has a row of its own, and after a cut the newest minute leaves first.
// So a mark names the rows that no peer had taken, and a later process believes their numbers only once replicas show those rows.
// The list is logged with the table of feeders, since the process that recovers those rows makes marks of the same numbers.

// maxUnsent is how many unsent runs a mark lists. One further run stands for all the others.
const maxUnsent = 2048

// maxUnsentUndated is how many runs of undated writes name their rows, beside those of the open minute.
const maxUnsentUndated = 512

// unsent is a run of a feeder's numbers in one row.
type unsent struct {
	run
	// The row has a boot, and starts at a time in seconds. It has the writes if it weighs entry or more.
	boot  uint32
	start int64
	// entry is zero if no row is named.
	entry uint64
}

// unsentWrites has the runs of numbers in each row that no peer has taken.
type unsentWrites map[settle.Key][]*unsentWrite

type unsentWrite struct {
	unsent
	feeder string
	// page is the last number of its row before its page.
	page uint64
}

// note takes a write that is an entry of a row, in the page that follows some number.
func (t *feeders) note(named Feeder, key settle.Key, page, entry uint64) {
	if named.ID == "" {
		return
	}
	if t.unsent == nil {
		t.unsent = unsentWrites{}
	}
	if w := t.latestUnsent[named.ID]; w != nil && w.boot == key.Boot && w.start == key.Start && w.page == page && w.last+1 == named.Sequence {
		w.last, w.entry = named.Sequence, entry
		return
	}
	if t.latestUnsent == nil || len(t.latestUnsent) > MaxFeeders {
		t.latestUnsent = map[string]*unsentWrite{}
	}
	w := &unsentWrite{unsent{run{named.Sequence, named.Sequence}, key.Boot, key.Start, entry}, named.ID, page}
	t.unsent[key], t.latestUnsent[named.ID] = append(t.unsent[key], w), w
}

// boundUnsent gives each feeder one run that names no row, in place of the oldest undated ones. It lasts until the oldest of their rows is taken.
func (t *feeders) boundUnsent(open settle.Key) {
	var oldest settle.Key
	named, spans := 0, map[string]run{}
	for _, key := range slices.Backward(t.unsent.keys()) {
		all := t.unsent[key]
		if key == open || slices.ContainsFunc(all, func(w *unsentWrite) bool { return w.namesRow() && !w.isUndated() }) {
			continue
		}
		if named += len(all); named <= maxUnsentUndated {
			continue
		}
		for _, w := range all {
			if t.byID[w.feeder] != nil {
				spans[w.feeder] = run{min(cmp.Or(spans[w.feeder].first, w.first), w.first), max(spans[w.feeder].last, w.last)}
			}
		}
		delete(t.unsent, key)
		oldest = key
	}
	for _, id := range slices.Sorted(maps.Keys(spans)) {
		t.unsent[oldest] = append(t.unsent[oldest], &unsentWrite{unsent: unsent{run: spans[id]}, feeder: id})
	}
}

// noted returns the last entry of a row that is listed.
func (u unsentWrites) noted(key settle.Key) (entry uint64) {
	for _, w := range u[key] {
		entry = max(entry, w.entry)
	}
	return entry
}

func (u unsentWrites) taken(key settle.Key, weight uint64) {
	if all := slices.DeleteFunc(u[key], func(w *unsentWrite) bool { return w.entry <= weight }); len(all) > 0 {
		u[key] = all
	} else {
		delete(u, key)
	}
}

func (u unsentWrites) keys() []settle.Key { return slices.SortedFunc(maps.Keys(u), settle.Key.Compare) }

// qualify ends each mark with its feeder's unsent numbers. A process's last marks go with a register that has the numbers
// of the retired feeders too, so each of those that has any unsent gets a mark. The row that has the marks needs no naming.
func (t *feeders) qualify(marks []body.Mark, in settle.Key, last bool) []body.Mark {
	t.boundUnsent(in)
	byFeeder := map[string][]unsent{}
	for _, key := range t.unsent.keys() {
		if key == in {
			continue
		}
		for _, w := range t.unsent[key] {
			if last && byFeeder[w.feeder] == nil && t.byID[w.feeder] == nil && !slices.ContainsFunc(marks, func(m body.Mark) bool { return m.Feeder == w.feeder }) {
				f := t.find(w.feeder)
				marks = append(marks, body.Mark{Feeder: w.feeder, Epoch: f.at, State: f.append(nil, "")})
			}
			byFeeder[w.feeder] = append(byFeeder[w.feeder], w.unsent)
		}
	}
	for i, m := range marks {
		if all := byFeeder[m.Feeder]; all != nil {
			marks[i].State = appendUnsent(m.State, all)
		}
	}
	return marks
}

func (r run) append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, r.first), r.last-r.first)
}

func readRun(r *wire.Reader) run {
	first := r.Uvarint()
	return run{first, first + r.Uvarint()}
}

func appendUnsent(b []byte, all []unsent) []byte {
	slices.SortStableFunc(all, func(x, y unsent) int { return cmp.Compare(y.first, x.first) })
	if len(all) > maxUnsent {
		all = append(all[:maxUnsent], unsent{run: run{all[len(all)-1].first, all[maxUnsent].last}})
	}
	for _, u := range all {
		b = binary.AppendUvarint(binary.AppendVarint(binary.BigEndian.AppendUint32(u.append(b), u.boot), u.start), u.entry)
	}
	return b
}

// append adds the list as the log has it.
func (u unsentWrites) append(b []byte) []byte {
	b = wire.AppendInt(b, len(u))
	for _, key := range u.keys() {
		b = wire.AppendInt(key.Append(b), len(u[key]))
		for _, w := range u[key] {
			b = binary.AppendUvarint(w.append(wire.AppendBytes(b, w.feeder)), w.entry)
		}
	}
	return b
}

func readUnsentWrites(r *wire.Reader) unsentWrites {
	u := unsentWrites{}
	for range r.Int(r.Len()) {
		key := settle.ReadKey(r)
		for range r.Int(r.Len()) {
			id, numbers, entry := string(r.Bytes(MaxFeederID)), readRun(r), r.Uvarint()
			u[key] = append(u[key], &unsentWrite{unsent{numbers, key.Boot, key.Start, entry}, id, entry})
		}
	}
	return u
}

// readMark returns what a feeder's mark has, unless it is not one.
func readMark(m body.Mark) (f feeder, all []unsent, ok bool) {
	if !isFeeders(m) || len(m.Feeder) > MaxFeederID {
		return feeder{}, nil, false
	}
	r := wire.NewReader(m.State)
	for f = readFeeder(r, m.Epoch); r.Len() > 0 && r.Err() == nil; {
		all = append(all, unsent{readRun(r), r.Uint32(), r.Varint(), r.Uvarint()})
	}
	if r.Err() != nil {
		return feeder{}, nil, false
	}
	return f, all, true
}

func (u unsent) namesRow() bool { return u.entry > 0 }

func (u unsent) isUndated() bool { return u.entry > settle.OnTime }

func (u unsent) hour() settle.Period { return settle.Period{Start: u.start}.In(settle.Hour) }

// arrival names what a boot has in one step of a read. A late row has a boot to itself, and needs no step.
type arrival struct {
	boot        uint32
	start, step int64
}

// readUnsent notes which rows have arrived, of those that the marks in some rows name. They may be far older than any of these.
func (b *Book) readUnsent(read func(settle.Query, func([]settle.Row, error)), rows []settle.Row, done func(error)) {
	b.noteArrivals(rows, 0)
	q, steps := b.rowsSince(0), []int64{0}
	q.Of, q.From, q.To = b.host.ID, math.MaxInt64, 0
	for _, figures := range b.othersRows(rows) {
		for _, m := range figures.Marks() {
			for _, u := range b.lacking(m) {
				if u.namesRow() {
					q.From, q.To = min(q.From, u.hour().Start), max(q.To, u.hour().End())
				}
				if u.isUndated() { // Hours come first, so that a minute which arrives in between is not in them alone.
					steps = []int64{0, settle.Hour.Seconds(), settle.Minute.Seconds()}
				}
			}
		}
	}
	var next func(steps []int64, err error)
	next = func(steps []int64, err error) {
		if q.To == 0 || len(steps) == 0 || err != nil {
			done(err)
			return
		}
		q.Step = steps[0]
		read(q, func(rows []settle.Row, err error) {
			b.noteArrivals(rows, steps[0])
			next(steps[1:], err)
		})
	}
	next(steps, nil)
}

func (b *Book) noteArrivals(rows []settle.Row, step int64) {
	for _, r := range rows {
		at := arrival{boot: r.Boot, step: step}
		if step > 0 {
			at.start = r.Start
		}
		if r.ID == b.host.ID {
			b.check.arrived[at] = max(b.check.arrived[at], r.Weight)
		}
	}
}

func (b *Book) hasArrived(u unsent) bool {
	if u.isUndated() {
		return b.check.arrived[arrival{u.boot, u.start, settle.Minute.Seconds()}] >= u.entry
	}
	return u.namesRow() && b.check.arrived[arrival{boot: u.boot}] >= u.entry
}

// isHiddenInHour reports whether replicas have more of an undated run's hour than its minutes show, as when those have expired.
func (b *Book) isHiddenInHour(u unsent) bool {
	var minutes uint64
	hour, step := u.hour(), settle.Minute.Seconds()
	for start := hour.Start; start < hour.End(); start += step {
		minutes += b.check.arrived[arrival{u.boot, start, step}]
	}
	return b.check.arrived[arrival{u.boot, hour.Start, settle.Hour.Seconds()}] > minutes
}

// lacking returns a mark's unsent numbers that neither the replicas nor the table have. Those that replicas may have name no row.
func (b *Book) lacking(m body.Mark) []unsent {
	_, all, _ := readMark(m)
	f := b.feeders.find(m.Feeder)
	all = slices.DeleteFunc(all, func(u unsent) bool {
		return b.hasArrived(u) || f.hasAll(u.run)
	})
	for i, u := range all {
		if u.isUndated() && b.isHiddenInHour(u) {
			all[i].entry = 0
		}
	}
	return all
}

func (b *Book) lacksRowsOf(m body.Mark) bool {
	return slices.ContainsFunc(b.lacking(m), unsent.namesRow)
}

// remove takes back some numbers. Nobody can say whether those of no named row count.
func (f *feeder) remove(lacking []unsent) {
	slices.SortFunc(lacking, func(a, b unsent) int { return cmp.Compare(a.first, b.first) })
	runs := f.runs
	f.runs = nil
	for _, r := range runs {
		hasRest := true
		for _, u := range lacking {
			if !u.namesRow() {
				f.forgotten = max(f.forgotten, u.last)
			} else if hasRest && u.first <= r.last && u.last >= r.first {
				if u.first > r.first {
					f.runs = append(f.runs, run{r.first, u.first - 1})
				}
				r.first, hasRest = u.last+1, u.last < r.last
			}
		}
		if hasRest {
			f.runs = append(f.runs, r)
		}
	}
	f.trim()
}
