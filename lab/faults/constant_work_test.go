package faults

import (
	"fmt"
	"testing"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// A start on crowded hosts is an overload that nothing else ends. The checker demands whole answers from epoch 6.
func TestACrowdedFleetThatStartsAtOnceSendsAtMostTwiceAsMuchAndBecomesWhole(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]scenario.Day{"equal hosts": scenario.Cold, "one slow host": scenario.Unequal}, func(t *testing.T, day scenario.Day) {
		o := day.Usual()
		o.Seed, o.Epochs = 1, 2
		r := play(t, plan(t, o))
		// The same hosts send this in a calm epoch, if the fleet has started at little cost.
		const calm = 22
		sent := 0.0
		for _, e := range r.Epochs[1:6] {
			sent += e.Bytes.Datagrams / 5
		}
		if sent > 2*calm {
			t.Errorf("a node sent %.1f datagrams an epoch while the fleet was starting:\n%s", sent, r)
		}
	})
}

func TestEveryEpochBehindASharedQueueIsWhole(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			o := scenario.Queue.Usual()
			o.Seed = 501 + seed
			play(t, plan(t, o))
		})
	}
}
