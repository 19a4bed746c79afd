package check

import (
	"cmp"
	"slices"
)

// choice is a list of options, of which a solution takes exactly one.
type choice []option

// option is some processes, and what picking them adds to the fingerprint.
type option struct {
	processes []int
	sum       uint64
}

func (s *search) option(g gap, processes []int) option {
	o := option{processes: processes}
	for _, i := range processes {
		o.sum += g.sign * s.marks[i]
	}
	s.work -= len(processes)
	return o
}

// subsets returns every way to pick k of the processes, unless there are too many.
func (s *search) subsets(g gap, processes []int, k int) (c choice, few bool) {
	const most = 1 << 16
	ways := 1
	for i := range min(k, len(processes)-k) {
		ways = ways * (len(processes) - i) / (i + 1)
		if ways > most {
			return nil, false
		}
	}
	var extend func(picked, rest []int)
	extend = func(picked, rest []int) {
		if len(picked) == k {
			c = append(c, s.option(g, slices.Clone(picked)))
			return
		}
		for i := 0; len(picked)+len(rest)-i >= k; i++ {
			extend(append(picked, rest[i]), rest[i+1:])
		}
	}
	extend(nil, processes)
	return c, true
}

// runs returns every way to pick k of the gap's processes that are next to each
// other by id. Longer runs pass over suspects, which are picked apart.
func (s *search) runs(g gap, k int) choice {
	pool := g.all
	if k > 1 {
		pool = slices.DeleteFunc(slices.Clone(pool), s.suspects.has)
	}
	var c choice
	for i := 0; i+k <= len(pool); i++ {
		c = append(c, s.option(g, pool[i:i+k]))
	}
	return c
}

// meet takes one option from each choice so that no process is picked twice and
// their sums add up to target. It lists the sums of each half of the choices and looks for a pair.
func (s *search) meet(choices []choice, target uint64) ([]int, bool) {
	slices.SortFunc(choices, func(a, b choice) int { return cmp.Compare(len(b), len(a)) })
	var halves [2][]choice
	sizes := [2]int{1, 1}
	for _, c := range choices {
		smaller := 0
		if sizes[1] < sizes[0] {
			smaller = 1
		}
		halves[smaller] = append(halves[smaller], c)
		sizes[smaller] *= len(c)
		if sizes[smaller] > maxHalf || len(c) == 0 {
			return nil, false
		}
	}
	s.work -= sizes[0] + sizes[1]

	left, right := sums(halves[0]), sums(halves[1])
	sorted := slices.Clone(left)
	slices.Sort(sorted)
	for r, sum := range right {
		if _, found := slices.BinarySearch(sorted, target-sum); !found {
			continue
		}
		picked := append(taken(halves[0], slices.Index(left, target-sum)), taken(halves[1], r)...)
		slices.Sort(picked)
		if len(slices.Compact(slices.Clone(picked))) == len(picked) {
			return picked, true
		}
	}
	return nil, false
}

// sums lists the sum of every combination of options. The first choice varies fastest.
func sums(choices []choice) []uint64 {
	all := []uint64{0}
	for _, c := range choices {
		next := make([]uint64, 0, len(all)*len(c))
		for _, o := range c {
			for _, sum := range all {
				next = append(next, sum+o.sum)
			}
		}
		all = next
	}
	return all
}

// taken returns the processes of the combination at the given index of sums.
func taken(choices []choice, index int) []int {
	var picked []int
	for _, c := range choices {
		picked = append(picked, c[index%len(c)].processes...)
		index /= len(c)
	}
	return picked
}
