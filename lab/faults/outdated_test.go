package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/lab/scenario"
)

// Nodes that come back with old disks take each other's floors for the fleet's.
func TestANodeShowsNoTotalThatExpectsTooFew(t *testing.T) {
	t.Parallel()
	const survivor = 6
	back, dead := span(0, 3), span(3, 6)
	f := start(t, inRegions(t, ordinary, 3, 4))
	heal := f.Cut(scenario.Nodes(back...)) // so that their first saves know of no others
	f.until(15 * time.Second)
	heal()
	f.wantWhole(5, f.all)
	heal = f.Cut(scenario.Nodes(survivor))
	for _, m := range span(0, survivor) {
		f.Kill(m)
	}
	for _, m := range back {
		f.Start(m, scenario.OldDisk)
	}
	f.until(f.Close(9) - 50*ms)
	heal()
	for f.Now() < f.Deadline(10) {
		f.until(f.Now() + 50*ms)
		for epoch := int64(8); epoch <= 11; epoch++ {
			if a := f.Answer(survivor, epoch); a.Status != node.NotConverged && a.Expected < len(f.all) {
				t.Fatalf("epoch %d: %s with %d of %d, though %v are dead", epoch, a.Status, a.Total.Counted, a.Expected, dead)
			}
		}
	}
	f.want(12, without(f.all, dead...), 4, 7)
}

// In each of these schedules a recount or a seal outweighs a fuller total, and lacks living nodes for a while.
func TestAnAnswerDoesNotFallWhileLivingNodesAreAddedAgain(t *testing.T) {
	each(t, map[string]uint64{"a recount in a star": 900103, "a recount in a tail": 821217, "a seal": 720014}, func(t *testing.T, seed uint64) {
		play(t, scenario.Shaped(seed))
	})
}
