package roster

import (
	"testing"
	"time"

	"peerstat/internal/protocol/link"
)

func TestAStoppedNodeThatIsHeardRunsUnlessItHasStoppedAgain(t *testing.T) {
	a, b := newPair()
	stoppedAt := a.closeOf(rigEpoch)
	a.now.Wall = stoppedAt + time.Minute
	stateAfter := func(boot uint32, sent time.Duration) state {
		a.Roster.Heard(link.Sender{Peer: b.host.Link.Self(), Boot: boot, Sent: stoppedAt + sent})
		e, _ := a.home.get(b.ownKey())
		return e.state
	}
	a.home.put(b.ownEntry(stopped, stoppedAt), 0)
	if stateAfter(1, time.Second) != stopped || stateAfter(2, 5*time.Second) != stopped || stateAfter(2, 29*time.Second) != stopped {
		t.Error("it runs, by datagrams that a stopping process may have sent")
	}
	if stateAfter(2, 36*time.Second) != up {
		t.Error("it has stopped, though it has been heard for longer than any stop")
	}
	if held, _, _ := a.home.put(b.ownEntry(stopped, stoppedAt+35*time.Second), 0); held.state != stopped {
		t.Error("a datagram of its second stop outlasts that stop")
	}
}

// A starved node may be heard only shortly before it would depart.
func TestAStoppedNodeThatIsHeardLateRunsWithinSeconds(t *testing.T) {
	a, b := newPair()
	stoppedAt := a.closeOf(rigEpoch)
	a.now.Wall = stoppedAt + time.Minute
	a.home.put(b.ownEntry(stopped, stoppedAt), 0)
	for _, c := range []struct {
		sent time.Duration
		want state
	}{{40 * time.Second, stopped}, {42 * time.Second, stopped}, {45 * time.Second, up}} {
		a.Roster.Heard(link.Sender{Peer: b.host.Link.Self(), Boot: 2, Sent: stoppedAt + c.sent})
		if e, _ := a.home.get(b.ownKey()); e.state != c.want {
			t.Errorf("after %v its state is %d, want %d", c.sent, e.state, c.want)
		}
	}
}
