package histogram

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strconv"
)

var errEncoding = errors.New("a histogram's encoding is cut short or out of range")

// The low bits of the number that starts a boundary.
const (
	isDecimal = 1 << iota // else a power, see power
	inDoubt               // most − least follows
	flagBits  = iota
)

// Size returns the number of bytes that Append adds.
func (h Histogram) Size() int { return len(h.Append(nil)) }

// Append appends the histogram in a form that marks its own end. Decode takes it
// back only if it has been pruned.
func (h Histogram) Append(b []byte) []byte {
	b = binary.AppendUvarint(b, h.count)
	b = binary.AppendUvarint(b, uint64(h.Len()))
	var least uint64
	var step, stride int64
	for _, at := range h.boundaries {
		var flags int64
		if !at.exact() {
			flags = inDoubt
		}
		next, ok := step+stride, true
		if at.le < 0x1p-1022 || power(next) != at.le { // Most are evenly spaced, and need no logarithm.
			next, ok = stepOf(at.le)
		}
		if ok {
			b = binary.AppendVarint(b, (next-step-stride)<<flagBits|flags)
			step, stride = next, next-step
		} else {
			digits, exponent := decimal(at.le)
			b = binary.AppendVarint(b, exponent<<flagBits|flags|isDecimal)
			b = binary.AppendVarint(b, digits)
		}
		b = binary.AppendUvarint(b, at.least-least)
		if !at.exact() {
			b = binary.AppendUvarint(b, at.most-at.least)
		}
		least = at.least
	}
	return b
}

// decimal returns the fewest digits for which v is the float nearest digits·10^exponent.
func decimal(v float64) (digits, exponent int64) {
	var buf [32]byte
	mantissa, power, _ := bytes.Cut(strconv.AppendFloat(buf[:0], v, 'e', -1, 64), []byte("e"))
	whole, fraction, _ := bytes.Cut(mantissa, []byte("."))
	digits, _ = strconv.ParseInt(string(whole)+string(fraction), 10, 64)
	exponent, _ = strconv.ParseInt(string(power), 10, 64)
	return digits, exponent - int64(len(fraction))
}

// reader reads varints, and remembers whether any was cut short.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) uint() uint64 {
	v, n := binary.Uvarint(r.rest)
	r.rest, r.failed = r.rest[max(n, 0):], r.failed || n <= 0
	return v
}

func (r *reader) int() int64 {
	v := r.uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Decode reads what Append wrote at the front of b and returns the bytes after it.
// The histogram does not alias b.
func Decode(b []byte) (h Histogram, rest []byte, err error) { return decode(b, MaxBoundaries) }

// DecodeUnpruned is Decode for a histogram of any length, which this node has written.
func DecodeUnpruned(b []byte) (h Histogram, rest []byte, err error) { return decode(b, len(b)) }

func decode(b []byte, boundaries int) (h Histogram, rest []byte, err error) {
	r := reader{rest: b}
	count, length := r.uint(), r.uint()
	if r.failed || count > MaxCount || length > uint64(min(boundaries, len(b))) {
		return Histogram{}, nil, errEncoding
	}
	list := make([]boundary, length)
	var prev boundary
	var step, stride int64
	for i := range list {
		var at boundary
		head := r.int()
		if head&isDecimal != 0 {
			// A number out of range is infinite, and refused below.
			at.le, _ = strconv.ParseFloat(strconv.FormatInt(r.int(), 10)+"e"+strconv.FormatInt(head>>flagBits, 10), 64)
			at.le += 0
		} else {
			stride += head >> flagBits
			step += stride
			at.le = power(step)
		}
		at.least = prev.least + r.uint()
		at.most = at.least
		if head&inDoubt != 0 {
			at.most += r.uint()
		}
		boundRises := finite(at.le) && (i == 0 || at.le > prev.le)
		countsFit := at.least >= prev.least && at.most >= max(prev.most, at.least) && at.most <= count
		if r.failed || !boundRises || !countsFit {
			return Histogram{}, nil, errEncoding
		}
		list[i], prev = at, at
	}
	return newHistogram(count, list), r.rest, nil
}
