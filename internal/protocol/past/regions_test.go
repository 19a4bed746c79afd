package past_test

import (
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/lab/scenario"
)

func TestARegionsMetricsInAWindowAreOfItsLowestEpoch(t *testing.T) {
	t.Parallel()
	const reader = 0
	f := newFleet(t, scenario.Options{Seed: 1, Nodes: 40}, oneSeriesShard)
	away := f.s.Nodes[len(f.all)-1].Region
	f.after(4, 8*time.Second)
	heal := f.Cut(scenario.Regions(away))
	f.after(6, 8*time.Second)
	heal()
	f.after(11, 0)
	r, err := f.read(reader, 9, node.Ask{Window: 7 * f.s.Epoch, ByRegion: true})
	if err != nil || r.Window.MissingEpochs > 0 || f.s.Nodes[reader].Region == away {
		t.Fatalf("the window is %+v: %v", r.Window, err)
	}
	for i, region := range r.Regions {
		if r.Window.Regions[i] != region.Region {
			t.Errorf("the window has the row %+v, and its breakdown %+v", r.Window.Regions[i], region.Region)
		}
		for _, name := range []string{"requests", "hits0"} {
			m, of := region.Figures.Metric(summary.Counter, name)
			if (region.Counted == 0) != (region.Name == f.s.Regions[away]) || m.Whole() != region.Counted || of.Counted != region.Counted {
				t.Errorf("%s counts %d nodes, and has %s whole from %d of %d", region.Name, region.Counted, name, m.Whole(), of.Counted)
			}
		}
	}
}
