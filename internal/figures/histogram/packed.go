package histogram

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

// Packed is a histogram in under half the memory, for inputs that keep thousands. It is quicker to make than the encoding,
// and never leaves the process. It is immutable, and the zero value holds no readings.
type Packed struct {
	count  uint64
	length int
	// data has for each boundary: le in eight bytes, by how much least has risen, and most − least.
	data []byte
}

// Pack returns h packed.
func (h Histogram) Pack() Packed {
	if h.Len() == 0 {
		return Packed{count: h.count}
	}
	data, least := make([]byte, 0, 12*usualBoundaries), uint64(0)
	for _, b := range h.boundaries {
		data = binary.LittleEndian.AppendUint64(data, math.Float64bits(b.le))
		data, least = binary.AppendUvarint(binary.AppendUvarint(data, b.least-least), b.most-b.least), b.least
	}
	return Packed{h.count, h.Len(), bytes.Clone(data)}
}

// Unpack returns the very histogram that was packed.
func (p Packed) Unpack() Histogram { return p.unpackIn(nil) }

func (p Packed) unpackIn(room []boundary) Histogram {
	list, least := slices.Grow(room, p.length), uint64(0)
	for data := p.data; len(data) > 0; {
		le := math.Float64frombits(binary.LittleEndian.Uint64(data))
		risen, n := binary.Uvarint(data[8:])
		doubt, m := binary.Uvarint(data[8+n:])
		least, data = least+risen, data[8+n+m:]
		list = append(list, boundary{le, least, least + doubt})
	}
	return Histogram{p.count, list}
}

// Count returns the exact number of readings.
func (p Packed) Count() uint64 { return p.count }

// Len returns the number of boundaries.
func (p Packed) Len() int { return p.length }

// Since is Histogram.Since.
func (p Packed) Since(earlier Packed) (gained Packed, ok bool) {
	if p.length+earlier.length == 0 { // as for every counter
		h, ok := Histogram{count: p.count}.Since(Histogram{count: earlier.count})
		return h.Pack(), ok
	}
	var now, then [usualBoundaries]boundary
	h, ok := p.unpackIn(now[:0]).Since(earlier.unpackIn(then[:0]))
	return h.Pack(), ok
}
