package roster

import (
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/total"
)

func TestAMakerThatLacksRollsFindsOnlyTheStraysThatItsSampleProves(t *testing.T) {
	for heard, want := range map[int]bool{800: false, 1400: true} {
		r := &Roster{}
		for i := range heard {
			r.HeardNewcomer(ident.ID{Node: ident.Mix(uint64(i), 0, 0)})
		}
		r.round(1).strays.note(16, 784)
		r.countStrays(1, []total.Region{{Counted: 788}})
		if strays := r.round(1).strays.count; strays < 12 || strays > 78 != want {
			t.Errorf("of %d nodes that were heard 788 are counted, and it finds %d strays", heard, strays)
		}
	}
}
