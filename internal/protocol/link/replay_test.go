package link

import (
	"testing"
	"time"

	"peerstat/internal/testtool/known"
)

// record has a send b a message, and returns the datagram that b has taken.
func (n *network) record() []byte {
	n.t.Helper()
	n.sent = nil
	body := n.message(10)
	n.b.got = nil
	n.wantDelivered(n.deliver(body), body, time.Second)
	return n.sent[0].payload
}

// chatFor keeps b busy, which turns the generations of its guard over.
func (n *network) chatFor(d time.Duration) {
	for stop := n.now.Mono + d; n.now.Mono < stop; n.run(250 * ms) {
		n.relay.Send(n.b.self, KindState, nil)
	}
}

// takesAgain reports whether b handles a datagram.
func (n *network) takesAgain(datagram []byte) bool {
	handled := len(n.b.got)
	n.b.Receive(stranger, datagram)
	return len(n.b.got) > handled
}

func (e *end) restart() { e.Endpoint = New(e.self, e.boot+100, e.epoch, e.now, e) }

func TestANewProcessTakesNothingThatTheLastOneDid(t *testing.T) {
	for _, after := range []time.Duration{0, 100 * ms, 4 * time.Second} {
		n := newNetwork(t, ipv4)
		recorded := n.record()
		n.run(after)
		n.b.restart()
		if n.takesAgain(recorded) {
			t.Errorf("a replay was taken after a restart %v later", after)
		}
		n.record()
		if len(n.sent) != 2 {
			t.Errorf("a new message took %d datagrams", len(n.sent))
		}
	}
}

func TestAClockThatGoesBackLetsNoReplayIn(t *testing.T) {
	for age := time.Second; age < 40*time.Second; age += 1500 * ms {
		for _, step := range []time.Duration{age / 2, age - 2*time.Second, age} {
			n := newNetwork(t, ipv4)
			n.run(time.Second)
			recorded := n.record()
			n.chatFor(age)
			own := n.now
			n.b.now, own.Wall = &own, own.Wall-step
			for range 15 * time.Second / (20 * ms) {
				if n.takesAgain(recorded) {
					t.Fatalf("a replay that is %v old was taken after a step of %v", age, step)
				}
				n.run(20 * ms)
				own.Mono, own.Wall = n.now.Mono, n.now.Wall-step
			}
		}
	}
}

func TestClocksThatGoBackTogetherGoOnTalking(t *testing.T) {
	for _, step := range []time.Duration{time.Second, 4 * time.Second, 8 * time.Second, 35 * time.Second, time.Hour} {
		n := newNetwork(t, ipv4)
		n.chatFor(20 * time.Second)
		n.now.Wall -= step
		for range 200 {
			body := n.message(10)
			n.b.got = nil
			n.wantDelivered(n.deliver(body), body, 100*ms)
			n.run(100 * ms)
		}
	}
}

func TestANewProcessTakesNothingFromAClockThatIsAhead(t *testing.T) {
	known.Bug(t, "A recorded datagram may be taken once more after a restart or a step of all clocks", "a replay was taken", func(t *testing.T) {
		n := newNetwork(t, ipv4)
		ahead := n.now
		n.a.now, ahead.Wall = &ahead, ahead.Wall+400*ms
		n.a.Send(n.b.self, KindState, nil)
		n.run(100 * ms)
		n.b.restart()
		if n.takesAgain(n.sent[0].payload) {
			t.Error("a replay was taken")
		}
	})
}

func TestClocksThatGoBackTogetherLetNoReplayIn(t *testing.T) {
	known.Bug(t, "A recorded datagram may be taken once more after a restart or a step of all clocks", "a replay was taken", func(t *testing.T) {
		n := newNetwork(t, ipv4)
		n.chatFor(10 * time.Second)
		recorded := n.record()
		n.chatFor(20 * time.Second)
		n.now.Wall -= 22 * time.Second
		n.chatFor(2 * time.Second)
		if n.takesAgain(recorded) {
			t.Error("a replay was taken")
		}
	})
}
