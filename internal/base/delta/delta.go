// Package delta writes some bytes as their difference from others, the bases, which the reader has too.
//
// A patch is a series of steps. Each adds some literal bytes, and then copies a run from one of the bases:
//
//	uint length | u64 xxHash of the result | column of literal lengths | of run lengths | of jumps | of literals
//
// A column is its uint length, and then a Zstandard frame as bytes. A jump is the int distance from the end of
// the last run of the same base, times the number of bases, plus the base's place. The last step has no run.
//
// Zstandard's own dictionaries find few of the short matches in a base of megabytes: see journal/large-rows.md.
package delta

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"peerstat/internal/base/wire"
)

const (
	// The index has the keyBytes at every stride'th place of the bases, so it finds runs of about 20 bytes.
	keyBytes, stride = 12, 8
	// A jump of over nearJump takes more bytes, so its run must have farRun.
	nearJump, farRun = 4 << 10, 24
	// After barren bytes with no run, the search skips so many after each stride.
	barren, skip = 4 << 10, 7 * stride
	// An index's slot has a place in units of stride, under tagBits of the key's hash. So only the first maxIndexed bytes are in it.
	tagBits, maxIndexed = 8, (1<<(32-tagBits) - 1) * stride
)

// ErrMismatch says that a patch is damaged, or was made from other bases.
var ErrMismatch = errors.New("the patch does not fit its bases")

var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true), // The options are valid.
			zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(128<<10), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true)) // The options are valid.
		return d
	})
)

// index finds runs in the bases, which it numbers as if they followed one another.
type index struct {
	bases [][]byte
	slots []uint32
}

func hashAt(b []byte, at int) uint64 {
	key := b[at : at+keyBytes]
	hi, lo := bits.Mul64(binary.LittleEndian.Uint64(key)^0x9E3779B97F4A7C15, uint64(binary.LittleEndian.Uint32(key[8:]))^0xC2B2AE3D27D4EB4F)
	return (hi ^ lo) * 0x9E3779B97F4A7C15
}

func (x *index) slot(hash uint64) (slot *uint32, tag uint32) {
	at, _ := bits.Mul64(hash, uint64(len(x.slots)))
	return &x.slots[at], uint32(hash>>24) << (32 - tagBits)
}

// strides returns how many places of a base are in the index.
func strides(base []byte) int { return max(len(base)-keyBytes+stride, 0) / stride }

// newIndex keeps the first place of each key, from which a repeated pattern has its longest run.
func newIndex(bases [][]byte) *index {
	places := 0
	for _, base := range bases {
		places += strides(base)
	}
	x, place := &index{bases, make([]uint32, min(places, maxIndexed/stride)*3/2+1)}, 0
	for _, base := range bases {
		for i := 0; i < strides(base) && place < maxIndexed/stride; i++ {
			place++
			if slot, tag := x.slot(hashAt(base, i*stride)); *slot == 0 {
				*slot = tag | uint32(place)
			}
		}
	}
	return x
}

// find returns where in which base the key at some place may also be.
func (x *index) find(target []byte, at int) (base, from int, ok bool) {
	slot, tag := x.slot(hashAt(target, at))
	place := int(*slot^tag) - 1
	if *slot == 0 || place >= maxIndexed/stride {
		return 0, 0, false
	}
	for ; place >= strides(x.bases[base]); base++ {
		place -= strides(x.bases[base])
	}
	return base, place * stride, true
}

func commonPrefix(a, b []byte) (n int) {
	for ; n+8 <= min(len(a), len(b)); n += 8 {
		if differs := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differs != 0 {
			return n + bits.TrailingZeros64(differs)/8
		}
	}
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

func commonSuffix(a, b []byte) (n int) {
	for n < min(len(a), len(b)) && a[len(a)-1-n] == b[len(b)-1-n] {
		n++
	}
	return n
}

// Encode returns the patch that makes target of some bases, of which the first is the likeliest. With none it only compresses.
func Encode(target []byte, bases ...[]byte) []byte {
	var literalLengths, runLengths, jumps, literals []byte
	x, ends, done := newIndex(bases), make([]int, len(bases)), 0
	for at := 0; at+keyBytes <= len(target) && len(bases) > 0; at++ {
		base, from, ok := x.find(target, at)
		if !ok {
			if at-done > barren && at%(skip+stride) == stride-1 {
				at += skip
			}
			continue
		}
		ahead := commonPrefix(target[at:], bases[base][from:])
		if ahead < keyBytes {
			continue
		}
		back := commonSuffix(target[done:at], bases[base][:from])
		jump := from - back - ends[base]
		if back+ahead < farRun && (jump < 0 || jump > nearJump) {
			continue
		}
		literals = append(literals, target[done:at-back]...)
		literalLengths, runLengths = wire.AppendInt(literalLengths, at-back-done), wire.AppendInt(runLengths, back+ahead)
		jumps = binary.AppendVarint(jumps, int64(jump*len(bases)+base))
		ends[base], done, at = from+ahead, at+ahead, at+ahead-1
	}
	if literalLengths = wire.AppendInt(literalLengths, len(target)-done); done == 0 {
		literals = target
	} else {
		literals = append(literals, target[done:]...)
	}
	patch := binary.BigEndian.AppendUint64(wire.AppendInt(nil, len(target)), xxhash.Sum64(target))
	for _, column := range [...][]byte{literalLengths, runLengths, jumps, literals} {
		patch = wire.AppendBytes(wire.AppendInt(patch, len(column)), encoder().EncodeAll(column, make([]byte, 0, len(column)/2)))
	}
	return patch
}

// Apply returns what a patch was made of, given the same bases, or else ErrMismatch. The result has at most limit bytes.
func Apply(patch []byte, limit int, bases ...[]byte) ([]byte, error) {
	r := wire.NewReader(patch)
	length, hash := r.Int(limit), r.Uint64()
	var columns [4]*wire.Reader
	for i := range columns {
		size, frame := r.Int(length+1), r.Bytes(r.Len())
		column, err := decoder().DecodeAll(frame, make([]byte, 0, size))
		if err != nil || r.Err() != nil {
			return nil, ErrMismatch
		}
		columns[i] = wire.NewReader(column)
	}
	literalLengths, runLengths, jumps, literals := columns[0], columns[1], columns[2], columns[3]
	target, ends, n := []byte{}, make([]int64, len(bases)), int64(len(bases))
	if runLengths.Len() == 0 {
		target = literals.Rest()
	}
	for target = slices.Grow(target, max(length-len(target), 0)); ; {
		target = append(target, literals.Take(literalLengths.Int(min(length-len(target), literals.Len())))...)
		if runLengths.Len() == 0 || n == 0 {
			break
		}
		run, jump := int64(runLengths.Int(length-len(target))), jumps.Varint()
		base := (jump%n + n) % n
		from := ends[base] + (jump-base)/n
		if from < 0 || from > int64(len(bases[base]))-run || runLengths.Err() != nil {
			return nil, ErrMismatch
		}
		target, ends[base] = append(target, bases[base][from:from+run]...), from+run
	}
	if len(target) != length || xxhash.Sum64(target) != hash {
		return nil, ErrMismatch
	}
	return slices.Clip(target), nil
}
