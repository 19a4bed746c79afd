// Package roll says who is in a summary.
//
// A Roll is the keys of some nodes of one region. Two summaries whose rolls share no key share no
// node, so they may be added, whatever routes they came by. A total is too large to carry its rolls,
// so those who may add to it are told their Names.
package roll

import (
	"iter"
	"math/bits"
	"slices"
	"sort"

	"peerstat/internal/base/ident"
)

// Key is a node's hash, with the lowest bit set if the process sits the epoch out. So a process that
// has handed over its readings and its idle successor are both heard, and only one can be counted.
type Key uint64

const idleBit Key = 1

// KeyOf returns a node's key.
func KeyOf(id ident.ID, counted bool) Key {
	if counted {
		return Key(id.Node) &^ idleBit
	}
	return Key(id.Node) | idleBit
}

// Roll is keys in rising order. It is immutable: operations return a new roll, or one of their operands.
type Roll []Key

// Of returns the roll of any keys.
func Of(keys ...Key) Roll { return slices.Compact(slices.Sorted(slices.Values(keys))) }

// Has reports whether the roll has a key.
func (r Roll) Has(k Key) bool {
	_, found := slices.BinarySearch(r, k)
	return found
}

// Counted returns how many of the nodes are counted.
func (r Roll) Counted() int {
	counted := len(r)
	for _, k := range r {
		counted -= int(k & idleBit)
	}
	return counted
}

// Idle returns how many of the nodes sit out, and are not counted through another process.
func (r Roll) Idle() (idle int) {
	for i, k := range r {
		if k&idleBit != 0 && (i == 0 || r[i-1] != k&^idleBit) {
			idle++
		}
	}
	return idle
}

// Split returns the nodes that are counted, and the others that sit out. Both have the keys of counted nodes.
func (r Roll) Split() (counted, idle Roll) {
	counted = r.having(0)
	return counted, r.SittingOut().Minus(counted)
}

// SittingOut returns the nodes of which a process sits out, even if another is counted. They have the keys of counted nodes.
func (r Roll) SittingOut() Roll { return r.having(idleBit) }

// Nodes returns all its nodes, with the keys of counted ones.
func (r Roll) Nodes() Roll { return r.having(0).Plus(r.SittingOut()) }

// having returns the nodes whose keys have a given idle bit, with the keys of counted ones.
func (r Roll) having(bit Key) (nodes Roll) {
	if bit == 0 && r.Counted() == len(r) {
		return r
	}
	for _, k := range r {
		if k&idleBit == bit {
			nodes = append(nodes, k&^idleBit)
		}
	}
	return nodes
}

// from drops the keys below k. It gallops, so walking a long roll beside a short one is cheap.
func (r Roll) from(k Key) Roll {
	if len(r) == 0 || r[0] >= k {
		return r
	}
	step := 1
	for step < len(r) && r[step] < k {
		r, step = r[step:], 2*step
	}
	at, _ := slices.BinarySearch(r[1:min(step, len(r))], k)
	return r[1+at:]
}

// lockstep returns how many keys two rolls have alike from their starts.
func lockstep(a, b Roll) int {
	most := min(len(a), len(b))
	if most == 0 || &a[0] == &b[0] {
		return most
	}
	a, b = a[:most], b[:most]
	for i, k := range a {
		if k != b[i] {
			return i
		}
	}
	return most
}

// shared yields the runs of keys that another roll has too, as their starts in this one and their lengths.
// Rolls are of whole clusters but for a few nodes, so the runs are few and long.
func (r Roll) shared(other Roll) iter.Seq2[int, int] {
	return func(yield func(at, length int) bool) {
		for rest := r; len(rest) > 0 && len(other) > 0; {
			switch {
			case rest[0] < other[0]:
				rest = rest.from(other[0])
			case rest[0] > other[0]:
				other = other.from(rest[0])
			default:
				n := lockstep(rest, other)
				if !yield(len(r)-len(rest), n) {
					return
				}
				rest, other = rest[n:], other[n:]
			}
		}
	}
}

// Common returns how many keys two rolls share.
func (r Roll) Common(other Roll) (n int) {
	for _, length := range r.shared(other) {
		n += length
	}
	return n
}

// Holds reports whether the roll has every key of another.
func (r Roll) Holds(other Roll) bool {
	return len(other) == 0 || len(other) <= len(r) && r.Has(other[0]) && r.Common(other) == len(other)
}

// Minus returns the keys that another roll lacks.
func (r Roll) Minus(other Roll) Roll { return r.filter(other, false) }

// Both returns the keys that another roll has too.
func (r Roll) Both(other Roll) Roll {
	if len(r) > len(other) {
		return other.filter(r, true)
	}
	return r.filter(other, true)
}

func (r Roll) filter(other Roll, shared bool) Roll {
	n := r.Common(other)
	if !shared {
		n = len(r) - n
	}
	switch n {
	case 0:
		return nil
	case len(r):
		return r
	}
	kept, passed := make(Roll, 0, n), 0
	for at, length := range r.shared(other) {
		if shared {
			kept = append(kept, r[at:at+length]...)
		} else {
			kept = append(kept, r[passed:at]...)
		}
		passed = at + length
	}
	return append(kept, r[passed:][:n-len(kept)]...)
}

// Plus returns the keys of either roll.
func (r Roll) Plus(other Roll) Roll {
	if len(r) < len(other) {
		r, other = other, r
	}
	more := other.Minus(r)
	if len(more) == 0 {
		return r
	}
	all := make(Roll, 0, len(r)+len(more))
	for len(more) > 0 {
		rest := r.from(more[0])
		all, r, more = append(all, r[:len(r)-len(rest)]...), more, rest
	}
	return append(all, r...)
}

// PlusWithin is Plus. If the result has just the keys of a third roll, it is that roll, which spares a copy and later comparisons.
func (r Roll) PlusWithin(other, all Roll) Roll {
	if len(r)+len(other)-r.Common(other) == len(all) && all.Holds(other) && all.Holds(r) {
		return all
	}
	return r.Plus(other)
}

// Within returns the keys of a cluster of the roll's region.
func (r Roll) Within(cluster ident.Prefix) Roll {
	first, depth := Key(cluster.First().Node), cluster.Depth()
	r = r.from(first)
	return r[:sort.Search(len(r), func(i int) bool { return bits.LeadingZeros64(uint64(r[i]^first)) < depth })]
}

// Around returns the keys that share their first so many bits with any of some others. Clusters that are next to each other make one stretch.
func (r Roll) Around(others Roll, depth int) (stretches []Roll) {
	width := Key(1) << (64 - depth)
	for len(others) > 0 {
		end := others[0] &^ (width - 1)
		stretch := r.from(end)
		for len(others) > 0 && others[0]&^(width-1) == end {
			if end += width; end == 0 {
				r, others = nil, nil
			}
			r, others = r.from(end), others.from(end)
		}
		if len(stretch) > len(r) {
			stretches = append(stretches, slices.Clip(stretch[:len(stretch)-len(r)]))
		}
	}
	return stretches
}

// Name is a hash of a roll, in NameSize bytes. That of the empty roll is zero.
type Name uint64

// NameSize is the bytes of a Name. A name only confirms a roll that peers have vouched for key by key.
const NameSize = 6

// Name returns the roll's name.
func (r Roll) Name() Name {
	var sum uint64
	for _, k := range r {
		// Keys are hashes already. Mixing keeps the idle bits of two from cancelling out.
		hi, lo := bits.Mul64(uint64(k)^0x9e3779b97f4a7c15, uint64(k)^0xe7037ed1a0b428db)
		sum += hi ^ lo
	}
	return Name(sum >> (64 - 8*NameSize))
}

// Admits reports whether more nodes provably are not in the roll of this name: known is that roll, and has none of them.
func (n Name) Admits(known, more Roll) bool { return known.Name() == n && known.Common(more) == 0 }
