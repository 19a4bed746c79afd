package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

// paddedCounter has three labels of 70 bytes, each with a new value in every series.
var paddedCounter = fmt.Sprintf(`{"labels":{"a":"a%[1]s","b":"b%[1]s","c":"c%[1]s"},"counters":{"requests":1}}`, `%[1]d-%[2]d-`+strings.Repeat("x", 62))

// everyCrowd fills the ceilings on streams and waiting requests, and asks for every kind of large read.
var everyCrowd = []crowd{
	windowReaders,
	{clients: 256, path: func(int) string { return "/v1/watch?by=user&top=200" }, stall: true},
	{clients: 1024, path: func(int) string { return "/v1/answer?epoch=9999999999&wait=1h" }},
	{clients: 4, path: func(int) string { return "/v1/answer?window=1h&by=region,a&top=5" }},
	{clients: 4, path: func(int) string { return "/v1/history?by=user" }},
	{clients: 4, path: func(i int) string { return "/metrics/fleet?by=" + []string{"a", "user"}[i%2] }},
}

// exportOf returns an OTLP report of 8,192 exponential histograms, which is the Collector's default batch.
func exportOf(sender, report int, start time.Time) string {
	attributes := func(point int) string {
		return listOf(12, func(a int) string {
			return fmt.Sprintf(`{"key":"attribute.%d","value":{"stringValue":"value %d"}}`, a, point>>a)
		})
	}
	const buckets = 20
	counts := listOf(buckets, func(int) string { return fmt.Sprint(report) })
	points := listOf(8192, func(i int) string {
		return fmt.Sprintf(`{"attributes":[%s],"startTimeUnixNano":%d,"timeUnixNano":%d,"count":%d,"scale":4,"positive":{"bucketCounts":[%s]}}`,
			attributes(i), start.UnixNano(), time.Now().UnixNano(), buckets*report, counts)
	})
	return fmt.Sprintf(`{"resourceMetrics":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"s%d"}}]},"scopeMetrics":[{"metrics":[
		{"name":"latency","exponentialHistogram":{"aggregationTemporality":2,"dataPoints":[%s]}}]}]}]}`, sender, points)
}

// bearEveryLoad has everyCrowd read an agent while every input gets its largest bodies and new series in each epoch. It returns the peak.
func bearEveryLoad(t testing.TB, nodes int, epoch time.Duration, epochs int) float64 {
	statsd := testtool.LastingAddress(t)
	n := newNetwork(t, 1, "--epoch", epoch.String(), "--statsd", statsd)
	for range nodes - 1 {
		n.add("--epoch", epoch.String())
	}
	time.Sleep(2 * epoch)
	p := n.settle().nodes[0]
	client := &http.Client{Transport: new(http.Transport)}
	defer client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(epochs)*epoch)
	defer cancel()
	var clients sync.WaitGroup
	var read atomic.Int64
	for _, c := range everyCrowd {
		for i := range c.clients {
			r, err := http.NewRequestWithContext(ctx, "GET", p.url+c.path(i), nil)
			testtool.Must(t, err)
			clients.Go(func() { c.ask(client, r, &read) })
		}
	}
	everyEpoch := func(send func(round int)) {
		clients.Go(func() {
			for round := 1; ctx.Err() == nil; round++ {
				send(round)
				time.Sleep(epoch - time.Duration(time.Now().UnixNano())%epoch)
			}
		})
	}
	var mu sync.Mutex
	replies := map[string]int{}
	post := func(to *process, path, body string) {
		outcome := "no reply"
		if reply, err := client.Post(to.url+path, "application/json", strings.NewReader(body)); err == nil {
			outcome = reply.Status
			reply.Body.Close()
		}
		mu.Lock()
		defer mu.Unlock()
		replies[path+" "+outcome]++
	}
	for _, format := range []string{paddedCounter, `{"labels":{"user":"u%d-%d"},"gauges":{"depth":7},"counters":{"visits":1}}`} {
		body := newSeries(format)
		everyEpoch(func(int) {
			for i, to := range n.nodes {
				post(to, "/v1/readings", body(i))
			}
		})
	}
	start, observations := time.Now(), `{"distributions":{"ms":[`+quantileList(450_000, 0)+`]}}`
	for sender := range 2 {
		everyEpoch(func(int) { post(p, "/v1/readings", observations) })
		everyEpoch(func(round int) { post(p, "/v1/metrics", exportOf(sender, round, start)) })
	}
	lines, err := net.Dial("udp", statsd)
	testtool.Must(t, err)
	defer lines.Close()
	everyEpoch(func(round int) {
		for i := range 2000 {
			fmt.Fprintf(lines, "level:1|g|#k:%d-%d", round, i)
		}
	})
	clients.Wait()
	t.Logf("readers got %d MB, and writers %v", read.Load()/1e6, replies)
	for outcome := range replies {
		if strings.Contains(outcome, " 400 ") || strings.Contains(outcome, " 413 ") {
			t.Errorf("the load is not lawful: %s", outcome)
		}
	}
	return p.peakMB()
}

func TestEveryLoadAtOnceExhaustsNothing(t *testing.T) {
	testtool.Long(t)
	peak := bearEveryLoad(t, 1, 2*time.Second, 4) // not in parallel, since it is busy
	t.Logf("the peak is %.0f MB", peak)
	if peak > floodCeiling && !raceDetector() {
		t.Errorf("the agent took %.0f MB", peak)
	}
}

// BenchmarkEveryLoadAtOnce runs for ten minutes. Run it with -benchtime 1x.
func BenchmarkEveryLoadAtOnce(b *testing.B) {
	b.ReportMetric(bearEveryLoad(b, 3, 10*time.Second, 60), "peak-MB")
	b.ReportMetric(0, "ns/op")
}
