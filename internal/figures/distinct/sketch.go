package distinct

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/axiomhq/hyperloglog"

	"peerstat/internal/base/wire"
)

// Sketch stands for a set. It is immutable, and is held as it is sent. The zero value is empty.
type Sketch struct {
	dense bool
	// body has the keys in rising order, 4 bytes each, or if dense is set the packed registers.
	body string
}

const (
	keyBytes = 4
	// values is how many a register can have.
	values = maxZeros + 2
	// maxBody is above that of registers in which all values are equally common. Those of real sets take at most 6.1 KB.
	maxBody = 1 << 15
)

// libraryHeader opens the library's encoding of a dense sketch, which then has a byte for each register.
const libraryHeader = "\x02\x0e\x00\x00\x00\x00\x40\x00"

func list(keys []key) Sketch {
	body := make([]byte, 0, keyBytes*len(keys))
	for _, k := range keys {
		body = binary.BigEndian.AppendUint32(body, uint32(k))
	}
	return Sketch{body: string(body)}
}

func (s Sketch) listed() int { return len(s.body) / keyBytes }

func (s Sketch) key(i int) key {
	return key(binary.BigEndian.Uint32([]byte(s.body[keyBytes*i:][:keyBytes])))
}

// pack takes under 3 bits for a register. It writes the number of values that occur, and those from the most common on.
// Each register's place in that list follows in a Rice code: half of it as so many zeros, a one, and its lowest bit.
// Bits fill each byte from its low end.
func pack(dense *hyperloglog.Sketch) Sketch {
	plain, _ := dense.MarshalBinary() // It fails only for the zero value.
	plain = plain[len(libraryHeader):]
	var counts, places [values]int
	for _, v := range plain {
		counts[v]++
	}
	var common []byte
	for v, n := range counts {
		if n > 0 {
			common = append(common, byte(v))
		}
	}
	slices.SortStableFunc(common, func(a, b byte) int { return counts[b] - counts[a] })
	length := 0
	for place, v := range common {
		places[v], length = place, length+counts[v]*(place/2+2)
	}
	codes, at := make([]byte, (length+7)/8), uint(0)
	for _, v := range plain {
		at += uint(places[v]) / 2
		codes[at/8] |= 1 << (at % 8)
		codes[(at+1)/8] |= byte(places[v]&1) << ((at + 1) % 8)
		at += 2
	}
	return Sketch{true, string([]byte{byte(len(common))}) + string(common) + string(codes)}
}

// unpack is the inverse of pack. It returns nil for a malformed body, which Read has ruled out.
func (s Sketch) unpack() *hyperloglog.Sketch {
	if s.body == "" || len(s.body) <= int(s.body[0]) {
		return nil
	}
	common, codes := s.body[1:][:s.body[0]], s.body[1:][s.body[0]:]
	plain := append(make([]byte, 0, len(libraryHeader)+registers), libraryHeader...)
	word, held := uint64(0), 0
	for range registers {
		for ; held <= 56 && codes != ""; held, codes = held+8, codes[1:] {
			word |= uint64(codes[0]) << held
		}
		zeros := bits.TrailingZeros64(word)
		place := 2*zeros + int(word>>(zeros+1)&1)
		word, held = word>>(zeros+2), held-zeros-2
		if place >= len(common) || held < 0 {
			return nil
		}
		plain = append(plain, common[place])
	}
	dense := new(hyperloglog.Sketch)
	if word != 0 || held >= 8 || dense.UnmarshalBinary(plain) != nil {
		return nil
	}
	return dense
}

// Size returns the bytes of the encoding, to within two.
func (s Sketch) Size() int { return 2 + len(s.body) }

// Append appends the encoding: twice the length of the body, plus 1 if that has registers, and then the body.
func (s Sketch) Append(b []byte) []byte {
	head := len(s.body) << 1
	if s.dense {
		head++
	}
	return append(wire.AppendInt(b, head), s.body...)
}

// Read reads what Append wrote. If that fails, the sketch is empty.
func Read(r *wire.Reader) Sketch {
	head := r.Int(maxBody<<1 | 1)
	s := Sketch{head&1 != 0, string(r.Take(head >> 1))}
	if !s.valid() {
		r.Fail("bad sketch of a set")
		return Sketch{}
	}
	return s
}

func (s Sketch) valid() bool {
	if s.dense {
		return s.unpack() != nil
	}
	for i := range s.listed() {
		if s.key(i).zeros() > maxZeros || i > 0 && s.key(i) <= s.key(i-1) {
			return false
		}
	}
	return len(s.body)%keyBytes == 0 && s.listed() <= MaxListed
}
