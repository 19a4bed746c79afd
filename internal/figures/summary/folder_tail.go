package summary

import (
	"cmp"
	"slices"
)

// ceilingsOf returns the ceilings of n series, or nil if their kind has no quantiles.
func ceilingsOf(kind Kind, n int, series func(i int) ceiling) []ceiling {
	if !kind.HasQuantiles() {
		return nil
	}
	all := make([]ceiling, n)
	for i := range all {
		all[i] = series(i)
	}
	return all
}

// spareTheTail reorders a column that is sorted by weight, so that heavy values and slow ones take turns at being kept.
//
// A value is as slow as its largest share of any tail, where a tail is all the readings from some value up. That needs
// no agreement on where the fleet's tail begins. At most k·ln 101 values have over one in k of some padded tail.
func (f *folder) spareTheTail(c *column) {
	c.ceilings = make(map[int32]ceiling, len(c.kept))
	shares := make([]float64, len(c.kept))
	var parts []ceiling
	for i, at := range c.kept {
		v := &f.values[at]
		parts = parts[:0]
		for m := v.last; m > 0; m = f.members[m-1].earlier {
			parts = append(parts, f.ceilings[f.members[m-1].series])
		}
		c.ceilings[at] = sumCeilings(fine, parts...)
		shares[i] = c.ceilings[at].share(c.lost.capped(v.lost.lo), f.all)
	}
	byShare := make([]int, len(c.kept))
	for i := range byShare {
		byShare[i] = i
	}
	slices.SortFunc(byShare, func(i, j int) int { return cmp.Or(cmp.Compare(shares[i], shares[j]), i-j) })

	order, taken := make([]int32, 0, len(c.kept)), make([]bool, len(c.kept))
	for heavy, slow := range slices.Backward(byShare) {
		for _, i := range [...]int{heavy, slow} {
			if !taken[i] {
				order, taken[i] = append(order, c.kept[i]), true
			}
		}
	}
	slices.Reverse(order)
	c.kept = order
}

// loseTail raises the column's bound to cover all that a value has lost, once its known readings are folded too.
func (c *column) loseTail(at int32, lostBefore uint64) {
	c.tail = c.tail.orBoth(c.ceilings[at], c.lost.capped(lostBefore), unrounded)
}

// stairs returns the column's bound as a fold keeps it.
func (c *column) stairs() []stair {
	return ceiling{}.or(c.tail, fine).stairs
}
