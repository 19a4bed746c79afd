package promquery

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"peerstat/internal/figures/summary"
)

// One status goes quiet eight minutes ago, and another begins after that. The fleet is down from 290 s to 100 s ago.
func TestACountOfTotalsIsTheSameInAGraphAndAtEachInstant(t *testing.T) {
	s := newScript(t, func(epoch int64, _ string) []*summary.Batch {
		switch {
		case epoch < ago(8*time.Minute):
			return []*summary.Batch{requests(10, "status", "500")}
		case epoch < ago(290*time.Second):
			return []*summary.Batch{}
		case epoch < ago(100*time.Second):
			return nil
		}
		return []*summary.Batch{requests(10, "status", "200")}
	})
	const step = 47 * time.Second
	for _, query := range []string{
		`count(rate(X[1m]))`, `count(X)`, `sum(count_over_time(irate(X[30s])[90s:] offset 4s))`, `sum(count_over_time(X[20s]))`,
		`sum(count_over_time(sum by (status) (increase(X[20s]))[45s:7s]))`, `absent(rate(X[10s]))`,
	} {
		query = strings.ReplaceAll(query, "X", counter)
		matrix, _ := s.graph(query, now.Add(-12*step), now, step)
		graph := map[model.Time]model.SampleValue{}
		for _, p := range matrix[0].Values {
			graph[p.Timestamp] = p.Value
		}
		for at := now.Add(-12 * step); !at.After(now); at = at.Add(step) {
			var want model.SampleValue
			for _, sample := range resultOf[model.Vector](t, s.get("query", "query", query, "time", stamp(at))) {
				want += sample.Value
			}
			if got := graph[model.TimeFromUnix(at.Unix())]; got != want {
				t.Errorf("%v ago, %s is %v in a graph, and %v by itself", now.Sub(at), query, got, want)
			}
		}
	}
}
