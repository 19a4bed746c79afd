package main

import (
	"fmt"
	"strings"
	"testing"

	"peerstat/api"
	"peerstat/internal/testtool"
)

// A set has the lowest limit, of 300 series.
func TestAFullMetricThatNeverFoldsRefusesOnlyNewSeries(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	n := newNetwork(t, 3, "--never-fold", "users").settle()
	body := func(from, to int) string {
		return "[" + listOf(to-from, func(i int) string { return fmt.Sprintf(`{"labels":{"site":"s%d"},"sets":{"users":["a"]}}`, from+i) }) + "]"
	}
	const each = 250
	for i, p := range n.nodes[:2] {
		eventually(t, "a write is counted", func() bool {
			_, text := p.do("POST", "/v1/readings", body(i*each, (i+1)*each))
			return strings.Contains(text, `"counted":true`)
		})
	}
	reader := n.nodes[2]
	eventually(t, "a window has every series", func() bool {
		set := get[api.Answer](reader, "/v1/answer?metric=users&by=site&top=1000&window=10m").Sets["users"]
		return len(set.Groups) == 2*each
	})
	for _, p := range n.nodes[:2] { // One that has yet to hear the total would take the new series, and then keep them.
		eventually(t, "a writer knows that the metric is full", func() bool { return p.has("metric_full") })
	}
	for _, p := range n.nodes {
		eventually(t, "new series are refused", func() bool {
			code, text := p.do("POST", "/v1/readings", body(2*each, 3*each))
			return code == 400 && strings.Contains(text, "--never-fold") && strings.Contains(text, "It takes only those")
		})
		eventually(t, "other nodes' series are taken", func() bool {
			code, _ := p.do("POST", "/v1/readings", body(0, 2*each))
			return code == 200
		})
		if code, text := p.do("POST", "/v1/readings", body(0, 2*each+1), api.SkipNewSeriesHeader, "true"); code != 200 || !strings.Contains(text, `s500`) {
			t.Errorf("a write that may skip new series got %d %s", code, text)
		}
	}
	eventually(t, "the problem is shown", func() bool { return reader.has("metric_full") })
}
