package sketch

import (
	"errors"
	"math/bits"
	"slices"

	"peerstat/internal/base/wire"
)

// MaxEntries is the most thresholds that Decode accepts.
const MaxEntries = 1 << 16

var errEncoding = errors.New("a sketch's encoding is cut short or out of range")

// adaptive picks the Golomb order of a field from its recent values.
type adaptive uint64

func (a adaptive) order() uint { return uint(bits.Len64(uint64(a) >> 3)) }

// saw caps v, so that the order stays small enough for any count to be written.
func (a *adaptive) saw(v uint64) { *a += adaptive(min(v, 1<<58)) - (*a+3)/4 }

func zigzag(v int64) uint64   { return uint64(v<<1 ^ v>>63) }
func unzigzag(v uint64) int64 { return int64(v>>1) ^ -int64(v&1) }

// grid is the unit of a sketch's rank bounds: each is a multiple of 2^bits, or n.
type grid struct {
	n    uint64
	bits uint
}

func gridOf(entries []entry) grid {
	n := count(entries)
	all := uint64(1) << (bits.Len64(n) - 1)
	for _, e := range entries {
		if e.u != n {
			all |= e.u
		}
		if e.l != n {
			all |= e.l
		}
	}
	return grid{n, uint(bits.TrailingZeros64(all))}
}

func (g grid) units(rank uint64) uint64 { return (rank + 1<<g.bits - 1) >> g.bits }
func (g grid) rank(units uint64) uint64 { return min(units<<g.bits, g.n) }

// cursor is the previous entry as the encoding sees it, with ranks in grid units.
type cursor struct {
	key, l  uint64
	doubt   int64 // u − l
	dropped int   // low bits of the key that were not written
}

// delta is an entry as changes from the previous one.
type delta struct {
	dropped uint64 // zigzag
	step    uint64 // of the key without its dropped bits; at least 1
	rise    uint64 // of l
	doubt   uint64 // zigzag
}

func (c *cursor) advance(e entry, g grid) delta {
	next := cursor{key: e.key, l: g.units(e.l)}
	next.doubt = int64(g.units(e.u) - next.l)
	next.dropped = min(bits.TrailingZeros64(e.key), bits.Len64(e.key-c.key)-1)
	d := delta{
		dropped: zigzag(int64(next.dropped - c.dropped)),
		step:    e.key>>next.dropped - c.key>>next.dropped,
		rise:    next.l - c.l,
		doubt:   zigzag(next.doubt - c.doubt),
	}
	*c = next
	return d
}

// Size returns the number of bytes that Append adds.
func (s Sketch) Size() int { return encodedSize(s.entries) }

func encodedSize(entries []entry) int {
	size := wire.GolombBits(uint64(len(entries)), 0)
	if len(entries) == 0 {
		return 1
	}
	g := gridOf(entries)
	size += wire.GolombBits(g.n, 0) + wire.GolombBits(uint64(g.bits), 0)
	var c cursor
	var span, rise, doubt adaptive
	for _, e := range entries {
		d := c.advance(e, g)
		width := bits.Len64(d.step) - 1
		size += wire.GolombBits(d.dropped, 0) + wire.GolombBits(uint64(width), span.order()) + width +
			wire.GolombBits(d.rise, rise.order()) + wire.GolombBits(d.doubt, doubt.order())
		span.saw(uint64(width))
		rise.saw(d.rise)
		doubt.saw(d.doubt)
	}
	return (size + 7) / 8
}

// Append appends the sketch as a bit stream that marks its own end.
func (s Sketch) Append(b []byte) []byte {
	w := wire.BitWriter{Out: b}
	w.Golomb(uint64(len(s.entries)), 0)
	if len(s.entries) == 0 {
		return w.Finish()
	}
	g := gridOf(s.entries)
	w.Golomb(g.n, 0)
	w.Golomb(uint64(g.bits), 0)
	var c cursor
	var span, rise, doubt adaptive
	for _, e := range s.entries {
		d := c.advance(e, g)
		width := uint(bits.Len64(d.step) - 1)
		w.Golomb(d.dropped, 0)
		w.Golomb(uint64(width), span.order())
		w.Put(d.step-1<<width, width)
		w.Golomb(d.rise, rise.order())
		w.Golomb(d.doubt, doubt.order())
		span.saw(uint64(width))
		rise.saw(d.rise)
		doubt.saw(d.doubt)
	}
	return w.Finish()
}

// Decode reads what Append wrote at the front of b and returns the bytes after it.
// The sketch does not alias b.
func Decode(b []byte) (s Sketch, rest []byte, err error) { return decodeInto(nil, b) }

// Skim checks what Decode would read, and returns only its Len and Count.
func Skim(b []byte) (length int, count uint64, rest []byte, err error) {
	work := borrow(0)
	defer scratch.Put(work)
	s, rest, err := decodeInto(*work, b)
	if s.entries != nil {
		*work = s.entries
	}
	return s.Len(), s.Count(), rest, err
}

func decodeInto(entries []entry, b []byte) (s Sketch, rest []byte, err error) {
	r := wire.BitReader{In: b}
	length := r.Golomb(0)
	if len(b) == 0 || length > uint64(min(MaxEntries, 2*len(b))) || r.Pos > 64 {
		return Sketch{}, nil, errEncoding
	}
	if r.Pos == 1 {
		return Sketch{}, b[1:], nil
	}
	n, unit := r.Golomb(0), r.Golomb(0)
	if n > MaxCount || unit > 62 {
		return Sketch{}, nil, errEncoding
	}
	g := grid{n, uint(unit)}
	entries = slices.Grow(entries, int(length))[:length]
	var c cursor
	var span, rise, doubt adaptive
	for i := range entries {
		c.dropped += int(unzigzag(r.Golomb(0)))
		width := r.Golomb(span.order())
		span.saw(width)
		if uint64(c.dropped)|width > 63 {
			return Sketch{}, nil, errEncoding
		}
		c.key = (c.key>>uint(c.dropped) + 1<<width + r.Take(uint(width))) << uint(c.dropped)
		v := r.Golomb(rise.order())
		rise.saw(v)
		c.l += v
		v = r.Golomb(doubt.order())
		doubt.saw(v)
		c.doubt += unzigzag(v)
		// Sums that wrap around give entries that check refuses, or valid ones.
		entries[i] = entry{c.key, g.rank(c.l + uint64(c.doubt)), g.rank(c.l)}
	}
	end := int((r.Pos + 7) / 8)
	if end > len(b) || count(entries) != n {
		return Sketch{}, nil, errEncoding
	}
	if err := check(entries); err != nil {
		return Sketch{}, nil, err
	}
	return Sketch{entries}, b[end:], nil
}
