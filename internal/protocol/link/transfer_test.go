package link

import (
	"math/rand/v2"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

// unreliable loses 30% of datagrams, doubles 20% and reorders them all.
func unreliable(t *testing.T, seed uint64) *network {
	n := newNetwork(t, ipv6)
	n.rng = rand.New(rand.NewPCG(seed, 1))
	n.fate = func(_, _ *end) (delays []time.Duration) {
		for range []int{0, 0, 0, 1, 1, 1, 1, 1, 2, 2}[n.rng.IntN(10)] {
			delays = append(delays, time.Duration(1+n.rng.IntN(20))*ms)
		}
		return delays
	}
	return n
}

// wantLongestDelivered sends a message of MaxMessage bytes, calls midway once it is under way, and allows 120 s in all.
func (n *network) wantLongestDelivered(midway func(*Transfer)) {
	n.t.Helper()
	body, deadline := n.message(MaxMessage), n.now.Mono+120*time.Second
	transfer := n.a.Deliver(n.b.self, KindOffer, body, Eager, deadline)
	n.run(60 * ms)
	midway(transfer)
	n.wantDelivered(transfer, body, deadline-n.now.Mono)
}

func TestMessagesSurviveLossDuplicationAndReordering(t *testing.T) {
	testtool.Long(t)
	for seed := range uint64(20) {
		for _, size := range []int{0, 1, 1130, 1200, 5000, 60_000, 290_000} {
			n := unreliable(t, seed)
			body := n.message(size)
			n.wantDelivered(n.deliver(body), body, 10*time.Second)
		}
		unreliable(t, seed).wantLongestDelivered(func(*Transfer) {})
	}
}

func TestOneLostFragmentDoesNotWasteTheOthers(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.fate = func(_, _ *end) []time.Duration {
		if len(n.sent) == 7 {
			return nil
		}
		return []time.Duration{5 * ms}
	}
	body := n.message(20 * n.a.fragmentSize())
	n.wantDelivered(n.deliver(body), body, time.Second)
	if want := 20 + 1 + 2; len(n.sent) != want {
		t.Errorf("%d datagrams were sent, not 20 fragments, one retry and two acknowledgements", len(n.sent))
	}
}

// Transmit fails the test for any datagram over the limit.
func TestEverySizeFitsThroughARelayInEveryAddressFamily(t *testing.T) {
	for _, families := range [][]string{{ipv4}, {ipv6}, {ipv4, ipv4, ipv6}, {ipv4, ipv6, ipv4}, {ipv6, ipv4, ipv4}} {
		for size := MaxBody - 12; size < MaxBody+24; size++ {
			n := newNetwork(t, families...)
			n.cutDirect()
			body := n.message(size)
			n.wantDelivered(n.deliver(body), body, time.Second)

			// Once b knows the way round, it sends its other messages that way too.
			n.b.Send(n.a.self, KindState, n.message(min(size, MaxBody)))
			n.b.Send(n.a.self, KindState, n.message(size-MaxBody+12))
			if n.run(20 * ms); len(n.a.got) != 2 {
				t.Fatalf("%v, %d bytes: %d of 2 messages came back", families, size, len(n.a.got))
			}
		}
	}
}

func TestALongMessageCrossesARelay(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.cutDirect()
	body := n.message(30_000)
	n.wantDelivered(n.deliver(body), body, time.Second)
}

func TestAReceiverThatRestartsMidwayGetsTheWholeMessage(t *testing.T) {
	n := newNetwork(t, ipv4)
	restart := func(transfer *Transfer) {
		if transfer.split.received == 0 || transfer.Acked() {
			t.Fatal("the transfer is not midway")
		}
		n.b.Endpoint = New(n.b.self, 99, n.b.epoch, &n.now, n.b)
	}
	body := n.message(290_000)
	transfer := n.deliver(body)
	n.run(60 * ms)
	restart(transfer)
	n.wantDelivered(transfer, body, time.Second)

	n = newNetwork(t, ipv4)
	n.wantLongestDelivered(restart)
}

func TestASilentPeerIsReportedOnceAndTriedEverMoreRarely(t *testing.T) {
	n := newNetwork(t, ipv4)
	working := n.fate
	n.fate = func(_, _ *end) []time.Duration { return nil }
	body := n.message(50)
	transfer := n.deliver(body)
	if n.run(10 * time.Second); !transfer.Overdue() || n.a.silences != 1 || len(n.sent) > 50 {
		t.Errorf("overdue %t, reported %d times, after %d datagrams", transfer.Overdue(), n.a.silences, len(n.sent))
	}
	n.fate = working
	n.wantDelivered(transfer, body, 1100*ms)
}

func TestRefusalsAreCountedAndOnlyUnknownKindsAcknowledged(t *testing.T) {
	for reason, refusal := range map[string]error{"unknown_kind": ErrKind, "other_epoch": ErrEpoch, "over_limit": ErrLimit} {
		for _, size := range []int{10, 3000} {
			n := newNetwork(t, ipv4)
			n.b.refusal = refusal
			transfer := n.deliver(n.message(size))
			if n.run(30 * ms); transfer.Acked() != (refusal == ErrKind) || n.b.Drops()[reason] != 1 {
				t.Errorf("%s, %d bytes: acknowledged %t, drops %v", reason, size, transfer.Acked(), n.b.Drops())
			}
		}
	}
}

func TestQueuesHaveCeilings(t *testing.T) {
	n := newNetwork(t, ipv4)
	if n.deliver(make([]byte, MaxMessage+1)).Acked() || n.a.Drops()["over_limit"] != 1 {
		t.Error("an oversized message was not refused")
	}
	// Only the first of each message's two fragments arrives.
	n.fate = func(_, _ *end) []time.Duration { return make([]time.Duration, (len(n.sent)+1)%2) }
	body := n.message(2 * n.a.fragmentSize())
	for range maxTransfers + 10 {
		n.a.rateLimiter = rateLimiter{} // as if each came from another sender
		n.deliver(body)
	}
	if n.run(2 * ms); len(n.a.transfers) != maxTransfers || len(n.b.assemblies) != maxAssemblies {
		t.Errorf("%d transfers and %d assemblies", len(n.a.transfers), len(n.b.assemblies))
	}
	n.now.Mono += 2 * time.Minute
	n.a.Step()
	if n.b.Step(); len(n.a.transfers)+len(n.b.assemblies) > 0 {
		t.Error("transfers or assemblies outlive their time")
	}
}

func TestCeilingsCountBytesAndWhatIsGivenUpIsOverdue(t *testing.T) {
	n := newNetwork(t, ipv4)
	huge := make([]byte, MaxMessage)
	var transfers []*Transfer
	for range maxSending/MaxMessage + 1 {
		transfers = append(transfers, n.deliver(huge))
	}
	if !transfers[0].Overdue() || transfers[1].Overdue() {
		t.Error("the oldest transfer alone should have been given up")
	}
	n.run(10 * ms)
	held := 0
	for _, a := range n.b.assemblies {
		held += len(a.body)
	}
	if held == 0 || held > maxAssembling {
		t.Errorf("the receiver holds %d bytes", held)
	}
	small := n.message(20_000)
	n.wantDelivered(n.deliver(small), small, 50*ms)

	first := n.deliver(nil)
	for range maxTransfers {
		n.deliver(nil)
	}
	if !first.Overdue() {
		t.Error("a transfer that made way for others is not overdue")
	}
}

func TestARefusedLongMessageIsOfferedAgainWithoutBeingSentAgain(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.b.refusal = ErrEpoch
	body := n.message(100_000)
	transfer := n.deliver(body)
	if n.run(3 * time.Second); !transfer.Overdue() {
		t.Error("a refused message is not overdue")
	}
	n.b.refusal = nil
	if n.wantDelivered(transfer, body, time.Second); n.bytesFrom(n.a) > len(body)*14/10 {
		t.Errorf("%d bytes were sent", n.bytesFrom(n.a))
	}
}
