package body

import (
	"slices"
	"testing"
)

func TestRegionsMatchTheFleetOnlyIfTheyHoldTheSame(t *testing.T) {
	fleet, region := ShardRows{new(Body)}, &ShardRows{new(Body), new(Body)}
	fleet[0].own.sent[1] = 6
	for held, lost := range map[int64]int64{5: 1, 6: 0, 7: 0} {
		region[1].own.held[1] = held
		if got := fleet.Compare(slices.Values([]*ShardRows{region}), []int{1}); got.Lost != lost || got.Matched != (held == 6) {
			t.Errorf("with %d of 6, %d are lost, and they match: %v", held, got.Lost, got.Matched)
		}
	}
}
