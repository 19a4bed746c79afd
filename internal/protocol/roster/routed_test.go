package roster

import (
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
	"peerstat/internal/testtool"
)

// When links slow down, each hop repeats a message before its acknowledgement can come.
func TestARoutedMessageThatComesAgainIsPassedOnOnce(t *testing.T) {
	relay, next := newPair()
	origin := link.Sender{Peer: link.Peer{ID: ident.Of("fra", "origin"), Addr: next.host.Link.Self().Addr}}
	take := func(epoch int64) {
		m := routed{next.self, maxHops, origin.Peer, link.KindRoster, entriesMessage(0, epoch)}
		testtool.Must(t, relay.Handle(origin, link.KindRouted, m.append(nil)))
	}
	for range 3 {
		take(rigEpoch)
	}
	if take(rigEpoch + 1); len(relay.hops) != 2 {
		t.Errorf("two messages have gone on as %d", len(relay.hops))
	}
	relay.now.Mono += patience
	if take(rigEpoch); len(relay.hops) != 3 {
		t.Errorf("with one that is sent afresh, %d have gone on", len(relay.hops))
	}
}
