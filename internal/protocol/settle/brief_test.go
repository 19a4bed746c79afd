package settle

import (
	"bytes"
	"slices"
	"testing"
)

// damagedPeeks gives only as much of a row as is asked for, with one byte changed unless that is negative.
type damagedPeeks struct {
	*Memory
	at int
}

func (d damagedPeeks) Peek(key Key, n int) Row {
	row := d.Memory.Peek(key, n)
	if row.Body = slices.Clone(row.Body[:min(n, len(row.Body))]); d.at >= 0 && d.at < len(row.Body) {
		row.Body[d.at]++
	}
	return row
}

func TestABriefIsUsedOnlyIfItIsSoundAndOfTheRowWanted(t *testing.T) {
	for _, booked := range []Booking{0, 60_000_000} {
		for _, length := range []int{10, 3 * usualBrief} {
			brief, store := bytes.Repeat([]byte{7}, length), new(Memory)
			row := Row{Key: Key{Source: Source{Level: Fleet}, Period: Period{Span: Minute}, Booked: booked}, Weight: 5, Body: JoinBrief(brief, make([]byte, BriefFrom))}
			if booked != 0 {
				row.Body = withMembers(nil, row.Body)
			}
			store.Put(row)
			head := len(row.Body) - BriefFrom
			got, ok := peekBrief(damagedPeeks{store, -1}, row)
			if found, rest := CutBrief(dropMembers([]Row{got})[0].Body); !ok || !bytes.Equal(found, brief) || len(rest) > 0 {
				t.Errorf("a brief of %d bytes came as %d, and %d more", length, len(found), len(rest))
			}
			for _, at := range []int{head - length - 9, head - 9, head - 1} {
				if _, ok := peekBrief(damagedPeeks{store, at}, row); ok {
					t.Errorf("a brief of %d bytes is used though byte %d is damaged", length, at)
				}
			}
			if _, ok := peekBrief(store, Row{Key: row.Key, Weight: 4}); ok {
				t.Error("the brief of another version is used")
			}
		}
	}
}
