package settle

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/testtool/known"
)

// A sum of undated rows lists no members, so one that has outlived its parts cannot be told what it lacks.
func TestANodesLateMinutesReachASumWhoseOtherPartsAreLost(t *testing.T) {
	known.Bug(t, "A node's late minutes can miss a sum whose other rows are lost", "writes these are lost", func(t *testing.T) {
		f := newFleet(t, 1, 6)
		away := f.nodes[5]
		away.side = 1
		f.epochs(6)
		f.run(10 * time.Minute)
		for _, n := range f.nodes[:5] {
			n.crash()
			for key := range n.store.All() {
				if key.Level < Region {
					n.store.Delete(key)
				}
			}
			n.start()
		}
		away.side = 0
		f.run(longestCheckGap + healsWithin)
		got := f.nodes[0].window(0, never)
		if len(slices.Compact(slices.Clone(got))) != len(got) || len(got) < 5*6 {
			known.Errorf(t, "the other nodes' writes have changed: %v", got)
		}
		f.nodes[0].expect(nil)
	})
}
