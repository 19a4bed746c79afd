package prom_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
	"peerstat/lab/fleet"
	"peerstat/lab/fleet/fleettest"
	"peerstat/lab/scenario"
)

// dashboardQueries returns the query of every panel and variable of the shipped dashboard.
func dashboardQueries(t *testing.T) (queries []string) {
	t.Helper()
	text, err := os.ReadFile("../../../deploy/grafana/scraped.json")
	testtool.Must(t, err)
	var dashboard struct {
		Panels     []struct{ Targets []struct{ Expr string } }
		Templating struct {
			List []struct{ Type, Query string }
		}
	}
	testtool.Must(t, json.Unmarshal([]byte(strings.NewReplacer(
		"$job", "peerstat-fleet", "$slo_job", "peerstat-slo", "$agent_job", "peerstat-agent",
		"$metric", "request_ms", "$counter", ".*", "$__rate_interval", "10s",
	).Replace(string(text))), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, target.Expr)
		}
	}
	labelValues := regexp.MustCompile(`^label_values\((.*), (\w+)\)$`)
	for _, variable := range dashboard.Templating.List {
		if variable.Type == "query" {
			queries = append(queries, labelValues.ReplaceAllString(variable.Query, `count by ($2) ($1)`))
		}
	}
	if len(queries) < 20 {
		t.Fatalf("only %d queries were found", len(queries))
	}
	return queries
}

func post(url, body string) {
	if reply, err := http.Post(url, "application/json", strings.NewReader(body)); err == nil { // a failure shows in the figures
		reply.Body.Close()
	}
}

// serveRequests has an agent record requests until the test ends. They fail, slowly, while failing is set.
func serveRequests(t *testing.T, url string, failing *atomic.Bool) {
	t.Helper()
	agent, err := client.New(client.Config{Address: url})
	testtool.Must(t, err)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(200 * time.Millisecond) {
			status, ms := "200", 40.0
			if failing.Load() {
				status, ms = "500", 900
			}
			_, _ = agent.Record(t.Context(), api.Readings{ // a failure shows in the figures
				Labels:        map[string]string{"status": status},
				Counters:      map[string]uint64{"requests": 1000},
				Distributions: map[string][]float64{"request_ms": {ms}},
			})
			post(url+"/v1/metrics", `{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "db_seconds", "histogram": {
				"aggregationTemporality": 1, "dataPoints": [{"timeUnixNano": "`+strconv.FormatInt(time.Now().UnixNano(), 10)+`",
				"count": "3", "explicitBounds": [0.1, 1], "bucketCounts": ["1", "2", "0"]}]}}]}]}]}`)
		}
	}()
}

// refusedLateWrites returns the instances that were held up across a close, and so dropped one of the scenario's writes.
func refusedLateWrites(f *fleet.Fleet) (instances []string) {
	for _, p := range f.Record().Processes {
		if n := len(p.Writes); n == 0 || p.Writes[n-1].For >= int64(n) {
			instances = append(instances, strings.TrimPrefix(f.URL(p.Node), "http://"))
		}
	}
	return instances
}

// countedBurst writes 5,000 requests of a new status, and returns that once the readers' final answers have them.
// An agent that is held up may miss its epoch, and the burst is then made again under another status.
func countedBurst(t *testing.T, writer string, readers ...string) (status string) {
	t.Helper()
	connect := func(url string) *client.Client {
		agent, err := client.New(client.Config{Address: url})
		testtool.Must(t, err)
		t.Cleanup(agent.Close)
		return agent
	}
	next := 429
	testtool.Within(t, patience, func() (bool, string) {
		status, next = strconv.Itoa(next), next+1
		receipt, err := connect(writer).Record(t.Context(), api.Readings{Labels: map[string]string{"status": status}, Counters: map[string]uint64{"requests": 5000}})
		testtool.Must(t, err)
		for _, reader := range readers {
			var a api.Answer
			agent := connect(reader)
			testtool.Eventually(t, func() (bool, string) {
				a, err = agent.Answer(t.Context(), client.Query{Epoch: &receipt.Epoch, Metrics: []string{"requests"}})
				return a.Final || a.AgeSeconds > 2*a.EpochSeconds && err == nil, fmt.Sprint("the answer is not final: ", err)
			})
			if requests := a.Counters["requests"]; !a.Final || a.Covered() < a.Expected || requests.Sum == nil {
				return false, fmt.Sprintf("no burst's epoch has counted every node: %+v", a)
			}
		}
		return true, ""
	})
	return status
}

func TestObjectivesAndDashboardThroughAPartition(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	program := testtool.Need(t, "prometheus")
	f := fleettest.Start(t, fleettest.Scenario(t, scenario.Options{Seed: 2, Nodes: 6, Epochs: 200, Loss: new(0.0)}))
	const near, far = 0, 5
	instance := func(node int) string { return strings.TrimPrefix(f.URL(node), "http://") }
	// Scrapes are further apart than epochs, as they are by default.
	server := startPrometheus(t, program, "3s", instance(near), instance(far))
	var failing [6]atomic.Bool
	for node := range failing {
		serveRequests(t, f.URL(node), &failing[node])
	}
	everyPanelShows := func() {
		t.Helper()
		for _, query := range dashboardQueries(t) {
			server.await(t, "%s", query)
		}
	}

	// A healthy fleet has a burn rate, of 0, although no error has ever made a series.
	server.await(t, `count(instance_slo:burn_rate:3d == 0) == 4`)
	server.await(t, `absent(ALERTS{alertname=~"PeerstatSLO.*|PeerstatInputDropped"} unless ALERTS{reason="http_wrong_epoch", instance=~%q})`,
		strings.Join(refusedLateWrites(f), "|"))

	// One first burst, in one epoch, is whole in what Prometheus stores.
	burst := fmt.Sprintf(`peerstat_fleet_total{metric="requests", status="%s"}`, countedBurst(t, f.URL(2), f.URL(near), f.URL(far)))
	post(f.URL(near)+"/v1/readings", `not JSON`)
	server.await(t, `count(%s - min_over_time(%[1]s[5m]) == 5000) == 2`, burst)
	server.await(t, `ALERTS{alertname="PeerstatInputDropped", alertstate="firing", reason="http_bad_readings"}`)
	everyPanelShows()

	// The small side fails, and its objectives burn while the large side's do not.
	f.Cut(scenario.Nodes(4, far))
	server.await(t, `count(peerstat_answer_status{status="partial"} == 1) == 2`)
	failing[4].Store(true)
	failing[far].Store(true)
	server.await(t, `count(ALERTS{alertname="PeerstatSLOFastBurn"}) == 2 and on () count(instance_slo:burn_rate:5m{instance=%q} == 0) == 2`, instance(near))
	everyPanelShows()
}
