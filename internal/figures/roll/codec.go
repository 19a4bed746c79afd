package roll

import (
	"encoding/binary"
	"errors"
	"slices"

	"peerstat/internal/base/wire"
)

// ErrBase is for a roll that was written as changes to a base that the reader lacks.
var ErrBase = errors.New("a roll is written against another base")

// changesCost is about what the form with changes takes besides them, in keys.
const changesCost = 3

// Append appends the roll: whole, or if that is shorter as its changes to a stretch of a base, which may be nil.
//
//	whole:    2n    n gaps between keys
//	changes:  2n+1  first key of the stretch of n   places removed   keys added, whole   name of the result
func (r Roll) Append(b []byte, base Roll) []byte {
	if len(r) <= changesCost || len(base) == 0 {
		return r.appendWhole(b)
	}
	base = base.from(r[0])
	end, found := slices.BinarySearch(base, r[len(r)-1])
	if found {
		end++
	}
	base = base[:end]
	added, removed := r.Minus(base), base.Minus(r)
	if changesCost+len(added)+len(removed)/4 >= len(r) {
		return r.appendWhole(b)
	}
	b = binary.BigEndian.AppendUint64(wire.AppendInt(b, 2*len(base)+1), uint64(base[0]))
	b = wire.AppendInt(b, len(removed))
	for _, k := range removed {
		rest := base.from(k)
		b, base = wire.AppendInt(b, len(base)-len(rest)), rest[1:]
	}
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
	base = base[:min(form/2, len(base))]
	kept := base
	if removed := in.Int(in.Len()); removed > 0 {
		kept = make(Roll, 0, len(base))
		for range removed {
			skip := min(in.Int(mostKeys), len(base))
			kept, base = append(kept, base[:skip]...), base[min(skip+1, len(base)):]
		}
		kept = append(kept, base...)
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
