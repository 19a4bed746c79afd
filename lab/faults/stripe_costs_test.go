package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/engine"
	"peerstat/internal/testtool/known"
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

func TestStripesLeaveANodeWithItsHeadline(t *testing.T) {
	each(t, map[string]int{"in one stripe": 1 << 20, "in many stripes": smallStripes}, func(t *testing.T, stripeBytes int) {
		known.Bug(t, "A crash just after a close loses only labelled readings", `read summaries of \[60 \d+.*not 60 nodes`, func(t *testing.T) {
			l := startStriped(t, stripeBytes, ordinary, 30, 20, 10)
			const epoch = struck + 1
			l.after(epoch, -time.Second)
			dead := every(3, without(l.all, l.rootsOf(epoch-1, engine.MaxStripes)...))
			l.after(epoch, 150*ms)
			for _, m := range dead {
				l.Kill(m)
			}
			l.after(epoch, 5*time.Second)
			l.wantRead(epoch, every(10, without(l.all, dead...)), l.all)
		})
	})
}
