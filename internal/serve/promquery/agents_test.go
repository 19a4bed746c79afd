package promquery_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	promclient "github.com/prometheus/client_golang/api"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/host/seal"
	"peerstat/internal/testtool"
	"peerstat/lab/fleet"
	"peerstat/lab/fleet/fleettest"
	"peerstat/lab/launch"
	"peerstat/lab/scenario"
)

func TestMain(m *testing.M) { fleettest.Main(m) }

const (
	// patience bounds every wait. It is no measure of speed.
	patience = 5 * time.Minute
	epoch    = 2 * time.Second
	nodes    = 6
)

func connect(t testing.TB, url string) v1.API {
	t.Helper()
	c, err := promclient.NewClient(promclient.Config{Address: url})
	testtool.Must(t, err)
	return v1.NewAPI(c)
}

// A ledger has the requests that agents have confirmed, by epoch.
type ledger struct {
	mu       sync.Mutex
	requests map[int64]uint64
}

func newLedger() *ledger { return &ledger{requests: map[int64]uint64{}} }

func (l *ledger) add(epoch int64, n uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.requests[epoch] += n
}

func (l *ledger) between(start, end time.Time) (sum float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for e := start.UnixNano() / int64(epoch); e < end.UnixNano()/int64(epoch); e++ {
		sum += float64(l.requests[e])
	}
	return sum
}

// startFed starts a fleet in which each node writes traffic of its own size in every epoch. It is scale times that.
func startFed(t *testing.T, scale func(write uint64) uint64) (*fleet.Fleet, *ledger) {
	t.Helper()
	f := fleettest.Start(t, fleettest.Scenario(t, scenario.Options{Seed: 2, Nodes: nodes, Epochs: 500, Loss: new(0.0)}))
	l := newLedger()
	for node := range nodes {
		agent, err := client.New(client.Config{Address: f.URL(node)})
		testtool.Must(t, err)
		go func() {
			joined := false
			for write := uint64(1); t.Context().Err() == nil; write++ {
				time.Sleep(time.Until(time.Now().Truncate(epoch).Add(epoch + epoch/4)))
				n, ms := scale(write)*uint64(node+1), float64(node+1)
				traffic := func(route, status string, n uint64, ms ...float64) api.Readings {
					return api.Readings{
						Labels:   map[string]string{"http.route": route, "status": status},
						Counters: map[string]uint64{"hits": n}, Distributions: map[string][]float64{"ms": ms},
						Gauges: map[string]float64{"queue": float64(n)}, Sets: map[string][]string{"users": {route, fmt.Sprint(node)}},
					}
				}
				receipt, err := agent.RecordAll(t.Context(), []api.Readings{
					traffic("/", "200", 7*n, ms, 2*ms, 3*ms), traffic("/cart", "200", 2*n, 40*ms), traffic("/cart", "503", n, 150*ms),
				})
				// A node may refuse writes until it has joined. Any later refusal or failure shows in the figures.
				if joined = joined || receipt.Counted; err == nil && joined {
					l.add(receipt.Epoch, 10*n)
				}
			}
		}()
	}
	return f, l
}

func TestPrometheussClientsReadWithTheReadToken(t *testing.T) {
	t.Parallel()
	promtool := testtool.Need(t, "promtool")
	const reader, writer = "a-token-that-only-reads", "a-token-that-only-writes"
	flags := launch.Agent{Name: "a", Region: "fra", KeyFile: testtool.File(t, seal.NewKey()), DataDir: t.TempDir(), Epoch: time.Second}.Flags()
	flags = append(flags, "--read-token-file", testtool.File(t, reader), "--write-token-file", testtool.File(t, writer))
	address := testtool.Start(t, launch.Command(0, append(fleettest.Command(t, "agent"), flags...)...)).Listening(t).HTTP
	with := func(token string) string { return "http://grafana:" + token + "@" + address }

	const query = "max_over_time(peerstat_answer_region_counted_nodes[10m])"
	agent, ctx := connect(t, with(reader)), t.Context()
	testtool.Within(t, patience, func() (bool, string) {
		v, _, err := agent.Query(ctx, query, time.Time{})
		return err == nil && strings.HasPrefix(v.String(), `{region="fra"} => 1 @`), fmt.Sprint(v, err)
	})
	for token, want := range map[string]string{writer: "403", "none": "401"} {
		if _, _, err := connect(t, with(token)).Query(ctx, query, time.Time{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with %s the error is %v, want %s", token, err, want)
		}
	}
	if build, err := agent.Buildinfo(ctx); err != nil || !strings.HasPrefix(build.Version, "3.") {
		t.Errorf("the build is %+v: %v", build, err)
	}
	if all, err := agent.Metadata(ctx, "", ""); err != nil || all["peerstat_fleet_total"][0].Type != v1.MetricTypeCounter {
		t.Errorf("the metadata is %+v: %v", all, err)
	}
	for want, args := range map[string][]string{
		`{region="fra"} => 1 @`:     {"instant", with(reader), query},
		"scalar: 2 @":               {"instant", with(reader), "1 + 1"},
		"{} =>\n7 @[60]\n7 @[90.5]": {"range", "--start=60", "--end=100", "--step=30500ms", with(reader), "vector(7)"},
		"fra":                       {"labels", with(reader), "region"},
		`{__name__="peerstat_answer_counted_nodes"}`: {"series", "--match=peerstat_answer_counted_nodes", with(reader)},
	} {
		if out, err := exec.Command(promtool, append([]string{"query"}, args...)...).Output(); err != nil || !strings.HasPrefix(string(out), want) {
			t.Errorf("promtool query %q prints %s, want %s: %v", args, out, want, err)
		}
	}
}

// comparisons are asked of an agent, and of a Prometheus that scrapes it. For that one, each $JOB is a matcher for the job that has the right breakdown.
const comparisons = `
rate(peerstat_fleet_total{$labels metric="hits"}[70s])
increase(peerstat_fleet_total{$labels metric="hits", status!="200"}[70s])
rate(peerstat_fleet_total{$all metric="hits", region=~".+"}[70s])
sum(rate(peerstat_fleet_total{$plain metric="hits"}[70s]))
sum(increase(peerstat_fleet_total{$all metric="hits"}[40s] offset 30s))
sum by (region) (rate(peerstat_fleet_total{$all metric="hits"}[70s]))
sum by (http_route, region) (rate(peerstat_fleet_total{$all metric="hits", status=~"2.."}[70s]))
sum without (status) (rate(peerstat_fleet_total{$labels metric=~"hi.*"}[70s]))
sum(rate(peerstat_fleet_total{$all metric="hits", status=~"5.."}[70s])) / sum(rate(peerstat_fleet_total{$all metric="hits"}[70s]))
rate(peerstat_fleet_total{$labels metric="hits"}[70s]) / on (http_route) group_left sum by (http_route) (rate(peerstat_fleet_total{$labels metric="hits"}[70s]))
topk(1, rate(peerstat_fleet_total{$labels metric="hits"}[70s]))
avg by (status) (rate(peerstat_fleet_total{$labels metric="hits"}[70s]))
deriv(peerstat_fleet_total{$labels metric="hits"}[70s])
resets(peerstat_fleet_total{$labels metric="hits"}[70s])
peerstat_fleet_total{$labels metric="hits"} - peerstat_fleet_total{$labels metric="hits"} offset 1m
count by (http_route) (peerstat_fleet_total{$labels metric="hits"})
absent(peerstat_fleet_total{$labels metric="hits", status="404"})
avg_over_time(sum(rate(peerstat_fleet_total{$plain metric="hits"}[50s]))[20s:5s])
rate(peerstat_observations_total{$labels metric="ms"}[70s])
sum(rate(peerstat_observations_above_total{$plain metric="ms", le="100"}[70s])) / sum(rate(peerstat_observations_total{$plain metric="ms"}[70s]))
rate(peerstat_observations_maybe_above_total{$labels metric="ms", le="100"}[70s])
rate(peerstat_answer_coverage_total{$plain}[70s]) / rate(peerstat_answer_epochs_total{$plain}[70s])
peerstat_fleet_quantile{$plain metric=~"ms|queue"}
max(peerstat_fleet_quantile{$plain metric="ms", q="0.5"} or peerstat_partial_quantile{$plain metric="ms", q="0.5"})
max by (region, q) (peerstat_fleet_quantile{$regions metric="ms"})
peerstat_fleet_quantile{$labels metric="ms", http_route="/cart", status!=""}
peerstat_fleet_rank_error_ratio{$plain metric="ms"}
peerstat_fleet_share_ratio{$plain metric="ms", le="100"}
{$plain __name__=~"peerstat_fleet_(min|mean|max)", metric=~"ms|queue"}
max_over_time(peerstat_fleet_max{$plain metric="ms"}[70s])
quantile_over_time(0.5, peerstat_fleet_mean{$plain metric="queue"}[70s])
peerstat_fleet_sum_in_epoch{$labels metric=~"hits|ms|queue"}
peerstat_fleet_per_second{$labels metric=~"hits|ms"}
peerstat_fleet_distinct{$plain metric="users"}
peerstat_fleet_coverage_ratio{$plain metric=~"hits|ms|queue|users"}
peerstat_fleet_worst_p99{$plain metric="ms"}
peerstat_fleet_minute_coverage_ratio{$plain metric="ms"}
peerstat_recent_p99{$plain metric="ms"}
peerstat_fleet_quantile{$window metric="ms"}
sum(peerstat_fleet_sum_in_window{$window metric="hits"})
peerstat_answer_status{$plain}
{$plain __name__=~"peerstat_answer_.*_nodes"}`

func TestAnAgentAgreesWithAPrometheusThatScrapesIt(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	program := testtool.Need(t, "prometheus")
	f, _ := startFed(t, func(uint64) uint64 { return 1 })
	config, scraped, direct := "global: {scrape_interval: 500ms}\nscrape_configs:\n", []string{}, []string{"$window", `__window__="20s",`}
	for job, params := range map[string]string{
		"plain": "", "labels": "by: ['http.route,status']", "regions": "by: [region]", "all": "by: ['http.route,status,region']", "window": "window: [20s]",
	} {
		config += fmt.Sprintf("- {job_name: %s, metrics_path: /metrics/fleet, params: {le: ['100'], %s}, static_configs: [{targets: [%q]}]}\n",
			job, params, strings.TrimPrefix(f.URL(0), "http://"))
		scraped, direct = append(scraped, "$"+job, fmt.Sprintf("job=%q,", job)), append(direct, "$"+job, "")
	}
	cmd := exec.Command(program, "--config.file="+testtool.File(t, config), "--storage.tsdb.path="+t.TempDir(), "--web.listen-address=127.0.0.1:0")
	prometheus, agent := connect(t, "http://"+testtool.Start(t, cmd).Await(t, `Listening on".* address=(\S+)\s`)), connect(t, f.URL(nodes-1))

	ask := func(server v1.API, query string, jobs []string) map[string]float64 {
		v, _, err := server.Query(t.Context(), strings.NewReplacer(jobs...).Replace(query), time.Now())
		vector, _ := v.(model.Vector)
		if err != nil {
			return map[string]float64{err.Error(): math.NaN()}
		}
		values := map[string]float64{}
		for _, sample := range vector {
			delete(sample.Metric, "job")
			delete(sample.Metric, "instance")
			values[sample.Metric.String()] = float64(sample.Value)
		}
		return values
	}
	// The page's totals are two epochs behind, so the two agree once a range has only steady traffic. Prometheus extrapolates over a scrape's interval.
	time.Sleep(80 * time.Second)
	for query := range strings.Lines(strings.TrimSpace(comparisons)) {
		testtool.Within(t, patience, func() (bool, string) {
			want, got, tolerance := ask(prometheus, query, scraped), ask(agent, query, direct), 1e-9
			if strings.Contains(query, "_total") {
				tolerance = 0.02
			}
			near := func(a, b float64) bool { return math.Abs(a-b) <= tolerance*b }
			return len(want) > 0 && maps.EqualFunc(got, want, near), fmt.Sprintf("%s\n got %v\nwant %v", query, got, want)
		})
	}
}

// postHistograms gives some agents quantiles that have only brackets, until the test ends.
func postHistograms(t *testing.T, urls ...string) {
	t.Helper()
	for ; t.Context().Err() == nil; time.Sleep(epoch / 2) {
		for _, url := range urls {
			reply, err := http.Post(url+"/v1/metrics", "application/json", strings.NewReader(fmt.Sprintf(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [
				{"name": "ms", "histogram": {"aggregationTemporality": 1, "dataPoints": [
					{"timeUnixNano": "%d", "count": "3", "explicitBounds": [10, 100], "bucketCounts": ["1", "2", "0"]}]}}]}]}]}`, time.Now().UnixNano())))
			if err == nil { // A failure shows in the figures.
				reply.Body.Close()
			}
		}
	}
}

// awaitDashboard waits until every panel and variable of the shipped dashboard shows something.
func awaitDashboard(t *testing.T, agent v1.API) {
	t.Helper()
	text, err := os.ReadFile("../../../deploy/grafana/peerstat.json")
	testtool.Must(t, err)
	var dashboard struct {
		Panels     []struct{ Targets []struct{ Expr string } }
		Templating struct{ List []struct{ Query string } }
	}
	variables := strings.NewReplacer("$metric", "ms", "$counter", "hits", "$error_label", "status", "$error_values", "5..", "$__rate_interval", "8s")
	testtool.Must(t, json.Unmarshal([]byte(variables.Replace(string(text))), &dashboard))
	asked := 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			asked++
			testtool.Within(t, patience, func() (bool, string) {
				v, _, err := agent.QueryRange(t.Context(), target.Expr, v1.Range{Start: time.Now().Add(-2 * epoch), End: time.Now(), Step: epoch})
				shows := err == nil && v.String() != "" && strings.Contains(v.String(), "region=") == strings.Contains(target.Expr, "region")
				return shows, fmt.Sprint(target.Expr, " gives ", v, err)
			})
		}
	}
	for _, variable := range dashboard.Templating.List {
		if parts := regexp.MustCompile(`^label_values\((.*), (\w+)\)$`).FindStringSubmatch(variable.Query); parts != nil {
			asked++
			testtool.Within(t, patience, func() (bool, string) {
				values, _, err := agent.LabelValues(t.Context(), parts[2], parts[1:2], time.Now().Add(-time.Hour), time.Now())
				return slices.Contains(values, "ms") != slices.Contains(values, "hits"), fmt.Sprint(variable.Query, " gives ", values, err)
			})
		}
	}
	if asked < 15 {
		t.Errorf("only %d queries were found", asked)
	}
}

func TestAGraphWarnsInsideACutAndIsExactOnceThatHasHealed(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f, written := startFed(t, func(write uint64) uint64 { return 1 + write*write%17 })
	began := time.Now().Truncate(time.Minute)
	sides := []v1.API{connect(t, f.URL(0)), connect(t, f.URL(nodes-1))}
	go postHistograms(t, f.URL(0), f.URL(nodes-1))
	awaitDashboard(t, sides[0])
	testtool.Within(t, patience, func() (bool, string) {
		v, _, err := sides[1].Query(t.Context(), fmt.Sprint("min_over_time(peerstat_answer_counted_nodes[10s]) == ", nodes), time.Time{})
		return err == nil && v.String() != "", fmt.Sprint(v, err)
	})

	f.Cut(scenario.Nodes(nodes-2, nodes-1))
	time.Sleep(30 * time.Second)
	const query = `sum(increase(peerstat_fleet_total{metric="hits"%s}[%s]))`
	for _, side := range sides {
		awaitDashboard(t, side)
		at := time.Now().Add(-3 * epoch)
		v, warnings, err := side.Query(t.Context(), fmt.Sprintf(query, "", "20s"), at)
		testtool.Must(t, err)
		got, all := float64(v.(model.Vector)[0].Value), written.between(at.Add(-20*time.Second), at)
		if got <= 0 || got >= all || !strings.Contains(fmt.Sprint(warnings), "partial") {
			t.Errorf("one side has %v of %v requests, and warns %q", got, all, warnings)
		}
	}

	f.Heal()
	minutes := v1.Range{Start: began.Add(time.Minute), End: time.Now().Truncate(time.Minute).Add(time.Minute), Step: time.Minute}
	time.Sleep(time.Until(minutes.End))
	for _, side := range sides {
		for _, matcher := range []string{"", `, region=~".+"`} {
			testtool.Within(t, patience, func() (bool, string) {
				v, warnings, err := side.QueryRange(t.Context(), fmt.Sprintf(query, matcher, "1m")+" or vector(0)", minutes)
				if err != nil || len(v.(model.Matrix)) == 0 {
					return false, fmt.Sprintf("no series: %v, %q", err, warnings)
				}
				for _, p := range v.(model.Matrix)[0].Values {
					end := p.Timestamp.Time()
					if want := written.between(end.Add(-time.Minute), end); math.Abs(float64(p.Value)-want) > want/50_000 {
						return false, fmt.Sprintf("the minute up to %v has %v requests, want %v: %q", end, p.Value, want, warnings)
					}
				}
				return !strings.Contains(fmt.Sprint(warnings), "owe"), fmt.Sprint(warnings)
			})
		}
	}
}
