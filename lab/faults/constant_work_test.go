package faults

import (
	"fmt"
	"testing"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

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
