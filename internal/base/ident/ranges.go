package ident

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"peerstat/internal/base/wire"
)

const (
	// MaxRanges bounds the ranges of a Ranges that is stored or sent.
	MaxRanges = 16
	// RangeDepth is by how many leading bits of their hash a Ranges tells nodes apart. So each is one step wide.
	RangeDepth = 40
	step       = 1 << (LeafDepth - RangeDepth)
)

// Ranges is a set of ids, as the ascending ids at which it begins and ends in turn. If their number is odd, the last range
// runs through the highest id. The zero value is empty. It is immutable.
type Ranges []ID

// Between returns the ids from one up to but not including another. A zero to stands for the end of all ids.
func Between(from, to ID) Ranges {
	if to == (ID{}) {
		return Ranges{from}
	}
	return Ranges{from}.Minus(Ranges{to})
}

// Range returns the set that has this node alone.
func (id ID) Range() Ranges { return id.block(step) }

// Range returns the ids that have the prefix, which is not Fleet.
func (p Prefix) Range() Ranges { return p.First().block(1 << (64 - p.Depth())) }

// block returns the aligned range around an id. Its width is a power of two, or zero for the whole region.
func (id ID) block(width uint64) Ranges {
	id.Node &^= width - 1
	end := ID{Region: id.Region, Node: id.Node + width}
	if end.Node == 0 {
		end.Region++
	}
	return Between(id, end)
}

// IsAll reports whether the set has every id.
func (s Ranges) IsAll() bool { return len(s) == 1 && s[0] == ID{} }

// Has reports whether an id is in the set.
func (s Ranges) Has(id ID) bool {
	at, found := slices.BinarySearchFunc(s, id, ID.Compare)
	return found == (at%2 == 0)
}

// Gaps yields the first and the last id of each range that the set lacks.
func (s Ranges) Gaps() iter.Seq2[ID, ID] {
	return func(yield func(first, last ID) bool) {
		for gap := range slices.Chunk(Ranges{{}}.Minus(s), 2) {
			last := append(gap, ID{})[1]
			if last.Node--; last.Node == ^uint64(0) {
				last.Region--
			}
			if !yield(gap[0], last) {
				return
			}
		}
	}
}

// Union returns the ids that are in either set.
func (s Ranges) Union(other Ranges) Ranges {
	return s.combine(other, func(a, b bool) bool { return a || b })
}

// Intersect returns the ids that are in both sets.
func (s Ranges) Intersect(other Ranges) Ranges {
	return s.combine(other, func(a, b bool) bool { return a && b })
}

// Minus returns the ids that are not in the other set.
func (s Ranges) Minus(other Ranges) Ranges {
	return s.combine(other, func(a, b bool) bool { return a && !b })
}

func (s Ranges) combine(other Ranges, has func(inS, inOther bool) bool) (result Ranges) {
	for i, j := 0, 0; i < len(s) || j < len(other); {
		var at ID
		if j == len(other) || i < len(s) && s[i].Compare(other[j]) <= 0 {
			at, i = s[i], i+1
		} else {
			at = other[j]
		}
		if j < len(other) && other[j] == at {
			j++
		}
		if has(i%2 == 1, j%2 == 1) != (len(result)%2 == 1) {
			result = append(result, at)
		}
	}
	return result
}

// Bounded returns the MaxRanges widest ranges of the set.
func (s Ranges) Bounded() Ranges {
	if len(s) <= 2*MaxRanges {
		return s
	}
	width := func(r Ranges) uint64 {
		coarse := func(id ID) uint64 { return uint64(id.Region)<<32 | id.Node>>32 }
		if len(r) == 1 {
			return ^coarse(r[0])
		}
		return coarse(r[1]) - coarse(r[0])
	}
	widest := slices.SortedStableFunc(slices.Chunk(s, 2), func(a, b Ranges) int { return cmp.Compare(width(b), width(a)) })
	return slices.SortedFunc(slices.Values(slices.Concat(widest[:MaxRanges]...)), ID.Compare)
}

// Append appends a bounded set: how many ids it has, and each without the bytes that it shares with the one before, or the zeros at its end.
func (s Ranges) Append(b []byte) []byte {
	b = wire.AppendInt(b, len(s))
	var last []byte
	for _, id := range s {
		encoded, shared := bytes.TrimRight(id.Append(nil), "\x00"), 0
		for shared < min(len(encoded), len(last)) && encoded[shared] == last[shared] {
			shared++
		}
		b, last = append(append(b, byte(shared<<4|(len(encoded)-shared))), encoded[shared:]...), encoded
	}
	return b
}

// ReadRanges reads what Append wrote.
func ReadRanges(r *wire.Reader) (s Ranges) {
	var encoded [32]byte
	for range r.Int(2 * MaxRanges) {
		lengths := r.Byte()
		clear(encoded[lengths>>4:])
		copy(encoded[lengths>>4:], r.Take(int(lengths&15)))
		id := ReadID(wire.NewReader(encoded[:]))
		if len(s) > 0 && id.Compare(s[len(s)-1]) <= 0 {
			r.Fail("ranges out of order")
			return nil
		}
		s = append(s, id)
	}
	return s
}
