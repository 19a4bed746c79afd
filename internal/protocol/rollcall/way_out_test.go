package rollcall

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/link"
)

// A node that takes its slow links for a queue makes no other bridge.
func TestAShardWithAMinoritysTotalBorrowsItsHeadlinesWayOut(t *testing.T) {
	f := settled(t, 4, time.Second)
	p := f.processes[slices.IndexFunc(f.processes, func(p *process) bool { return p.headline().giver != nil })]
	way := p.headline().giver.Peer
	p.headline().search.wayOut = way
	if p.step(); p.shard().search.wayOut != (link.Peer{}) {
		t.Error("a shard with a majority's total took a way out")
	}
	p.shard().hasMajority = false
	if p.step(); p.shard().search.wayOut != way {
		t.Errorf("the shard's way out is %v, and the headline's %v", p.shard().search.wayOut, way)
	}
}

func TestAShardsMakerTriesTheSlowPeerThatItsHeadlineHeardLast(t *testing.T) {
	f := settled(t, 4, time.Second)
	p := f.processes[slices.IndexFunc(f.processes, func(p *process) bool { return p.headline().isMaker() })]
	shard, ties := p.shard(), p.headline().ties
	shard.giver, shard.hasMajority = nil, false
	if shard.borrowWayOut(); shard.search.wayOut != (link.Peer{}) {
		t.Error("it took a way out over a quick link")
	}
	for i, last := range ties {
		last.heard.at, last.heard.lag = time.Hour+time.Duration(i), slowTrip
		if shard.borrowWayOut(); shard.search.wayOut != last.Peer || shard.search.hasWayOut() {
			t.Errorf("the shard's guess is %v, and the headline last heard %v", shard.search.wayOut, last.Peer)
		}
	}
	if len(ties) < 2 {
		t.Errorf("the maker has %d ties", len(ties))
	}
}
