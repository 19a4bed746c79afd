// Package wire reads and writes the fields that Peerstat's messages are made of.
//
// Fixed-width numbers are big-endian and are written with encoding/binary.
// A Reader never panics: after its first failure every read returns zero, so a
// decoder reads all its fields and checks Err once. Decoders ignore bytes after
// the last field they know, which is how messages grow.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed is wrapped by every error that a Reader returns.
var ErrMalformed = errors.New("malformed message")

var errTruncated = fmt.Errorf("%w: truncated", ErrMalformed)

// Reader consumes a message from the front. Slices that it returns alias the message.
type Reader struct {
	rest []byte
	err  error
}

// NewReader returns a reader of b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Err returns the first failure.
func (r *Reader) Err() error { return r.err }

// Fail records that the message is invalid, unless it has failed already.
func (r *Reader) Fail(why string) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, why)
	}
	r.rest = nil
}

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Take returns the next n bytes, or nil if there are fewer.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.rest) {
		if r.rest = nil; r.err == nil {
			r.err = errTruncated
		}
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Rest returns all unread bytes.
func (r *Reader) Rest() []byte { return r.Take(len(r.rest)) }

// Fixed reads a number of n bytes, n at most 8.
func (r *Reader) Fixed(n int) uint64 {
	var v uint64
	for _, b := range r.Take(n) {
		v = v<<8 | uint64(b)
	}
	return v
}

// Byte reads one byte.
func (r *Reader) Byte() byte { return byte(r.Fixed(1)) }

// Bool reads one byte; any but zero is true.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Uint16 reads two bytes.
func (r *Reader) Uint16() uint16 { return uint16(r.Fixed(2)) }

// Uint32 reads four bytes.
func (r *Reader) Uint32() uint32 { return uint32(r.Fixed(4)) }

// Uint64 reads eight bytes.
func (r *Reader) Uint64() uint64 { return r.Fixed(8) }

// Uvarint reads an unsigned varint.
func (r *Reader) Uvarint() uint64 {
	v, n := binary.Uvarint(r.rest)
	r.skipVarint(n)
	return v
}

// Varint reads a zigzag varint.
func (r *Reader) Varint() int64 {
	v, n := binary.Varint(r.rest)
	r.skipVarint(n)
	return v
}

// skipVarint takes the length that encoding/binary found. With a bad one it has returned zero.
func (r *Reader) skipVarint(n int) {
	if n <= 0 {
		r.Fail("bad varint")
		return
	}
	r.rest = r.rest[n:]
}

// Int reads an unsigned varint and fails if it is above limit.
func (r *Reader) Int(limit int) int {
	v := r.Uvarint()
	if v > uint64(limit) {
		r.Fail("number over its limit")
		return 0
	}
	return int(v)
}

// Bytes reads what AppendBytes wrote and fails if it is longer than limit.
func (r *Reader) Bytes(limit int) []byte { return r.Take(r.Int(limit)) }

// AppendInt appends a number that is not negative as an unsigned varint.
func AppendInt(b []byte, v int) []byte { return binary.AppendUvarint(b, uint64(v)) }

// AppendBool appends one byte.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendBytes appends v after its length.
func AppendBytes[T string | []byte](b []byte, v T) []byte {
	return append(AppendInt(b, len(v)), v...)
}

// SkipFlagged passes over one unsigned varint for each flag that is set. Those are the counts of a later release.
func (r *Reader) SkipFlagged(flags uint64) {
	for ; flags != 0; flags &= flags - 1 {
		r.Uvarint()
	}
}
