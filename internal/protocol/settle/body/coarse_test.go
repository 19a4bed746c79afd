package body_test

import (
	"fmt"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// floodedMinute returns the live rows of a counter that has so many new users in each epoch. Each has one of two codes.
func floodedMinute(users int) (rows []settle.Row) {
	for epoch := int64(first); epoch < first+6; epoch++ {
		var r summary.Readings
		for i := range users {
			labels := must(summary.NewLabels(map[string]string{"code": fmt.Sprint(500 + i%2), "user": fmt.Sprint(epoch, "-", i)}))
			must(0, r.Add(&summary.Batch{Labels: labels, Counters: map[string]uint64{"errors": 1}}))
		}
		leaf := r.Freeze(summary.Origin{ID: ident.Of("fra", "n"), Name: "n", Epoch: epoch})
		total := must(summary.Merge(epoch, ident.Fleet, []*summary.Summary{leaf}, summary.Names{}))
		key := settle.LiveKey(figures.Epochs, epoch, uint8(engine.SeriesShard(0, 1)), total.Fingerprint)
		key.MetricShard = uint8(errors)
		rows = append(rows, settle.Row{Key: key, Body: body.SplitSeriesShard(total, summary.Expectation{Nodes: 1})[errors]})
	}
	return rows
}

func TestAReplicaAddsUpLargeRowsOnlyByTheLabelsThatAreRead(t *testing.T) {
	const users = 10_000
	rows := floodedMinute(users)
	for _, c := range []struct {
		labels []string
		series int
	}{{[]string{""}, 0}, {[]string{"", "code"}, 2}} {
		best := settle.Row{Key: settle.Key{Source: settle.Source{Level: settle.History}, Period: minute}, Body: must(figures.Best(rows, nil, c.labels...))}
		var got body.ShardRows
		got[0] = must(body.Read(best, first, first+5))
		got[errors] = got[0]
		w, _ := got.Window(first, first+5, []int{errors})
		var m *summary.Metric
		for _, part := range w.Summaries(ident.Fleet) {
			if m == nil {
				m = part.Metric(summary.Counter, "errors")
			}
		}
		if len(m.Series) != c.series || m.Total().Int64() != 6*users {
			t.Fatalf("by %q the minute has %d series, which add up to %v", c.labels, len(m.Series), m.Total())
		}
		for _, s := range m.Series {
			if s.Total().Int64() != 3*users {
				t.Errorf("%v has %v", s.Labels, s.Total())
			}
		}
	}
}
