package summary

import (
	"slices"
	"strings"
)

// foldedValue stands for all of a label's values that were folded. No text is equal to it.
const foldedValue = "\xff"

// collapsed are the labels of the series that has given up all its labels, names too.
var collapsed = Labels{pairOf(foldedValue, foldedValue)}

func pairOf(name, value string) string { return string(appendLabel(nil, name, value)) }

func (l Labels) folded() bool {
	if strings.IndexByte(l.text, foldedValue[0]) < 0 {
		return false
	}
	for _, value := range l.All() {
		if value == foldedValue {
			return true
		}
	}
	return false
}

// fold bounds the weight that each value of one label has lost to foldedValue: at most
// floor, less the value's credit. It is the Space-Saving summary, in the form in which a
// merge is a plain sum. If folding always kept the k heaviest values, floor is at most 1/(k+1) of the weight.
type fold struct {
	label   string
	floor   uint128
	credits []credit // sorted by pair
	// tail bounds the readings that any one value has lost above each value. Without it they may lie anywhere.
	tail []stair
}

func (f *fold) ceiling() ceiling { return ceiling{f.floor.lo, f.tail} }

// credit is the part of the floor that was run up while a value was kept.
type credit struct {
	pair   string
	amount uint128
}

// lost returns the most that the value in pair has lost.
func (f *fold) lost(pair string) uint128 {
	if i, found := f.find(pair); found {
		return f.floor.minus(f.credits[i].amount)
	}
	return f.floor
}

// find returns the place of a pair's credit.
func (f *fold) find(pair string) (int, bool) {
	return slices.BinarySearchFunc(f.credits, pair, func(c credit, p string) int { return strings.Compare(c.pair, p) })
}

func findFold(folds []fold, label string) (int, bool) {
	return slices.BinarySearchFunc(folds, label, func(f fold, l string) int { return strings.Compare(f.label, l) })
}

// sumFolds adds the folds of one metric's shares.
func sumFolds(shares []*Metric) (folds []fold) {
	var lists [][]fold
	for _, s := range shares {
		if s.folds != nil {
			lists = append(lists, s.folds)
		}
	}
	if lists == nil {
		return nil
	}
	for _, run := range interleave(lists, func(a, b *fold) int { return strings.Compare(a.label, b.label) }) {
		sum := fold{label: run[0].label}
		credits, tails := make([][]credit, len(run)), make([]ceiling, len(run))
		for i, f := range run {
			sum.floor, credits[i], tails[i] = sum.floor.plus(f.floor), f.credits, f.ceiling()
		}
		sum.credits, sum.tail = sumCredits(credits), sumCeilings(fine, tails...).stairs
		folds = append(folds, sum)
	}
	return folds
}

// sumCredits adds sorted lists, into one that shares nothing with them but text.
func sumCredits(lists [][]credit) []credit {
	if len(lists) == 1 {
		return slices.Clone(lists[0])
	}
	runs := interleave(lists, func(a, b *credit) int { return strings.Compare(a.pair, b.pair) })
	sums := slices.Grow([]credit(nil), len(runs))
	for _, same := range runs {
		c := credit{pair: same[0].pair}
		for _, each := range same {
			c.amount = c.amount.plus(each.amount)
		}
		sums = append(sums, c)
	}
	return sums
}

// cost is what a series takes of a budget. Very long labels count as several.
func (l Labels) cost() int { return costOf(len(l.text)) }

func costOf(length int) int { return 1 + length/512 }
