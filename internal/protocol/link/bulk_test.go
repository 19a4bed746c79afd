package link

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// path is a fate with a delay each way, 5 ms of jitter and random loss. If mbits is not
// zero, each sender's link has that many Mbit/s and a queue of 256 KB.
func (n *network) path(delay time.Duration, loss, mbits float64) func(from, to *end) []time.Duration {
	free := map[*end]time.Duration{}
	return func(from, _ *end) []time.Duration {
		var queued time.Duration
		if mbits > 0 {
			perByte := 8000 / mbits
			if queued = max(free[from]-n.now.Mono, 0); queued > time.Duration(perByte*256e3) {
				return nil
			}
			queued += time.Duration(perByte * float64(n.size+SealOverhead+28))
			free[from] = n.now.Mono + queued
		}
		if n.rng.Float64() < loss {
			return nil
		}
		return []time.Duration{queued + delay + time.Duration(n.rng.Int64N(int64(5*ms)))}
	}
}

func (n *network) bytesFrom(e *end) (bytes int) {
	for _, d := range n.sent {
		if d.from == e {
			bytes += len(d.payload)
		}
	}
	return bytes
}

// warm lets a measure its paths to some peers.
func (n *network) warm(peers ...*end) {
	for range 60 / len(peers) {
		for _, p := range peers {
			for t := n.a.Deliver(p.self, KindState, nil, Eager, n.now.Mono+time.Minute); !t.Acked(); {
				n.run(10 * ms)
			}
			p.got = nil
		}
	}
	n.sent = nil
}

// timeTo returns how long a message takes to reach its handler, and then waits for its acknowledgement.
func (n *network) timeTo(to *end, body []byte, pace Pace) time.Duration {
	to.got = nil
	began, t := n.now.Mono, n.a.Deliver(to.self, KindOffer, body, pace, n.now.Mono+time.Minute)
	for len(to.got) == 0 && n.now.Mono < began+time.Minute {
		n.run(ms)
	}
	took := n.now.Mono - began
	for !t.Acked() && n.now.Mono < began+time.Minute {
		n.run(ms)
	}
	if len(to.got) == 0 || !slices.Equal(to.got[0], body) {
		n.t.Fatalf("%d bytes were handed over %d times, or changed", len(body), len(to.got))
	}
	return took
}

func TestLongMessagesCrossALossyOceanInOneTrip(t *testing.T) {
	for _, c := range []struct {
		size, runs        int
		pace              Pace
		usually, overhead float64
	}{{2000, 100, Doubled, 0.17, 2.3}, {12_000, 100, Doubled, 0.17, 1.55}, {34_000, 100, Doubled, 0.17, 1.4}, {500_000, 20, Bulk, 0.7, 1.35}} {
		n := newNetwork(t, ipv4)
		far := n.add("syd")
		n.fate = n.path(150*ms, 0.1, 100)
		n.warm(far)
		var took []float64
		body := n.message(c.size)
		for range c.runs {
			took = append(took, n.timeTo(far, body, c.pace).Seconds())
		}
		slices.Sort(took)
		overhead := float64(n.bytesFrom(n.a)) / float64(c.runs*c.size)
		t.Logf("%d bytes: median %.3f s, p90 %.3f s, worst %.3f s, %.2f times the bytes", c.size, took[c.runs/2], took[c.runs*9/10], took[c.runs-1], overhead)
		if took[c.runs*9/10] > c.usually || took[c.runs-1] > 1.3 || overhead > c.overhead {
			t.Fail()
		}
	}
}

func TestTheLongestMessageArrives(t *testing.T) {
	n := newNetwork(t, ipv6)
	n.fate = n.path(20*ms, 0.05, 100)
	for _, size := range []int{8 << 20, MaxMessage} {
		if took := n.timeTo(n.b, n.message(size), Bulk); took > 2500*ms*time.Duration(size>>23) {
			t.Errorf("%d bytes took %v", size, took)
		}
	}
}

func TestBulkSharesTheLinkAndYields(t *testing.T) {
	for _, mbits := range []float64{100, 10, 2} {
		n := newNetwork(t, ipv4)
		n.rng = rand.New(rand.NewPCG(uint64(mbits), 2))
		peers := []*end{n.add("fra"), n.add("fra"), n.add("fra"), n.add("fra")}
		n.fate = n.path(10*ms, 0, mbits)
		n.warm(append(peers, n.b)...)
		// Together they need 4 s of the link, or 0.7 s of the fastest.
		body, began := n.message(int(min(mbits, 16)*125_000)), n.now.Mono
		for _, p := range peers {
			n.a.Deliver(p.self, KindOffer, body, Bulk, n.now.Mono+time.Minute)
		}
		var done, small []time.Duration
		for len(done) < len(peers) && n.now.Mono < began+time.Minute {
			small = append(small, n.timeTo(n.b, []byte{1}, Eager))
			n.run(50 * ms)
			for _, p := range peers {
				if len(p.got) > 0 {
					done, p.got = append(done, n.now.Mono-began), nil
				}
			}
		}
		slices.Sort(small)
		overhead := float64(n.bytesFrom(n.a)) / float64(len(peers)*len(body))
		t.Logf("%v Mbit/s: done at %v with %.2f times the bytes; a short message takes %v", mbits, done, overhead, small[len(small)/2])
		if len(done) < len(peers) || done[3] > 7*time.Second || done[0] < done[3]*2/3 || overhead > 1.25 || small[len(small)/2] > 70*ms {
			t.Fail()
		}
	}
}

func TestOverloadMakesMessagesLateAndNotMany(t *testing.T) {
	n := newNetwork(t, ipv4)
	peers := []*end{n.b, n.add("fra"), n.add("fra"), n.add("fra"), n.add("fra"), n.add("fra")}
	n.fate = n.path(5*ms, 0, 2)
	n.warm(peers...)
	const epochs = 5
	body := n.message(40_000)
	for range epochs {
		for _, p := range peers {
			n.a.Deliver(p.self, KindTotal, body, Doubled, n.now.Mono+10*time.Second)
		}
		n.run(10 * time.Second)
	}
	overhead := float64(n.bytesFrom(n.a)) / float64(epochs*len(peers)*len(body))
	t.Logf("%.2f times the bytes", overhead)
	if overhead > 1.25 || slices.ContainsFunc(peers, func(p *end) bool { return len(p.got) != epochs }) {
		t.Fail()
	}
}

func TestOneSlowPeerStretchesNoOtherTimeout(t *testing.T) {
	n := newNetwork(t, ipv4)
	slow, quick, unknown := n.add("fra"), n.add("fra"), n.add("fra")
	n.fate = func(from, to *end) []time.Duration {
		if from == slow || to == slow {
			return []time.Duration{605 * ms}
		}
		return []time.Duration{5 * ms}
	}
	n.warm(n.b, quick)
	for range 20 {
		n.a.Deliver(slow.self, KindState, nil, Eager, n.now.Mono+time.Minute)
		n.a.Deliver(quick.self, KindState, nil, Eager, n.now.Mono+time.Minute)
		if n.run(300 * ms); n.a.Queueing() > 0 || n.a.Timeout(unknown.self) > 45*ms {
			t.Fatalf("queueing is %v, and the region's timeout %v", n.a.Queueing(), n.a.Timeout(unknown.self))
		}
	}
}

func TestANodeDoesNotTakeItsOwnPauseForQueueing(t *testing.T) {
	n := newNetwork(t, ipv4)
	peers := []*end{n.b, n.add("fra"), n.add("fra")}
	n.warm(peers...)
	for _, p := range peers {
		n.a.Deliver(p.self, KindState, nil, Eager, n.now.Mono+time.Minute)
	}
	n.run(8 * ms)
	n.now.Mono, n.now.Wall = n.now.Mono+time.Second, n.now.Wall+time.Second
	if n.run(20 * ms); n.a.Queueing() > 0 || n.a.Timeout(n.b.self) > 30*ms {
		t.Errorf("queueing is %v, and the timeout %v", n.a.Queueing(), n.a.Timeout(n.b.self))
	}
}

// Each reader that has its layer serves others, so a few that finish early are worth more than all finishing late.
func TestACrowdOfLongMessagesOnALinkThatQueuesArrivesOneByOne(t *testing.T) {
	n := newNetwork(t, ipv4)
	var peers []*end
	for range 4 * crowd {
		peers = append(peers, n.add("fra"))
	}
	n.fate = n.path(10*ms, 0, 2)
	n.warm(peers...)
	body := n.message(100_000)
	for _, p := range peers {
		n.a.Deliver(p.self, KindLayer, body, Bulk, n.now.Mono+time.Minute)
	}
	// The link carries half of them in 6.4 s.
	n.run(8 * time.Second)
	if served := slices.DeleteFunc(peers, func(p *end) bool { return len(p.got) == 0 }); len(served) < crowd {
		t.Errorf("%d have arrived", len(served))
	}
}

func TestWaitsForTheCPUDoNotCutALayersRate(t *testing.T) {
	for late, wantCut := range map[time.Duration]bool{0: true, 100 * ms: false} {
		n := newNetwork(t, ipv4)
		n.starve(late, 3)
		n.a.Deliver(n.b.self, KindLayer, n.message(2<<20), Bulk, n.now.Mono+time.Minute)
		n.run(30 * ms)
		n.fate = func(_, _ *end) []time.Duration { return []time.Duration{50 * ms} }
		n.run(500 * ms)
		peer, _ := n.a.pacer.peers.get(n.b.self.Addr)
		if isCut := peer.current(n.now.Mono) < topRate; isCut != wantCut {
			t.Errorf("with timers %v late, the rate is cut: %t", late, isCut)
		}
	}
}
