package settle

import (
	"testing"
	"time"

	"peerstat/internal/testtool/known"
)

func TestAStopWaitsForATakerThatIsSoonBack(t *testing.T) {
	known.Bug(t, "A stop that finds no taker does not wait for one", `these are lost`, func(t *testing.T) {
		f := newFleet(t, 18, 2)
		leaver, stayer := f.nodes[0], f.nodes[1]
		f.epochs(2)
		stayer.side = 1
		f.after(8*time.Second, func() { stayer.side = 0 })
		f.stop(leaver)
		f.run(time.Minute + healsWithin)
		stayer.expect(nil)
	})
}

func TestARowLeavesThoughItsFirstKeeperHasJustFailed(t *testing.T) {
	known.Bug(t, "A closed epoch can depend on one disk for longer than 3.5 s", `these are lost`, func(t *testing.T) {
		f := newFleet(t, 19, 20)
		f.epochs(8)
		f.run(beat)
		for _, n := range f.nodes {
			if sh := n.service.held(n.minute.Shelf()); !sh.first {
				f.nodes[sh.ties[0].Addr.AddrPort().Addr().As4()[3]].crash()
				f.epoch()
				f.run(4600 * time.Millisecond)
				n.crash()
				break
			}
		}
		f.run(time.Minute + healsWithin)
		f.up()[0].expect(nil)
	})
}
