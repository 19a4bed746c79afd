package endtoend

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

// steadyService is the instrumented service, serving 150 requests a second by itself.
type steadyService struct {
	*testtool.Process
	input io.Closer
}

func startSteadyService(t *testing.T, program, otlp string, gauge int, env ...string) steadyService {
	cmd := exec.Command(program, "-rate", "150", "-gauge", strconv.Itoa(gauge))
	cmd.Env = append(env, "OTEL_EXPORTER_OTLP_ENDPOINT=http://"+otlp, "OTEL_SERVICE_NAME=cart")
	input, err := cmd.StdinPipe()
	testtool.Must(t, err)
	s := steadyService{testtool.Start(t, cmd), input}
	s.Await(t, `listening on (\S+)\s`)
	return s
}

// stop ends the service, and returns how many requests it has served.
func (s steadyService) stop(t *testing.T) int64 {
	testtool.Must(t, s.input.Close())
	served, err := strconv.ParseInt(s.Await(t, `served (\d+)\s`), 10, 64)
	testtool.Must(t, err)
	return served
}

// Neither the agent's epoch nor any setting of the SDK is changed, so this takes three minutes, nearly all of it waiting.
func TestTheSDKsDefaultIntervalGivesRightRatesGaugesAndWindows(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	a, service := startAgent(t, "edge", "fra", "--epoch", "10s"), build(t, "service")
	a.awaitCount(t, 1, 1)
	// The two report in different epochs, and well inside them.
	for _, gauge := range []int{80, 70} {
		time.Sleep(time.Until(time.Now().Truncate(10 * time.Second).Add(13 * time.Second)))
		startSteadyService(t, service, a.http, gauge)
	}
	second := a.openEpoch(t) + 12 // in which both have reported twice
	var answers []api.Answer
	testtool.Within(t, 4*time.Minute, func() (bool, string) {
		time.Sleep(time.Second)
		var err error
		answers, err = a.client.History(t.Context(), client.Query{After: new(second - 7)})
		return len(answers) >= 8, fmt.Sprint(answers, err)
	})
	near := func(got, want float64) bool { return math.Abs(got-want) <= want/50 }
	for _, answer := range answers {
		requests, latency := answer.Counters["otel.requests"], answer.Histograms["otel.explicit"]
		if requests.Coverage != 1 || !near(float64(requests.Sum.Int64()), 3000) || latency.Coverage != 1 || !near(float64(latency.Count), 3000) {
			t.Errorf("epoch %d has %+v and %+v", answer.Epoch, requests, latency)
		}
		// Until their second reports, two processes with one resource may be one whose start time moves.
		for name, want := range map[string]float64{"otel.gauge": 150, "otel.workers": 8} {
			gauge := answer.Gauges[name]
			if (answer.Epoch >= second || gauge.Incomplete == 0) && (gauge.Coverage != 1 || *gauge.Sum != want) {
				t.Errorf("epoch %d has the %s %+v", answer.Epoch, name, gauge)
			}
		}
		if observed := answer.Counters["otel.observed"]; observed.Sum == nil || observed.Sum.Int64() > 3060 {
			t.Errorf("epoch %d has %+v of a total that began at 5e9", answer.Epoch, observed)
		}
	}
	window, err := a.client.Answer(t.Context(), client.Query{Window: time.Minute})
	if requests := window.Counters["otel.requests"]; err != nil || requests.Coverage != 1 || !near(float64(requests.Sum.Int64()), 18000) {
		t.Errorf("the last minute has %+v, %v", requests, err)
	}
}

// postOTLP sends the fields of one metric, and returns the reply's status, or 0.
func postOTLP(address, metric string) int {
	reply, err := http.Post("http://"+address+"/v1/metrics", "application/json", strings.NewReader(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{`+metric+`}]}]}]}`))
	if err != nil {
		return 0
	}
	defer reply.Body.Close()
	return reply.StatusCode
}

// postSum sends a point of the counter n.
func postSum(address string, temporality int, from, to time.Time, value int) int {
	return postOTLP(address, fmt.Sprintf(`"name": "n", "sum": {"aggregationTemporality": %d, "isMonotonic": true, "dataPoints": [
		{"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": %d}]}`, temporality, from.UnixNano(), to.UnixNano(), value))
}

const delta, cumulative = 1, 2

// restartable is an agent that comes back on its HTTP port, with its folder.
type restartable struct {
	*agent
	name, dir, seed string
}

func startRestartable(t *testing.T, name, seed string) *restartable {
	r := &restartable{name: name, dir: filepath.Join(t.TempDir(), "data"), seed: seed}
	r.start(t, testtool.LastingAddress(t))
	return r
}

func (r *restartable) start(t *testing.T, http string) {
	r.agent = startAgent(t, r.name, "fra", "--epoch", "2s", "--join", r.seed, "--data-dir", r.dir, "--http", http)
}

// restart stops the agent cleanly, calls between, and returns once the next process takes readings.
func (r *restartable) restart(t *testing.T, between func()) {
	r.Signal(t, syscall.SIGTERM)
	r.ExitCode(t)
	between()
	r.start(t, r.http)
	r.awaitOpen(t)
}

func (r *restartable) awaitOpen(t *testing.T) {
	testtool.Eventually(t, func() (bool, string) {
		status, err := r.client.Status(t.Context())
		return status.Counted, fmt.Sprint(status, err)
	})
}

// awaitTotal returns once a counter's final answers add up to want, and fails if they ever pass it.
func (a *agent) awaitTotal(t *testing.T, name string, want int64) {
	t.Helper()
	testtool.Eventually(t, func() (bool, string) {
		answers, err := a.client.History(t.Context(), client.Query{})
		got := counterTotal(answers, name)
		if got > want {
			t.Fatalf("%s adds up to %d of %d", name, got, want)
		}
		return got == want, fmt.Sprintf("%s adds up to %d of %d: %v", name, got, want, err)
	})
}

// Each agent has a real SDK, which sends running totals, and a sender of deltas that tries each until it is taken.
func TestARollingRestartUnderOTLPTrafficLosesNothing(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	service, witness := build(t, "service"), startAgent(t, "witness", "fra", "--epoch", "2s")
	agents := []*restartable{startRestartable(t, "a", witness.bind), startRestartable(t, "b", witness.bind)}
	witness.awaitCount(t, 3, 3)
	var services []steadyService
	stop, sent := make(chan struct{}), make(chan int64, len(agents))
	for i, a := range agents {
		services = append(services, startSteadyService(t, service, a.http, 1, "OTEL_METRIC_EXPORT_INTERVAL="+[]string{"500", "5000"}[i]))
		go func(address string) {
			var total int64
			defer func() { sent <- total }()
			for from, to := time.Now(), time.Now(); t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				if postSum(address, delta, from, to, 7) != http.StatusOK {
					continue
				}
				total, from, to = total+7, to, time.Now()
				select {
				case <-stop:
					return
				default:
				}
			}
		}(a.http)
	}
	testtool.Eventually(t, func() (bool, string) {
		answer, err := witness.client.Answer(t.Context(), client.Query{})
		return answer.Counters["otel.requests"].Count == 2, fmt.Sprint(answer, err)
	})
	for _, a := range agents {
		a.restart(t, func() {})
		witness.awaitCount(t, 3, 3)
	}
	close(stop)
	served := services[0].stop(t) + services[1].stop(t)
	witness.awaitTotal(t, "n", <-sent+<-sent)
	witness.awaitTotal(t, "otel.requests", served)
}

func TestADeltaThatIsRepeatedAfterAStopCountsOnceOnAnEmptyDisk(t *testing.T) {
	t.Parallel()
	witness := startAgent(t, "witness", "fra", "--epoch", "2s")
	a := startRestartable(t, "a", witness.bind)
	witness.awaitCount(t, 2, 2)
	report := func(at time.Time, value int) {
		testtool.Eventually(t, func() (bool, string) {
			return postSum(a.http, delta, at.Add(-time.Second), at, value) == http.StatusOK, "the report is refused"
		})
	}
	first := time.Now()
	report(first, 10)
	a.restart(t, func() { a.dir = t.TempDir() })
	report(first, 10)
	report(time.Now(), 1)
	witness.awaitTotal(t, "n", 11)
}

func TestAFolderFromABackupCountsNoRunningTotalTwice(t *testing.T) {
	t.Parallel()
	witness := startAgent(t, "witness", "fra", "--epoch", "2s")
	a, backup := startRestartable(t, "a", witness.bind), t.TempDir()
	witness.awaitCount(t, 2, 2)
	a.awaitOpen(t)
	start := time.Now()
	report := func(total int) {
		if code := postSum(a.http, cumulative, start, time.Now(), total); code != http.StatusOK {
			t.Fatal(code)
		}
	}
	report(10)
	a.restart(t, func() { testtool.Must(t, os.CopyFS(backup, os.DirFS(a.dir))) })
	report(110)
	a.restart(t, func() {
		testtool.Must(t, os.RemoveAll(a.dir))
		testtool.Must(t, os.CopyFS(a.dir, os.DirFS(backup)))
	})
	report(1110) // only a base
	report(1111)
	witness.awaitTotal(t, "n", 111)
}

func TestAChangeOfFolderThatIsUndoneCountsNoRunningTotalTwice(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	witness := startAgent(t, "witness", "fra", "--epoch", "2s")
	a := startRestartable(t, "a", witness.bind)
	witness.awaitCount(t, 2, 2)
	a.awaitOpen(t)
	start, first := time.Now(), a.dir
	report := func(total int) {
		testtool.Eventually(t, func() (bool, string) {
			return postSum(a.http, cumulative, start, time.Now(), total) == http.StatusOK, "the report is refused"
		})
	}
	report(10)
	a.restart(t, func() { a.dir = t.TempDir() })
	report(20) // only a base
	report(120)
	a.restart(t, func() { a.dir = first })
	report(120)
	report(121)
	witness.awaitTotal(t, "n", 111)
	witness.awaitSettled(t, "n", 111)
}

func TestANodeThatStopsOrLeavesRecordsTheRestOfASlowReport(t *testing.T) {
	each(t, map[string]func(*testing.T, *agent){
		"stop":  func(t *testing.T, a *agent) { a.Signal(t, syscall.SIGTERM) },
		"leave": func(t *testing.T, a *agent) { a.expect(t, "leave", nil, 0) },
	}, func(t *testing.T, end func(*testing.T, *agent)) {
		witness := startAgent(t, "witness", "fra")
		a := startAgent(t, "a", "fra", "--join", witness.bind)
		witness.awaitCount(t, 2, 2)
		if code := postSum(a.http, delta, time.Now().Add(-4*time.Minute), time.Now(), 24_000); code != http.StatusOK {
			t.Fatal(code)
		}
		end(t, a)
		witness.awaitTotal(t, "n", 24_000)
	})
}

// A report of a minute has 100 a second. Most of it is still waiting at the stop, for epochs of this minute and the next.
func TestGrowthThatWaitsAtAStopReachesTotalsAndWindowsButNoEpoch(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]int{"in the headline": 1, "in a series shard": 600}, func(t *testing.T, routes int) {
		witness := startAgent(t, "witness", "fra", "--epoch", "2s")
		a := startAgent(t, "a", "fra", "--epoch", "2s", "--join", witness.bind)
		witness.awaitCount(t, 2, 2)
		points := func(value string) (all []string) {
			now := time.Now()
			for route := range routes {
				attributes := fmt.Sprintf(`{"key": "route", "value": {"intValue": %d}}`, route)
				all = append(all, fmt.Sprintf(`{"startTimeUnixNano": "%d", "timeUnixNano": "%d", %q: %d, "attributes": [%s]}`,
					now.Add(-time.Minute).UnixNano(), now.UnixNano(), value, 6000/routes, strings.Repeat(attributes, min(routes-1, 1))))
			}
			return all
		}
		for kind, value := range map[string]string{"sum": "asInt", "histogram": "count"} {
			metric := fmt.Sprintf(`"name": "n", %q: {"aggregationTemporality": 1, "dataPoints": [%s]}`, kind, strings.Join(points(value), ","))
			if code := postOTLP(a.http, metric); code != http.StatusOK {
				t.Fatal(code)
			}
		}
		a.Signal(t, syscall.SIGTERM)
		for _, page := range []string{"", "?metric=n&by=route", "?by=region"} {
			testtool.Eventually(t, func() (bool, string) {
				totals := map[string]float64{}
				for line := range strings.Lines(witness.fetch(t, "/metrics/fleet"+page)) {
					name, _, _ := strings.Cut(line, "{")
					v, _ := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndex(line, " ")+1:]), 64)
					totals[name] += v
				}
				return totals["peerstat_fleet_total"] == 6000 && totals["peerstat_observations_total"] == 6000, fmt.Sprint(page, totals)
			})
		}
		live, err := witness.client.Answer(t.Context(), client.Query{Window: 50 * time.Second})
		if sum := live.Counters["n"].Sum; err != nil || sum == nil || sum.Int64() > 3000 {
			t.Errorf("the epochs so far have %v: %v", sum, err)
		}
		time.Sleep(time.Minute)
		witness.awaitSettled(t, "n", 6000)
	})
}

func TestUnitsThatDifferBetweenNodesAreFlagged(t *testing.T) {
	t.Parallel()
	a := startAgent(t, "a", "fra")
	b := startAgent(t, "b", "fra", "--join", a.bind)
	a.awaitCount(t, 2, 2)
	testtool.Eventually(t, func() (bool, string) {
		for node, unit := range map[*agent]string{a: "s", b: "ms"} {
			postOTLP(node.http, fmt.Sprintf(`"name": "latency", "unit": %q, "histogram": {"aggregationTemporality": 1, "dataPoints": [{"count": 1, "sum": 0.2}]}`, unit))
		}
		answer, err := a.client.Answer(t.Context(), client.Query{By: []string{"otlp_unit"}})
		latency := answer.Histograms["latency"]
		return latency.Nodes == 2 && latency.Coverage == 0 && len(latency.Groups) == 2, fmt.Sprintf("%+v, %v", latency, err)
	})
}
