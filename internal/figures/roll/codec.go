package roll

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"peerstat/internal/base/wire"
)

// A roll is written as pieces of rolls that the reader has, and then its other keys. A key takes about
// seven bytes, and a place in a piece at most about one bit. internal/protocol/messages.md has the layout.

// ErrBase is for a roll that was written against one that the reader lacks.
var ErrBase = errors.New("a roll is written against another base")

// Named is a roll with its name.
type Named struct {
	Name Name
	Keys Roll
}

// Bases are the rolls that a reader is taken to have.
type Bases struct {
	// Parts are those of this epoch's parts.
	Parts []Named
	// Last are stretches of the Nodes of the last epoch's roll.
	Last []Roll
}

// source says what a piece is taken from.
type source uint64

const (
	fromPart source = iota
	fromLast
	// fromLastIdle gives the keys that its nodes have when they sit out.
	fromLastIdle
)

const (
	// A piece refers to a part by the first refBits of its name, and to a stretch by those of its first key.
	sourceBits, refBits = 2, 30
	// A piece of fewer than leastPiece keys saves nothing, nor do pieces of fewer than leastSaved in all.
	leastPiece, leastSaved = 2, 3
	orderBits              = 6
	mostKeys               = 1 << 23
)

func (n Name) ref() uint64 { return uint64(n) >> (8*NameSize - refBits) }

// Append appends the roll.
func (r Roll) Append(b []byte, bases Bases) []byte {
	var w wire.BitWriter
	pieces, left := 0, r
	for _, part := range bases.Parts {
		if kept := left.Both(part.Keys); len(kept) >= leastPiece {
			putPiece(&w, fromPart, part.Name.ref(), kept, part.Keys)
			pieces, left = pieces+1, left.Minus(kept)
		}
	}
	for _, from := range []source{fromLast, fromLastIdle} {
		var taken Roll
		nodes := left.having(Key(from - fromLast))
		for _, stretch := range bases.Last {
			if kept := nodes.Both(stretch); len(kept) >= leastPiece {
				ref := uint64(kept[0]) >> (64 - refBits)
				putPiece(&w, from, ref, kept, stretch.from(Key(ref<<(64-refBits))))
				pieces, taken = pieces+1, appendAs(taken, kept, from)
			}
		}
		left = left.Minus(taken)
	}
	if len(r)-len(left) < leastSaved {
		return r.appendKeys(wire.AppendInt(b, 2*len(r)))
	}
	b = wire.AppendBytes(wire.AppendInt(b, 2*pieces+1), w.Finish())
	return r.Name().Append(left.appendKeys(wire.AppendInt(b, len(left))))
}

// appendAs appends the keys that a piece makes of some of its base's.
func appendAs(r, keys Roll, from source) Roll {
	r = append(r, keys...)
	if from == fromLastIdle {
		for i := len(r) - len(keys); i < len(r); i++ {
			r[i] |= idleBit
		}
	}
	return r
}

// putPiece writes some keys of a base as runs, each of which passes over some keys and then keeps some.
func putPiece(w *wire.BitWriter, from source, ref uint64, kept, base Roll) {
	var gaps, runs []uint64
	for len(kept) > 0 {
		rest := base.from(kept[0])
		run := lockstep(kept, rest)
		gaps, runs = append(gaps, uint64(len(base)-len(rest))), append(runs, uint64(run-1))
		base, kept = rest[min(run+1, len(rest)):], kept[run:] // the key after a run is never kept
	}
	w.Put(uint64(from)<<refBits|ref, sourceBits+refBits)
	w.Golomb(uint64(len(runs)), 0)
	putNumbers(w, gaps)
	putNumbers(w, runs)
}

// putNumbers writes numbers below 2^63 in a code that suits their usual length.
func putNumbers(w *wire.BitWriter, numbers []uint64) {
	lengths := 0
	for _, n := range numbers {
		lengths += bits.Len64(n)
	}
	order := uint(max(2*lengths/len(numbers)-1, 0) / 2)
	w.Put(uint64(order), orderBits)
	for _, n := range numbers {
		w.Golomb(n, order)
	}
}

func takeNumbers(in *wire.BitReader, count int) []uint64 {
	numbers, order := make([]uint64, count), uint(in.Take(orderBits))
	for i := range numbers {
		numbers[i] = in.Golomb(order)
	}
	return numbers
}

// appendKeys appends the first key, the gaps between the nodes, and the others' idle bits.
func (r Roll) appendKeys(b []byte) []byte {
	if len(r) > 0 {
		b = binary.BigEndian.AppendUint64(b, uint64(r[0]))
	}
	if len(r) <= 1 {
		return b
	}
	gaps := make([]uint64, len(r)-1)
	for i := range gaps {
		gaps[i] = uint64(r[i+1]>>1 - r[i]>>1)
	}
	var w wire.BitWriter
	putNumbers(&w, gaps)
	for _, k := range r[1:] {
		w.Put(uint64(k&idleBit), 1)
	}
	return wire.AppendBytes(b, w.Finish())
}

// Read reads what Append wrote, given the reader's parts and the Nodes of its last roll. After ErrBase it is past the roll, and may go on.
func Read(in *wire.Reader, parts []Named, last Roll) (Roll, error) {
	form := in.Int(2 * mostKeys)
	if form%2 == 0 {
		return readKeys(in, form/2), in.Err()
	}
	kept, found := readPieces(in.Bytes(in.Len()), form/2, parts, last)
	r := kept.Plus(readKeys(in, in.Int(mostKeys)))
	if name := ReadName(in); in.Err() == nil && (!found || name != r.Name()) {
		return nil, ErrBase
	}
	return r, in.Err()
}

// readPieces returns the keys of so many pieces, and whether the bases have them.
func readPieces(b []byte, pieces int, parts []Named, last Roll) (kept Roll, found bool) {
	in, most := wire.BitReader{In: b}, 2*len(last)
	for _, part := range parts {
		most += len(part.Keys)
	}
	for range pieces {
		from, ref, count := source(in.Take(sourceBits)), in.Take(refBits), in.Golomb(0)
		var base Roll
		if from != fromPart {
			base = last.from(Key(ref << (64 - refBits)))
		} else if at := slices.IndexFunc(parts, func(p Named) bool { return p.Name.ref() == ref }); at >= 0 {
			base = parts[at].Keys
		}
		if count == 0 || count > uint64(len(base)) || len(kept) > most {
			return nil, false
		}
		gaps := takeNumbers(&in, int(count))
		for i, run := range takeNumbers(&in, int(count)) {
			if left := uint64(len(base)); gaps[i] >= left || run >= left-gaps[i] {
				return nil, false
			}
			base = base[gaps[i]:]
			kept, base = appendAs(kept, base[:run+1], from), base[min(int(run)+2, len(base)):]
		}
	}
	slices.Sort(kept)
	return slices.Compact(kept), true
}

func readKeys(in *wire.Reader, n int) Roll {
	if n == 0 {
		return nil
	}
	r := Roll{Key(in.Uint64())}
	if n == 1 {
		return r
	}
	rest := wire.BitReader{In: in.Bytes(in.Len())}
	if n > 4*len(rest.In) {
		in.Fail("a roll is longer than its message")
		return nil
	}
	r = slices.Grow(r, n-1)
	for i, gap := range takeNumbers(&rest, n-1) {
		if r = append(r, (r[i]>>1+Key(gap))<<1|Key(rest.Take(1))); r[i+1] <= r[i] {
			in.Fail("a roll is out of order")
			return nil
		}
	}
	if rest.Pos > 8*uint(len(rest.In)) {
		in.Fail("a roll is cut short")
		return nil
	}
	return r
}

// Append appends the name's NameSize bytes.
func (n Name) Append(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(b, uint16(n>>32)), uint32(n))
}

// ReadName reads what Append wrote.
func ReadName(in *wire.Reader) Name { return Name(in.Fixed(NameSize)) }
