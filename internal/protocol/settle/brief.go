package settle

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/wire"
)

// A large row that readers use begins with a brief: its figures by only those labels that have few values. It has a checksum
// of its own, so a read that needs no more loads no more. Only Figures reads what is in it.

const (
	// BriefFrom is the length of the shortest body that may have a brief.
	BriefFrom = 16 << 10
	// briefMark begins no other body.
	briefMark = 1
	// Most briefs fit in usualBrief bytes.
	usualBrief = 8 << 10
)

// JoinBrief returns a body with its brief before it, or the body alone if both would not fit a row.
func JoinBrief(brief, body []byte) []byte {
	head := binary.BigEndian.AppendUint64(wire.AppendBytes([]byte{briefMark}, brief), xxhash.Sum64(brief))
	if len(head)+len(body) > MaxBody-MaxBody/16 {
		return body
	}
	return slices.Concat(head, body)
}

// briefLength returns how many of a body's first bytes its brief takes, which is zero if it has none.
func briefLength(body []byte) int {
	if len(body) == 0 || body[0] != briefMark {
		return 0
	}
	r := wire.NewReader(body[1:])
	length := r.Int(MaxBody)
	return len(body) - r.Len() + length + 8
}

// CutBrief returns a body's brief, and what follows that. The brief is nil if there is none, or if it is damaged.
func CutBrief(body []byte) (brief, rest []byte) {
	length := briefLength(body)
	if length == 0 || length > len(body) {
		return nil, body
	}
	r := wire.NewReader(body[1:length])
	if brief = r.Bytes(length); r.Uint64() != xxhash.Sum64(brief) {
		brief = nil
	}
	return brief, body[length:]
}

// peekBrief returns a row with only its brief, if it has a sound one and still weighs as much.
func peekBrief(store Store, want Row) (Row, bool) {
	if store.Size(want.Key) < BriefFrom {
		return Row{}, false
	}
	row := store.Peek(want.Key, usualBrief)
	figures := func() []byte { return dropMembers([]Row{row})[0].Body }
	if lacks := briefLength(figures()) - len(figures()); lacks > 0 {
		row = store.Peek(want.Key, len(row.Body)+lacks)
	}
	brief, rest := CutBrief(figures())
	row.Body = row.Body[:len(row.Body)-len(rest)]
	return row, brief != nil && row.Weight == want.Weight
}

// amountsOf returns those of a row, given its key and weight.
func (m *misses) amountsOf(store Store, figures Figures, want Row) (a Amounts) {
	row, isBrief := peekBrief(store, want)
	rows := []Row{row}
	if !isBrief {
		rows = m.get(store, want.Key)
	}
	for _, row := range dropMembers(rows) {
		a = figures.Amounts(row.Body)
	}
	return a
}

// getBriefly is get for rows that over will add up, given their keys and weights. Briefs stand in for as many as they can.
func (m *misses) getBriefly(store Store, figures Figures, wanted []Row, part func(Key) Period, metrics, labels []string) (all []Row) {
	for period := range byPart(wanted, part) {
		rows, hasBriefs := make([]Row, 0, len(period)), false
		for _, want := range period {
			if row, isBrief := peekBrief(store, want); isBrief {
				rows, hasBriefs = append(rows, row), true
			} else {
				rows = append(rows, m.getParts(store, want.Key)...)
			}
		}
		for i := range rows {
			rows[i].Cut = period[0].Cut
		}
		if hasBriefs && !m.any() {
			for _, i := range figures.Lacking(dropMembers(slices.Clone(rows)), metrics, labels) {
				copy(rows[i:], m.getParts(store, rows[i].Key))
				rows[i].Cut = period[0].Cut
			}
		}
		all = append(all, rows...)
	}
	return all
}

// byPart sorts rows by their time, and yields those of each part of it.
func byPart(rows []Row, part func(Key) Period) iter.Seq[[]Row] {
	slices.SortStableFunc(rows, func(a, b Row) int { return cmp.Compare(a.Start, b.Start) })
	return func(yield func([]Row) bool) {
		for len(rows) > 0 {
			n := 1
			for n < len(rows) && part(rows[n].Key) == part(rows[0].Key) {
				n++
			}
			if !yield(rows[:n]) {
				return
			}
			rows = rows[n:]
		}
	}
}
