// Package distinct counts the different members of sets that many nodes each see a part of.
//
// A Builder takes members, and gives a Sketch. A small sketch lists a 32-bit key for each member, and a large one is a
// HyperLogLog with 2^14 registers. Its bytes depend only on which members it has, and not on their order, their repeats
// or the sketches through which they came. So nodes that add up the same parts get the same bytes.
package distinct

import (
	"math/bits"
	"slices"

	"github.com/axiomhq/hyperloglog"
	"github.com/cespare/xxhash/v2"
)

const (
	precision = 14
	registers = 1 << precision
	// MaxListed is the most keys that a sketch lists. The registers of so many members take as many bytes.
	MaxListed = 1024
)

// key is what is kept of a member's hash: its first 14 bits, which choose a register, the number of zeros that
// follow in 6 bits, and the 12 bits after the one that ends those. That is all that a register needs, and enough to tell a few members apart.
type key uint32

const (
	zeroBits, restBits = 6, 12
	maxZeros           = 64 - precision
)

func keyOf(member string) key {
	hash := xxhash.Sum64String(member)
	zeros := min(bits.LeadingZeros64(hash<<precision), maxZeros)
	return (key(hash>>maxZeros)<<zeroBits|key(zeros))<<restBits | key(hash<<(precision+zeros+1)>>(64-restBits))
}

func (k key) zeros() int { return int(k >> restBits % (1 << zeroBits)) }

// hash returns one that has the same effect on the registers as the member's.
func (k key) hash() uint64 {
	return uint64(k>>(zeroBits+restBits))<<maxZeros | uint64(1)<<(maxZeros-1)>>k.zeros()
}

// Builder gathers members and sketches in at most 16 KB. The zero value is empty. It is not safe for concurrent use.
type Builder struct {
	// keys are sorted and different up to tidy.
	keys []key
	tidy int
	// dense takes their place past MaxListed. The library's sparse form is never used, since its bytes depend on the order of members.
	dense *hyperloglog.Sketch
}

// Add takes a member.
func (b *Builder) Add(member string) { b.add(keyOf(member)) }

func (b *Builder) add(k key) {
	const slack = 16
	if b.dense != nil {
		b.dense.InsertHash(k.hash())
	} else if b.keys = append(b.keys, k); len(b.keys) >= 2*b.tidy+slack {
		b.compact()
	}
}

func (b *Builder) compact() {
	slices.Sort(b.keys)
	b.keys = slices.Compact(b.keys)
	b.tidy = len(b.keys)
	if b.tidy > MaxListed {
		b.moveTo(hyperloglog.NewNoSparse())
	}
}

func (b *Builder) moveTo(dense *hyperloglog.Sketch) {
	for _, k := range b.keys {
		dense.InsertHash(k.hash())
	}
	*b = Builder{dense: dense}
}

// AddSketch takes all of a sketch's members.
func (b *Builder) AddSketch(s Sketch) {
	switch {
	case !s.dense:
		for i := range s.listed() {
			b.add(s.key(i))
		}
	case b.dense == nil:
		b.moveTo(s.unpack())
	default:
		_ = b.dense.Merge(s.unpack()) // It fails only for another precision.
	}
}

// Sketch returns all that the builder has taken so far.
func (b *Builder) Sketch() Sketch {
	b.compact()
	if b.dense != nil {
		return pack(b.dense)
	}
	return list(b.keys)
}
