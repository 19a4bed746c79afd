package faults

import (
	"testing"

	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

// Starved hosts may make answers late or short, never wrong, and an epoch that opens afterwards is whole.
func TestOverloadPasses(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]int{"no labels": 0, "1 series": 1, "100 series": 100}, func(t *testing.T, series int) {
		f := start(t, plan(t, scenario.Options{
			Day: scenario.Starved, Nodes: 8 * scenario.UsualPerCore, Epochs: 5,
			SeriesOptions: scenario.SeriesOptions{PerNode: series},
		}))
		f.until(f.s.End())
		report := f.Check()
		report.ExcuseStarvation(f.s)
		for _, v := range report.Violations[:min(len(report.Violations), 5)] {
			t.Error(v)
		}
		var after []*check.EpochReport
		for _, e := range report.Epochs {
			if f.Open(e.Epoch) >= scenario.SpikeSpan.To {
				after = append(after, e)
			}
		}
		if len(after) != 2 {
			t.Fatalf("%d epochs open after the spike; want 2", len(after))
		}
		for _, e := range after {
			if !e.Whole() || e.Connected != len(f.all) {
				t.Errorf("epoch %d opens after the spike, but is not whole. %s", e.Epoch, report.Wholeness())
			}
		}
	})
}

func TestTheEpochOfASpikeEndsWhole(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "Some nodes miss the last answer of an epoch in which hosts starve", `is not whole`, untilOneFails(20, func(t *testing.T, seed uint64) {
		f := start(t, plan(t, scenario.Options{Seed: seed, Day: scenario.Starved, Nodes: 8 * scenario.UsualPerCore, Epochs: 2}))
		f.until(f.s.End())
		report := f.Check()
		report.ExcuseStarvation(f.s)
		for _, v := range report.Violations {
			known.Errorf(t, "%v", v)
		}
		if !report.Epochs[f.At(scenario.SpikeSpan.From)].Whole() {
			t.Errorf("the spike's epoch is not whole. %s", report.Wholeness())
		}
	}))
}
