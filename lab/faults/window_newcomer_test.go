package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// A write that no window waits for must say so, and be told of in amended when it comes.
func TestAWriteOfANewRegionsFirstNodeThatCrashesIsAwaitedOrAmends(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, 4 * time.Second, 25 * time.Second} {
		s := inRegions(t, ordinary, 4, 3, 1)
		newcomer := len(s.Nodes) - 1
		s.Nodes[newcomer].Spare = true
		w := startMidMinute(t, s)
		w.Start(newcomer, scenario.EmptyDisk)
		w.until(w.Now() + after)
		var receipt node.Outcome
		for !receipt.Counted {
			w.With(newcomer, func(n *node.Node, now clock.Time) {
				var err error
				if !n.Undecided(now) {
					receipt, err = n.Write(now, &node.Write{Write: own.Write{Batches: []*summary.Batch{{Counters: map[string]uint64{"c": 1}}}}})
				}
				testtool.Must(t, err)
			})
			w.until(w.Now() + 100*ms)
		}
		w.confirmed[receipt.Epoch]++
		w.Kill(newcomer)
		end := w.Open(receipt.Epoch).Truncate(time.Minute) + time.Minute
		w.writeFor(3 * time.Minute)
		before, lacked := w.read(end, time.Minute)
		w.Start(newcomer, scenario.SameDisk)
		w.writeFor(3 * time.Minute)
		r, lacks := w.read(end, time.Minute)
		if !r.Final || lacks > 0 || before.Final && lacked > 0 && (receipt.Awaited || r.Window.Amended <= before.Window.Amended) {
			t.Errorf("after %v the receipt is %+v. The minute lacks %d as %+v, and then %d as %+v", after, receipt, lacked, before.Window, lacks, r.Window)
		}
	}
}
