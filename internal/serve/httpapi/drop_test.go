package httpapi

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/relabel"
	"peerstat/internal/testtool"
)

func TestDroppedLabelsMergeCountersAndFlagGauges(t *testing.T) {
	table := newSeriesTable(newDropper(relabel.Patterns{"pod", "c:region"}, 10*time.Second))
	start := time.Now()
	for _, step := range []struct {
		second     time.Duration
		body, want string
	}{
		{0, `{"labels":{"pod":"a","region":"x"},"counters":{"c":1},"gauges":{"g":1}}`, `[gauge "g" {exported_region="x"} 1 counter "c" 1]`},
		{1, `{"labels":{"pod":"a","region":"x"},"gauges":{"g":2}}`, `[gauge "g" {exported_region="x"} 2]`},
		{2, `{"labels":{"pod":"b","region":"x"},"gauges":{"g":3}}`, `[gauge "g" incomplete]`},
		{9, `{"labels":{"pod":"b","region":"x"},"gauges":{"g":4}}`, `[gauge "g" incomplete]`},
		{13, `{"labels":{"pod":"b","region":"x"},"gauges":{"g":5}}`, `[gauge "g" {exported_region="x"} 5]`},
	} {
		table.now = func() time.Time { return start.Add(step.second * time.Second) }
		r := newRequest(table)
		_, err := decodeReadings([]byte(step.body), table, r.add)
		testtool.Must(t, err)
		var readings summary.Readings
		testtool.Must(t, readings.Add(r.batches...))
		var got []any
		for _, m := range readings.Freeze(summary.Origin{}).Metrics {
			got = append(got, m.Key)
			for _, s := range m.Series {
				got = append(got, s.Labels, s.Min())
			}
			if m.Kind == summary.Counter {
				got = append(got, m.Total())
			}
			if m.Incomplete > 0 {
				got = append(got, "incomplete")
			}
		}
		if fmt.Sprint(got) != step.want {
			t.Errorf("%s: got %v", step.body, got)
		}
	}
}
