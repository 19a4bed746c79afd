package lean

import (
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
