package summary_test

import (
	"errors"
	"fmt"
	"testing"

	"peerstat/internal/figures/summary"
)

func wantShort(t *testing.T, s *summary.Summary, key summary.Key, sum float64) {
	t.Helper()
	m := s.Metric(key.Kind, key.Name)
	if m == nil || m.Sum() != sum || m.Incomplete != 1 || m.Whole() != 0 {
		t.Errorf("%s is %+v, want a sum of %v that is incomplete", key, m, sum)
	}
}

func TestAMissingGaugeKeepsItsReadingsAndStaysFlagged(t *testing.T) {
	depth := summary.Key{Kind: summary.Gauge, Name: "depth"}
	for _, l := range []summary.Labels{{}, labels(t, "queue", "a")} {
		wantShort(t, node(t, 0, gauge(l, "depth", 5), &summary.Batch{Missing: []summary.Key{depth}}), depth, 5)
		wantShort(t, node(t, 0, &summary.Batch{Missing: []summary.Key{depth}}, gauge(l, "depth", 5)), depth, 5)
	}
}

func TestAWriteWithTooManyNamesFlagsItsGauges(t *testing.T) {
	depth := summary.Key{Kind: summary.Gauge, Name: "depth"}
	taken, refused := gauge(labels(t, "queue", "a"), "depth", 5), gauge(labels(t, "queue", "b"), "depth", 9000)
	refused.Counters = map[string]uint64{}
	for i := range summary.Counter.NodeLimit() + 1 {
		refused.Counters[fmt.Sprint("n", i)] = 1
	}
	for _, order := range [][]*summary.Batch{{taken, refused}, {refused, taken}} {
		var r summary.Readings
		for _, b := range order {
			if err := r.Add(b); errors.Is(err, summary.ErrLimit) != (b == refused) {
				t.Fatal(err)
			}
		}
		wantShort(t, r.Freeze(summary.Origin{}), depth, 5)
	}
}
