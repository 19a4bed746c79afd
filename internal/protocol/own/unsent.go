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

// A dated write is in a row of its own, which may leave long after the mark that lists its number, or never.
// So a mark names the rows that no peer had taken, and a later process believes their numbers only once keepers show those rows.

// maxUnsent is how many a mark names. One more stands for all the others.
const maxUnsent = 2048

// unsent is a run of a feeder's numbers in a late row.
type unsent struct {
	run
	// The row has a boot of its own, and starts at a time in seconds. It has the writes if it weighs more than entry.
	boot  uint32
	start int64
	// entry is zero if no row is named.
	entry uint64
}

// unsentWrites has those of the rows that no peer has taken.
type unsentWrites map[settle.Key][]unsentWrite

type unsentWrite struct {
	unsent
	feeder string
	// page is the last number of its row before its page.
	page uint64
}

// note takes a page's last write.
func (u unsentWrites) note(named Feeder, p *Page) {
	key := p.row.key
	const turns = 64 // So many feeders may alternate.
	for all, i := u[key], len(u[key])-1; i >= max(len(all)-turns, 0); i-- {
		if w := &all[i]; w.feeder == named.ID && w.page == p.follows && w.last+1 == named.Sequence {
			w.last, w.entry = named.Sequence, p.row.last
			return
		}
	}
	u[key] = append(u[key], unsentWrite{unsent{run{named.Sequence, named.Sequence}, key.Boot, key.Start, p.row.last}, named.ID, p.follows})
}

func (u unsentWrites) taken(key settle.Key, weight uint64) {
	if u[key] = slices.DeleteFunc(u[key], func(w unsentWrite) bool { return w.entry < weight }); len(u[key]) == 0 {
		delete(u, key)
	}
}

// qualify ends each mark with its feeder's unsent numbers.
func (u unsentWrites) qualify(marks []body.Mark) []body.Mark {
	byFeeder := map[string][]unsent{}
	for _, key := range slices.SortedFunc(maps.Keys(u), settle.Key.Compare) {
		for _, w := range u[key] {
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

func appendUnsent(b []byte, all []unsent) []byte {
	slices.SortStableFunc(all, func(x, y unsent) int { return cmp.Compare(y.first, x.first) })
	if len(all) > maxUnsent {
		all = append(all[:maxUnsent], unsent{run: run{all[len(all)-1].first, all[maxUnsent].last}})
	}
	for _, u := range all {
		b = binary.AppendUvarint(binary.AppendUvarint(b, u.first), u.last-u.first)
		b = binary.AppendUvarint(binary.AppendVarint(binary.BigEndian.AppendUint32(b, u.boot), u.start), u.entry)
	}
	return b
}

// readMark returns what a feeder's mark has, unless it is not one.
func readMark(m body.Mark) (f feeder, all []unsent, ok bool) {
	if m.Feeder == memoMark || m.Feeder == lastMark || len(m.Feeder) > MaxFeederID {
		return feeder{}, nil, false
	}
	r := wire.NewReader(m.State)
	for f = readFeeder(r, m.Epoch); r.Len() > 0 && r.Err() == nil; {
		first := r.Uvarint()
		all = append(all, unsent{run{first, first + r.Uvarint()}, r.Uint32(), r.Varint(), r.Uvarint()})
	}
	if r.Err() != nil {
		return feeder{}, nil, false
	}
	return f, all, true
}

func (u unsent) namesRow() bool { return u.entry > 0 }

// readUnsent notes which rows have arrived, of those that the marks in some rows name. They may be far older than any of these.
func (b *Book) readUnsent(read func(settle.Query, func([]settle.Row, error)), rows []settle.Row, done func([]settle.Row, error)) {
	note := func(rows []settle.Row) {
		for _, r := range rows {
			if r.ID == b.host.ID {
				b.check.arrived[r.Boot] = max(b.check.arrived[r.Boot], r.Weight)
			}
		}
	}
	note(rows)
	q := b.rowsSince(0)
	q.From, q.To = math.MaxInt64, 0
	for _, figures := range b.othersRows(rows) {
		for _, m := range figures.Marks() {
			for _, u := range b.lacking(m) {
				if hour := (settle.Period{Start: u.start, Span: settle.Minute}).In(settle.Hour); u.namesRow() {
					q.From, q.To = min(q.From, hour.Start), max(q.To, hour.End())
				}
			}
		}
	}
	if q.To == 0 {
		done(rows, nil)
		return
	}
	read(q, func(late []settle.Row, err error) {
		note(late)
		done(rows, err)
	})
}

// lacking returns a mark's unsent numbers that neither the keepers nor the table have.
func (b *Book) lacking(m body.Mark) []unsent {
	_, all, _ := readMark(m)
	f := b.feeders.find(m.Feeder)
	return slices.DeleteFunc(all, func(u unsent) bool {
		return u.namesRow() && b.check.arrived[u.boot] > u.entry || slices.ContainsFunc(f.runs, func(r run) bool { return r.has(u.first) && r.has(u.last) })
	})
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
	if over := len(f.runs) - maxRuns; over > 0 {
		f.forgotten, f.runs = max(f.forgotten, f.runs[over-1].last), f.runs[over:]
	}
}
