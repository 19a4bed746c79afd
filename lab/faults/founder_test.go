package faults

import (
	"testing"
	"time"

	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestALoneSeedOutlivesAPeerThatDiesWhileItJoins(t *testing.T) {
	t.Parallel()
	for lives := time.Duration(0); lives < 40*ms; lives += ms {
		s := inRegions(t, scenario.Options{Loss: new(0.0)}, 2)
		s.Seeds, s.Nodes[1].Spare = []int{0}, true
		f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
		f.until(f.midway(3))
		f.confirm(f.all)
		f.Start(1, scenario.EmptyDisk)
		f.until(f.Now() + lives)
		f.Kill(1)
		f.until(f.Deadline(3) + time.Second)
		a := f.Answer(0, 3)
		if a.Total == nil {
			t.Errorf("if the peer lives for %v, the seed says %q", lives, a.Reason)
			continue
		}
		f.wantRequests(a, 1, 0)
		f.confirm(f.all)
	}
}
