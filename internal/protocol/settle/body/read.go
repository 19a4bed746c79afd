package body

import (
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
)

// Slices are the rows that a read has brought for one source and one step: slice 0's, and those of the other slices that it needs.
type Slices [settle.Slices]*Body

// Read decodes a row of a read's result as the window of the epochs from first to last.
func Read(row settle.Row, first, last int64) (*Body, error) {
	b, err := closed(row, first, last, nil)
	if err != nil {
		return nil, err
	}
	return join(first, last, []*Body{b})
}

// Region returns the name of the region whose row this is. It is empty if no process of it has been counted.
func (b *Body) Region() string { return b.region }

// Groups returns a shelf of a slice for each group of regions that has rows in this one.
func (b *Body) Groups(slice int) (shelves []settle.Shelf) {
	for group := range uint32(1 << groupBits) {
		if b.groups&(1<<group) != 0 {
			shelves = append(shelves, settle.GroupShelf(group<<(32-groupBits), slice))
		}
	}
	return shelves
}

// Uses reports whether any metric has been put into a slice, going by this row of slice 0.
func (b *Body) Uses(slice int) bool { return b.own.sent[slice]+b.live.sent[slice] > 0 }

// Window returns the figures of the epochs from first to last, which all the bodies span. A wanted slice that has less than slice 0
// says it should adds to what is owed, and makes the window partial if that may take an epoch under 90%.
func (s Slices) Window(first, last int64, wanted []int) *summary.Window {
	if s[0] == nil {
		return summary.Blank(first, last)
	}
	w, owed, behind := s[0].window, int64(0), int64(0)
	for _, i := range wanted {
		slice := s[i]
		if slice == nil {
			slice = &Body{window: summary.Blank(first, last)}
		}
		w = w.WithSlice(i, slice.window)
		own, live := max(s[0].own.sent[i]-slice.own.held[i], 0), max(s[0].live.sent[i]-slice.live.held[i], 0)
		least := min(s[0].own.owed+own, s[0].live.owed+live, s[0].window.Owed+own+live)
		owed, behind = max(owed, least), max(behind, min(least-s[0].window.Owed, own+live))
	}
	if w.Owed = max(w.Owed, owed); behind > 0 && !summary.NearlyAll(w.Counted-int(min(behind, summary.MaxNodes)), w.Expected) {
		w.Partial = max(w.Partial, 1)
	}
	return w
}
