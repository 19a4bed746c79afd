package settle

import (
	"testing"
	"time"
)

func TestARowLeavesThoughItsPrimaryHasJustFailed(t *testing.T) {
	f := newFleet(t, 19, 20)
	f.epochs(8)
	f.run(beat)
	for _, n := range f.nodes {
		if sh := n.service.held(n.minute.Shard()); !sh.first {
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

func TestVersionsOfALargeRowDoNotQueueUpInMemory(t *testing.T) {
	const size = 2 << 20
	f := newFleet(t, 19, 5)
	f.epochs(8)
	n, most := f.nodes[0], 0
	row := Row{Key: n.minute.Key, Weight: n.minute.Weight}
	for step := range 80 {
		if step < 8 {
			row.Weight, row.Body = row.Weight+1, noise(byte(step), size)
			n.service.Put(row)
		}
		f.run(100 * time.Millisecond)
		held := 0
		for _, c := range n.service.calls.open {
			held += c.bytes
		}
		most = max(most, held)
	}
	// One for each of three replicas, and two spares.
	if most/size > 5 || most < size {
		t.Errorf("%d copies were on their way at once", most/size)
	}
}
