package prom_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/fleet"
	"peerstat/lab/fleet/fleettest"
	"peerstat/lab/scenario"
)

// watchQuickly has Prometheus scrape a fleet's first node. Alerts wait seconds in place of minutes, and p99 is that of page_ms.
func watchQuickly(t *testing.T, f *fleet.Fleet) prometheus {
	t.Helper()
	rules, quicker := t.TempDir(), strings.NewReplacer(" for: 2m", " for: 2s", " for: 5m", " for: 2s", `metric="latency_ms"`, `metric="page_ms"`)
	for _, name := range []string{"alerts.yml", "slo.yml"} {
		text, err := os.ReadFile(filepath.Join(shipped, name))
		testtool.Must(t, err)
		testtool.Must(t, os.WriteFile(filepath.Join(rules, name), []byte(quicker.Replace(string(text))), 0o600))
	}
	return startWithRules(t, testtool.Need(t, "prometheus"), rules, "500ms", strings.TrimPrefix(f.URL(0), "http://"))
}

// keepPosting sends a body several times an epoch until the test ends.
func keepPosting(t *testing.T, url string, body func() string) {
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(200 * time.Millisecond) {
			post(url, body())
		}
	}()
}

func quietFleet(t *testing.T, nodes int) *fleet.Fleet {
	t.Helper()
	testtool.Need(t, "prometheus")
	return fleettest.Start(t, fleettest.Scenario(t, scenario.Options{Seed: 3, Nodes: nodes, Epochs: 200, Loss: new(0.0)}))
}

func TestAFailedRolloutFiresAndHoldsALivePage(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const nodes, left = 9, 3
	f := quietFleet(t, nodes)
	server := watchQuickly(t, f)
	for node := range nodes {
		ms := 900
		if node < left {
			ms = 40
		}
		keepPosting(t, f.URL(node)+"/v1/readings", func() string { return fmt.Sprintf(`{"gauges": {"page_ms": %d}}`, ms) })
	}
	const paging = `ALERTS{alertname="PeerstatP99High", alertstate="firing"}`
	server.await(t, `%s and on () job:peerstat_expected_nodes:max == %d`, paging, nodes)

	for node := left; node < nodes; node++ {
		f.Stop(node)
	}
	server.await(t, `ALERTS{alertname="PeerstatFleetShrank", alertstate="firing", region=""} and on () peerstat_answer_departed_nodes == %d`, nodes-left)
	// The answer is converged and its p99 is low, as it would be after a recovery.
	server.await(t, `%s and on () max_over_time(metric_kind:peerstat_lasting_p99:max{metric="page_ms"}[3s]) == 40`, paging)
}

func TestAnObjectiveThatCannotBeJudgedFires(t *testing.T) {
	t.Parallel()
	f := quietFleet(t, 2)
	server := watchQuickly(t, f)
	// The fleet's requests have no status. Half take 400 ms, in the default buckets of Prometheus's clients.
	keepPosting(t, f.URL(1)+"/v1/metrics", func() string {
		return fmt.Sprintf(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "request_ms", "histogram": {
			"aggregationTemporality": 1, "dataPoints": [{"timeUnixNano": "%d", "count": "100",
			"explicitBounds": [5, 10, 25, 50, 100, 250, 500, 1000, 2500, 5000, 10000], "bucketCounts": [0, 0, 0, 50, 0, 0, 50, 0, 0, 0, 0, 0]}]}}]}]}]}`,
			time.Now().UnixNano())
	})
	server.await(t, `ALERTS{alertname="PeerstatSLOUndecided", alertstate="firing", slo="latency", le="300", bucket_low="250", bucket_high="500"}`)
	server.await(t, `ALERTS{alertname="PeerstatSLONoData", alertstate="firing", slo="availability", job="peerstat-slo"}`)
	server.await(t, `absent(ALERTS{alertname="PeerstatSLONoData", slo="latency"})`)
}

func TestAGaugeThatLacksASeriesShowsItsCoverage(t *testing.T) {
	t.Parallel()
	f := quietFleet(t, 2)
	server := watchQuickly(t, f)
	var down atomic.Bool
	for node := range 2 {
		keepPosting(t, f.URL(node)+"/v1/readings", func() string {
			second := `"gauges": {"queue": 9000}`
			if node == 1 && down.Load() {
				second = `"incomplete": {"gauges": ["queue"]}`
			}
			return `[{"labels": {"target": "a"}, "gauges": {"queue": 5}}, {"labels": {"target": "b"}, ` + second + `}]`
		})
	}
	server.await(t, `peerstat_fleet_coverage_ratio{metric="queue"} == 1`)
	down.Store(true)
	server.await(t, `peerstat_fleet_coverage_ratio{metric="queue"} == 0.5 and peerstat_fleet_incomplete_nodes == 1`)
	server.await(t, `ALERTS{alertname="PeerstatIncomplete", metric="queue"} and on () increase(peerstat_incomplete_total{metric="queue"}[10s]) > 0`)
}
