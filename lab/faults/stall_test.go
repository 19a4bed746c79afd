package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
)

func TestEveryPauseOfOverFiveSecondsIsFlagged(t *testing.T) {
	t.Parallel()
	const paused = 9
	f := unfed(t, 6, 6)
	epoch := int64(4)
	for _, flagged := range []struct {
		time.Duration
		nodes int
	}{{3900 * ms, 0}, {5010 * ms, 1}, {6500 * ms, 1}} {
		for from := 300 * ms; from < f.Length; from += 700 * ms {
			f.until(f.Open(epoch) + from)
			f.Pause(paused)
			f.until(f.Now() + flagged.Duration)
			f.Resume(paused)
			woke := f.At(f.Now())
			f.confirm(f.all)
			if a := f.wantWhole(woke, f.all); a.Total.Incomplete != flagged.nodes {
				t.Errorf("after %v from %v into an epoch, %d nodes are incomplete", flagged.Duration, from, a.Total.Incomplete)
			}
			epoch = woke + 3
		}
	}
}

func TestAnEpochThatANodeSleptThroughIsFlagged(t *testing.T) {
	t.Parallel()
	const paused = 9
	f := unfed(t, 6, 6)
	f.until(f.midway(4))
	f.Pause(paused)
	f.until(f.Close(6) + time.Second)
	f.Resume(paused)
	if a := f.wantWhole(6, f.all); a.Total.Incomplete != 1 {
		t.Errorf("%d nodes are incomplete", a.Total.Incomplete)
	}
}

func TestANodeThatIsStoppedAsItWakesIsFlagged(t *testing.T) {
	t.Parallel()
	const paused = 9
	f := unfed(t, 6, 6)
	f.until(f.Open(4) + time.Second)
	f.confirm(f.all)
	f.Pause(paused)
	f.until(f.Now() + 7*time.Second)
	f.With(paused, func(n *node.Node, now clock.Time) { n.Stop(now) })
	f.Resume(paused)
	f.wantRequests(f.want(4, without(f.all, paused), 12, 12), 12, 1)
}
