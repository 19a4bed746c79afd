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
	dead := every(3, without(l.all, l.rootsOf(epoch-1, engine.MaxSeriesShards)...))
	l.after(epoch, 150*ms)
	for _, m := range dead {
		l.Kill(m)
	}
	l.after(epoch, 5*time.Second)
	return without(l.all, dead...)
}

var sharded = map[string]int{"in one series shard": 1 << 20, "in many series shards": smallSeriesShards}

func TestSeriesShardsLeaveANodeWithItsHeadline(t *testing.T) {
	testtool.Long(t)
	each(t, sharded, func(t *testing.T, shardBytes int) {
		l := startSharded(t, shardBytes, scenario.Options{Loss: new(0.0)}, 30, 20, 10)
		l.wantRead(struck+1, every(10, l.crashAfterTheClose(struck+1, false)), l.all)
	})
}

// The headline has two parents and a series shard one, so a lost datagram holds up only the shard.
func TestSeriesShardsLeaveANodeWithItsHeadlineThoughDatagramsAreLost(t *testing.T) {
	testtool.Long(t)
	each(t, sharded, func(t *testing.T, shardBytes int) {
		known.Bug(t, "A crash just after a close can leave a node in the headline alone", `read summaries of \[60 \d+.*not 60 nodes`, untilOneFails(200, func(t *testing.T, seed uint64) {
			l := startSharded(t, shardBytes, scenario.Options{Seed: seed}, 30, 20, 10)
			l.wantRead(struck+1, every(10, l.crashAfterTheClose(struck+1, false)), l.all)
		}))
	})
}

func TestSeriesShardsLeaveAStrainedNodeWithItsHeadline(t *testing.T) {
	testtool.Long(t)
	each(t, sharded, func(t *testing.T, shardBytes int) {
		known.Bug(t, "A crash just after a close can leave a node in the headline alone", `read summaries of \[60 \d+.*not 60 nodes`, func(t *testing.T) {
			l := startSharded(t, shardBytes, ordinary, 30, 20, 10)
			l.wantRead(struck+1, every(10, l.crashAfterTheClose(struck+1, true)), l.all)
		})
	})
}
