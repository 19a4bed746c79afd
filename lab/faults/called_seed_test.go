package faults

import (
	"testing"

	"peerstat/internal/protocol/node"
	"peerstat/lab/scenario"
)

// The seed hears the others, who cannot hear it and have given it up.
func TestASeedWithoutJoinThatIsCalledIsNoFleetOfOne(t *testing.T) {
	t.Parallel()
	s := inRegions(t, lossy, 8)
	s.Seeds = []int{0}
	f := start(t, s)
	f.until(f.midway(3))
	f.Kill(0)
	f.until(f.midway(12))
	heal := f.Impair(scenario.LinkFault{From: scenario.Nodes(0), To: scenario.Everyone(), OneWay: true, Loss: 1})
	f.Start(0, scenario.EmptyDisk)
	for epoch := int64(13); epoch < 16; epoch++ {
		f.until(f.Deadline(epoch) + 100*ms)
		if a := f.Answer(0, epoch); a.Status == node.Converged {
			t.Fatalf("it says %+v", a)
		}
	}
	heal()
	f.wantWhole(19, f.all)
}
