package faults

import (
	"slices"
	"testing"

	"peerstat/internal/protocol/recall"
)

func TestForgottenNodesAreNotListedAsMissing(t *testing.T) {
	each(t, map[string][]int{"a small region": {10, 10}, "a large one": {40, 10}}, func(t *testing.T, sizes []int) {
		const dies, stops = 7, 8
		f := start(t, inRegions(t, lossy, sizes...))
		f.until(f.midway(4))
		for _, m := range []int{4, 5, 6} {
			f.Kill(m)
		}
		f.until(f.midway(8))
		if err := f.forget(0, 0, sizes[0]-3); err != nil {
			t.Fatal(err)
		}
		f.until(f.midway(11))
		f.Kill(dies)
		f.Stop(stops)
		f.until(f.midway(13))
		if listed, whole := f.missing(0, recall.Silent); !slices.Equal(listed, []int{dies, stops}) || !whole {
			t.Errorf("%v are listed (whole: %v)", listed, whole)
		}
	})
}
