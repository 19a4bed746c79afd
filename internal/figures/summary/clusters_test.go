package summary_test

import (
	"testing"

	"peerstat/internal/figures/summary"
)

// A replica cannot hold three full rows' series while it folds those of their sum.
func TestASumOfClustersTakesTheSeriesOfItsParts(t *testing.T) {
	var parts []*summary.Period
	for i, shop := range []string{"a", "b"} {
		parts = append(parts, summary.Counted(nodeAt(t, i, epoch, nil, count(labels(t, "shop", shop), "sales", 5)), four))
	}
	before := parts[0].Memory()
	sum, err := summary.AddClusters(parts...)
	if err != nil {
		t.Fatal(err)
	}
	if after := parts[0].Memory(); after >= before {
		t.Errorf("a part of %d bytes still takes %d", before, after)
	}
	if m := metricOf(t, settle(t, epoch, epoch, sum, nil), summary.Counter, "sales"); m.Sum() != 10 || len(m.Series) != 2 {
		t.Errorf("the sum has %v sales in %d series", m.Sum(), len(m.Series))
	}
}
