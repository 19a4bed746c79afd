package past_test

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

func (f *fleet) regionOf(machine int) string { return f.s.Regions[f.s.Nodes[machine].Region] }

func TestARegionThatWasDownThroughoutAWindowIsMissingFromIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		returns, cut bool
		later        time.Duration
	}{
		"it is back":                     {returns: true},
		"a cut has healed":               {cut: true},
		"it is back, after an hour":      {returns: true, later: time.Hour},
		"it is still down after an hour": {later: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if c.later > 0 {
				testtool.Long(t)
			}
			const reader = 0
			f := newFleet(t, scenario.Options{Seed: 1, Nodes: 5, Sites: 5, Layout: scenario.Equal}, oneSeriesShard)
			f.routesIn = func(int64) int { return 0 }
			down, first, heal := len(f.all)-1, f.minuteFrom(8), func() {}
			f.after(first-3, 3*second)
			if f.Kill(down); c.cut {
				heal = f.Cut(scenario.Nodes(1))
			}
			f.after(first+6, 3*second)
			if heal(); c.returns {
				f.Start(down, scenario.SameDisk)
			}
			f.after(first+24, c.later)
			r := f.want(reader, 0, f.minutes(first, first+5, node.Ask{Metrics: []string{"requests"}, ByRegion: true}), f.everyone(first, first+5))
			at := slices.IndexFunc(r.Regions, func(region node.RegionFigures) bool { return region.Counted < region.Expected })
			if r.Window.Counted != len(f.all)-1 || at < 0 || r.Regions[at].Name != f.regionOf(down) || r.Regions[at].Expected != 1 {
				t.Errorf("%s was down, and the window counts %d nodes in %+v", f.regionOf(down), r.Window.Counted, r.Window.Regions)
			}
		})
	}
}

func TestAWindowByRegionCoversOnlyTheRegionsWhoseRowsItHas(t *testing.T) {
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 2, Nodes: 6, Sites: 3, Layout: scenario.Equal}, oneSeriesShard)
	f.drops = func(k settle.Key) bool {
		return k.Level == settle.Region && k.ID.Region != ident.RegionOf(f.regionOf(0)) && int(k.MetricShard) == summary.ShardOf("hits1", summary.MetricShards)
	}
	first := f.minuteFrom(4)
	f.after(first+24, 3*second)
	for _, m := range f.all { // Their live answers would make up for the rows.
		f.Kill(m)
	}
	for _, m := range f.all {
		f.Start(m, scenario.SameDisk)
	}
	f.after(first+30, 3*second)
	r, err := f.read(0, 0, f.minutes(first, first+5, node.Ask{Metrics: []string{"hits1"}, ByRegion: true}))
	testtool.Must(t, err)
	if lowest := r.Window.Lowest[summary.Key{Kind: summary.Counter, Name: "hits1"}]; lowest != (summary.Coverage{Whole: 2, Expected: 6}) || r.Window.Counted > 2 {
		t.Errorf("two nodes' figures have the coverage %+v, in %+v", lowest, r.Window)
	}
}

func TestAWindowByRegionHasTheFirstEpochsOfALargeMetric(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const last = 62
	f := newFleet(t, scenario.Options{Seed: 1, Nodes: 6, Layout: scenario.Equal}, oneSeriesShard)
	f.routesIn = func(int64) int { return 900 }
	f.after(last, 5*time.Second)
	for _, byRegion := range []bool{false, true} {
		r, err := f.read(0, last, node.Ask{Window: 10 * time.Minute, Metrics: []string{"hits0"}, ByRegion: byRegion})
		testtool.Must(t, err)
		if r.Window.MissingEpochs > 0 {
			t.Errorf("the window lacks %d epochs (by region: %v)", r.Window.MissingEpochs, byRegion)
		}
	}
}
