package settle

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/link"
)

// A reader may call a window final from one replica's rows, and that replica's region may go at any moment.
func TestARowAboveTheRegionIsSoonWithReplicasInTwoRegions(t *testing.T) {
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
					if key.Level >= Region && key.Shard().copies() > 1 && n.isReplica(key.Shard()) {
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
					t.Fatalf("after a second only one region's replicas have %+v", key)
				}
			}
		}
	}
}

func (n *testNode) isReplica(name Shard) bool {
	var all []link.Peer
	for _, o := range n.fleet.up() {
		all = append(all, o.Peer)
	}
	replicas, _ := n.service.choose(name, name.copies(), all, nil)
	return slices.Contains(replicas, n.Peer)
}

func TestAFullTargetPassesOnWhatAStopLeftWithIt(t *testing.T) {
	f := newFleet(t, 19, 3)
	f.epochs(6)
	goer, target := f.nodes[0], f.nodes[1]
	goer.side = 1
	f.epochs(12)
	f.run(time.Minute + mostPhase)
	for _, row := range goer.log {
		q := request{shard: row.Shard(), flags: stops, rows: []Row{row}}
		if err := target.service.Handle(link.Sender{Peer: goer.Peer}, link.KindRows, q.append([]byte{0, 1}, Source{ID: goer.ID})); err != nil {
			t.Fatal(err)
		}
	}
	goer.crash()
	target.store.Ceiling = 1
	target.service.run() // Its beat comes before it has sent anything.
	target.step()
	f.run(healsWithin)
	f.nodes[2].expect(nil)
}

func TestThePrimaryGetsTheLastRowOfItsClone(t *testing.T) {
	f := newFleet(t, 19, 3)
	f.epochs(8)
	f.run(beat)
	name := Source{ID: f.nodes[0].ID}.Shard()
	first := f.nodes[slices.IndexFunc(f.nodes, func(n *testNode) bool { return n.service.held(name).first })]
	target := f.nodes[slices.IndexFunc(f.nodes, func(n *testNode) bool { return n != first })]
	row := Row{Key: f.nodes[0].minute.Key, Weight: OnTime}
	row.Boot++
	q := request{shard: name, flags: stops, rows: []Row{row}}
	if err := target.service.Handle(link.Sender{Peer: link.Peer{ID: first.ID, Addr: target.Addr}, Boot: first.boot + 1}, link.KindRows, q.append([]byte{0, 1}, Source{ID: first.ID})); err != nil {
		t.Fatal(err)
	}
	target.step()
	f.run(2 * beat)
	if first.service.held(name).find(row.Key) == nil {
		t.Error("it lacks the row")
	}
}
