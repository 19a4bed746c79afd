package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/engine"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

func TestUnreadLayersCostAtMostTwiceTheirSize(t *testing.T) {
	t.Parallel()
	known.Bug(t, "Unread labelled metrics cost more than they should", `bytes of figures were sent while nobody read any`, func(t *testing.T) {
		l := startLabelled(t, lossy, 20, 12, 8)
		l.after(5, 10*time.Second)
		if sent := l.Record().Traffic[5].Kinds["layer"]; sent > 2*int64(l.made[4]) {
			t.Errorf("%d bytes of figures were sent while nobody read any, and the roots made %d", sent, l.made[4])
		}
	})
}

// crashAfterTheClose kills a third of the nodes 150 ms after an epoch's close, and returns the others 5 s after it.
// With strained set, the timers of all the nodes have been late at the two closes before.
func (l *labelled) crashAfterTheClose(epoch int64, strained bool) (alive []int) {
	for before := epoch - 2; strained && before < epoch; before++ {
		l.after(before, -100*ms)
		for _, m := range l.all {
			l.Pause(m)
		}
		l.after(before, 100*ms)
		for _, m := range l.all {
			l.Resume(m)
		}
	}
	l.after(epoch, -time.Second)
	dead := every(3, without(l.all, l.rootsOf(epoch-1, engine.MaxStripes)...))
	l.after(epoch, 150*ms)
	for _, m := range dead {
		l.Kill(m)
	}
	l.after(epoch, 5*time.Second)
	return without(l.all, dead...)
}

var striped = map[string]int{"in one stripe": 1 << 20, "in many stripes": smallStripes}

func TestStripesLeaveANodeWithItsHeadline(t *testing.T) {
	testtool.Long(t)
	each(t, striped, func(t *testing.T, stripeBytes int) {
		l := startStriped(t, stripeBytes, scenario.Options{Loss: new(0.0)}, 30, 20, 10)
		l.wantRead(struck+1, every(10, l.crashAfterTheClose(struck+1, false)), l.all)
	})
}

// The headline has two parents and a stripe one, so a lost datagram holds up only the stripe.
func TestStripesLeaveANodeWithItsHeadlineThoughDatagramsAreLost(t *testing.T) {
	testtool.Long(t)
	each(t, striped, func(t *testing.T, stripeBytes int) {
		known.Bug(t, "A crash just after a close can leave a node in the headline alone", `read summaries of \[60 \d+.*not 60 nodes`, untilOneFails(200, func(t *testing.T, seed uint64) {
			l := startStriped(t, stripeBytes, scenario.Options{Seed: seed}, 30, 20, 10)
			l.wantRead(struck+1, every(10, l.crashAfterTheClose(struck+1, false)), l.all)
		}))
	})
}

func TestStripesLeaveAStrainedNodeWithItsHeadline(t *testing.T) {
	testtool.Long(t)
	each(t, striped, func(t *testing.T, stripeBytes int) {
		known.Bug(t, "A crash just after a close can leave a node in the headline alone", `read summaries of \[60 \d+.*not 60 nodes`, func(t *testing.T) {
			l := startStriped(t, stripeBytes, ordinary, 30, 20, 10)
			l.wantRead(struck+1, every(10, l.crashAfterTheClose(struck+1, true)), l.all)
		})
	})
}
