package link

import (
	"testing"
	"time"
)

func TestSettlementSpendsNothingOfTheLivePaths(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.fate = lost
	const lasts = 10 * time.Second
	for range lasts / (10 * ms) {
		n.a.Deliver(n.b.self, KindRows, n.message(MaxBody*2/3), Steady, n.now.Mono+5*time.Second)
		n.run(10 * ms)
	}
	if sent, most := n.datagramsFrom(n.a), settleRate.most(lasts); sent > most || sent < most*9/10 {
		t.Errorf("it sent %d datagrams of %d", sent, most)
	}
	if !n.a.heard() || n.a.silences > 0 {
		t.Errorf("heard: %v; %d peers are taken to be silent", n.a.heard(), n.a.silences)
	}
	if left := n.flood(n.b); left < surplusRate.burst+reserveRate.burst {
		t.Errorf("the live path has %d datagrams left", left)
	}
}

func TestSettlementsAcknowledgementsAreNoNewsOfTheLivePath(t *testing.T) {
	n := newNetwork(t, ipv4)
	for _, size := range []int{10, 20 * MaxBody} {
		transfer := n.a.Deliver(n.b.self, KindRows, n.message(size), Bulk, n.now.Mono+time.Second)
		n.run(time.Second)
		if !transfer.Acked() || n.a.AckedAt() != 0 {
			t.Errorf("%d bytes: acknowledged: %v; the live path last was at %v", size, transfer.Acked(), n.a.AckedAt())
		}
	}
}
