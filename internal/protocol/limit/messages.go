package limit

// This file has the bytes of the messages, which ../messages.md describes.

import (
	"encoding/binary"
	"math"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/link"
)

// A message's first byte is its form.
const (
	formReport = iota
	formList
	formAsk
	formState
	formReferral
)

// recordFormat begins each record that a node saves.
const recordFormat = 1

// IsReport reports whether a message is one that a node with no limits must act on.
func IsReport(body []byte) bool { return len(body) > 0 && body[0] == formReport }

// maxNumber is far above any sum, and fits a varint.
const maxNumber = 1 << 60

// appendNumber writes a whole or a large number as an even varint, and any other as a 1 and a float32.
func appendNumber(b []byte, v float64) []byte {
	if v == math.Trunc(v) || math.Abs(v) >= 1024 {
		return binary.AppendVarint(b, 2*int64(math.Round(min(max(v, -maxNumber), maxNumber))))
	}
	return binary.BigEndian.AppendUint32(binary.AppendVarint(b, 1), math.Float32bits(float32(v)))
}

func readNumber(r *wire.Reader) float64 {
	if v := r.Varint(); v != 1 {
		return float64(v / 2)
	}
	v := float64(math.Float32frombits(r.Uint32()))
	if !(math.Abs(v) <= 1024) {
		r.Fail("a fraction is out of range")
		return 0
	}
	return v
}

// table writes or reads rows in order of subject. A row has only the numbers that differ from their defaults:
// the first is as in the row before, and the others are zero.
type table struct {
	last  Subject
	first float64
}

// newGroup is the lowest of a row's flags. The others say which numbers it has.
const newGroup = 1

func (t *table) append(b []byte, s Subject, numbers ...float64) []byte {
	var flags uint64
	if s.Limit != t.last.Limit || s.Ends != t.last.Ends {
		flags = newGroup
	}
	for i, v := range numbers {
		if i == 0 && v != t.first || i > 0 && v != 0 {
			flags |= 2 << i
		}
	}
	if b = binary.AppendUvarint(b, flags); flags&newGroup != 0 {
		b = binary.AppendVarint(wire.AppendBytes(b, s.Limit), s.Ends)
	}
	common := 0
	for common < min(len(s.Key), len(t.last.Key)) && s.Key[common] == t.last.Key[common] {
		common++
	}
	b = wire.AppendBytes(wire.AppendInt(b, common), s.Key[common:])
	for i, v := range numbers {
		if flags&(2<<i) != 0 {
			b = appendNumber(b, v)
		}
	}
	t.last, t.first = s, numbers[0]
	return b
}

// read fills in the numbers. Only signed may be negative.
func (t *table) read(r *wire.Reader, signed *float64, numbers ...*float64) Subject {
	flags, s := r.Uvarint(), t.last
	if flags&newGroup != 0 {
		s.Limit, s.Ends = string(r.Bytes(MaxName)), r.Varint()
	}
	s.Key = s.Key[:r.Int(len(s.Key))] + string(r.Bytes(MaxKey))
	if len(s.Key) > MaxKey || t.last.compare(s) >= 0 || s.Ends < 0 || s.Ends > math.MaxUint32 {
		r.Fail("a row's subject is out of range or out of order")
	}
	*numbers[0] = t.first
	for i, v := range numbers {
		if flags&(2<<i) != 0 {
			*v = readNumber(r)
		}
		if *v < 0 && v != signed {
			r.Fail("a count is negative")
		}
	}
	t.last, t.first = s, *numbers[0]
	return s
}

// readRows reads a count, and then so many rows.
func readRows[Row any](r *wire.Reader, read func(*table, *Row)) (rows []Row) {
	var t table
	for n := r.Int(r.Len()); len(rows) < n && r.Err() == nil; {
		rows = append(rows, *new(Row))
		read(&t, &rows[len(rows)-1])
	}
	return rows
}

// appendSparse writes a field that only some rows have, each after the step from the last such row's place.
func appendSparse[Row any](b []byte, rows []Row, has func(Row) bool, appendField func([]byte, Row) []byte) []byte {
	var fields []byte
	count, last := 0, 0
	for i, row := range rows {
		if has(row) {
			fields = appendField(wire.AppendInt(fields, i-last), row)
			count, last = count+1, i
		}
	}
	return append(wire.AppendInt(b, count), fields...)
}

func readSparse[Row any](r *wire.Reader, rows []Row, readField func(*Row)) {
	at := 0
	for range r.Int(len(rows)) {
		at += r.Int(len(rows) - 1 - at)
		readField(&rows[at])
	}
}

func appendPostings(b []byte, postings []posting) []byte {
	var t table
	b = wire.AppendInt(b, len(postings))
	for _, p := range postings {
		b = t.append(b, p.Subject, p.quota, p.booked, p.least, p.held)
	}
	return appendSparse(b, postings, func(p posting) bool { return p.holdings != nil }, func(b []byte, p posting) []byte { return p.holdings.append(b) })
}

// readPostings also reports whether they are from an earlier release, which writes nothing after their rows.
func readPostings(r *wire.Reader) (postings []posting, isEarlier bool) {
	postings = readRows(r, func(t *table, p *posting) { p.Subject = t.read(r, nil, &p.quota, &p.booked, &p.least, &p.held) })
	if r.Len() == 0 {
		return postings, true
	}
	readSparse(r, postings, func(p *posting) { p.holdings = readHoldings(r) })
	return postings, false
}

func (h *holdings) append(b []byte) []byte {
	b = wire.AppendInt(binary.AppendVarint(b, h.horizon), len(h.all))
	for _, one := range h.all {
		b = appendNumber(binary.AppendVarint(binary.BigEndian.AppendUint32(b, one.holder), one.stamp), one.amount)
	}
	return b
}

func readHoldings(r *wire.Reader) *holdings {
	h, last := &holdings{horizon: r.Varint()}, uint32(0)
	for range r.Int(maxHoldings) {
		one := holding{r.Uint32(), r.Varint(), readNumber(r)}
		if one.holder <= last || one.amount < 0 {
			r.Fail("a holding is negative or out of order")
		}
		h.all, last = append(h.all, one), one.holder
	}
	return h
}

// record is one frame of a saved ledger.
type record struct {
	postings []posting
	// holder and mixedUntil are the ledger's, unless an earlier release wrote the record.
	holder     uint32
	mixedUntil int64
	isEarlier  bool
}

func (c record) encode() []byte {
	return binary.AppendVarint(binary.BigEndian.AppendUint32(appendPostings([]byte{recordFormat}, c.postings), c.holder), c.mixedUntil)
}

func readRecord(frame []byte) (c record, err error) {
	r := wire.NewReader(frame)
	if r.Byte() != recordFormat {
		r.Fail("the record has an unknown format")
	}
	if c.postings, c.isEarlier = readPostings(r); !c.isEarlier {
		c.holder, c.mixedUntil = r.Uint32(), r.Varint()
	}
	if r.Err() != nil {
		return record{}, r.Err()
	}
	return c, nil
}

func appendRank(b []byte, k rank) []byte {
	return wire.AppendInt(binary.AppendVarint(b, k.epoch), k.nodes)
}
func readRank(r *wire.Reader) rank { return rank{r.Varint(), r.Int(summary.MaxNodes)} }

func (vs versions) append(b []byte) []byte {
	b = wire.AppendInt(b, len(vs))
	for _, v := range vs {
		b = wire.AppendBytes(wire.AppendInt(binary.BigEndian.AppendUint32(b, v.Checksum), v.Nodes), v.Example)
	}
	return b
}

func readVersions(r *wire.Reader) (vs versions) {
	for range r.Int(maxVersions) {
		vs = append(vs, Version{r.Uint32(), r.Int(math.MaxInt32), string(r.Bytes(ident.MaxName))})
	}
	return vs
}

// row is a subject's count.
type row struct {
	Subject
	count
}

// report is counts on their way to the root. A node may send several in an epoch, and they add up.
type report struct {
	// serial tells a sender's reports apart.
	serial uint64
	epoch  int64
	// takeBy is the Unix time in milliseconds after which the report is refused, since its sender will take it back.
	takeBy int64
	// has is the rank of the sender's list.
	has      rank
	versions versions
	rows     []row
	news     []posting
	// late is how many nodes the rows' late demand is from.
	late int
	// isCurrent is set if the sender has the current ledger. If not, source may be a node below it that has.
	isCurrent bool
	source    *link.Peer
	// isEarlier is set in one that has come from an earlier release.
	isEarlier bool
}

func (m *report) encode() []byte {
	b := binary.AppendVarint(binary.AppendVarint(binary.AppendUvarint([]byte{formReport}, m.serial), m.epoch), m.takeBy)
	b = wire.AppendInt(m.versions.append(appendRank(b, m.has)), len(m.rows))
	var t table
	for _, c := range m.rows {
		b = t.append(b, c.Subject, c.amount, c.admitted, c.denied, c.owed, c.carried, c.usual)
	}
	if b = wire.AppendBool(wire.AppendBool(appendPostings(b, m.news), m.isCurrent), m.source != nil); m.source != nil {
		b = m.source.Append(b)
	}
	b = wire.AppendInt(b, m.late)
	return appendSparse(b, m.rows, func(c row) bool { return c.late != demand{} || c.lag > 0 }, func(b []byte, c row) []byte {
		return appendNumber(appendNumber(appendNumber(b, c.late.admitted), c.late.denied), c.lag)
	})
}

func readReport(r *wire.Reader) *report {
	m := &report{serial: r.Uvarint(), epoch: r.Varint(), takeBy: r.Varint(), has: readRank(r), versions: readVersions(r)}
	m.rows = readRows(r, func(t *table, c *row) {
		if c.Subject = t.read(r, nil, &c.amount, &c.admitted, &c.denied, &c.owed, &c.carried, &c.usual); c.amount == 0 {
			r.Fail("a count has no limit")
		}
	})
	if m.news, m.isEarlier = readPostings(r); m.isEarlier {
		return m
	}
	if m.isCurrent = r.Bool(); r.Bool() {
		m.source = new(link.ReadPeer(r))
	}
	m.late = r.Int(math.MaxInt32)
	readSparse(r, m.rows, func(c *row) {
		if c.late, c.lag = (demand{readNumber(r), readNumber(r)}), readNumber(r); min(c.late.admitted, c.late.denied, c.lag) < 0 {
			r.Fail("a count is negative")
		}
	})
	return m
}

func (l *list) encode() []byte {
	b := wire.AppendInt(wire.AppendInt(wire.AppendInt(wire.AppendBool(appendRank(nil, l.rank), l.hasMajority), l.partial), l.basis), l.omitted)
	b = wire.AppendInt(l.versions.append(appendNumber(b, l.reporting)), len(l.entries))
	var t table
	for _, e := range l.entries {
		b = t.append(b, e.Subject, e.amount, e.demand, e.admitted, e.usual, e.balance, e.pressure, e.pass, e.unseen, max(e.estimate, e.peak))
		b = append(b, e.listed, e.throttled)
	}
	return binary.BigEndian.AppendUint32(appendPostings(b, l.changes), l.holdingsSum)
}

// readList keeps the bytes.
func readList(encoded []byte) (*list, error) {
	r := wire.NewReader(encoded)
	l := &list{rank: readRank(r), hasMajority: r.Bool(), encoded: encoded}
	l.partial, l.basis, l.omitted = r.Int(math.MaxUint8), r.Int(summary.MaxNodes), r.Int(math.MaxInt32)
	l.reporting, l.versions = min(max(readNumber(r), 0), 1), readVersions(r)
	l.entries = readRows(r, func(t *table, e *entry) {
		e.Subject = t.read(r, &e.balance, &e.amount, &e.demand, &e.admitted, &e.usual, &e.balance, &e.pressure, &e.pass, &e.unseen, &e.estimate)
		if !e.isQuota() { // The two share a place.
			e.peak, e.estimate = e.estimate, 0
		}
		if e.listed, e.throttled = r.Byte(), r.Byte(); e.amount == 0 {
			r.Fail("an entry has no limit")
		}
	})
	if l.changes, l.isEarlier = readPostings(r); !l.isEarlier {
		l.holdingsSum = r.Uint32()
	}
	if len(l.entries) > MaxListed {
		r.Fail("the list is too long")
	}
	return l, r.Err()
}

// appendChecksums writes those that are not zero, each after its shard.
func appendChecksums(b []byte, sums [shards]uint32) []byte {
	var pairs []byte
	for i, sum := range sums {
		if sum != 0 {
			pairs = binary.BigEndian.AppendUint32(append(pairs, byte(i)), sum)
		}
	}
	return append(wire.AppendInt(b, len(pairs)/5), pairs...)
}

func readChecksums(r *wire.Reader) (sums [shards]uint32) {
	for range r.Int(shards) {
		i := r.Byte()
		sums[i] = r.Uint32()
	}
	return sums
}
