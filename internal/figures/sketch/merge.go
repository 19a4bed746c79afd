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
		return Sketch{sweep(make([]entry, 0, total), parts)}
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

// sweep appends what mergeAll would return, in one pass over all the parts' keys.
func sweep(dst []entry, parts []Sketch) []entry {
	var u, l uint64
	heap := make([]remainder, 0, len(parts))
	for _, p := range parts {
		if len(p.entries) > 0 {
			heap = append(heap, remainder{p.entries[0].key, 0, p.entries})
		}
	}
	slices.SortFunc(heap, func(a, b remainder) int { return cmp.Compare(a.key, b.key) })
	for len(heap) > 0 {
		key, below := heap[0].key, u
		for len(heap) > 0 && heap[0].key == key {
			r, e := &heap[0], heap[0].entries[0]
			l += e.l - r.l
			r.l, r.entries = e.l, r.entries[1:]
			if len(r.entries) > 0 {
				r.key, u = r.entries[0].key, u+r.entries[0].u-e.u
			} else {
				*r, heap, u = heap[len(heap)-1], heap[:len(heap)-1], u+e.l-e.u
			}
			siftDown(heap)
		}
		dst = append(dst, entry{key, below, l})
	}
	return dst
}

// remainder is the entries of a part that a sweep has yet to pass, the first one's key, and the l of the entry before.
type remainder struct {
	key, l  uint64
	entries []entry
}

// siftDown restores a heap whose first key has grown.
func siftDown(heap []remainder) {
	for at, child := 0, 1; child < len(heap); at, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].key < heap[child].key {
			child++
		}
		if heap[at].key <= heap[child].key {
			return
		}
		heap[at], heap[child] = heap[child], heap[at]
	}
}
