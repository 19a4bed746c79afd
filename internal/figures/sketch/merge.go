package sketch

import (
	"cmp"
	"slices"
	"sync"
)

// scratch holds working lists, so that a merge or a prune allocates only its result.
var scratch = sync.Pool{New: func() any { return new([]entry) }}

// borrow returns an empty list with room for n entries, to be put back in scratch.
func borrow(n int) *[]entry {
	list := scratch.Get().(*[]entry)
	*list = slices.Grow((*list)[:0], n)
	return list
}

// Merging by halves is the faster way, but over longMerge entries its working lists would be much of an agent's memory.
const longMerge = 8192

// Merge returns the sketch of all the parts' readings together. It loses nothing,
// so neither the order nor the grouping of parts changes the result.
func Merge(parts ...Sketch) Sketch {
	if len(parts) == 1 {
		return parts[0]
	}
	total := 0
	for _, p := range parts {
		total += len(p.entries)
	}
	if total == 0 {
		return Sketch{}
	}
	if total > longMerge {
		var sum Sum
		for _, p := range parts {
			sum.Add(p)
		}
		return sum.Sketch()
	}
	work := borrow(2 * total)
	defer scratch.Put(work)
	lists := (*work)[:2*total]
	return Sketch{slices.Clone(mergeAll(lists[:total], lists[total:], parts, total))}
}

// mergeAll merges halves recursively. dst and spare each have room for the total
// number of entries, and swap roles at each level.
func mergeAll(dst, spare []entry, parts []Sketch, total int) []entry {
	if len(parts) == 1 {
		return parts[0].entries
	}
	half, cut := len(parts)/2, 0
	for _, p := range parts[:half] {
		cut += len(p.entries)
	}
	a := mergeAll(spare[:cut], dst[:cut], parts[:half], cut)
	b := mergeAll(spare[cut:], dst[cut:], parts[half:], total-cut)
	return mergeTwo(dst[:0], a, b)
}

// mergeTwo appends the sum of both sides' bounds at every key of either. At a key
// that a side does not list, its l is its previous entry's and its u its next's.
func mergeTwo(dst, a, b []entry) []entry {
	var la, lb uint64
	i, j := 0, 0
	for i < len(a) && j < len(b) {
		x, y := a[i], b[j]
		if x.key <= y.key {
			la = x.l
			i++
		}
		if y.key <= x.key {
			lb = y.l
			j++
		}
		dst = append(dst, entry{min(x.key, y.key), x.u + y.u, la + lb})
	}
	for _, x := range a[i:] {
		dst = append(dst, entry{x.key, x.u + lb, x.l + lb})
	}
	for _, y := range b[j:] {
		dst = append(dst, entry{y.key, y.u + la, y.l + la})
	}
	return dst
}

// Sum is Merge for very many sketches, which it takes one at a time. Pruned sketches share most of their thresholds,
// so it keeps only what all of them add at each. The zero value is empty.
type Sum struct {
	// rises has by how much u rises after each key, and l at it.
	rises  []entry
	places map[uint64]int32 // in rises, by key
}

// Add takes a sketch's readings.
func (s *Sum) Add(part Sketch) {
	if s.places == nil {
		s.places = map[uint64]int32{}
	}
	var l uint64
	for i, e := range part.entries {
		next := e.l
		if i+1 < len(part.entries) {
			next = part.entries[i+1].u
		}
		at, known := s.places[e.key]
		if !known {
			at = int32(len(s.rises))
			s.places[e.key], s.rises = at, append(s.rises, entry{key: e.key})
		}
		rise := &s.rises[at]
		rise.u, rise.l, l = rise.u+next-e.u, rise.l+e.l-l, e.l
	}
}

// Sketch returns the sum, and leaves s empty.
func (s *Sum) Sketch() Sketch {
	entries := s.rises
	*s = Sum{}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.key, b.key) })
	var u, l uint64
	for i, rise := range entries {
		l += rise.l
		entries[i], u = entry{rise.key, u, l}, u+rise.u
	}
	return Sketch{entries}
}
