package httpapi

import (
	"slices"
	"testing"

	"peerstat/internal/agent"
	"peerstat/internal/figures/total"
)

func TestOnlyEpochsThatEndedUnheardArePassedOver(t *testing.T) {
	heard := heardEpochs{upTo: 10, beyond: map[int64]bool{}}
	for _, step := range []struct {
		epoch    int64
		answered bool
		missed   []int64
	}{
		{11, true, nil},
		{13, true, nil}, // The deadline of 12 is still to come.
		{12, false, nil},
		{17, false, []int64{14, 15, 16}},
		{20, true, []int64{18}},
		{21, true, []int64{19}},
	} {
		var r agent.Result
		r.Epoch = step.epoch
		if step.answered {
			r.Total = new(total.Total)
		}
		if got := heard.passedOver(r); !slices.Equal(got, step.missed) {
			t.Errorf("epoch %d passes over %v", step.epoch, got)
		}
	}
}
