// Package lean grows the slices that a node keeps for long.
package lean

import "slices"

// Insert is slices.Insert of one element. A full slice grows by an eighth, where that would double it.
func Insert[S ~[]E, E any](s S, at int, e E) S {
	if len(s) == cap(s) {
		s = append(slices.Grow(S(nil), len(s)+len(s)/8+1), s...)
	}
	return slices.Insert(s, at, e)
}

// Merge inserts the elements of one sorted slice into another. It moves each of those once, where Insert would for each new one.
func Merge[S ~[]E, E any](s, more S, compare func(a, b E) int) S {
	end := len(s)
	s = append(s, more...)
	for i, e := range slices.Backward(more) {
		at, _ := slices.BinarySearchFunc(s[:end], e, compare)
		copy(s[at+i+1:], s[at:end])
		s[at+i], end = e, at
	}
	return s
}
