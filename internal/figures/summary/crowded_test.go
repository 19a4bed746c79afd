package summary_test

import (
	"fmt"
	"testing"

	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

func TestAFloodOfSeveralCountersLeavesASmallSummaryAndSparesASmallCounter(t *testing.T) {
	summary.SetSeriesLimit(t, summary.Counter, 15_000)
	var r summary.Readings
	for i := range 20_000 {
		counters := map[string]uint64{"a": 1, "b": 1, "c": 1}
		if i < 5000 {
			counters["small"] = 1
		}
		testtool.Must(t, r.Add(&summary.Batch{Labels: labels(t, "user", fmt.Sprint(i)), Counters: counters}))
	}
	s, series := r.Freeze(summary.Origin{}), 0
	for _, m := range s.Metrics {
		series += len(m.Series) - 1
	}
	if small := len(s.Metric(summary.Counter, "small").Series); series > 10_000 || small != 5000 {
		t.Errorf("it has %d series, and the small counter %d", series, small)
	}
}
