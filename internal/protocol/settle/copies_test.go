package settle

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/link"
)

// A reader may call a window final from one keeper's rows, and that keeper's region may go at any moment.
func TestARowAboveTheRegionIsSoonWithKeepersInTwoRegions(t *testing.T) {
	f := newFleet(t, 18, 4, 4, 4)
	f.epochs(12)
	seenAt := map[Key]time.Duration{}
	for epoch := range 36 {
		f.epoch()
		maker := f.nodes[epoch%len(f.nodes)]
		maker.service.Put(Row{Key: LiveKey(testEpochs, testEpochs.At(f.now.Wall)-1, 0, 0), Weight: 1})
		maker.step()
		for range 9 {
			f.run(time.Second)
			regions := map[Key]map[uint32]bool{}
			for _, n := range f.nodes {
				for key := range n.store.All() {
					if key.Level >= Region && key.Shelf().copies() > 1 && n.isKeeper(key.Shelf()) {
						if regions[key] == nil {
							regions[key] = map[uint32]bool{}
						}
						regions[key][n.ID.Region] = true
					}
				}
			}
			for key, in := range regions {
				if seenAt[key] == 0 {
					seenAt[key] = f.now.Mono
				} else if len(in) < 2 {
					t.Fatalf("after a second only one region's keepers have %+v", key)
				}
			}
		}
	}
}

func (n *testNode) isKeeper(name Shelf) bool {
	var all []link.Peer
	for _, o := range n.fleet.up() {
		all = append(all, o.Peer)
	}
	keepers, _ := n.service.choose(name, name.copies(), all, nil)
	return slices.Contains(keepers, n.Peer)
}

func TestAFullTakerPassesOnWhatAStopLeftWithIt(t *testing.T) {
	f := newFleet(t, 19, 3)
	f.epochs(6)
	goer, taker := f.nodes[0], f.nodes[1]
	goer.side = 1
	f.epochs(12)
	f.run(time.Minute + mostPhase)
	for _, row := range goer.log {
		q := request{shelf: row.Shelf(), flags: stops, rows: []Row{row}}
		if err := taker.service.Handle(link.Sender{Peer: goer.Peer}, link.KindRows, q.append([]byte{0, 1}, Source{ID: goer.ID})); err != nil {
			t.Fatal(err)
		}
	}
	goer.crash()
	taker.store.Ceiling = 1
	taker.service.run() // Its beat comes before it has sent anything.
	taker.step()
	f.run(healsWithin)
	f.nodes[2].expect(nil)
}

func TestTheFirstKeeperGetsTheLastRowOfItsClone(t *testing.T) {
	f := newFleet(t, 19, 3)
	f.epochs(8)
	f.run(beat)
	name := Source{ID: f.nodes[0].ID}.Shelf()
	first := f.nodes[slices.IndexFunc(f.nodes, func(n *testNode) bool { return n.service.held(name).first })]
	taker := f.nodes[slices.IndexFunc(f.nodes, func(n *testNode) bool { return n != first })]
	row := Row{Key: f.nodes[0].minute.Key, Weight: OnTime}
	row.Boot++
	q := request{shelf: name, flags: stops, rows: []Row{row}}
	if err := taker.service.Handle(link.Sender{Peer: link.Peer{ID: first.ID, Addr: taker.Addr}, Boot: first.boot + 1}, link.KindRows, q.append([]byte{0, 1}, Source{ID: first.ID})); err != nil {
		t.Fatal(err)
	}
	taker.step()
	f.run(2 * beat)
	if first.service.held(name).find(row.Key) == nil {
		t.Error("it lacks the row")
	}
}
