package settle

import (
	"testing"
	"time"
)

func loseDisks(nodes []*testNode) {
	for _, n := range nodes {
		n.crash()
		n.wipe()
		n.start()
	}
}

// writeLate has a node take a write that is dated to the first minute, and booked after that.
func (n *testNode) writeLate(weight uint64) { n.writeLateTo(int64(testStart/time.Second), weight) }

func (n *testNode) writeLateTo(second int64, weight uint64) {
	f := n.fleet
	write := uint32(len(f.written))
	late := Row{Key: OwnKey(n.ID, n.boot+write, testEpochs, testEpochs.At(time.Duration(second)*time.Second)), Weight: weight, Body: encodeWrites([]uint32{write})}
	confirmed := Period{Start: max(late.End(), int64(f.now.Wall/time.Second))}.In(Minute)
	late.Key, f.written = DatedKey(late.Source, late.Period, confirmed), append(f.written, late.Start)
	n.log[late.Key] = late
	n.service.Put(late)
}

func TestALateRowCountsAfterItsRegionHasLostAllItsDisks(t *testing.T) {
	f := newFleet(t, 1, 3, 4, 4)
	f.epochs(12)
	f.run(10 * time.Minute)
	loseDisks(f.nodes[:3])
	f.nodes[0].writeLate(1)
	f.run(healsWithin)
	f.nodes[5].expect(nil)
}

func TestLateWritesDisplaceNothingWhileARegionIsRefilled(t *testing.T) {
	for seed := range uint64(8) {
		for _, weight := range []uint64{1, 1000} {
			f := newFleet(t, seed, 3, 4, 4)
			f.epochs(12)
			f.run(10 * time.Minute)
			loseDisks(f.nodes[:3])
			late := uint32(len(f.written))
			f.nodes[0].writeLate(weight)
			for end := f.now.Mono + healsWithin; f.now.Mono < end; f.epoch() {
				for range 2 {
					f.nodes[5].expect(func(write uint32) bool { return write >= late })
					f.run(beat - time.Second)
				}
			}
			f.nodes[5].expect(func(write uint32) bool { return write > late })
		}
	}
}

func TestAnOpenMinuteOutlivesItsSite(t *testing.T) {
	for seed := range uint64(8) {
		f := newFleet(t, seed, 7, 4, 4)
		f.epochs(9)
		f.run(beat)
		for _, n := range f.nodes[:7] {
			n.crash()
		}
		f.run(healsWithin)
		f.nodes[8].expect(nil)
	}
}
