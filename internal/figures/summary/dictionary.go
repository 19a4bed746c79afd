package summary

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/wire"
)

// A summary's dictionary numbers its labels, each a pair of a name and a value, so that each is spelt once.
// A series is then written as its differences from the one before.

// maxPooledPairs keeps large dictionaries out of the pools. A table takes as long to clear as it has ever been large.
const maxPooledPairs = 1 << 10

// maxPooledBytes does so for other room, of which a pool would keep one for each core.
const maxPooledBytes = 1 << 20

// sampled is after how many items the room for the rest is estimated. Appending alone leaves four times a long list in garbage.
const sampled = 1 << 10

// growAlike makes room for the rest of n items in a list, which had a length of start before the sampled ones.
// Since n may be a peer's word, it adds at most 4 Mi elements beyond those for which the caller vouches.
func growAlike[T any](list []T, start, n, vouched int) []T {
	return slices.Grow(list, int(min(int64(len(list)-start)*int64(n-sampled)/(sampled*7/8), int64(vouched)+4<<20)))
}

// pairWriter is a dictionary that is being written. It takes about 35 bytes for a series that has a value of its own.
type pairWriter struct {
	// pairs are numbered as they are first met. table finds them by hash: it has their numbers plus one, and is at most half full.
	pairs []string
	table []int32
	// sorted has the numbers in the order of the encoding, and places the inverse. They take over the table's memory.
	sorted, places []int32
	// script is what is to be written, as varints: for a series how many labels it shares with the one before,
	// how many follow, and their numbers; for a credit its number. next is how much has been.
	script []byte
	next   int
	// ids are those of the last series.
	ids []int32
}

var pairWriters = sync.Pool{New: func() any { return new(pairWriter) }}

// newPairWriter returns the dictionary of some summaries, or nil if no metric is labelled. It must be released.
func newPairWriter(summaries ...*Summary) *pairWriter {
	if !slices.ContainsFunc(summaries, (*Summary).HasSeries) {
		return nil
	}
	d := pairWriters.Get().(*pairWriter)
	for _, s := range summaries {
		for i := range s.Metrics {
			if m := &s.Metrics[i]; m.Nodes > 0 && m.Series != nil { // as appendMetric writes them
				d.noteMetric(m)
			}
		}
	}
	n := len(d.pairs)
	d.sorted, d.places = d.table[:n], d.table[n:2*n]
	for number := range d.sorted {
		d.sorted[number] = int32(number)
	}
	slices.SortFunc(d.sorted, func(a, b int32) int { return strings.Compare(d.pairs[a], d.pairs[b]) })
	for id, number := range d.sorted {
		d.places[number] = int32(id)
	}
	return d
}

func (d *pairWriter) hasPairs() bool { return d != nil && len(d.pairs) > 0 }

func (d *pairWriter) release() {
	if d == nil || len(d.pairs) > maxPooledPairs {
		return
	}
	clear(d.table)
	clear(d.pairs)
	d.pairs, d.script, d.next = d.pairs[:0], d.script[:0], 0
	pairWriters.Put(d)
}

func (d *pairWriter) noteMetric(m *Metric) {
	previous, script, pairs := Labels{}, len(d.script), len(d.pairs)
	for i := range m.Series {
		if i == sampled {
			d.script, d.pairs = growAlike(d.script, script, len(m.Series), 0), growAlike(d.pairs, pairs, len(m.Series), 0)
		}
		shared, rest := m.Series[i].Labels.after(previous)
		d.script, previous = wire.AppendInt(wire.AppendInt(d.script, shared), rest.count()), m.Series[i].Labels
		for pair := range rest.pairs() {
			d.notePair(pair)
		}
	}
	for _, f := range m.folds {
		for _, c := range f.credits {
			d.notePair(c.pair)
		}
	}
}

func (d *pairWriter) notePair(pair string) {
	if 2*len(d.pairs) >= len(d.table) {
		d.table = make([]int32, max(2*len(d.table), 2*cap(d.pairs), 64))
		for number, each := range d.pairs {
			*d.slot(each) = int32(number + 1)
		}
	}
	slot := d.slot(pair)
	if *slot == 0 {
		d.pairs = append(d.pairs, pair)
		*slot = int32(len(d.pairs))
	}
	d.script = wire.AppendInt(d.script, int(*slot-1))
}

// slot returns the table's place for a pair, which holds 0 if that is new.
func (d *pairWriter) slot(pair string) *int32 {
	at, _ := bits.Mul64(xxhash.Sum64String(pair), uint64(len(d.table)))
	for d.table[at] != 0 && d.pairs[d.table[at]-1] != pair {
		if at++; at == uint64(len(d.table)) {
			at = 0
		}
	}
	return &d.table[at]
}

// after returns how many labels l starts with that previous starts with too, and the rest.
func (l Labels) after(previous Labels) (shared int, rest Labels) {
	length := 0
	for pair := range l.pairs() {
		if !strings.HasPrefix(previous.text[length:], pair) {
			break
		}
		shared, length = shared+1, length+len(pair)
	}
	return shared, Labels{l.text[length:]}
}

// withRoom returns a buffer with about the room that the summaries of a large dictionary take. Growing by steps would copy them several times.
func (d *pairWriter) withRoom(b []byte, summaries ...*Summary) []byte {
	if d == nil || len(d.script) < 4*sampled {
		return b
	}
	size, previous := len(d.script), ""
	for _, number := range d.sorted {
		size, previous = size+2+len(d.pairs[number])-sharedLength(previous, d.pairs[number]), d.pairs[number]
	}
	for _, s := range summaries {
		for i := range s.Metrics {
			size += 32 + len(s.Metrics[i].Name)
			for f := range s.Metrics[i].eachFigures {
				size += f.figuresSize()
			}
		}
	}
	return slices.Grow(b, size)
}

// appendPairs writes each name, and then its values.
func (d *pairWriter) appendPairs(b []byte) []byte {
	for rest := d.sorted; len(rest) > 0; {
		first := d.pairs[rest[0]]
		name, _, _ := cutLabel(first)
		n, previous := 1, ""
		for n < len(rest) && strings.HasPrefix(d.pairs[rest[n]], first[:1+len(name)]) {
			n++
		}
		b = wire.AppendBytes(wire.AppendInt(b, n), name)
		for _, number := range rest[:n] {
			_, value, _ := cutLabel(d.pairs[number])
			b, previous = appendAfter(b, previous, value), value
		}
		rest = rest[n:]
	}
	return append(b, 0)
}

func (d *pairWriter) take() int {
	n, length := binary.Uvarint(d.script[d.next:])
	d.next += length
	return int(n)
}

// nextID returns the id of the next pair in the script.
func (d *pairWriter) nextID() int32 { return d.places[d.take()] }

// appendLabels writes the next series' labels. first says that it begins a metric.
func (d *pairWriter) appendLabels(b []byte, first bool) []byte {
	if first {
		d.ids = d.ids[:0]
	}
	shared, fresh, previous := d.take(), d.take(), d.ids
	b = wire.AppendInt(b, fresh*(len(previous)+1)+shared)
	d.ids = d.ids[:shared]
	for i := shared; i < shared+fresh; i++ {
		id := d.nextID()
		b = binary.AppendVarint(b, int64(id-baseAt(previous, i)))
		d.ids = append(d.ids, id)
	}
	return b
}

// baseAt is what the id at a position is written as a difference from.
func baseAt(previous []int32, position int) int32 {
	if position < len(previous) {
		return previous[position]
	}
	return 0
}

// pairReader is a dictionary that is being read, and room for one metric's labels.
type pairReader struct {
	// pairs has them all, and bounds where each starts and the last ends.
	pairs  []byte
	bounds []int32
	// all has the ids of the metric's series so far. Their text has length bytes, and ends says where each series' ends.
	all    []int32
	length int
	ends   []int
	// ids are those of the last series, and lengths how long its text is up to each.
	ids, lengths []int32
}

var pairReaders = sync.Pool{New: func() any { return new(pairReader) }}

// newPairReader returns an empty dictionary. It must be released.
func newPairReader() *pairReader {
	d := pairReaders.Get().(*pairReader)
	d.pairs, d.bounds = d.pairs[:0], append(d.bounds[:0], 0)
	return d
}

func (d *pairReader) release() {
	if cap(d.pairs)+4*cap(d.all) <= maxPooledBytes {
		pairReaders.Put(d)
	}
}

func (d *pairReader) pair(id int32) []byte { return d.pairs[d.bounds[id]:d.bounds[id+1]] }

func (d *pairReader) name(id int32) []byte {
	pair := d.pair(id)
	return pair[1 : 1+int(pair[0])]
}

func (d *pairReader) readPairs(r *wire.Reader) {
	isText := func(b []byte) bool { return string(b) == foldedValue || len(b) > 0 && utf8.Valid(b) }
	size := 0
	for n := r.Int(r.Len()); n > 0; n = r.Int(r.Len()) {
		name := r.Bytes(MaxName)
		if !isText(name) {
			r.Fail("bad label")
			return
		}
		var value []byte
		before := len(d.pairs)
		for i := range n {
			if i == sampled {
				d.pairs = growAlike(d.pairs, before, n, 2*r.Len())
			}
			shared, rest := readDifference(r, len(value), MaxLabelValue)
			d.pairs = append(append(append(d.pairs, byte(len(name))), name...), byte(shared+len(rest)-1))
			start := len(d.pairs)
			d.pairs = append(append(d.pairs, value[:shared]...), rest...)
			value = d.pairs[start:]
			size += len(name) + len(value)
			if !isText(value) || size > maxAllLabels {
				r.Fail("bad label")
				return
			}
			d.bounds = append(d.bounds, int32(len(d.pairs)))
		}
	}
}

// beginMetric makes room for the labels of another metric's series.
func (d *pairReader) beginMetric(series int) {
	d.all, d.length, d.ends, d.ids = d.all[:0], 0, slices.Grow(d.ends[:0], series), d.ids[:0]
}

// text spells out the labels of the metric's series, one after the other.
func (d *pairReader) text() string {
	var text strings.Builder
	text.Grow(d.length)
	for _, id := range d.all {
		text.Write(d.pair(id))
	}
	return text.String()
}

// readLabels adds a series' labels to all and ends.
func (d *pairReader) readLabels(r *wire.Reader) {
	previous, start := d.ids, d.length
	shape := r.Int(maxLabelText * maxLabelText)
	shared, fresh := shape%(len(previous)+1), shape/(len(previous)+1)
	if shared > 0 {
		d.length += int(d.lengths[shared-1])
	}
	d.ids, d.lengths = d.ids[:shared], d.lengths[:shared]
	for i := shared; i < shared+fresh; i++ {
		id := d.readID(r, baseAt(previous, i))
		if r.Err() != nil {
			return
		}
		d.length += len(d.pair(id))
		if i > 0 && bytes.Compare(d.name(id), d.name(d.ids[i-1])) <= 0 || d.length-start > maxLabelText {
			r.Fail("labels out of order, or too long")
			return
		}
		d.ids, d.lengths = append(d.ids, id), append(d.lengths, int32(d.length-start))
	}
	d.all, d.ends = append(d.all, d.ids...), append(d.ends, d.length)
}

func (d *pairReader) readID(r *wire.Reader, base int32) int32 {
	id := int64(base) + r.Varint()
	if id < 0 || id >= int64(len(d.bounds)-1) {
		r.Fail("unknown label")
		return 0
	}
	return int32(id)
}

func sharedLength(a, b string) int {
	n := 0
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// appendAfter writes text as how much it shares with the previous one, and the rest.
func appendAfter(b []byte, previous, text string) []byte {
	shared := sharedLength(previous, text)
	return append(wire.AppendInt(b, (len(text)-shared)*(len(previous)+1)+shared), text[shared:]...)
}

func readAfter(r *wire.Reader, previous string, limit int) string {
	shared, rest := readDifference(r, len(previous), limit)
	return previous[:shared] + string(rest)
}

// readDifference reads what appendAfter wrote after a text of that length.
func readDifference(r *wire.Reader, previous, limit int) (shared int, rest []byte) {
	shape := r.Int((limit + 1) * (limit + 1))
	shared, rest = shape%(previous+1), r.Take(shape/(previous+1))
	if shared+len(rest) > limit {
		r.Fail("text is too long")
		return 0, nil
	}
	return shared, rest
}
