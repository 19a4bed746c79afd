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
	if left := n.flood(n.b); left < surplusRate.burst+repairRate.burst {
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

func TestReadersThatNeverLetUpDoNotShutRowsOut(t *testing.T) {
	n := newNetwork(t, ipv4)
	deliver := func(kind Kind, size int) *Transfer {
		return n.a.Deliver(n.b.self, kind, make([]byte, size), Bulk, n.now.Mono+time.Minute)
	}
	layers := []*Transfer{deliver(KindLayer, 1<<20), deliver(KindLayer, 2<<20)}
	rows, began := deliver(KindRows, 50_000), n.now.Mono
	for !rows.Acked() && n.now.Mono < began+2*rowsYieldFor {
		n.run(ms)
		for i, layer := range layers {
			if layer.Acked() {
				layers[i] = deliver(KindLayer, 2<<20)
			}
		}
		n.sent, n.b.got = nil, nil
	}
	if took := n.now.Mono - began; took < rowsYieldFor || took > rowsYieldFor+time.Second {
		t.Errorf("the rows waited for %v", took)
	}
}

func TestAReplicaThatIsSlowToAnswerGetsFewRetriesOfRows(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.warm(n.b)
	n.fate, n.sent = func(_, _ *end) []time.Duration { return []time.Duration{450 * ms} }, nil
	transfer := n.a.Deliver(n.b.self, KindRows, n.message(10), Steady, n.now.Mono+5*time.Second)
	if n.run(time.Second); !transfer.Acked() || n.datagramsFrom(n.a) > 3 {
		t.Errorf("acknowledged: %t, after %d tries", transfer.Acked(), n.datagramsFrom(n.a))
	}
}

func TestRowsThatComeAfterAReaderDoNotShutItOut(t *testing.T) {
	n := newNetwork(t, ipv4)
	deliver := func(kind Kind, size int) *Transfer {
		return n.a.Deliver(n.b.self, kind, make([]byte, size), Bulk, n.now.Mono+time.Minute)
	}
	reply, rows := deliver(KindKept, 6<<20), deliver(KindRows, 100_000)
	for began := n.now.Mono; !reply.Acked() && !rows.Acked() && n.now.Mono < began+time.Minute; n.sent, n.b.got = nil, nil {
		n.a.pacer.throttle = throttle{rate: 500e3, at: n.now.Mono} // The reply takes twice rowsYieldFor.
		n.run(10 * ms)
	}
	if !reply.Acked() {
		t.Error("the rows have overtaken a reply that is as old")
	}
}
