package faults

import (
	"testing"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/lab/scenario"
)

// A mute node may hear every part, and make a whole total that nobody else receives.
func TestANodeKnowsOfEachEpochThatLeavesItOut(t *testing.T) {
	const nodes = 4
	for mute := range nodes {
		f := start(t, inRegions(t, scenario.Options{Day: scenario.Lossy, Epochs: 6}, nodes))
		for _, epoch := range []int64{2, 3, 5, 6} {
			if epoch == 5 {
				f.until(f.Close(epoch) - f.Length/5)
				f.Impair(scenario.LinkFault{From: scenario.Nodes(mute), To: scenario.Nodes(mute).Others(), OneWay: true, Loss: 1})
			}
			f.until(f.Deadline(epoch) + f.Length/20)
			for machine := range nodes {
				f.With(machine, func(n *node.Node, _ clock.Time) {
					if leftOut := n.LeftOut() == f.Base()+epoch; leftOut != (machine == mute && epoch >= 5) {
						t.Errorf("with %d mute, node %d says %v of epoch %d", mute, machine, leftOut, epoch)
					}
				})
			}
		}
	}
}
