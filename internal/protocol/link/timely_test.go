package link

import (
	"testing"
	"time"
)

// tellStarved has a starved node start a message that has 2 s left, and loses all that it sends for a while.
func tellStarved(t *testing.T, m Manner, lostFor time.Duration) (*network, *Transfer) {
	n := newNetwork(t, ipv4)
	n.warm(n.b)
	n.starve(time.Second, 3)
	working := n.fate
	n.fate, n.sent = lost, nil
	transfer := n.a.Tell(&Channel{Peer: n.b.self}, &n.budget, KindTotal, n.message(500), m, n.now.Mono+2*time.Second)
	n.run(lostFor)
	n.fate = working
	return n, transfer
}

func TestAStarvedNodeFitsTheTriesOfATimelyMessageIntoItsTime(t *testing.T) {
	for m, want := range map[Manner]bool{0: false, Timely: true} {
		n, transfer := tellStarved(t, m, 700*ms)
		if n.run(time.Second); transfer.Acked() != want {
			t.Errorf("manner %d: acknowledged: %t", m, transfer.Acked())
		}
	}
}

func TestATimelyMessageKeepsToItsBudgetAndThenGoesWithAnAcknowledgement(t *testing.T) {
	n, transfer := tellStarved(t, Timely, 1600*ms)
	if n.run(100 * ms); transfer.Acked() || n.datagramsFrom(n.a) != linkRates.starved.burst {
		t.Fatalf("it sent %d datagrams; acknowledged: %t", n.datagramsFrom(n.a), transfer.Acked())
	}
	n.sent = nil
	n.b.Deliver(n.a.self, KindOffer, nil, Steady, n.now.Mono+time.Second)
	if n.run(200 * ms); !transfer.Acked() || n.datagramsFrom(n.a) != 1 {
		t.Errorf("it sent %d more datagrams; acknowledged: %t", n.datagramsFrom(n.a), transfer.Acked())
	}
}

func TestAcknowledgedTimelyMessagesLeaveAStarvedLinkItsBudget(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.warm(n.b)
	n.starve(time.Second, 3)
	for revision := range 2 * linkRates.starved.burst {
		transfer := n.a.Tell(&Channel{Peer: n.b.self}, &n.budget, KindTotal, n.message(100), Timely, n.now.Mono+15*time.Second)
		if n.run(200 * ms); !transfer.Acked() {
			t.Fatalf("revision %d waits", revision)
		}
	}
}
