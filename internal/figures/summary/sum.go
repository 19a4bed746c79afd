package summary

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"

	"peerstat/internal/base/wire"
)

// Every float64 is a multiple of 2^minExp, and no sum of them reaches 2^maxExp.
const (
	minExp = -1074
	maxExp = 1024 + 64
)

// exact is a sum without rounding: mantissa × 2^exp. It is immutable once shared.
type exact struct {
	mantissa big.Int
	exp      int
}

// split returns the whole number m and the exponent e with v = m × 2^e.
func split(v float64) (m int64, e int) {
	fraction, e := math.Frexp(v)
	shift := min(53, e-minExp)
	return int64(fraction * float64(int64(1)<<shift)), e - shift
}

func (x *exact) set(v float64) *exact {
	m, e := split(v)
	x.mantissa.SetInt64(m)
	x.exp = e
	return x
}

// adder accumulates an exact sum. The zero value holds 0.
type adder struct {
	sum     exact
	shifted big.Int
}

func (a *adder) add(x *exact) {
	sum := &a.sum.mantissa
	switch {
	case x.mantissa.Sign() == 0:
		return
	case sum.Sign() == 0:
		a.sum.exp = x.exp
	case x.exp < a.sum.exp:
		sum.Lsh(sum, uint(a.sum.exp-x.exp))
		a.sum.exp = x.exp
	}
	sum.Add(sum, a.shifted.Lsh(&x.mantissa, uint(x.exp-a.sum.exp)))
}

// addSorted adds observations whose weights total at most MaxObservations. Sorted
// ones come in runs of one sign and exponent, and each run adds up in 128 bits.
func (a *adder) addSorted(obs []Observation) {
	var term exact
	for len(obs) > 0 {
		first, exp := split(obs[0].Value)
		var run uint128
		for ; len(obs) > 0; obs = obs[1:] {
			m, e := split(obs[0].Value)
			if e != exp || (m < 0) != (first < 0) {
				break
			}
			hi, lo := bits.Mul64(uint64(max(m, -m)), obs[0].Weight)
			run = run.plus(uint128{hi, lo})
		}
		term.exp = exp
		run.into(&term.mantissa)
		if first < 0 {
			term.mantissa.Neg(&term.mantissa)
		}
		a.add(&term)
	}
}

// result returns a copy of the sum so far.
func (a *adder) result() *exact {
	x := &exact{exp: a.sum.exp}
	x.mantissa.Set(&a.sum.mantissa)
	return x
}

func (x *exact) float() *big.Float {
	f := new(big.Float).SetInt(&x.mantissa)
	return f.SetMantExp(f, x.exp)
}

// append writes the one form that the number has: an odd mantissa, or 0 × 2^0.
func (x *exact) append(b []byte) []byte {
	if x.mantissa.Sign() == 0 {
		return append(b, 0, 0)
	}
	zeros := x.mantissa.TrailingZeroBits()
	odd := new(big.Int).Rsh(&x.mantissa, zeros)
	length := (odd.BitLen() + 7) / 8
	b = binary.AppendVarint(b, int64(x.exp+int(zeros)))
	b = binary.AppendVarint(b, int64(odd.Sign()*length))
	b = append(b, make([]byte, length)...)
	odd.FillBytes(b[len(b)-length:])
	return b
}

func readExact(r *wire.Reader) *exact {
	exp, length := r.Varint(), r.Varint()
	x := &exact{exp: int(exp)}
	x.mantissa.SetBytes(r.Take(int(max(length, -length))))
	if exp < minExp || exp > int64(maxExp-x.mantissa.BitLen()) {
		r.Fail("sum out of range")
	}
	if length < 0 {
		x.mantissa.Neg(&x.mantissa)
	}
	return x
}

// uint128 holds the total of any number of counters that a Summary can cover.
type uint128 struct{ hi, lo uint64 }

func (a uint128) plus(b uint128) uint128 {
	lo, carry := bits.Add64(a.lo, b.lo, 0)
	return uint128{a.hi + b.hi + carry, lo}
}

// minus needs b to be at most a.
func (a uint128) minus(b uint128) uint128 {
	lo, borrow := bits.Sub64(a.lo, b.lo, 0)
	return uint128{a.hi - b.hi - borrow, lo}
}

func (a uint128) compare(b uint128) int {
	if a.hi != b.hi {
		return cmp.Compare(a.hi, b.hi)
	}
	return cmp.Compare(a.lo, b.lo)
}

func (a uint128) least(b uint128) uint128 {
	if a.compare(b) <= 0 {
		return a
	}
	return b
}

func (a uint128) isZero() bool { return a == uint128{} }

// append writes an unsigned varint.
func (a uint128) append(b []byte) []byte {
	for a.hi != 0 {
		b = append(b, byte(a.lo)|0x80)
		a = uint128{a.hi >> 7, a.hi<<57 | a.lo>>7}
	}
	return binary.AppendUvarint(b, a.lo)
}

// weightBits is the length of the largest weight that is read, so that sums of them fit.
const weightBits = 16 * 7

func readUint128(r *wire.Reader) (a uint128) {
	for shift := uint(0); shift < weightBits; shift += 7 {
		b := r.Byte()
		digit := uint64(b & 0x7f)
		a.lo |= digit << shift
		if shift < 64 {
			a.hi |= digit >> (64 - shift)
		} else {
			a.hi |= digit << (shift - 64)
		}
		if b < 0x80 {
			return a
		}
	}
	r.Fail("number over its limit")
	return uint128{}
}

func (a uint128) into(z *big.Int) *big.Int {
	var b [16]byte
	binary.BigEndian.PutUint64(b[:], a.hi)
	binary.BigEndian.PutUint64(b[8:], a.lo)
	return z.SetBytes(b[:])
}
