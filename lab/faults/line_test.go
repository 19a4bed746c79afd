package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// The links break in mid-epoch, so that the line has nothing to do with the tree.
func TestSevenNodesInALineOfAnyOrderAreAllCounted(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inFleets(t, 150, func(t *testing.T, o scenario.Options) {
		o.Loss = new(0.1 * float64(o.Seed%2))
		f := startTenanted(t, o, 600, 30, [][]int{{3, 2, 2}, {7}, {5, 2}}[o.Seed%3]...)
		const epoch = 5
		f.after(2, -time.Second)
		f.watch(f.all)
		f.after(epoch-1, 5*time.Second)
		var line []scenario.Group
		for _, m := range f.random.Perm(len(f.all)) {
			line = append(line, scenario.Nodes(m))
		}
		for _, link := range scenario.Chain(scenario.Span{}, 0, line...) {
			f.Impair(link)
		}
		for _, e := range []int64{epoch, epoch + 1} {
			f.after(e+1, 8*time.Second)
			f.wantWhole(e, f.all)
			f.wantHits(e)
		}
	})
}
