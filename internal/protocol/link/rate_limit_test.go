package link

import (
	"slices"
	"testing"
	"time"
)

func (n *network) datagramsFrom(e *end) (count int) {
	for _, d := range n.sent {
		if d.from == e {
			count++
		}
	}
	return count
}

func lost(_, _ *end) []time.Duration { return nil }

// most returns how many datagrams a full bucket pays for in some time.
func (r rate) most(d time.Duration) int { return r.burst + int(d/r.every) }

// flood has a send a peer all that it may at this moment, each in a datagram of its own, and returns how many that were.
// Meanwhile a is taken to be heard.
func (n *network) flood(to *end) int { return n.floodWith(to, KindState) }

func (n *network) floodWith(to *end, kind Kind) (sent int) {
	for ; n.a.Send(to.self, kind, nil); sent++ {
		n.a.Flush()
		n.a.rateLimiter.unheard = 0
	}
	return sent
}

var repairRate = purposeRates[repair].usual

// These are package load's timings, as the tests expect them.
const (
	punctual, strained, longestLate = 30 * ms, 50 * ms, 2 * time.Second
	maxDelay, peakLasts             = 1500 * ms, 20 * time.Second
)

// starve has a's next timers fire late.
func (n *network) starve(late time.Duration, timers int) {
	for range timers {
		n.a.Next()
		n.a.CallBy(n.now.Mono)
		n.now.Mono, n.now.Wall = n.now.Mono+late, n.now.Wall+late
		n.a.Step()
	}
}

func TestUnaskedDatagramsKeepToTheReserveAndTheSurplus(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.fate = lost
	const lasts = 20 * time.Second
	for range lasts / (100 * ms) {
		n.flood(n.b)
		n.run(100 * ms)
	}
	most := repairRate.most(lasts) + surplusRate.most(lasts)
	if sent := n.datagramsFrom(n.a); sent > most || sent < most*9/10 || n.a.Drops()["allowance"] == 0 {
		t.Errorf("it sent %d datagrams of %d, and dropped %v", sent, most, n.a.Drops())
	}
}

func TestANodeThatIsNotAcknowledgedSoonHasOnlyItsReserveAndOneAcknowledgementEndsThat(t *testing.T) {
	n := newNetwork(t, ipv4)
	working := n.fate
	n.fate = lost
	for n.a.Send(n.relay.self, KindState, n.message(1000)) {
		n.a.Flush()
	}
	if sent, most := n.bytesFrom(n.a), unheardRate.burst+(1+repairRate.burst)*MaxPayload; sent > most {
		t.Errorf("it sent %d bytes of %d", sent, most)
	}
	n.fate = working
	body := n.message(10)
	n.wantDelivered(n.tell(&Channel{}, body), body, time.Second)
	for i := range 40 {
		if !n.a.Send(n.relay.self, KindState, n.message(1000)) {
			t.Fatalf("message %d was refused after the acknowledgement", i)
		}
	}
}

func TestNoNumberOfSilentPeersDrawsMoreThanTheRateLimit(t *testing.T) {
	const lasts = 20 * time.Second
	for _, peers := range []int{10, 200} {
		n := newNetwork(t, ipv4)
		n.fate = lost
		for range peers {
			silent := n.add("fra").self
			for range 10 {
				n.a.Deliver(silent, KindOffer, n.message(700), Eager, lasts)
				n.a.Probe(&Channel{Peer: silent}, KindProbe, nil, tellTries, lasts)
			}
		}
		n.more = nil
		n.run(lasts)
		if sent, most := n.datagramsFrom(n.a), repairRate.most(lasts)+surplusRate.most(lasts); sent > most {
			t.Errorf("%d peers drew %d datagrams of %d", peers, sent, most)
		}
	}
}

func TestALateNodeSpendsOnlyItsBudgetUntilItsLatenessHasFaded(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.fate = lost
	n.starve(100*ms, 3)
	searches := 0
	for ; n.a.SearchAt() <= n.now.Mono && n.a.Send(n.b.self, KindSearch, nil); searches++ {
		n.a.Flush()
	}
	if others := n.flood(n.b); n.a.Punctual() || searches != repairRate.burst/2 || others != repairRate.burst/2 {
		t.Errorf("punctual %t; it sent %d searches, and then %d other datagrams", n.a.Punctual(), searches, others)
	}
	n.run(peakLasts / 2)
	if sent := n.flood(n.b); !n.a.Punctual() || sent < surplusRate.burst {
		t.Errorf("punctual %t; it sent %d datagrams", n.a.Punctual(), sent)
	}
}

// A scheduler favours a process that has slept, so on a saturated host most of an idle node's timers are only a little late.
func TestSlightLatenessOnAStrainedHostIsStarvation(t *testing.T) {
	for _, c := range []struct {
		stalls  int
		usually time.Duration
		starved bool
	}{{2, punctual, true}, {1, punctual, false}, {2, time.Millisecond, false}} {
		n := newNetwork(t, ipv4)
		for range c.stalls {
			n.starve(c.usually, 3)
			n.starve(2*strained, 1)
		}
		n.starve(c.usually, 3)
		n.run(longestLate)
		if n.a.Starved() != c.starved {
			t.Errorf("%+v: starved is %t", c, n.a.Starved())
		}
		n.run(peakLasts)
		if n.a.Starved() {
			t.Errorf("%+v: it stays starved", c)
		}
	}
}

func TestOnePauseIsNotLatenessAndLatenessFades(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.starve(time.Second, 1)
	if !n.a.Punctual() || n.a.Lateness() > 0 || n.a.ResumedAt() != n.now.Mono {
		t.Errorf("after one pause: punctual %t, lateness %v, resumed at %v", n.a.Punctual(), n.a.Lateness(), n.a.ResumedAt())
	}
	n.starve(time.Minute, 2)
	if n.a.Lateness() != maxDelay || n.a.Timeout(n.b.self) < time.Second {
		t.Errorf("after three: lateness %v, timeout %v", n.a.Lateness(), n.a.Timeout(n.b.self))
	}
	n.run(peakLasts)
	if n.a.Lateness() > 0 || n.a.Queueing() > 0 {
		t.Errorf("in the end: lateness %v, queueing %v", n.a.Lateness(), n.a.Queueing())
	}
}

func TestAQueueStretchesWaitsAndOneSlowLinkDoesNot(t *testing.T) {
	for _, delayed := range []int{1, 6} {
		n := newNetwork(t, ipv4)
		var peers []*end
		for range 6 {
			peers = append(peers, n.add("fra"))
		}
		n.warm(peers...)
		n.fate = func(_, to *end) []time.Duration {
			if slices.Contains(peers[:delayed], to) {
				return []time.Duration{400*ms + n.now.Mono%(700*ms)/2}
			}
			return []time.Duration{5 * ms}
		}
		for _, p := range peers {
			n.a.Deliver(p.self, KindState, nil, Eager, time.Minute)
		}
		n.run(time.Second)
		if queueing := n.a.Queueing(); delayed == 1 && queueing > 0 || delayed > 1 && queueing < 300*ms {
			t.Errorf("with %d peers delayed, queueing is %v", delayed, queueing)
		}
	}
}

func TestEachDatagramHeardPaysForOneReplyToItsSender(t *testing.T) {
	for heard, want := range map[int]int{1: 1, 3: 3, 3 * maxReplies: maxReplies} {
		n := newNetwork(t, ipv4)
		n.flood(n.relay)
		for range heard {
			n.b.Send(n.a.self, KindState, n.message(8))
			n.b.Flush()
		}
		n.run(10 * ms)
		if other, replies := n.flood(n.relay), n.flood(n.b); other != 0 || replies != want {
			t.Errorf("%d datagrams paid for %d replies, and for %d to another peer", heard, replies, other)
		}
	}
}

// Most timers are on time even on a saturated host, and its peers do answer. Neither earns it more.
func TestAStarvedNodeKeepsToItsBudgetsThoughItIsPunctualAndAnswered(t *testing.T) {
	const lasts = 10 * time.Second
	for name, c := range map[string]struct {
		send func(*network)
		rate rate
	}{
		"link":   {func(n *network) { n.a.Rest(n.tell(&Channel{}, nil)) }, linkRates.starved},
		"upkeep": {func(n *network) { n.a.Send(n.b.self, KindSwap, nil) }, purposeRates[upkeep].starved},
	} {
		n := newNetwork(t, ipv4)
		n.starve(time.Second, 3)
		n.run(longestLate)
		if !n.a.Punctual() || !n.a.Starved() {
			t.Fatalf("punctual %t, starved %t", n.a.Punctual(), n.a.Starved())
		}
		for range lasts / (100 * ms) {
			c.send(n)
			n.run(100 * ms)
		}
		if sent := n.datagramsFrom(n.a); sent != c.rate.most(lasts) {
			t.Errorf("%s: it sent %d datagrams, not %d", name, sent, c.rate.most(lasts))
		}
	}
}

func TestPollsLeaveMostOfAStarvedLinksBudgetToOffers(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.starve(time.Second, 3)
	polls, offers := 0, 0
	for n.a.MayPoll(&n.budget) && n.a.afford(n.b.self, KindState, 1, &n.budget) {
		polls++
	}
	for n.a.afford(n.b.self, KindOffer, 1, &n.budget) {
		offers++
	}
	if polls != pollBelow || polls+offers != linkRates.starved.burst {
		t.Errorf("%d polls left %d offers", polls, offers)
	}
}

func TestWhatABudgetHasSpentStaysSpentUpToItsNewBurst(t *testing.T) {
	var b Budget
	usual, starved := linkRates.usual, linkRates.starved
	b.fillAt(usual, 0)
	for range usual.burst {
		b.take(usual, 0)
	}
	if b.fillAt(starved, 0); b.freeAt(starved) != starved.every {
		t.Errorf("once starved it pays again at %v", b.freeAt(starved))
	}
	left := 0
	for b.fillAt(usual, 0); b.take(usual, 0); {
		left++
	}
	if left != usual.burst-starved.burst {
		t.Errorf("afterwards it paid for %d datagrams", left)
	}
}

func TestANodeWithNothingLeftStillAcknowledgesAndFillsWaitingDatagrams(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.flood(n.relay)
	transfer := n.b.Deliver(n.a.self, KindState, nil, Eager, time.Minute)
	n.run(15 * ms)
	if !transfer.Acked() {
		t.Error("it did not acknowledge")
	}
	n.flood(n.b)
	n.run(surplusRate.every)
	n.sent = nil
	for i := range 10 {
		if !n.a.Send(n.b.self, KindState, n.message(20)) {
			t.Fatalf("message %d was refused", i)
		}
	}
	n.a.Flush()
	if len(n.sent) != 1 || n.flood(n.b) != 0 {
		t.Errorf("the budget of one datagram paid for %d, or is not spent", len(n.sent))
	}
}

func TestMessagesThatCanWaitLeaveAShareToOthers(t *testing.T) {
	n := newNetwork(t, ipv4)
	spared := 0
	for ; n.a.SearchAt() <= n.now.Mono && n.a.Send(n.b.self, KindSearch, nil); spared++ {
		n.a.Flush()
	}
	if left := n.flood(n.b); spared < surplusRate.burst/2 || left < repairRate.burst/2 {
		t.Errorf("%d datagrams could be spared, and left %d", spared, left)
	}
}

func TestAStoppingNodeHasItsSurplusHoweverLateItIs(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.flood(n.b)
	n.starve(100*ms, 3)
	n.a.Stopping()
	if sent := n.flood(n.b); sent < surplusRate.burst {
		t.Errorf("it sent %d datagrams", sent)
	}
}

func TestATransferThatCannotBePaidForWaitsAndIsNotTakenForUnanswered(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.flood(n.relay)
	body := n.message(10)
	transfer := n.deliver(body)
	n.run(surplusRate.every / 2)
	if len(n.b.got) > 0 || transfer.Misses() > 0 || transfer.Overdue() {
		t.Errorf("%d copies came; %d misses, overdue %t", len(n.b.got), transfer.Misses(), transfer.Overdue())
	}
	n.wantDelivered(transfer, body, time.Second)
}

func TestAsksAboutThePastLeaveTheReserveToOthers(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.fate = lost
	n.starve(100*ms, 3)
	asks := 0
	for ; n.a.Send(n.b.self, KindAsk, nil); asks++ {
		n.a.Flush()
	}
	if others := n.flood(n.b); asks != purposeRates[reads].starved.burst || others != repairRate.burst {
		t.Errorf("a late node sent %d asks, and then %d other datagrams", asks, others)
	}
}

// A node that has lost its parents may have a hundred candidates to probe, each of which waits for the next datagram that it can afford.
func TestProbesThatWaitLeaveASearchItsTurn(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.cutDirect()
	n.flood(n.b)
	for range 100 {
		n.a.Probe(&Channel{Peer: n.add("fra").self}, KindProbe, nil, tellTries, n.now.Mono+time.Minute)
		n.a.Flush()
	}
	searches := 0
	for range 4000 {
		n.run(ms)
		if n.a.SearchAt() <= n.now.Mono && n.a.Send(n.b.self, KindSearch, nil) {
			searches++
		}
	}
	if searches < 5 || searches > 10 {
		t.Errorf("it sent %d searches in 4 s", searches)
	}
}

func TestAStarvedLinksBudgetGrowsWithWhatDependsOnIt(t *testing.T) {
	for link, want := range map[Budget]int{{Nodes: 1}: 6, {Nodes: 20}: 12, {Nodes: 900}: 24, {Nodes: 1, Sole: true}: 18, {Nodes: 900, Sole: true}: 24} {
		n, budget := newNetwork(t, ipv4), link
		n.starve(time.Second, 3)
		paid := 0
		for n.a.afford(n.b.self, KindOffer, 1, &budget) {
			paid++
		}
		if paid != want {
			t.Errorf("%+v paid for %d datagrams", link, paid)
		}
	}
}

func TestOnlyASaturatedSeedPassesOverAJoinThatHasWaitedLong(t *testing.T) {
	for _, c := range []struct {
		late, waited time.Duration
		welcomes     int
	}{{time.Second, 4 * time.Second, 0}, {time.Second, 2 * time.Second, 1}, {0, 4 * time.Second, 1}} {
		n := newNetwork(t, ipv4)
		n.starve(c.late, 3)
		n.fate = func(from, _ *end) []time.Duration {
			if from == n.b {
				return []time.Duration{c.waited}
			}
			return []time.Duration{ms}
		}
		n.b.Join(n.a.self.Addr, false)
		if n.run(5 * time.Second); len(n.b.welcomes) != c.welcomes {
			t.Errorf("%+v: it got %d", c, len(n.b.welcomes))
		}
	}
}
