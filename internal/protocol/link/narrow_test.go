package link

import (
	"testing"
	"time"
)

func TestFirstMessagesFillANarrowLinkInTurn(t *testing.T) {
	n := newNetwork(t, ipv4)
	peers := []*end{n.add("fra"), n.add("fra"), n.add("fra"), n.add("fra")}
	n.fate = n.path(ms, 0, 2)
	n.warm(append(peers, n.b)...)
	tell := func(to *end) *Transfer {
		return n.a.Tell(&Channel{Peer: to.self}, &Budget{}, KindTotal, n.message(125_000), First, n.now.Mono+time.Minute)
	}
	tell(n.b)
	n.run(2 * time.Second)
	if !n.a.Narrow() {
		t.Fatal("2 Mbit/s is not found narrow")
	}
	// Each message is half a second of the link, and the one that can wait is four.
	n.a.Deliver(n.b.self, KindLayer, n.message(1_000_000), Bulk, n.now.Mono+time.Minute)
	var sent []*Transfer
	for _, p := range peers {
		sent = append(sent, tell(p))
	}
	n.run(1500 * ms)
	if !sent[0].Acked() || sent[3].Acked() {
		t.Errorf("after 1.5 s the first has arrived: %v, and the last: %v", sent[0].Acked(), sent[3].Acked())
	}
	n.run(1200 * ms)
	for i, s := range sent {
		if !s.Acked() {
			t.Errorf("message %d has not arrived after 2.7 s", i)
		}
	}
}

func TestASlowPathIsNotNarrow(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.fate = n.path(300*ms, 0, 100)
	sent := n.a.Tell(&Channel{Peer: n.b.self}, &Budget{}, KindOffer, n.message(125_000), First, n.now.Mono+time.Minute)
	n.run(5 * time.Second)
	if !sent.Acked() || n.a.Narrow() {
		t.Errorf("acknowledged: %v, narrow: %v", sent.Acked(), n.a.Narrow())
	}
}
