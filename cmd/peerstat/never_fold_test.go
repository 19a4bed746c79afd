package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"peerstat/api"
	"peerstat/internal/testtool"
)

// sites returns a write of some series of a set, which has the lowest limit: 300.
func sites(from, to int) string {
	return "[" + listOf(to-from, func(i int) string { return fmt.Sprintf(`{"labels":{"site":"s%d"},"sets":{"users":["a"]}}`, from+i) }) + "]"
}

func TestAFullMetricThatNeverFoldsRefusesOnlyNewSeries(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	n := newNetwork(t, 3, "--never-fold", "users").settle()
	const each = 250
	for i, p := range n.nodes[:2] {
		eventually(t, "a write is counted", func() bool {
			_, text := p.do("POST", "/v1/readings", sites(i*each, (i+1)*each))
			return strings.Contains(text, `"counted":true`)
		})
	}
	reader := n.nodes[2]
	eventually(t, "a window has every series", func() bool {
		set := get[api.Answer](reader, "/v1/answer?metric=users&by=site&top=1000&window=10m").Sets["users"]
		return len(set.Groups) == 2*each
	})
	if code, text := reader.do("POST", "/v1/readings", sites(0, 2*each)); code != 200 {
		t.Errorf("a node that has yet to read the history answers other nodes' series with %d %s", code, text)
	}
	for _, p := range n.nodes { // One that has yet to read the history would take the new series, and then keep them.
		eventually(t, "a writer knows that the metric is full", func() bool { return p.has("metric_full") })
	}
	for _, p := range n.nodes {
		eventually(t, "new series are refused", func() bool {
			code, text := p.do("POST", "/v1/readings", sites(2*each, 3*each))
			return code == 400 && strings.Contains(text, "--never-fold") && strings.Contains(text, "It takes only those")
		})
		eventually(t, "other nodes' series are taken", func() bool {
			code, _ := p.do("POST", "/v1/readings", sites(0, 2*each))
			return code == 200
		})
		if code, text := p.do("POST", "/v1/readings", sites(0, 2*each+1), api.SkipNewSeriesHeader, "true"); code != 200 || !strings.Contains(text, `s500`) {
			t.Errorf("a write that may skip new series got %d %s", code, text)
		}
	}
	eventually(t, "the problem is shown", func() bool { return reader.has("metric_full") })
}

func TestAFullMetricStaysFullThroughACrashOfTheWholeFleet(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	n, dir := newNetwork(t, 0), t.TempDir()
	command := n.command("--never-fold", "users", "--data-dir", dir)
	p := launch(t, nil, command...).awaitStart()
	isCounted := func(body string) bool {
		_, text := p.do("POST", "/v1/readings", body)
		return strings.Contains(text, `"counted":true`)
	}
	eventually(t, "a write is counted", func() bool { return isCounted(sites(0, 500)) })
	eventually(t, "the metric is full", func() bool { return p.has("metric_full") })
	eventually(t, "that is saved", func() bool {
		info, err := os.Stat(filepath.Join(dir, "never-fold", "state"))
		return err == nil && info.Size() > 8*(266+500) // the samples and the series
	})
	p.Kill()
	p = launch(t, nil, command...).awaitStart()
	eventually(t, "an old series is counted", func() bool { return isCounted(sites(0, 1)) })
	if code, text := p.do("POST", "/v1/readings", sites(500, 501)); code == 200 || !strings.Contains(text, "--never-fold") {
		t.Errorf("a new series got %d %s", code, text)
	}
	if !isCounted(sites(0, 500)) {
		t.Error("the old series are refused")
	}
}
