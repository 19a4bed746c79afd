package wire

import (
	"encoding/binary"
	"math/bits"
)

// BitWriter appends bits to a byte slice, most significant first.
type BitWriter struct {
	Out  []byte
	word uint64 // pending bits, in its low end
	used uint   // how many; below 64
}

// Put writes v, which is below 2^n, in n bits; n is at most 64.
func (w *BitWriter) Put(v uint64, n uint) {
	free := 64 - w.used
	if n < free {
		w.word, w.used = w.word<<n|v, w.used+n
		return
	}
	w.used = n - free
	w.Out = binary.BigEndian.AppendUint64(w.Out, w.word<<free|v>>w.used)
	w.word = v
}

// Golomb writes v as an exponential Golomb number of the given order.
func (w *BitWriter) Golomb(v uint64, order uint) {
	v += 1 << order
	n := uint(bits.Len64(v))
	w.Put(0, n-1-order)
	w.Put(v, n)
}

// GolombBits returns how many bits Golomb writes.
func GolombBits(v uint64, order uint) int { return 2*bits.Len64(v+1<<order) - 1 - int(order) }

// Finish pads the last byte with zeros and returns the slice.
func (w *BitWriter) Finish() []byte {
	var tail [8]byte
	binary.BigEndian.PutUint64(tail[:], w.word<<(64-w.used))
	return append(w.Out, tail[:(w.used+7)/8]...)
}

// BitReader reads what BitWriter wrote. Past the end it reads zeros, so callers
// check Pos once, when they are done.
type BitReader struct {
	In  []byte
	Pos uint
}

// peek returns the next 64 bits.
func (r *BitReader) peek() uint64 {
	at, skip := int(r.Pos/8), r.Pos%8
	var window []byte
	if at+9 <= len(r.In) {
		window = r.In[at : at+9]
	} else {
		var padded [9]byte
		copy(padded[:], r.In[min(at, len(r.In)):])
		window = padded[:]
	}
	return binary.BigEndian.Uint64(window)<<skip | uint64(window[8])>>(8-skip)
}

// Take reads n bits, at most 64.
func (r *BitReader) Take(n uint) uint64 {
	v := r.peek() >> (64 - n)
	r.Pos += n
	return v
}

// Golomb reads an exponential Golomb number of the given order.
func (r *BitReader) Golomb(order uint) uint64 {
	word := r.peek()
	zeros := uint(bits.LeadingZeros64(word))
	n := zeros + 1 + order
	if zeros+n <= 64 {
		r.Pos += zeros + n
		return word>>(64-zeros-n) - 1<<order
	}
	if n > 64 {
		r.Pos = uint(len(r.In))*8 + 8
		return 0
	}
	r.Pos += zeros
	return r.Take(n) - 1<<order
}
