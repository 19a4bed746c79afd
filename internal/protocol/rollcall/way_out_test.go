package rollcall

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/link"
)

// A node that takes its slow links for a queue makes no other bridge.
func TestAStripeWithAMinoritysTotalBorrowsItsHeadlinesWayOut(t *testing.T) {
	f := settled(t, 4, time.Second)
	p := f.processes[slices.IndexFunc(f.processes, func(p *process) bool { return p.headline().giver != nil })]
	way := p.headline().giver.Peer
	p.headline().search.wayOut = way
	if p.step(); p.stripe().search.wayOut != (link.Peer{}) {
		t.Error("a stripe with a majority's total took a way out")
	}
	p.stripe().hasMajority = false
	if p.step(); p.stripe().search.wayOut != way {
		t.Errorf("the stripe's way out is %v, and the headline's %v", p.stripe().search.wayOut, way)
	}
}

func TestAStripesMakerTriesTheSlowPeerThatItsHeadlineHeardLast(t *testing.T) {
	f := settled(t, 4, time.Second)
	p := f.processes[slices.IndexFunc(f.processes, func(p *process) bool { return p.headline().isMaker() })]
	stripe, ties := p.stripe(), p.headline().ties
	stripe.giver, stripe.hasMajority = nil, false
	if stripe.borrowWayOut(); stripe.search.wayOut != (link.Peer{}) {
		t.Error("it took a way out over a quick link")
	}
	for i, last := range ties {
		last.heard.at, last.heard.lag = time.Hour+time.Duration(i), slowTrip
		if stripe.borrowWayOut(); stripe.search.wayOut != last.Peer || stripe.search.hasWayOut() {
			t.Errorf("the stripe's guess is %v, and the headline last heard %v", stripe.search.wayOut, last.Peer)
		}
	}
	if len(ties) < 2 {
		t.Errorf("the maker has %d ties", len(ties))
	}
}
