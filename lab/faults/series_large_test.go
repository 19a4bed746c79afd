package faults

import (
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/lot"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// winner returns the region that the bare lot makes a lane's root in the first measured epoch.
func winner(s *scenario.Scenario, lane engine.Lane) (best uint32) {
	sizes, draw := map[uint32]int{}, lot.Tree{Epoch: s.Base() + s.Warmup, Lane: uint8(lane)}
	for machine := range s.Nodes {
		best = ident.RegionOf(s.RegionName(machine))
		sizes[best]++
	}
	for region, size := range sizes {
		if draw.PlaceOf(region, size).Compare(draw.PlaceOf(best, sizes[best])) < 0 {
			best = region
		}
	}
	return best
}

func TestALargeFleetsSeriesHaveNoRootInTheHeadlinesRegion(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	o := scenario.Options{Seed: 1, Nodes: 1040, Day: scenario.Lossy, Epochs: 1, SeriesOptions: scenario.SeriesOptions{PerNode: 20, SeriesShardBytes: 1 << 20}}
	s := plan(t, o)
	for ; winner(s, engine.Headline) != winner(s, engine.SeriesShard(0, 1)); s = plan(t, o) {
		o.Seed += lot.Term
	}
	makers := map[engine.Lane]uint32{}
	watched := func(h *engine.Host) engine.Engine {
		made := h.Made
		h.Made = func(epoch int64, lane engine.Lane, fingerprint uint64) {
			if made(epoch, lane, fingerprint); epoch == s.Base()+s.Warmup {
				makers[lane] = h.Self.ID.Region
			}
		}
		return rollcall.New(h)
	}
	f := startWith(t, s, sim.Options{Engine: watched, Unchecked: true})
	f.until(s.End())
	f.check()
	if shard, made := makers[engine.SeriesShard(0, 1)]; !made || shard == makers[engine.Headline] {
		t.Errorf("the regions of the lanes' roots are %v", makers)
	}
}
