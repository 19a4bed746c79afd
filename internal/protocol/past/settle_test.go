package past

import (
	"errors"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/testtool"
)

// A series shard may count the first node of a region that the headline has not heard of.
func TestABreakdownFailsIfItCannotNameARegionThatHasFigures(t *testing.T) {
	var leaves []*summary.Summary
	result := Result{Regions: map[uint32][]*summary.Summary{}}
	for _, region := range []string{"fra", "new"} {
		var readings summary.Readings
		testtool.Must(t, readings.Add(&summary.Batch{Counters: map[string]uint64{"hits": 1}}))
		leaf := readings.Freeze(summary.Origin{ID: ident.Of(region, "a"), Name: "a", Epoch: 9})
		leaves, result.Regions[ident.RegionOf(region)] = append(leaves, leaf), []*summary.Summary{{}, leaf}
	}
	shard, err := summary.Merge(9, ident.Fleet, leaves, summary.Names{})
	testtool.Must(t, err)
	result.Summaries = []*summary.Summary{{}, shard}
	testtool.Must(t, result.settleRegions(map[ident.Prefix]bool{recall.RegionPrefix("fra"): true, recall.RegionPrefix("new"): true}))
	if err := result.settleRegions(map[ident.Prefix]bool{recall.RegionPrefix("fra"): true}); !errors.Is(err, errRegionsDiffer) {
		t.Errorf("got %v", err)
	}
}
