package rollcall

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

// Just as a shard's root makes a whole total, its links to its children break. Any other link may be its only one.
func TestAWholeTotalThatReachesNoChildIsShownOverEveryLink(t *testing.T) {
	f := settled(t, 31, -tick)
	root := f.shardRoot()
	unshown := root.h.Contacts.Links()
	f.meddle = func(m message) error {
		if !root.shard().isMaker() || m.to != root && m.from.Peer != root.h.Self {
			return m.deliver()
		}
		if m.kind == link.KindSearch && readHeader(wire.NewReader(m.body)).rank == root.shard().rank {
			unshown = slices.DeleteFunc(unshown, func(p link.Peer) bool { return p == m.to.h.Self })
		}
		return link.ErrLimit
	}
	f.until(closeOf(secondEpoch) + 5*time.Second)
	if !root.shard().whole() || len(unshown) > 0 {
		t.Errorf("%d links have not been shown its total of %d", len(unshown), root.shard().rank.counted)
	}
}

// A strained root makes no total before the last call, and does not search if it holds more than a cell.
func TestAStrandedNodeWithNoTotalTakesAWayOut(t *testing.T) {
	f := settled(t, 10, -tick)
	p := f.processes[0]
	f.delays = func(_, _ *process) []time.Duration { return nil }
	f.until(closeOf(secondEpoch) + 4*time.Second)
	r := p.headline()
	r.holding = holding{}
	from := outsider
	from.Sent = f.now.Wall - 600*ms
	if err := p.Handle(from, link.KindSearch, headerOf(0, 0, rank{counted: 9, digest: 1})); err != nil {
		t.Fatal(err)
	}
	if !r.mayJoin(r.tie(outsider.Peer)) {
		t.Error("under strain it could not use the peer that has shown it the fleet's total")
	}
}
