package faults

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
)

// Each node has most of 200 new names, which is more than a headline holds. A read fails unless its regions add up.
func TestRegionsAddUpWhenNamesOverflowTheHeadline(t *testing.T) {
	t.Parallel()
	f, dice := unfed(t, 2, 2, 2), rand.New(rand.NewPCG(1, 1))
	const first, last = 3, 9
	for epoch := int64(first); epoch <= last; epoch++ {
		f.until(f.midway(epoch))
		for _, m := range f.all {
			b := &summary.Batch{Counters: map[string]uint64{}}
			for i := range 200 {
				if dice.IntN(10) < 7 {
					b.Counters[fmt.Sprint("c", epoch, "_", i)] = 1
				}
			}
			if r, err := f.Write(m, b); err != nil || !r.Counted {
				t.Fatalf("#%d says %+v, %v", m, r, err)
			}
		}
	}
	f.until(f.Deadline(last + 1))
	for epoch := int64(first); epoch <= last; epoch++ {
		if r := f.ask(0, node.Ask{Epoch: new(f.Base() + epoch), ByRegion: true}); len(r.Regions) != 3 {
			t.Errorf("epoch %d has %d regions", epoch, len(r.Regions))
		}
	}
}
