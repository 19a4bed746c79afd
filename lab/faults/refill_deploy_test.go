package faults

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// Every node is replaced within three epochs, a third at a time, and the last is read one epoch after its start.
func TestTheHistoryIsWholeRightAfterAFastDeployOnEmptyDisks(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"short epochs": 2 * time.Second, "usual ones": 10 * time.Second}, func(t *testing.T, length time.Duration) {
		inFleets(t, 8, func(t *testing.T, o scenario.Options) {
			o.Nodes, o.Epoch = 12, length
			f, dice := startWith(t, plan(t, o), sim.Options{Unchecked: true}), rand.New(rand.NewPCG(o.Seed, 3))
			f.until(f.Deadline(4) + time.Duration(dice.Int64N(int64(length))))
			before, lacks := f.refilled(0)
			if len(lacks) > 0 {
				t.Errorf("the new fleet lacks %d epochs, and has %v", len(lacks), before)
			}
			for batch := range slices.Chunk(f.all, 4) {
				f.stop(batch...)
				f.startAll(batch, scenario.EmptyDisk)
				f.until(f.Now() + length)
			}
			if after, lacks := f.refilled(11); after[3] != before[3] || after[4] != before[4] || len(lacks) > 0 {
				t.Errorf("the history was %v, and is %v with %d epochs lacking", before, after, len(lacks))
			}
		})
	})
}

// All but one node lose their disks, so the replicas have nothing until that one has given them its rows.
func TestNewReplicasDoNotPassTheirEmptyHistoryShardOffAsTheHistory(t *testing.T) {
	testtool.Long(t)
	inFleets(t, 8, func(t *testing.T, o scenario.Options) {
		f := startWith(t, inRegions(t, o, 3, 3, 2), sim.Options{Unchecked: true})
		fresh := without(f.all, f.s.Seeds[0])
		f.until(f.midway(8))
		f.stop(fresh...)
		f.until(f.midway(30))
		f.startAll(fresh, scenario.EmptyDisk)
		for f.Now() < f.midway(36) {
			f.until(f.Now() + time.Second)
			for _, m := range fresh[4:] {
				if counted, lacks := f.refilled(m); counted[4] != len(f.all) && !lacks[4] {
					t.Fatalf("%v after its start #%d has %v, and does not lack epoch 4", f.Now()-f.midway(30), m, counted)
				}
			}
		}
	})
}
