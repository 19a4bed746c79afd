package body

import (
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
)

// A period has less than the total that it is made from. So a stripe's live row holds its slice of the total itself, and an old
// epoch can be read from it exactly. It opens with stripeMark, which no other body does, and a body that has only the counts.
const stripeMark = 0

// SplitStripe returns the bodies of the live rows of a stripe's total.
func SplitStripe(total *summary.Summary, expects summary.Expectation) [settle.Slices][]byte {
	counts := Live(total, expects)
	counts.period = summary.Answered(&summary.Summary{Head: total.Head}, expects)
	bodies, _ := counts.Split() // It has a period.
	for i, part := range total.Split(settle.Slices) {
		if bodies[i] != nil {
			bodies[i] = part.Append(wire.AppendBytes([]byte{stripeMark}, bodies[i]))
		}
	}
	return bodies
}

func isStripe(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == stripeMark }

// ReadStripe returns the slice of a stripe's total that a live row holds, and the row's counts.
func ReadStripe(encoded []byte) (part *summary.Summary, counts *Body, err error) {
	r := wire.NewReader(fullest(encoded))
	mark, inner := r.Byte(), r.Bytes(len(encoded))
	if mark != stripeMark || isStripe(inner) {
		return nil, nil, wire.ErrMalformed
	}
	if counts, err = Decode(inner); err != nil {
		return nil, nil, err
	}
	if part, err = summary.Decode(r.Rest()); err != nil {
		return nil, nil, err
	}
	if first, last := counts.Span(); counts.period == nil || first != last || first != part.Epoch || part.Epochs > 0 || part.Prefix != ident.Fleet {
		return nil, nil, wire.ErrMalformed
	}
	return part, counts, nil
}

// HasSlice reports whether a live total has any metric in a slice, given its row of slice 0.
func (b *Body) HasSlice(slice int) bool { return b.live.sent[slice] > 0 }

func decodeStripe(encoded []byte, names []string) (*Body, error) {
	part, b, err := ReadStripe(encoded)
	if err == nil {
		b.period = b.period.Filled(part.Select(summary.Named(names)))
	}
	return b, err
}
