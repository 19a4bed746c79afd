package settle

import (
	"testing"
	"time"
)

func TestARowLeavesThoughItsFirstKeeperHasJustFailed(t *testing.T) {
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
}
