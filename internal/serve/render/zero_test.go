package render

import (
	"encoding/json"
	"strings"
	"testing"

	"peerstat/api"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
)

func TestMetricsFromNoNodeHaveNoFigures(t *testing.T) {
	for _, shards := range [][]int{{0}, {9, 0}, {0, 8}} {
		r := readingOf(fleetOf(t, 1, 9, &summary.Batch{Counters: map[string]uint64{"plain": 1}}))
		r.Status, r.Expected = node.Converged, 9
		for _, nodes := range shards {
			r.Figures.Summaries = append(r.Figures.Summaries, fleetOf(t, 1, nodes))
		}
		a, _, err := build(t.Context(), r, query.Query{})
		if err != nil || a.Status != api.NotConverged || a.Reason == "" || a.Counted != 0 || a.Counters != nil {
			t.Errorf("series shards of %v nodes give %+v and %v", shards, a, err)
		}
	}
}

func TestAMetricThatItsNodesDidNotReportStatesThat(t *testing.T) {
	for metric, want := range map[json.Marshaler]string{
		&api.Counter{Counted: 8}: `"count":0,"coverage":0,"counted":8`,
		&api.Spread{Counted: 8}:  `"nodes":0,"coverage":0`,
	} {
		text, err := json.Marshal(metric)
		testtool.Must(t, err)
		if !strings.Contains(string(text), want) {
			t.Errorf("%s lacks %s", text, want)
		}
	}
}
