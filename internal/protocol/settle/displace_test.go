package settle

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
)

// loseLateRows has a node write late, and then all keepers of its rows lose their disks. The minute has no other rows.
func loseLateRows(t *testing.T, seed uint64) *fleet {
	f := newFleet(t, seed, 5, 3, 3, 3, 3, 3)
	f.nodes[0].writeLate(2)
	f.nodes[6].writeLate(2)
	f.run(10 * time.Minute)
	lost := Source{ID: f.nodes[0].ID}.Shelf()
	loseDisks(f.holdersOf(func(name Shelf) bool { return name == lost }))
	return f
}

// The first new rows weigh as much as the lost one, or more. They come while the shelves are refilled, or after.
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

func TestASumThatHasDisplacedAnotherIsNotReadAsWhole(t *testing.T) {
	for seed := range uint64(4) {
		f := loseLateRows(t, seed)
		f.run(healsWithin)
		for range 50 {
			f.nodes[0].writeLate(2)
		}
		for end := f.now.Mono + healsWithin; f.now.Mono < end; f.run(200 * time.Millisecond) {
			rows, err := f.nodes[12].read(Query{Shelf: HistoryShelf(0), To: never})
			if err != nil || !slices.Contains(decodeWrites(rows...), 0) && !AnyOneSided(rows) {
				t.Fatalf("with seed %d a read lacks the first write, and does not say so (%v)", seed, err)
			}
		}
	}
}

// The sums are like those of e10c37fd, and those of over 4,096 late rows.
func TestALateRowReachesASumThatNamesNone(t *testing.T) {
	known.Bug(t, "A late write can miss a minute whose rows were lost", `these are lost`, func(t *testing.T) {
		for seed := range uint64(4) {
			f := loseLateRows(t, seed)
			f.unnamed = true
			f.nodes[0].writeLate(1)
			f.run(healsWithin)
			f.nodes[12].expect(nil)
		}
	})
}

func TestANodesOwnMinuteDoesNotDisplaceLateRowsThatAreLost(t *testing.T) {
	known.Bug(t, "A late write can miss a minute whose rows were lost", `these are lost`, func(t *testing.T) {
		for seed := range uint64(4) {
			f := loseLateRows(t, seed)
			n := f.nodes[0]
			key := OwnKey(n.ID, n.boot, testEpochs, testEpochs.At(testStart))
			n.service.Put(Row{Key: key, Weight: OnTime, Body: encodeWrites([]uint32{uint32(len(f.written))})})
			f.written = append(f.written, key.Start)
			f.run(healsWithin)
			f.nodes[12].expect(nil)
		}
	})
}

// The maker's own light sum is displaced by the old one, onto which its rows can be grafted at once.
func TestLateRowsDoNotWaitForLostOnesThatOutweighThem(t *testing.T) {
	for seed := range uint64(16) {
		f := newFleet(t, seed, 5, 3, 3, 3, 3, 3)
		for range 3 {
			f.nodes[0].writeLate(2)
		}
		f.run(10 * time.Minute)
		lost := Source{ID: f.nodes[0].ID}.Shelf()
		losers := append(f.holdersOf(func(name Shelf) bool { return name == lost }), f.nodes[:5]...)
		for _, n := range losers {
			n.side = 1
		}
		loseDisks(losers)
		f.nodes[0].writeLate(2)
		f.run(time.Minute)
		for _, n := range losers {
			n.side = 0
		}
		f.run(140 * time.Second) // To give up on the lost rows takes 150.
		f.nodes[18].expect(nil)
	}
}
