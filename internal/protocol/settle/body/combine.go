package body

import "peerstat/internal/protocol/settle"

// Combine implements settle.Figures.
func (f Figures) Combine(rows []settle.Row) ([]byte, error) {
	defer f.Turns.Take(bytesOf(rows))()
	return encodeSum(rows, allOf(rows), func(wanted selection) (*Body, error) { return f.addBookings(rows, wanted) })
}
