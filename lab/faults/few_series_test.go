package faults

import (
	"fmt"
	"testing"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/series"
	"peerstat/lab/scenario"
)

// writeRoutes adds 1 to a plain counter, and to some series of "hits" that only this machine has.
func (f *fleet) writeRoutes(machine, routes int) {
	f.t.Helper()
	batches := []*summary.Batch{{Counters: map[string]uint64{"requests": 1}}}
	for r := range routes {
		labels, _ := summary.NewLabels(map[string]string{"route": fmt.Sprintf("/%016x", uint64(machine<<16+r+1)*0x9e3779b97f4a7c15)})
		batches = append(batches, &summary.Batch{Labels: labels, Counters: map[string]uint64{"hits": 1}})
	}
	f.With(machine, func(n *node.Node, now clock.Time) {
		if r, err := n.Record(now, nil, batches...); err != nil || !r.Counted {
			f.t.Fatalf("#%d says %+v, %v", machine, r, err)
		}
	})
}

// hitsIn returns the sum of "hits" and its number of series.
func hitsIn(figures series.Figures) (sum, routes int) {
	if m, _ := figures.Metric(summary.Counter, "hits"); m != nil {
		return int(m.Sum()), len(m.Series)
	}
	return 0, 0
}

func TestSeriesAreWholeWhenNodesDisagreeOnHowTheyTravel(t *testing.T) {
	t.Parallel()
	// The small side's series fit its headline, and the large side's do not.
	f := unfed(t, 30, 4)
	f.until(f.midway(1))
	heal := f.Cut(scenario.Regions(1))
	const routes, healed = 20, 5
	for epoch := int64(2); epoch <= healed; epoch++ {
		f.until(f.midway(epoch))
		for _, m := range f.all {
			f.writeRoutes(m, routes)
		}
	}
	if large, small := f.latest(0).Total, f.latest(33).Total; large.Stripes == 0 || small.Stripes > 0 {
		t.Fatalf("the sides have %d and %d stripes", large.Stripes, small.Stripes)
	}
	heal()
	f.wantWhole(healed, f.all)
	for _, m := range []int{0, 33} {
		if sum, _ := hitsIn(f.readAll(healed, m).Figures); sum != routes*len(f.all) {
			t.Errorf("#%d reads %d hits", m, sum)
		}
	}
}
