package main

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

// listOf returns so many items between commas.
func listOf(n int, item func(i int) string) string {
	items := make([]string, n)
	for i := range items {
		items[i] = item(i)
	}
	return strings.Join(items, ",")
}

func TestSixteenRefusedBodiesAtOnceExhaustNothing(t *testing.T) {
	testtool.Long(t)
	p := newNetwork(t, 1).settle().nodes[0] // not in parallel, since it is busy
	body := "[" + listOf(50_000, func(i int) string {
		return fmt.Sprintf(`{"counters":{},"weighted":{},"gauges":{"g%d":1},"distributions":{"d%[1]d":[1]}}`, i)
	}) + "]"
	var senders sync.WaitGroup
	for range 16 {
		senders.Go(func() {
			if code, text := p.do("POST", "/v1/readings", body); code != 400 && code != 429 {
				t.Errorf("a body got %d %s", code, text)
			}
		})
	}
	senders.Wait()
	peak := p.peakMB()
	t.Logf("the peak is %.0f MB", peak)
	if peak > memoryCeiling && !raceDetector() {
		t.Errorf("the agent took %.0f MB", peak)
	}
}

var windowReaders = crowd{clients: 16, path: func(i int) string { return fmt.Sprintf("/v1/answer?window=%ds", 10+20*i) }}

// newSeries returns bodies of 5,000 series that no other has. A format takes the body's number and the series'.
func newSeries(format string) func(int) string {
	bodies := 0
	return func(int) string {
		bodies++
		return "[" + listOf(5000, func(i int) string { return fmt.Sprintf(format, bodies, i) }) + "]"
	}
}

const (
	shortCounter = `{"labels":{"user":"u%d-%d"},"counters":{"requests":1}}`
	longCounter  = `{"labels":{"route":"/api/v2/accounts/%d/orders/%d/items","status":"200","method":"GET"},"counters":{"requests":1}}`
)

func TestWindowsOverNewSeriesExhaustNothing(t *testing.T) {
	testtool.Long(t)
	n := newNetwork(t, 5).settle() // not in parallel, since it is busy
	peak, read := n.readWindows(time.Second, 30, longCounter)
	t.Logf("the peak is %.0f MB", peak)
	if peak > memoryCeiling && !raceDetector() || read == 0 {
		t.Errorf("an agent took %.0f MB, and the readers got %d bytes", peak, read)
	}
}

// BenchmarkWindowsOverNewSeries runs for five minutes a case. Run it with -benchtime 1x.
func BenchmarkWindowsOverNewSeries(b *testing.B) {
	for name, format := range map[string]string{
		"counters":    shortCounter,
		"long-labels": longCounter,
		"gauges":      `{"labels":{"user":"u%d-%d"},"gauges":{"depth":7}}`,
	} {
		b.Run(name, func(b *testing.B) {
			n := newNetwork(b, 5, "--epoch", "10s")
			time.Sleep(20 * time.Second)
			peak, _ := n.settle().readWindows(10*time.Second, 30, format)
			b.ReportMetric(peak, "peak-MB")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// readWindows gives every node new series in each epoch while the first is read. It returns the highest peak, and the bytes read.
func (n *network) readWindows(epoch time.Duration, epochs int, format string) (peak float64, read int64) {
	ctx, cancel := context.WithCancel(n.t.Context())
	client := &http.Client{Transport: new(http.Transport)}
	defer client.CloseIdleConnections()
	var readers sync.WaitGroup
	var bytes atomic.Int64
	for i := range windowReaders.clients {
		r, err := http.NewRequestWithContext(ctx, "GET", n.nodes[0].url+windowReaders.path(i), nil)
		testtool.Must(n.t, err)
		readers.Go(func() { windowReaders.ask(client, r, &bytes) })
	}
	body := newSeries(format)
	for range epochs {
		time.Sleep(epoch - time.Duration(time.Now().UnixNano())%epoch)
		for i, p := range n.nodes {
			if code, text := p.do("POST", "/v1/readings", body(i)); code != 200 {
				n.t.Errorf("a write got %d %s", code, text)
			}
		}
	}
	cancel()
	readers.Wait()
	for _, p := range n.nodes {
		peak = max(peak, p.peakMB())
	}
	return peak, bytes.Load()
}
