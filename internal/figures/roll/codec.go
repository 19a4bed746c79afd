package roll

import (
	"encoding/binary"
	"errors"

	"peerstat/internal/base/wire"
)

// ErrBase is for a roll that was written as changes to a base that the reader lacks.
var ErrBase = errors.New("a roll is written against another base")

// changesCost is about what the form with changes takes besides them, in keys.
const changesCost = 3

// Append appends the roll: whole, or if that is shorter as its changes to a stretch of a base, which may be nil.
//
//	whole:    2n    n gaps between keys
//	changes:  2n+1  first key kept   lengths of n runs kept, and of those dropped between   keys added, whole   name of the result
func (r Roll) Append(b []byte, base Roll) []byte {
	if len(r) <= changesCost || len(base) == 0 {
		return r.appendWhole(b)
	}
	added, kept := r.Minus(base), r.Both(base)
	if changesCost+len(added) >= len(r) {
		return r.appendWhole(b)
	}
	var runs []byte
	count, first := 0, kept[0]
	for base = base.from(first); len(kept) > 0; count++ {
		run := 0
		for run < len(kept) && kept[run] == base[run] {
			run++
		}
		base, kept, runs = base[run:], kept[run:], wire.AppendInt(runs, run)
		if len(kept) > 0 {
			rest := base.from(kept[0])
			base, runs = rest, wire.AppendInt(runs, len(base)-len(rest))
		}
	}
	b = append(binary.BigEndian.AppendUint64(wire.AppendInt(b, 2*count+1), uint64(first)), runs...)
	return r.Name().Append(added.appendWhole(b))
}

func (r Roll) appendWhole(b []byte) []byte {
	b = wire.AppendInt(b, 2*len(r))
	var last Key
	for _, k := range r {
		b, last = binary.AppendUvarint(b, uint64(k-last)), k
	}
	return b
}

// Read reads what Append wrote. After ErrBase the reader is past the roll, and may go on.
func Read(in *wire.Reader, base Roll) (Roll, error) {
	const mostKeys = 1 << 23
	form := in.Int(2 * mostKeys)
	if form%2 == 0 {
		return readWhole(in, form/2), in.Err()
	}
	base = base.from(Key(in.Uint64()))
	var kept Roll
	for i := range min(form/2, in.Len()) {
		if i > 0 {
			base = base[min(in.Int(mostKeys), len(base)):]
		}
		run := min(in.Int(mostKeys), len(base))
		kept, base = append(kept, base[:run]...), base[run:]
	}
	r := kept.Plus(readWhole(in, in.Int(2*mostKeys)/2))
	if name := ReadName(in); in.Err() == nil && name != r.Name() {
		return nil, ErrBase
	}
	return r, in.Err()
}

func readWhole(in *wire.Reader, n int) Roll {
	if n > in.Len() {
		in.Fail("a roll is longer than its message")
		return nil
	}
	r := make(Roll, n)
	var last Key
	for i := range r {
		r[i] = last + Key(in.Uvarint())
		if i > 0 && r[i] <= last {
			in.Fail("a roll is out of order")
			return nil
		}
		last = r[i]
	}
	return r
}

// Append appends the name's NameSize bytes.
func (n Name) Append(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(b, uint16(n>>32)), uint32(n))
}

// ReadName reads what Append wrote.
func ReadName(in *wire.Reader) Name { return Name(in.Fixed(NameSize)) }
