package summary_test

import (
	"crypto/sha512"
	"fmt"
	"testing"

	"peerstat/internal/figures/summary"
)

func TestAPeriodThatWouldNotFitAMessageIsFoldedAndKeepsItsTotals(t *testing.T) {
	const nodes, metrics, values = 160, 64, 30
	var parts []*summary.Period
	bytes := 0
	for node := range nodes {
		var batches []*summary.Batch
		for i := range metrics * values {
			long := sha512.Sum512(fmt.Append(nil, node, i))
			batches = append(batches, count(labels(t, "path", fmt.Sprintf("%x", long[:60])), fmt.Sprint("m", i%metrics), 1))
		}
		parts = append(parts, summary.Counted(nodeAt(t, node, epoch, nil, batches...), summary.Expectation{Nodes: nodes}))
		bytes += len(parts[node].Append(nil))
	}
	sum := addPeriods(t, parts...)
	if size := len(sum.Append(nil)); bytes < 36_000_000 || size > 31_500_000 {
		t.Fatalf("%d bytes add up to %d", bytes, size)
	}
	w := settle(t, epoch, epoch, sum, nil)
	for i := range metrics {
		if m := metricOf(t, w, summary.Counter, fmt.Sprint("m", i)); m.Total().Int64() != nodes*values || len(m.Series) < 100 || m.Whole() != nodes {
			t.Errorf("%s is %v, in %d series of %d nodes", m.Name, m.Total(), len(m.Series), m.Whole())
		}
	}
}
