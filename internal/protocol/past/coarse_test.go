package past_test

import (
	"testing"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

func TestALargeWindowHoldsOnlyTheLabelsThatEachReaderAsksFor(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const many = 2000
	f := newFleet(t, scenario.Options{Seed: 1, Nodes: 1}, oneSeriesShard)
	f.routesIn = func(int64) int { return many }
	f.after(7, 3*second)
	waits := 0
	f.With(0, func(n *node.Node, _ clock.Time) { n.MakeRoomWith(func() { waits++ }) })
	for _, byRegion := range []bool{false, true} {
		// Each comes while the result of the one before is kept.
		for _, c := range []struct {
			labels []string
			series int
		}{{[]string{""}, 0}, {[]string{"", "route"}, many}, {nil, many}, {[]string{"", "code"}, 0}} {
			r := f.want(0, 7, node.Ask{Window: 50 * second, Live: true, ByRegion: byRegion, Labels: c.labels}, f.everyone(3, 7))
			if m, _ := r.Figures.Metric(summary.Counter, "hits0"); len(m.Series) != c.series {
				t.Errorf("by %q the window has %d series, want %d", c.labels, len(m.Series), c.series)
			}
		}
	}
	if waits == 0 {
		t.Error("the sums did not wait for memory")
	}
}

func TestReplicasAddUpTheSeriesThatAReaderDoesNotTellApart(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const many = 1500
	f := newFleet(t, scenario.Options{Seed: 1, Nodes: 6}, 16<<10)
	f.routesIn = func(int64) int { return many }
	f.after(8, 3*second)
	for _, byRegion := range []bool{false, true} {
		for machine := range f.all {
			for i, label := range []string{"code", "route"} {
				r := f.want(machine, 4, node.Ask{Metrics: []string{"ms"}, ByRegion: byRegion, Labels: []string{"", label}}, f.everyone(4, 4))
				if m, _ := r.Figures.Metric(summary.Distribution, "ms"); len(m.Series) != i*many {
					t.Errorf("by %s, #%d got %d series, want %d", label, machine, len(m.Series), i*many)
				}
			}
		}
	}
}
