package endtoend

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

// builds has a function for each program that a test has asked for, which builds it once.
var builds sync.Map

// build compiles a program in testdata. Each is a module of its own, with libraries that Peerstat does not need.
func build(t *testing.T, name string) string {
	path := filepath.Join(filepath.Dir(binary), name)
	once, _ := builds.LoadOrStore(name, sync.OnceValues(exec.Command("go", "build", "-C", filepath.Join("testdata", name), "-o", path).CombinedOutput))
	if out, err := once.(func() ([]byte, error))(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return path
}

// startService starts the instrumented service, and returns its input and its metrics page.
func startService(t *testing.T, program, otlp string, env ...string) (requests io.Writer, page string) {
	cmd := exec.Command(program)
	cmd.Env = append(env, "OTEL_EXPORTER_OTLP_ENDPOINT=http://"+otlp, "OTEL_SERVICE_NAME=cart")
	requests, err := cmd.StdinPipe()
	testtool.Must(t, err)
	return requests, testtool.Start(t, cmd).Await(t, `listening on (\S+)\s`)
}

// tally adds up one metric over answers.
type tally struct {
	all, failed uint64
	// The readings of at most 0.3 are from fastLow to fastHigh.
	fastLow, fastHigh float64
}

// awaitTallies serves 1,000 requests in two rounds, of which the last 40 are the first to fail and the only
// slow ones, and waits until the answers hold them all.
func (a *agent) awaitTallies(t *testing.T, requests io.Writer, counter string, histograms ...string) {
	t.Helper()
	for _, round := range []struct {
		lines string
		want  tally
	}{{"200 0.01 900\n", tally{900, 0, 900, 900}}, {"200 0.1 30\n200 0.2 30\n503 40 40\n", tally{1000, 40, 960, 960}}} {
		_, err := io.WriteString(requests, round.lines)
		testtool.Must(t, err)
		testtool.Eventually(t, func() (bool, string) {
			answers, err := a.client.History(t.Context(), client.Query{By: []string{"status"}, Le: []float64{0.3}})
			unanswered := unansweredEpochs(answers)
			answers = withLate(answers)
			if got := tallyCounter(answers, counter); got.all != round.want.all || got.failed != round.want.failed {
				return false, fmt.Sprintf("%s adds up to %+v, want %+v, and %d epochs have no answer: %v", counter, got, round.want, unanswered, err)
			}
			for _, name := range histograms {
				got := tallyHistogram(answers, name)
				if got.all != round.want.all || got.failed != round.want.failed || got.fastLow < round.want.fastLow-0.01 || got.fastHigh > round.want.fastHigh+0.01 {
					return false, fmt.Sprintf("%s adds up to %+v, want %+v, and %d epochs have no answer", name, got, round.want, unanswered)
				}
			}
			return true, ""
		})
	}
}

// unansweredEpochs counts the gaps in a history. An agent that stalls across a close leaves one, and only windows have that epoch's growth.
func unansweredEpochs(answers []api.Answer) (gaps int64) {
	for i := 1; i < len(answers); i++ {
		gaps += answers[i].Epoch - answers[i-1].Epoch - 1
	}
	return gaps
}

// withLate adds to answers the growth that came after its own epoch.
func withLate(answers []api.Answer) []api.Answer {
	all := slices.Clone(answers)
	for _, a := range answers {
		if a.Late != nil {
			all = append(all, api.Answer{Metrics: *a.Late})
		}
	}
	return all
}

func tallyCounter(answers []api.Answer, name string) (sum tally) {
	for _, answer := range answers {
		for _, group := range answer.Counters[name].Groups {
			if sum.all += group.Sum.Uint64(); group.Labels["status"] == "503" {
				sum.failed += group.Sum.Uint64()
			}
		}
	}
	return sum
}

func tallyHistogram(answers []api.Answer, name string) (sum tally) {
	for _, answer := range answers {
		h := answer.Histograms[name]
		for _, group := range h.Groups {
			if sum.all += group.Count; group.Labels["status"] == "503" {
				sum.failed += group.Count
			}
		}
		if h.Count > 0 {
			sum.fastLow, sum.fastHigh = sum.fastLow+h.Shares[0].Low*float64(h.Count), sum.fastHigh+h.Shares[0].High*float64(h.Count)
		}
	}
	return sum
}

func TestInstrumentedServices(t *testing.T) {
	t.Parallel()
	service := build(t, "service")
	const often = "OTEL_METRIC_EXPORT_INTERVAL=250"
	t.Run("client_golang", func(t *testing.T) {
		t.Parallel()
		// The SDK's points go to an agent of their own.
		requests, page := startService(t, service, startAgent(t, "other", "fra").http)
		a := countedAgent(t, "--scrape", page, "--scrape-gauge", "go_goroutines", "--scrape-counter", "requests_total",
			"--scrape-histogram", "classic_seconds,native_seconds,both_seconds")
		testtool.Eventually(t, func() (bool, string) {
			answer, err := a.client.Answer(t.Context(), client.Query{})
			return answer.Gauges["go_goroutines"].Count > 0, fmt.Sprint("nothing is scraped: ", err)
		})
		a.awaitTallies(t, requests, "requests_total", "classic_seconds", "native_seconds", "both_seconds")
	})
	for name, env := range map[string][]string{
		"cumulative":          {often},
		"delta, zipped":       {often, "OTEL_EXPORTER_OTLP_METRICS_TEMPORALITY_PREFERENCE=delta", "OTEL_EXPORTER_OTLP_COMPRESSION=gzip"},
		"gRPC":                {often, byGRPC},
		"gRPC, delta, zipped": {often, byGRPC, "OTEL_EXPORTER_OTLP_METRICS_TEMPORALITY_PREFERENCE=delta", "OTEL_EXPORTER_OTLP_COMPRESSION=gzip"},
		"slow":                {"OTEL_METRIC_EXPORT_INTERVAL=2500"},
	} {
		t.Run("OpenTelemetry "+name, func(t *testing.T) {
			t.Parallel()
			a := countedAgent(t)
			requests, _ := startService(t, service, a.http, env...)
			a.awaitTallies(t, requests, "otel.requests", "otel.explicit", "otel.exponential")
		})
	}
	t.Run("OpenTelemetry gRPC, TLS, token", func(t *testing.T) {
		t.Parallel()
		a, address, env := secureAgent(t)
		requests, _ := startService(t, service, address, append(env, often, byGRPC)...)
		a.awaitTallies(t, requests, "otel.requests", "otel.explicit", "otel.exponential")
	})
	for _, encoding := range []string{"proto", "json", "gRPC"} {
		t.Run("Collector "+encoding, func(t *testing.T) {
			t.Parallel()
			a := countedAgent(t)
			requests, _ := startService(t, service, startCollector(t, a.http, encoding, "timeout: 600ms, send_batch_size: 5, send_batch_max_size: 5"), often)
			a.awaitTallies(t, requests, "otel.requests", "otel.explicit", "otel.exponential")
		})
	}
}

// startCollector starts an OpenTelemetry Collector that passes OTLP on to an agent, and returns its address.
func startCollector(t *testing.T, agent, encoding, batch string) string {
	// This tests against the real Collector, which once showed 0 of 8,192 points counted. It is off because the build takes three minutes
	// of CPU. Set it after a change to OTLP; .ci/run does on four cores or more. See journal/wrong-figures-checked.md.
	if os.Getenv("PEERSTAT_TEST_COLLECTOR") == "" {
		t.Skip("building the Collector takes minutes; set PEERSTAT_TEST_COLLECTOR=1")
	}
	program, config := build(t, "otelcol"), filepath.Join(t.TempDir(), "config.yaml")
	exporter, settings := "otlp_http", "encoding: "+encoding
	if encoding == "gRPC" {
		exporter, settings = "otlp_grpc", "tls: {insecure: true}"
	}
	testtool.Must(t, os.WriteFile(config, fmt.Appendf(nil, `
receivers: {otlp: {protocols: {http: {endpoint: "127.0.0.1:0"}}}}
processors: {batch: {%s}}
exporters: {%s: {endpoint: "http://%s", %s}}
service:
  telemetry: {metrics: {level: none}}
  pipelines: {metrics: {receivers: [otlp], processors: [batch], exporters: [%[2]s]}}
`, batch, exporter, agent, settings), 0o600))
	return testtool.Start(t, exec.Command(program, "--config", "file:"+config)).Await(t, `(?s)"endpoint": "([^"]+)".*Everything is ready`)
}

// The slow target needs more than the usual time before the close, and the stuck one never replies.
func TestASlowTargetIsScrapedEarlierAndAStuckOneIsFlagged(t *testing.T) {
	t.Parallel()
	target := func(delay time.Duration) string {
		var scrapes atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			select {
			case <-time.After(delay):
				_, _ = fmt.Fprintln(w, "hits", 7*scrapes.Add(1))
			case <-r.Context().Done():
			}
		}))
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	file := filepath.Join(t.TempDir(), "targets.json")
	testtool.Must(t, os.WriteFile(file, fmt.Appendf(nil, `[{"targets": [%q, %q]}]`, target(450*time.Millisecond), target(time.Hour)), 0o600))
	a := startAgent(t, "edge", "fra", "--scrape", "http://"+target(0), "--scrape", "http://"+target(0), "--scrape-file", file, "--scrape-counter", "hits")
	await := func(sum int64, incomplete int) {
		testtool.Eventually(t, func() (bool, string) {
			answer, err := a.client.Answer(t.Context(), client.Query{})
			hits := answer.Counters["hits"]
			return hits.Sum != nil && hits.Sum.Int64() == sum && hits.Incomplete == incomplete, fmt.Sprintf("%+v, %v", hits, err)
		})
	}
	await(21, 1)
	testtool.Must(t, os.WriteFile(file, []byte("[]"), 0o600))
	await(14, 0)
}

// The target's counter is its clock, so that an epoch's true growth is always 1,000.
func TestAPausedAgentShowsNoScrapedFigureThatIsShortOrMisdated(t *testing.T) {
	t.Parallel()
	began := time.Now()
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintln(w, "ms", time.Since(began).Milliseconds())
	}))
	defer target.Close()
	a := startAgent(t, "edge", "fra", "--scrape", target.URL, "--scrape-counter", "ms")
	awaitWhole := func(after int64) (answers []api.Answer) {
		testtool.Eventually(t, func() (bool, string) {
			var err error
			answers, err = a.client.History(t.Context(), client.Query{})
			return slices.ContainsFunc(answers, func(x api.Answer) bool { return x.Epoch > after && x.Counters["ms"].Coverage == 1 }), fmt.Sprint(answers, err)
		})
		return answers
	}
	awaitWhole(0)
	a.Pause(t)
	time.Sleep(2500 * time.Millisecond) // the fault's length
	a.Signal(t, syscall.SIGCONT)
	for _, answer := range awaitWhole(a.openEpoch(t)) {
		// A scrape may be anywhere in the 375 ms that it is given.
		if ms := answer.Counters["ms"]; ms.Sum != nil && (ms.Sum.Int64() > 1400 || ms.Sum.Int64() < 600 && ms.Incomplete == 0) {
			t.Errorf("epoch %d has %+v", answer.Epoch, ms)
		}
	}
}

// The kernel's counters are much older than the exporter, which starts after the agent and then restarts.
func TestNodeExporterGivesOnlyItsGrowth(t *testing.T) {
	t.Parallel()
	kernel := func() (switches, cpuSeconds float64, cores int) {
		fs, err := procfs.NewDefaultFS()
		testtool.Must(t, err)
		stat, err := fs.Stat()
		testtool.Must(t, err)
		return float64(stat.ContextSwitches), stat.CPUTotal.User + stat.CPUTotal.Idle, len(stat.CPU)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testtool.Must(t, err)
	address := listener.Addr().String()
	switchesBefore, cpuBefore, cores := kernel()
	a := countedAgent(t, "--scrape", "http://"+address+"/metrics", "--scrape-counter", `switches=node_context_switches_total,cpu=node_cpu_seconds_total{mode=~"user|idle"}`)
	testtool.Must(t, listener.Close())
	var answers []api.Answer
	for range 2 {
		after := a.openEpoch(t)
		exporter := startNodeExporter(t, address)
		testtool.Eventually(t, func() (bool, string) {
			answers, err = a.client.History(t.Context(), client.Query{})
			whole := slices.DeleteFunc(slices.Clone(answers), func(x api.Answer) bool { return x.Epoch <= after || x.Counters["switches"].Coverage < 1 })
			return len(whole) >= 3, fmt.Sprint(answers, err)
		})
		exporter.Kill()
	}
	switches, cpu, _ := kernel()
	if got := float64(counterTotal(answers, "switches")); got == 0 || got > switches-switchesBefore {
		t.Errorf("counted %v context switches of %v", got, switches-switchesBefore)
	}
	// The kernel's sum over cores is rounded apart from each core's.
	if got := float64(counterTotal(answers, "cpu")); got == 0 || got > cpu-cpuBefore+float64(cores)/50 {
		t.Errorf("counted %v seconds of %v", got, cpu-cpuBefore)
	}
}
