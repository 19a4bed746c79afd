package link

import (
	"testing"
	"time"
)

// chatter is a node that has something new for each of some peers every 10 ms, on a channel and beside it.
// Each peer has something for it just as often.
type chatter struct {
	n        *network
	peers    []*end
	channels []Channel
	budgets  []Budget
	latest   []*Transfer
}

func (n *network) chatter(peers ...*end) *chatter {
	c := &chatter{n: n, peers: peers, budgets: make([]Budget, len(peers)), latest: make([]*Transfer, len(peers))}
	for _, p := range peers {
		c.channels = append(c.channels, Channel{Peer: p.self})
	}
	return c
}

// chat returns the bytes that it sends in some time.
func (c *chatter) chat(d time.Duration) int {
	n := c.n
	n.sent = nil
	for stop := n.now.Mono + d; n.now.Mono < stop; n.run(10 * ms) {
		for i := range c.channels {
			n.a.Rest(c.latest[i])
			c.latest[i] = n.a.Tell(&c.channels[i], &c.budgets[i], KindState, n.message(200), 0, n.now.Mono+time.Minute)
			n.a.Send(c.channels[i].Peer, KindSearch, n.message(200))
			c.peers[i].Send(n.a.self, KindState, n.message(8))
		}
	}
	return n.bytesFrom(n.a)
}

func TestANodeThatNobodyHearsSendsLittleUntilItIsHeard(t *testing.T) {
	n := newNetwork(t, ipv4)
	c := n.chatter(n.b, n.relay)
	heard := c.chat(5 * time.Second)
	working := n.fate
	n.fate = func(from, to *end) []time.Duration {
		if from == n.a {
			return nil
		}
		return working(from, to)
	}
	mute := c.chat(5 * time.Second)
	t.Logf("%d bytes while mute, and %d before", mute, heard)
	if mute > heard/6 || n.a.Drops()["allowance"] == 0 {
		t.Fail()
	}
	n.fate = working
	c.chat(time.Second)
	if again := c.chat(5 * time.Second); again < heard*9/10 {
		t.Errorf("it sent %d bytes once heard again, and %d before", again, heard)
	}
}

func TestAQueueHoldsRepairsBackAndASlowLinkDoesNot(t *testing.T) {
	for name, path := range map[string]struct {
		delay  func(now time.Duration) time.Duration
		queued bool
	}{
		"a queue":     {func(now time.Duration) time.Duration { return 400*ms + now%(700*ms)/2 }, true},
		"a slow link": {func(time.Duration) time.Duration { return 600 * ms }, false},
	} {
		n := newNetwork(t, ipv4)
		var peers []*end
		for range 6 {
			peers = append(peers, n.add("fra"))
		}
		c := n.chatter(peers...)
		calm := c.chat(2 * time.Second)
		n.fate = func(_, _ *end) []time.Duration { return []time.Duration{path.delay(n.now.Mono)} }
		c.chat(3 * time.Second)
		if n.a.Punctual() == path.queued {
			t.Errorf("%s: punctual %t", name, n.a.Punctual())
		}
		repairs := c.chat(2 * time.Second)
		t.Logf("%s: %d bytes of repairs, and %d when calm", name, repairs, calm)
		if path.queued && repairs > calm/20 {
			t.Fail()
		}
	}
}
