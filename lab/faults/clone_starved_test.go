package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/lab/sim"
)

// holdsWrite reports whether a machine would have a write wait.
func (f *fleet) holdsWrite(machine int) (undecided bool) {
	f.With(machine, func(n *node.Node, now clock.Time) { undecided = n.Undecided(now) })
	return undecided
}

func (f *fleet) pauseFor(machine int, pause time.Duration) {
	f.Pause(machine)
	f.until(f.Now() + pause)
	f.Resume(machine)
}

// Each of the node's timers ends a short pause, and the peers that it asks are down.
func TestAStarvedNodeDecidesOnAWriteInTimeThoughItsPeersAreSilent(t *testing.T) {
	t.Parallel()
	f := startWith(t, inRegions(t, lossy, 6, 3), sim.Options{Unfed: true, Unchecked: true})
	f.until(f.Open(5) + time.Second)
	f.pauseFor(firstOfName, 1500*ms)
	crash(f, span(0, firstOfName))
	arrived := f.Now()
	for f.holdsWrite(firstOfName) {
		if f.Now() > arrived+3*time.Second {
			t.Fatal("the write is still waiting")
		}
		f.until(f.Now() + 5*ms)
		f.pauseFor(firstOfName, 600*ms)
	}
	if f.Now() < arrived+time.Second {
		t.Errorf("the peers had only %v to answer", f.Now()-arrived)
	}
	f.confirm([]int{firstOfName})
}

// The node is late at each close, as on a host with many agents.
func TestOnlyALongPauseAtTheCloseHoldsUpALaterWriteOnADenseHost(t *testing.T) {
	within(t, map[string]time.Duration{"short": 400 * ms, "long": 1500 * ms}, func(t *testing.T, pause time.Duration) {
		f := startWith(t, inRegions(t, lossy, 6, 3), sim.Options{Unfed: true, Unchecked: true})
		f.until(f.midway(3))
		f.confirm([]int{firstOfName})
		f.until(f.Close(3) - ms)
		f.pauseFor(firstOfName, 100*ms)
		f.until(f.midway(4))
		f.confirm([]int{firstOfName})
		f.until(f.Close(4) - ms)
		f.pauseFor(firstOfName, pause)
		f.until(f.Close(4) + 4*time.Second)
		if waits := f.holdsWrite(firstOfName); waits != (pause > time.Second) {
			t.Errorf("the write waits: %t", waits)
		}
	})
}
