package faults

import (
	"testing"

	"peerstat/internal/protocol/link"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// Every node used to greet all its contacts at the first total that lacked a node in their regions, and the strain of that delayed the next epochs.
func TestTheFirstFaultsOfAFleetOnRentedHostsLeaveItWholeAndQuiet(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	o := scenario.Dense.Usual()
	o.Seed, o.Nodes, o.Plan, o.Epochs = 2, 1248, "..k", 3
	r := play(t, plan(t, o))
	if first := r.Epochs[len(r.Epochs)-1]; first.Bytes.Leading[link.KindGreet.String()] > 12 {
		t.Errorf("in the first epoch with faults a node sent %v:\n%s", first.Bytes.Leading, r)
	}
}
