package settle

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

// holdersOf returns the nodes that have rows of any shard of some kind.
func (f *fleet) holdersOf(is func(Shard) bool) []*testNode {
	return slices.DeleteFunc(f.up(), func(n *testNode) bool {
		return !slices.ContainsFunc(n.service.shards, func(sh *shard) bool { return is(sh.name) })
	})
}

func TestALateRowCountsAfterEveryCopyOfItsRegionsRowsIsLost(t *testing.T) {
	f := newFleet(t, 1, 3, 4, 4, 3)
	f.epochs(12)
	f.run(10 * time.Minute)
	loseDisks(f.holdersOf(func(name Shard) bool { return name.Level == Cluster && name.ID.Region == f.nodes[0].ID.Region }))
	f.nodes[0].writeLate(1)
	f.run(healsWithin)
	f.nodes[5].expect(nil)
}

// The sum that has outlived its parts is then a cluster's, a block's or the region's, by the lot.
func TestLateRowsCountOnceAfterAClustersRowsAreLost(t *testing.T) {
	testtool.Long(t)
	for seed := range uint64(12) {
		f := newFleet(t, seed, 9, 3, 3, 3, 3, 3)
		f.epochs(12)
		f.nodes[0].writeLate(1)
		f.nodes[1].writeLate(1)
		f.run(10 * time.Minute)
		lost := Source{ID: f.nodes[0].ID}.Shard()
		loseDisks(f.holdersOf(func(name Shard) bool { return name == lost }))
		for range 2 {
			for _, n := range f.nodes[:9] {
				n.writeLate(1)
			}
			f.run(healsWithin)
			f.nodes[12].expect(nil)
		}
	}
}

func TestLateRowsCountOnceWhenTheOtherPartsComeBack(t *testing.T) {
	for seed := range uint64(4) {
		f := newFleet(t, seed, 6, 3, 3, 3, 3, 3)
		f.epochs(12)
		f.run(10 * time.Minute)
		away := f.holdersOf(func(name Shard) bool { return name == Source{ID: f.nodes[0].ID}.Shard() })
		for _, n := range away {
			n.crash()
		}
		writer := f.up()[0]
		writer.writeLate(1)
		f.run(healsWithin)
		writer.expect(nil)
		for _, n := range away {
			n.start()
		}
		f.nodes[0].writeLate(1)
		f.run(healsWithin)
		writer.expect(nil)
	}
}

// loseLateRows has a node write late, and then all replicas of its rows lose their disks. The minute has no other rows.
func loseLateRows(t *testing.T, seed uint64) *fleet {
	f := newFleet(t, seed, 5, 3, 3, 3, 3, 3)
	f.nodes[0].writeLate(2)
	f.nodes[6].writeLate(2)
	f.run(10 * time.Minute)
	lost := Source{ID: f.nodes[0].ID}.Shard()
	loseDisks(f.holdersOf(func(name Shard) bool { return name == lost }))
	return f
}

// The first new rows weigh as much as the lost one, or more. They come while the shards are refilled, or after.
func TestLateRowsDoNotDisplaceThoseThatAreLost(t *testing.T) {
	testtool.Long(t)
	for seed := range uint64(16) {
		for _, writes := range []int{1, 2, 50} {
			f := loseLateRows(t, seed)
			f.run(time.Duration(seed%4) * 40 * time.Second)
			for range 2 {
				for range writes {
					f.nodes[0].writeLate(2)
				}
				f.run(healsWithin)
				f.nodes[12].expect(nil)
			}
		}
	}
}

func TestNoReadLacksALostRowWhileLaterOnesArrive(t *testing.T) {
	for seed := range uint64(4) {
		f := loseLateRows(t, seed)
		f.run(healsWithin)
		for range 50 {
			f.nodes[0].writeLate(2)
		}
		for end := f.now.Mono + healsWithin; f.now.Mono < end; f.run(200 * time.Millisecond) {
			rows, err := f.nodes[12].read(Query{Shard: TopShard(0), To: never})
			if err != nil || !slices.Contains(decodeWrites(rows...), 0) {
				t.Fatalf("with seed %d a read lacks the first write (%v)", seed, err)
			}
		}
	}
}

func TestANodesOwnMinuteDoesNotDisplaceLateRowsThatAreLost(t *testing.T) {
	for seed := range uint64(4) {
		f := loseLateRows(t, seed)
		n := f.nodes[0]
		key := OwnKey(n.ID, n.boot, testEpochs, testEpochs.At(testStart))
		n.service.Put(Row{Key: key, Weight: OnTime, Body: encodeWrites([]uint32{uint32(len(f.written))})})
		f.written = append(f.written, key.Start)
		f.run(healsWithin)
		f.nodes[12].expect(nil)
	}
}

func TestLateRowsDoNotWaitForLostOnesThatOutweighThem(t *testing.T) {
	for seed := range uint64(16) {
		f := newFleet(t, seed, 5, 3, 3, 3, 3, 3)
		for range 3 {
			f.nodes[0].writeLate(2)
		}
		f.run(10 * time.Minute)
		lost := Source{ID: f.nodes[0].ID}.Shard()
		losers := append(f.holdersOf(func(name Shard) bool { return name == lost }), f.nodes[:5]...)
		for _, n := range losers {
			n.side = 1
		}
		loseDisks(losers)
		f.nodes[0].writeLate(2)
		f.run(time.Minute)
		for _, n := range losers {
			n.side = 0
		}
		f.run(healsWithin)
		f.nodes[18].expect(nil)
	}
}

// expectByRegion is expect for the rows of the groups' shards.
func (n *testNode) expectByRegion() {
	f := n.fleet
	f.t.Helper()
	var all []Row
	asked := map[Shard]bool{}
	for i := range metricShardsInUse * len(f.nodes) {
		if shard := GroupShard(f.nodes[i/metricShardsInUse].ID.Region, i%metricShardsInUse); !asked[shard] {
			rows, _ := n.read(Query{Shard: shard, To: never})
			all, asked[shard] = append(all, rows...), true
		}
	}
	if got := decodeWrites(all...); len(got) != len(f.written) || len(slices.Compact(got)) != len(f.written) {
		f.t.Fatalf("the regions have %d writes of %d", len(got), len(f.written))
	}
}

// The dates are two minutes old, about as old as minutes are kept, and two days old.
func TestASteadyBackfillIsReadWholeAndLeavesOneRowForEachPairOfHours(t *testing.T) {
	const hours = 3
	f := newFleet(t, 40, 2, 2)
	ages := []time.Duration{2 * time.Minute, MinutesFor + 30*time.Minute, 2 * day}
	for i := range hours * 12 {
		for j, age := range ages {
			f.nodes[(i+j)%4].writeLateTo(int64((f.now.Wall-age)/time.Second), 2)
		}
		f.run(time.Minute)
		f.nodes[0].expect(nil)
		f.nodes[1].expectByRegion()
		f.run(4*time.Minute - f.now.Wall%time.Minute)
	}
	f.skip(MinutesFor + time.Hour)
	f.run(keepLateFor + time.Minute)
	f.nodes[2].expect(nil)
	f.nodes[3].expectByRegion()
	for _, n := range f.nodes {
		dated := slices.DeleteFunc(slices.Clone(n.service.held(TopShard(0)).rows), func(e entry) bool { return e.Booked == 0 })
		if len(dated) > 2*hours*len(ages) || slices.ContainsFunc(dated, func(e entry) bool { return e.Booked != e.Booked.hour() }) {
			t.Errorf("the history keeps %d dated rows: %v", len(dated), dated)
		}
	}
}

func TestRandomFaultsLoseAndDoubleNoDatedWrite(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*schedules/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, uint64(seed), [][]int{{2}, {14}, {3, 3, 3}, {1, 1, 2, 4, 9, 1, 2}}[seed%4]...)
			f.loss = []float64{0, 0.1, 0.2}[f.rand.IntN(3)]
			f.skip(time.Hour - time.Duration(f.rand.IntN(6))*time.Minute)
			images := map[*testNode]map[Key]Row{}
			for range 30 {
				f.epoch()
				for _, age := range []time.Duration{3 * time.Minute, 2 * time.Hour, MinutesFor + 58*time.Minute, 2 * day} {
					n := f.up()[f.rand.IntN(len(f.up()))]
					n.writeLateTo(int64((f.now.Wall-age)/time.Second), 2)
				}
				for range f.rand.IntN(3) {
					f.run(time.Duration(f.rand.IntN(4000)) * time.Millisecond)
					f.fault(images)
				}
			}
			f.endFaults()
			f.nodes[f.rand.IntN(len(f.nodes))].expect(nil)
			f.nodes[0].expectByRegion()
		})
	}
}

// Only the history has the minute, so the hour that comes from below lacks it.
func TestABackfillAddsToAnHourWhoseRegionalRowsWereLost(t *testing.T) {
	f := newFleet(t, 41, 2, 2)
	f.epochs(12)
	f.run(healsWithin)
	for _, n := range f.nodes {
		n.crash()
		for key := range n.store.All() {
			if key.Level < Fleet {
				n.store.Delete(key)
			}
		}
		n.start()
	}
	for range 8 {
		f.skip(time.Hour)
		f.run(time.Minute)
	}
	f.nodes[0].writeLate(2)
	f.run(healsWithin)
	f.nodes[1].expect(nil)
}

// The cut-off row is lighter than the lost one, as heavy, or heavier.
func TestRowsOfOneBookingCountThoughOneIsLostBeforeTheOtherLeaves(t *testing.T) {
	for seed := range uint64(12) {
		for _, weight := range []uint64{1, 2, 3} {
			f := newFleet(t, seed, 9, 3, 3, 3, 3, 3)
			away, lost := f.nodes[1], Source{ID: f.nodes[0].ID}.Shard()
			away.side = 1
			away.writeLate(weight)
			f.nodes[0].writeLate(2)
			f.run(10 * time.Minute)
			loseDisks(f.holdersOf(func(name Shard) bool { return name == lost }))
			if len(away.store.rows) == 0 { // It was one of them.
				continue
			}
			away.side = 0
			f.run(healsWithin)
			f.nodes[12].expect(nil)
			f.expectNoRivals()
		}
	}
}
