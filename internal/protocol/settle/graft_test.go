package settle

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/testtool"
)

// holdersOf returns the nodes that have rows of any shelf of some kind.
func (f *fleet) holdersOf(is func(Shelf) bool) []*testNode {
	return slices.DeleteFunc(f.up(), func(n *testNode) bool {
		return !slices.ContainsFunc(n.service.shelves, func(sh *shelf) bool { return is(sh.name) })
	})
}

func TestALateRowCountsAfterEveryCopyOfItsRegionsRowsIsLost(t *testing.T) {
	f := newFleet(t, 1, 3, 4, 4, 3)
	f.epochs(12)
	f.run(10 * time.Minute)
	loseDisks(f.holdersOf(func(name Shelf) bool { return name.Level == Cluster && name.ID.Region == f.nodes[0].ID.Region }))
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
		lost := Source{ID: f.nodes[0].ID}.Shelf()
		loseDisks(f.holdersOf(func(name Shelf) bool { return name == lost }))
		for range 2 {
			for _, n := range f.nodes[:9] {
				n.writeLate(1)
			}
			f.run(healsWithin)
			f.nodes[12].expect(nil)
		}
	}
}

func TestAGraftGivesWayWhenThePartsComeBack(t *testing.T) {
	for seed := range uint64(4) {
		f := newFleet(t, seed, 6, 3, 3, 3, 3, 3)
		f.epochs(12)
		f.run(10 * time.Minute)
		away := f.holdersOf(func(name Shelf) bool { return name == Source{ID: f.nodes[0].ID}.Shelf() })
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

func TestNamesOfOneShelfTakeFourBytesEach(t *testing.T) {
	var names []Part
	for i := range uint32(300) {
		names = append(names, Part{i / 200, uint16(i / 100), i})
	}
	encoded := AppendParts(nil, names)
	r := wire.NewReader(encoded)
	if got := ReadParts(r, len(names)); r.Err() != nil || !slices.Equal(got, names) || len(encoded) > 4*len(names)+24 {
		t.Errorf("%d bytes give %v (%v)", len(encoded), got, r.Err())
	}
	r = wire.NewReader(encoded)
	if ReadParts(r, len(names)-1); r.Err() == nil {
		t.Error("too many names are taken")
	}
}
