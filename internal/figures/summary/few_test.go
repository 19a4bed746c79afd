package summary_test

import (
	"fmt"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
)

func TestALabelledMetricIsInAHeadlineWholeOrNotAtAll(t *testing.T) {
	const nodes = 20
	for name, c := range map[string]struct {
		series int
		apart  bool
		want   summary.Place
	}{
		"few":                       {3, false, summary.Held},
		"one node leaves it out":    {3, true, summary.InSeriesShard},
		"too many once added up":    {500, false, summary.InSeriesShard},
		"too many on a single node": {600, false, summary.InSeriesShard},
	} {
		var headlines []*summary.Summary
		for i := range nodes {
			var r summary.Readings
			for j := range c.series {
				labels, _ := summary.NewLabels(map[string]string{"route": fmt.Sprint(i, "/", j)})
				if err := r.Add(&summary.Batch{Labels: labels, Counters: map[string]uint64{"hits": 1}}); err != nil {
					t.Fatal(err)
				}
			}
			freeze := r.FreezeWithLabels
			if c.apart && i == 7 {
				freeze = r.FreezeHeadline
			}
			headline, rest := freeze(summary.Origin{ID: ident.ID{Node: uint64(i) << 58}, Epoch: epoch}, summary.Names{})
			if own := rest().Metric(summary.Counter, "hits"); len(own.Series) != c.series {
				t.Fatalf("%s: a node keeps %d series", name, len(own.Series))
			}
			headlines = append(headlines, headline)
		}
		total := tree{TB: t}.fleet(headlines)
		place, m := total.Locate(counter("hits")), total.Metric(summary.Counter, "hits")
		if place != c.want || (total.SeriesShards == 0) != (place == summary.Held) || m != nil && len(m.Series) != nodes*c.series {
			t.Errorf("%s: it is in place %d with %d series shards: %+v", name, place, total.SeriesShards, m)
		}
	}
}
