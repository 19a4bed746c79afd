package link

import (
	"slices"
	"testing"
	"time"
)

// tell starts a message from a to b on a channel.
func (n *network) tell(c *Channel, body []byte) *Transfer {
	c.Peer = n.b.self
	return n.a.Tell(c, &n.budget, KindOffer, body, 0, n.now.Mono+time.Minute)
}

func TestAChannelCarriesEverySizeThroughLossAndRecordsTheAnswer(t *testing.T) {
	for seed := range uint64(20) {
		for _, size := range []int{0, 1130, 5000, 2 * bulkAbove} {
			n, c := unreliable(t, seed), &Channel{}
			body := n.message(size)
			transfer := n.tell(c, body)
			for !transfer.Acked() && n.now.Mono < 10*time.Second {
				n.run(ms)
				if n.a.Spent(transfer) {
					transfer = n.tell(c, body)
				}
			}
			n.wantDelivered(transfer, body, 0)
			tries, _ := c.Unanswered()
			if roundTrip, answered := c.Answered(); !answered || tries > 0 || roundTrip > time.Second {
				t.Errorf("seed %d, %d bytes: answered %t in %v, with %d tries unanswered", seed, size, answered, roundTrip, tries)
			}
		}
	}
}

func TestAChannelGivesUpAfterItsTriesAndTakesNoRelay(t *testing.T) {
	for _, size := range []int{10, 1000, 5000} {
		n, c := newNetwork(t, ipv4), &Channel{}
		n.cutDirect()
		n.run(time.Second)
		transfer := n.tell(c, n.message(size))
		n.run(10 * time.Second)
		n.a.Step()
		if tries, since := c.Unanswered(); tries != tellTries || since != time.Second || !n.a.Spent(transfer) {
			t.Errorf("%d bytes: %d tries since %v; spent %t", size, tries, since, n.a.Spent(transfer))
		}
		if slices.ContainsFunc(n.sent, func(d datagram) bool { return d.to == n.relay }) || len(n.a.transfers) > 0 {
			t.Errorf("%d bytes: it tried a relay, or keeps the transfer", size)
		}
	}
}

func TestAChannelSendsABodyAgainOnlyOnceAPeerAnswers(t *testing.T) {
	n := newNetwork(t, ipv4)
	working, body := n.fate, n.message(1000)
	n.fate = lost
	transfer := n.tell(&Channel{}, body)
	if n.run(200 * ms); n.bytesFrom(n.a) > len(body)*3/2 || transfer.Misses() < 3 {
		t.Errorf("%d bytes in %d tries", n.bytesFrom(n.a), transfer.Misses())
	}
	n.fate = working
	n.wantDelivered(transfer, body, 2*time.Second)
}

func TestAChannelHasItsOwnRateLimitWhichProbesDoNotSpend(t *testing.T) {
	n, c := newNetwork(t, ipv4), &Channel{}
	n.floodWith(n.relay, KindSwap)
	n.sent = nil
	for range 3 * repairRate.burst {
		n.a.Probe(&Channel{Peer: n.relay.self}, KindProbe, nil, 1, time.Minute)
		n.a.Flush()
	}
	if len(n.sent) != repairRate.burst {
		t.Errorf("the probes' own rate limit paid for %d datagrams", len(n.sent))
	}
	c.Peer, n.sent = n.b.self, nil
	n.a.Probe(c, KindProbe, nil, 1, time.Minute)
	n.a.Flush()
	if tries, _ := c.Unanswered(); len(n.sent) > 0 || tries > 0 {
		t.Errorf("a probe that nothing pays for sent %d datagrams, and counts as %d tries", len(n.sent), tries)
	}
	for range 3 * linkRates.usual.burst {
		n.tell(c, nil)
		n.a.Flush()
	}
	if tries, _ := c.Unanswered(); len(n.sent) != linkRates.usual.burst || tries != len(n.sent) {
		t.Errorf("the channel sent %d datagrams, and counts %d tries", len(n.sent), tries)
	}
}

func TestAMessageOffTheTreeHasNoLinksBudget(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.flood(n.relay)
	n.sent = nil
	n.a.Tell(&Channel{Peer: n.b.self}, nil, KindState, nil, 0, time.Minute)
	n.a.Flush()
	if len(n.sent) > 0 {
		t.Error("it was sent, though repair's budget and the surplus are spent")
	}
}

func TestAnUrgentMessageGoesTwiceOnlyOnALongPath(t *testing.T) {
	for _, c := range []struct {
		region string
		manner Manner
		copies int
	}{{"syd", Urgent, 2}, {"syd", 0, 1}, {"fra", Urgent, 1}} {
		n := newNetwork(t, ipv4)
		n.fate = lost
		n.a.Tell(&Channel{Peer: n.add(c.region).self}, &Budget{}, KindState, nil, c.manner, time.Minute)
		n.run(2 * spareGap)
		if len(n.sent) != c.copies {
			t.Errorf("%+v: %d copies", c, len(n.sent))
		}
	}
}

func TestAChannelsRateLimitIsTheSameInAnEpochOfAnyShorterLength(t *testing.T) {
	for _, epoch := range []time.Duration{time.Second, referenceEpoch} {
		n, c := newNetwork(t, ipv4), &Budget{}
		n.a.epoch = epoch
		paid := 0
		for ; n.now.Mono <= epoch; n.now.Mono += ms {
			n.flood(n.relay)
			for n.a.afford(n.b.self, KindState, 1, c) {
				paid++
			}
		}
		if want := linkRates.usual.most(referenceEpoch); paid != want {
			t.Errorf("in an epoch of %v it paid for %d datagrams, not %d", epoch, paid, want)
		}
	}
}

func TestAnAnswerStillCountsAfterTheLastTry(t *testing.T) {
	for name, rest := range map[string]func(*network, *Transfer){
		"rested": func(n *network, transfer *Transfer) { n.a.Rest(transfer) },
		"spent":  func(n *network, _ *Transfer) { n.run(2 * time.Second) },
	} {
		n, c := newNetwork(t, ipv4), &Channel{}
		n.fate = func(_, _ *end) []time.Duration { return []time.Duration{1200 * ms} }
		transfer := n.tell(c, nil)
		n.run(ms)
		rest(n, transfer)
		spent, sent := n.a.Spent(transfer), n.datagramsFrom(n.a)
		n.run(3 * time.Second)
		if _, answered := c.Answered(); !spent || !transfer.Acked() || !answered || n.datagramsFrom(n.a) != sent {
			t.Errorf("%s: spent %t, acknowledged %t, answered %t, %d more datagrams", name, spent, transfer.Acked(), answered, n.datagramsFrom(n.a)-sent)
		}
	}
}

func TestAProbeMakesOnlyItsTriesAndForgetMakesThePeerUntried(t *testing.T) {
	n := newNetwork(t, ipv4)
	c, working := &Channel{Peer: n.b.self}, n.fate
	n.fate = lost
	probe := n.a.Probe(c, KindProbe, nil, 2, time.Minute)
	n.run(5 * time.Second)
	if tries, _ := c.Unanswered(); tries != 2 || len(n.sent) != 2 || !n.a.Spent(probe) {
		t.Errorf("%d tries in %d datagrams; spent %t", tries, len(n.sent), n.a.Spent(probe))
	}
	n.fate = working
	n.a.Probe(c, KindProbe, nil, 2, time.Minute)
	n.run(20 * ms)
	if roundTrip, answered := c.Answered(); !answered || roundTrip != 10*ms {
		t.Errorf("answered %t in %v", answered, roundTrip)
	}
	c.Forget()
	if _, answered := c.Answered(); answered {
		t.Error("a forgotten peer has answered")
	}
}

func TestARefusedMessageIsNoAnswer(t *testing.T) {
	n, c := newNetwork(t, ipv4), &Channel{}
	n.b.refusal = ErrEpoch
	transfer := n.tell(c, n.message(1000))
	n.run(10 * time.Second)
	if _, answered := c.Answered(); answered || transfer.Acked() || !n.a.Spent(transfer) {
		t.Errorf("answered %t, acknowledged %t, spent %t", answered, transfer.Acked(), n.a.Spent(transfer))
	}
}

func TestASlowLinkGetsEarlyRepeatsOnlyFromANodeWithRateLimitToSpare(t *testing.T) {
	for _, busy := range []bool{false, true} {
		n := newNetwork(t, ipv4)
		n.fate = func(_, _ *end) []time.Duration { return []time.Duration{500 * ms} }
		var c Channel
		for range 2 * steadyTimes {
			n.tell(&c, nil)
			n.run(2 * time.Second)
		}
		n.fate = lost
		if busy {
			n.flood(n.relay)
		}
		n.sent = nil
		n.tell(&c, nil)
		n.run(900 * ms)
		early := n.datagramsFrom(n.a)
		n.run(300 * ms)
		if later := n.datagramsFrom(n.a); (early == 1) != busy || later <= early {
			t.Errorf("busy %t: %d tries within the round trip, and %d just after", busy, early, later)
		}
	}
}

// The node's other children are behind a break, and have used up all that it may send unheard.
func TestAnUnheardNodeStillServesAPeerThatAsks(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.b.Send(n.a.self, KindState, nil)
	n.run(100 * ms)
	for n.a.Send(n.relay.self, KindState, n.message(1000)) {
		n.a.Flush()
	}
	c := &Channel{}
	n.tell(c, n.message(10))
	if tries, _ := c.Unanswered(); tries != 1 {
		t.Errorf("it has made %d tries", tries)
	}
}

func TestQueuesAloneEarnASecondCopyOnlyForALinkThatCarriesSeveralNodes(t *testing.T) {
	for nodes, want := range map[int]int{1: 1, 20: 2} {
		n, c := newNetwork(t, ipv4), &Channel{}
		n.warm(n.b)
		n.fate = func(_, _ *end) []time.Duration { return []time.Duration{longPath} }
		for range 4 {
			n.tell(c, nil)
			n.run(time.Second)
		}
		n.sent, n.budget.Nodes = nil, nodes
		n.a.Tell(c, &n.budget, KindOffer, nil, Urgent, n.now.Mono+time.Minute)
		if n.run(time.Second); n.datagramsFrom(n.a) != want {
			t.Errorf("an offer of %d nodes took %d datagrams", nodes, n.datagramsFrom(n.a))
		}
	}
}

func TestAnAcknowledgementSaysWhetherItsSenderHasSteppedAside(t *testing.T) {
	n, c := newNetwork(t, ipv4), &Channel{}
	for _, aside := range []bool{true, false} {
		n.b.TellsLoad, n.b.Aside = true, aside
		n.tell(c, nil)
		if n.run(time.Second); c.Aside != aside {
			t.Errorf("the peer said %t, and the channel has %t", aside, c.Aside)
		}
	}
}
