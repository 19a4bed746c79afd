package render

import (
	"fmt"
	"testing"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
)

func TestAnAnswerAccountsForTheRegionsThatItDoesNotName(t *testing.T) {
	census := []total.Count{{Name: total.Rest}}
	var heard []total.Region
	for i := range 150 { // A third are missing, a third short and a third whole.
		census = append(census, total.Count{Name: fmt.Sprintf("site%03d", i), Expected: 2 + 2*(i%3/2)})
		heard = append(heard, total.Region{Name: census[i+1].Name, Counted: i % 3 * (i % 3)})
	}
	full := total.NewWithCensus(&summary.Summary{Head: summary.Head{Counted: 250}}, heard, census)

	a := counts(agent.Answer{Answer: node.Answer{Total: full.Abridge()}}, true)
	want := api.UnlistedRegions{Counted: 250 - 8*4, Expected: 400 - 8*4 - 32*2, Regions: 110, Missing: 18, Short: 50}
	if *a.UnlistedRegions != want || len(a.MissingRegions) != 32 || a.AllMissingRegions() != 50 || len(a.RegionCounts) != 8 {
		t.Errorf("abridged, it has %+v beside %v and %v", a.UnlistedRegions, a.MissingRegions, a.RegionCounts)
	}
	a = counts(agent.Answer{Answer: node.Answer{Total: full}}, true)
	if a.UnlistedRegions != nil || len(a.MissingRegions) != 50 || len(a.ShortRegions) != 50 || len(a.RegionCounts) != 100 {
		t.Errorf("in full, it has %+v beside %v and %v", a.UnlistedRegions, a.MissingRegions, a.ShortRegions)
	}
}
