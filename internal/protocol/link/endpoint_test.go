package link

import (
	"net/netip"
	"testing"
	"time"

	"peerstat/internal/base/ident"
)

var stranger = netip.MustParseAddrPort("192.0.2.1:9")

func TestAReplayIsNeverHandledOrAnswered(t *testing.T) {
	for after := time.Duration(0); after < 20*time.Second; after += 250 * ms {
		n := newNetwork(t, ipv4)
		body := n.message(10)
		n.wantDelivered(n.deliver(body), body, time.Second)
		// Other traffic turns the guard's generations over.
		for stop := n.now.Mono + after; n.now.Mono < stop; n.run(250 * ms) {
			n.relay.Send(n.b.self, KindState, nil)
		}
		handled, sent := len(n.b.got), len(n.sent)
		n.b.Receive(stranger, n.sent[0].payload)
		n.b.Flush()
		if drops := n.b.Drops(); len(n.b.got) != handled || len(n.sent) != sent || drops["replayed"]+drops["stale"] != 1 {
			t.Fatalf("a replay after %v was taken; drops %v", after, drops)
		}
	}
}

func TestDatagramsForAnotherNodeOrEpochLengthAreDropped(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.a.Send(Peer{ID: ident.Of("fra", "the address's last holder"), Addr: n.b.self.Addr}, KindState, nil)
	n.relay.epoch = time.Second
	n.relay.Send(n.b.self, KindState, nil)
	if n.run(20 * ms); len(n.b.got) > 0 || n.b.Drops()["misaddressed"] != 2 {
		t.Errorf("handled %d; drops %v", len(n.b.got), n.b.Drops())
	}
}

func TestAHelloCrossesWrongClocksAndEpochLengthsAndDrawsNoLargerReply(t *testing.T) {
	n := newNetwork(t, ipv4)
	wrong := n.now
	wrong.Wall += 24 * time.Hour
	n.b.now, n.b.epoch = &wrong, time.Minute
	n.a.Hello(n.b.self.Addr, false)
	n.run(20 * ms)
	want := Welcome{From: Sender{Peer: n.b.self, Boot: n.b.boot, Sent: wrong.Wall}, Asked: n.b.self.Addr, Epoch: time.Minute}
	want.Ahead, want.RoundTrip = 24*time.Hour-5*time.Millisecond, 10*time.Millisecond
	if len(n.a.welcomes) != 1 || n.a.welcomes[0] != want {
		t.Errorf("got %+v, want %+v", n.a.welcomes, want)
	}
	if len(n.sent) != 2 || len(n.sent[1].payload) > len(n.sent[0].payload) {
		t.Errorf("the exchange was %+v", n.sent)
	}
}

func TestSmallMessagesShareADatagramAndOwnOnesNeedNone(t *testing.T) {
	n := newNetwork(t, ipv4)
	for range 10 {
		n.a.Send(n.b.self, KindState, n.message(20))
	}
	n.a.Send(n.a.self, KindState, nil)
	if n.run(20 * ms); len(n.sent) != 1 || len(n.b.got) != 10 || !n.a.HandleLocal() || len(n.a.got) != 1 {
		t.Errorf("%d datagrams brought %d messages, and the sender got %d", len(n.sent), len(n.b.got), len(n.a.got))
	}
}

// Transmit fails the test for any datagram over the limit.
func FuzzReceive(f *testing.F) {
	n := newNetwork(f, ipv4, ipv6)
	n.cutDirect()
	n.a.Hello(n.relay.self.Addr, true)
	n.deliver(n.message(1300))
	n.run(300 * ms)
	for i := 1; i < len(n.sent); i++ {
		f.Add(n.sent[i-1].payload, n.sent[i].payload)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		n := newNetwork(t, ipv4, ipv6)
		n.deliver(make([]byte, 1300))
		for _, e := range n.ends() {
			e.Receive(stranger, first)
			e.Receive(stranger, second)
		}
		n.run(30 * ms)
	})
}
