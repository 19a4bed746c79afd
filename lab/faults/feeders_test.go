package faults

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// In a fleet's first seconds a node cannot tell that its name is new, and a crash leaves that question in its log.
func TestACrashInAFleetsFirstSecondsHoldsUpNoFeeder(t *testing.T) {
	type life struct{ starts, lasts time.Duration }
	lives := map[string]life{}
	for starts := 50 * ms; starts < 5*time.Second; starts += 700 * ms {
		for _, lasts := range []time.Duration{time.Second, 3 * time.Second, 4970 * ms, 6 * time.Second} {
			lives[fmt.Sprintf("from %v, for %v", starts, lasts)] = life{starts, lasts}
		}
	}
	each(t, lives, func(t *testing.T, c life) {
		s := inRegions(t, scenario.Options{Epochs: 60, Epoch: 5 * time.Second}, 2)
		s.Nodes[0].Spare, s.Nodes[1].Spare = true, true
		f := startWith(t, s, sim.Options{Unfed: true})
		f.until(f.Open(2) + c.starts - 40*ms)
		f.Start(0, scenario.EmptyDisk)
		f.until(f.Open(2) + c.starts)
		f.Start(1, scenario.EmptyDisk)
		f.until(f.Now() + c.lasts - 10*ms)
		f.With(1, func(n *node.Node, now clock.Time) {
			_, _ = n.Write(now, &node.Write{Write: own.Write{Memo: []byte("a running total")}}) // It counts if an epoch has opened.
		})
		f.until(f.Now() + 10*ms)
		f.Kill(1)
		f.Start(1, scenario.SameDisk)
		opens := f.Now().Truncate(f.Length) + f.Length
		if f.latestOf(1, "f"); f.Now() > opens+f.Length {
			t.Errorf("feeders wait until %v after the first epoch opens", f.Now()-opens)
		}
	})
}
