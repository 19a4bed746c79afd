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
