package faults

import (
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
)

// A region's few series stay in its share of the headline, though the fleet's have gone to a series shard that counts other nodes.
func TestRegionsAddUpThoughASeriesShardCountsOtherNodes(t *testing.T) {
	t.Parallel()
	const epoch, routes, dying = 3, 150, 29
	f := unfed(t, 15, 10, 5)
	f.until(f.midway(epoch))
	for _, m := range f.all {
		f.writeRoutes(m, routes)
	}
	f.until(f.Close(epoch) + 700*ms)
	f.Kill(dying)
	f.until(f.Deadline(epoch) + time.Second)
	r := f.ask(20, node.Ask{Epoch: new(f.Base() + epoch), ByRegion: true})
	_, shard := r.Figures.Metric(summary.Counter, "hits")
	if r.Total.Counted != len(f.all) || shard.Counted != len(f.all)-1 {
		t.Fatalf("the headline counts %d nodes and the series shard %d", r.Total.Counted, shard.Counted)
	}
	for _, name := range []string{"requests", "hits"} {
		whole, _ := r.Figures.Metric(summary.Counter, name)
		var sum float64
		for _, region := range r.Regions {
			share, _ := region.Figures.Metric(summary.Counter, name)
			sum += share.Sum()
		}
		if sum != whole.Sum() {
			t.Errorf("the regions' %s add up to %v, and the fleet has %v", name, sum, whole.Sum())
		}
	}
}
