package link

import (
	"slices"
	"testing"
	"time"
)

func TestAHealedPathIsUsedAloneAndEachCopyHandledOnce(t *testing.T) {
	n := newNetwork(t, ipv4)
	healthy, body := n.fate, n.message(10)
	n.fate = func(_, _ *end) []time.Duration { return nil }
	transfer := n.deliver(body)
	n.run(3 * time.Second)
	n.fate = healthy
	n.wantDelivered(transfer, body, 2*time.Second)
	n.run(50 * ms)
	if len(n.b.got) != 1 || n.b.Drops()["replayed"] != 0 {
		t.Errorf("the try was handled %d times; drops %v", len(n.b.got), n.b.Drops())
	}
	n.sent = nil
	n.wantDelivered(n.deliver(body), body, time.Second)
	if slices.ContainsFunc(n.sent, func(d datagram) bool { return d.to == n.relay }) {
		t.Error("the relay is still in use")
	}
}

func TestRepliesTakeTheRelayWhenOnlyTheWayBackIsCut(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.fate = func(from, to *end) []time.Duration {
		if from == n.b && to == n.a {
			return nil
		}
		return []time.Duration{5 * ms}
	}
	body := n.message(10)
	n.wantDelivered(n.deliver(body), body, 2*time.Second)
	n.wantDelivered(n.deliver(body), body, 30*ms)
}

func TestRelaysFallOutOfUseWhenLossEnds(t *testing.T) {
	n := newNetwork(t, ipv4)
	healthy := n.fate
	chat := func(d time.Duration) {
		for range d / (200 * ms) {
			n.deliver(nil)
			n.b.Deliver(n.a.self, KindOffer, nil, Eager, n.now.Mono+time.Minute)
			n.run(200 * ms)
		}
	}
	relayed := func() bool { return slices.ContainsFunc(n.sent, func(d datagram) bool { return d.to == n.relay }) }
	n.cutDirect()
	chat(2 * time.Second)
	n.fate = n.path(5*ms, 0.3, 0)
	if chat(5 * time.Second); !relayed() {
		t.Fatal("no relay was used")
	}
	n.fate = healthy
	chat(time.Second)
	n.sent = nil
	if chat(time.Second); relayed() {
		t.Error("the relay is still in use")
	}
}
