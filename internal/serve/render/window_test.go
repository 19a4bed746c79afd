package render

import (
	"fmt"
	"strings"
	"testing"

	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
)

// The epochs count 6 of 12 and 5 of 5. Of the region it is known only that it had at least 5, and lacked at most 6.
func TestAWindowsCoverageIsNeverAboveItsLowestEpochs(t *testing.T) {
	batch := &summary.Batch{Counters: map[string]uint64{"requests": 1, "striped": 1}}
	window, err := summary.Over(fleetOf(t, 1, 6, batch), fleetOf(t, 2, 5, batch))
	testtool.Must(t, err)
	r := readingOf(window)
	r.Window = &node.Window{
		Epochs: 2, Counted: 5, Expected: 5, MostExpected: 12,
		Lowest: map[summary.Key]summary.Coverage{{Kind: summary.Counter, Name: "requests"}: {Whole: 6, Expected: 12}},
	}
	r.Regions = []node.RegionFigures{{Region: total.Region{Name: "region", Counted: 5, Expected: 5}, Figures: r.Figures, MostExpected: 12}}
	a, _, err := build(t.Context(), r, query.Query{ByRegion: true})
	testtool.Must(t, err)
	if a.Counters["requests"].Coverage != 0.5 || a.Counters["striped"].Coverage != 5.0/12 || a.Regions[0].Counters["requests"].Coverage != 5.0/11 {
		t.Errorf("the counters are %+v, and the regions %+v", a.Counters, a.Regions)
	}
	a, _, err = build(t.Context(), r, query.Query{MinCoverage: 0.9})
	testtool.Must(t, err)
	if !strings.Contains(a.Reason, "6 of 12 expected") {
		t.Errorf("with min_coverage it says %+v", a)
	}
}

func TestAWindowNamesTheRegionsThatAnyOfItsEpochsLacks(t *testing.T) {
	window, err := summary.Over(fleetOf(t, 1, 6, &summary.Batch{}), fleetOf(t, 2, 9, &summary.Batch{}))
	testtool.Must(t, err)
	r := readingOf(window)
	r.Window = &node.Window{Epochs: 2, Counted: 6, Expected: 9, Regions: []total.Region{
		{Name: "a", Counted: 4, Expected: 4}, {Name: "b", Counted: 2, Expected: 3}, {Name: "c", Expected: 2},
	}}
	a, _, err := build(t.Context(), r, query.Query{RegionCounts: true})
	testtool.Must(t, err)
	if got := fmt.Sprint(a.RegionCounts); got != "map[a:4 b:2]" || len(a.MissingRegions) != 1 || a.MissingRegions[0].Name != "c" || len(a.ShortRegions) != 1 || a.ShortRegions[0].Name != "b" {
		t.Errorf("it counts %s, with %+v missing and %+v short", got, a.MissingRegions, a.ShortRegions)
	}
}
