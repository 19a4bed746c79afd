package summary_test

import (
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

func TestLateGrowthIsInALiveAnswerButLeavesNoRegionShort(t *testing.T) {
	var readings summary.Readings
	testtool.Must(t, readings.Add(&summary.Batch{Counters: map[string]uint64{"n": 1}}, &summary.Batch{Counters: map[string]uint64{"n": 20}, Late: true}))
	leaf, one := decode(t, readings.Freeze(summary.Origin{ID: ident.Of("r", "a"), Epoch: 6}).Append(nil)), summary.Expectation{Nodes: 1}
	if own, late := leaf.Metric(summary.Counter, "n").Sum(), leaf.Metric(summary.LateCounter, "n").Sum(); own != 1 || late != 20 {
		t.Errorf("the epoch has %v, and %v late", own, late)
	}
	fleet, err := summary.Settle(6, 6, summary.Counted(leaf, one), summary.Answered(leaf, one))
	testtool.Must(t, err)
	region, err := summary.Settle(6, 6, summary.Counted(leaf, one), nil)
	testtool.Must(t, err)
	if _, short, err := fleet.AddRegions(region.Window); short || err != nil {
		t.Errorf("the only region is short of the fleet: %v", err)
	}
}
