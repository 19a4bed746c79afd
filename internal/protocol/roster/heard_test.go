package roster

import (
	"testing"
	"time"

	"peerstat/internal/protocol/link"
	"peerstat/internal/testtool/known"
)

func TestAStoppedNodeThatIsHeardRunsUnlessItHasStoppedAgain(t *testing.T) {
	hearSecondStop(t, 29*time.Second)
}

func TestASecondStopThatIsHeardForLongIsNoRestart(t *testing.T) {
	known.Bug(t, "A second stop that takes over 5 s can pass for a restart", `that a stopping process may have sent`, func(t *testing.T) {
		hearSecondStop(t, 34*time.Second)
	})
}

// hearSecondStop has a stopped node's next process heard from 5 s after that stop until some time, and then for longer than any stop.
func hearSecondStop(t *testing.T, until time.Duration) {
	a, b := newPair()
	stoppedAt := a.closeOf(rigEpoch)
	a.now.Wall = stoppedAt + time.Minute
	stateAfter := func(boot uint32, sent time.Duration) state {
		a.Roster.Heard(link.Sender{Peer: b.host.Link.Self(), Boot: boot, Sent: stoppedAt + sent})
		e, _ := a.home.get(b.ownKey())
		return e.state
	}
	a.home.put(b.ownEntry(stopped, stoppedAt), 0)
	if stateAfter(1, time.Second) != stopped || stateAfter(2, 5*time.Second) != stopped {
		known.Errorf(t, "it runs, by the first datagram of a process")
	}
	if stateAfter(2, until) != stopped {
		t.Error("it runs, by datagrams that a stopping process may have sent")
	}
	if stateAfter(2, 36*time.Second) != up {
		known.Errorf(t, "it has stopped, though it has been heard for longer than any stop")
	}
	if held, _, _ := a.home.put(b.ownEntry(stopped, stoppedAt+35*time.Second), 0); held.state != stopped {
		known.Errorf(t, "a datagram of its second stop outlasts that stop")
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
