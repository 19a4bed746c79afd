package clock

import (
	"math/rand/v2"
	"testing"

	"peerstat/internal/base/wire"
)

func TestAnEpochSetHoldsWhatWasAdded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var set EpochSet
	want := map[int64]bool{}
	for range 200 {
		first := random.Int64N(400) - 50
		last := first + random.Int64N(5) - 1
		set.Add(first, last)
		for epoch := first; epoch <= last; epoch++ {
			want[epoch] = true
		}
		copied := ReadEpochSet(wire.NewReader(set.Append(nil)))
		for epoch := int64(-60); epoch < 360; epoch++ {
			if set.Has(epoch) != want[epoch] || copied.Has(epoch) != want[epoch] {
				t.Fatalf("epoch %d of %v", epoch, set.runs)
			}
		}
	}
}

func TestAnEpochSetIsBoundedAndForgetsNoEpoch(t *testing.T) {
	var set EpochSet
	for i := range int64(2 * maxRuns) {
		set.Add(2*i, 2*i)
	}
	if len(set.runs) != maxRuns || !set.Has(0) || set.Has(4*maxRuns-3) {
		t.Errorf("%d runs, from %v", len(set.runs), set.runs[0])
	}
}
