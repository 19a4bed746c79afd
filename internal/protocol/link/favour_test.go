package link

import (
	"testing"
	"time"
)

// In a mass stop the tries of peers that have gone use up the rate limit.
func TestAHandOverToAFavouredPeerGoesWhenNothingElseCan(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.flood(n.relay)
	if n.a.Send(n.b.self, KindHandOver, nil) {
		t.Fatal("the rate limit is not used up")
	}
	n.a.Favour(n.b.self, n.now.Mono+time.Second)
	if n.a.Send(n.b.self, KindState, nil) || n.a.Send(n.relay.self, KindHandOver, nil) {
		t.Error("another message, or another peer, was paid for")
	}
	if !n.a.Send(n.b.self, KindHandOver, nil) {
		t.Error("the hand-over was dropped")
	}
}
