package lean

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestInsertKeepsOrderAndWastesUnderAThird(t *testing.T) {
	var s []int
	for i := range 1000 {
		if s = Insert(s, 0, -i); len(s) > 16 && 3*cap(s) > 4*len(s) {
			t.Fatalf("%d elements have room for %d", len(s), cap(s))
		}
	}
	if len(s) != 1000 || !slices.IsSorted(s) {
		t.Error(s)
	}
}

func TestMergeKeepsEveryElementInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		all := random.Perm(random.IntN(12))
		cut := random.IntN(len(all) + 1)
		s, more := slices.Sorted(slices.Values(all[:cut])), slices.Sorted(slices.Values(all[cut:]))
		if slices.Sort(all); !slices.Equal(Merge(s, more, cmp.Compare), all) {
			t.Fatalf("%v of %v", more, all)
		}
	}
}
