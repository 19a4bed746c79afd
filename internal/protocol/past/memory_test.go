package past_test

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
	processes "peerstat/lab/fleet"
	"peerstat/lab/fleet/fleettest"
	"peerstat/lab/scenario"
)

var memoryFor = flag.Duration("memory-for", 62*time.Minute, "how long BenchmarkAnHourOfHistory runs each fleet")

// BenchmarkAnHourOfHistory runs 40 shipped agents in 40 regions, with 10 s epochs and 10% loss, and reports their resident memory.
// With labels each writes for 25 nodes of the labelled day, so totals and regions have their full size, and each agent is a root
// and a replica 25 times as often as among 1,000. One is watched and one scraped, for every series. Run it with -benchtime 1x.
func BenchmarkAnHourOfHistory(b *testing.B) {
	program := filepath.Join(b.TempDir(), "peerstat")
	build := exec.CommandContext(b.Context(), "go", "build", "-o", program, "peerstat/cmd/peerstat")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	testtool.Must(b, build.Run())
	b.Run("two-metrics", func(b *testing.B) { anHour(b, program, nil) })
	b.Run("labelled", func(b *testing.B) {
		anHour(b, program, fleettest.Scenario(b, scenario.Options{Seed: 1, Nodes: 1000, Day: scenario.Labelled, Epoch: 10 * time.Second}))
	})
}

func anHour(b *testing.B, program string, day *scenario.Scenario) {
	const nodes, watched, scraped, epoch = 40, 0, 1, 10 * time.Second
	epochs := int64(*memoryFor / epoch)
	s := fleettest.Scenario(b, scenario.Options{Seed: 1, Nodes: nodes, Layout: scenario.Equal, Day: scenario.Lossy, Epoch: epoch, Epochs: 2 * epochs})
	f, err := processes.Start(b.Context(), s, processes.Options{Command: []string{program, "agent"}})
	testtool.Must(b, err)
	defer func() { testtool.Must(b, f.Close()) }()
	var users sync.WaitGroup
	defer users.Wait()
	ctx, stop := context.WithCancel(b.Context())
	defer stop()

	testtool.Must(b, f.AwaitFinal(1))
	by := ""
	if day != nil {
		by = "?by=" + strings.Join(day.Labelled.Labels, ",")
		every(ctx, &users, epoch, func() {
			for node := range nodes {
				request(ctx, b, "POST", f.URL(node)+"/v1/readings", writesFor(b, day, f.Epoch(), node, nodes))
			}
		})
	}
	every(ctx, &users, time.Second, func() { request(ctx, b, "GET", f.URL(watched)+"/v1/watch"+by, nil) })
	every(ctx, &users, 15*time.Second, func() {
		request(ctx, b, "GET", f.URL(scraped)+"/metrics/fleet"+by, nil)
		request(ctx, b, "GET", f.URL(scraped)+"/metrics", nil)
	})

	var now, private, peak [nodes]float64
	for e := int64(2); e <= epochs; e++ {
		testtool.Must(b, f.AwaitFinal(e))
		f.Forget(e)
		for node := range nodes {
			now[node], private[node], peak[node] = resident(b, f.PID(node))
		}
		if e%30 == 0 {
			fmt.Printf("%v: watched %.1f MB, scraped %.1f, others %.1f to %.1f; highest yet %.1f\n",
				time.Duration(e)*epoch, now[watched], now[scraped], slices.Min(now[2:]), slices.Max(now[2:]), slices.Max(peak[:]))
		}
	}
	for name, mb := range map[string][nodes]float64{"end": now, "private": private, "peak": peak} {
		b.ReportMetric(mb[watched], name+"-watched-MB")
		b.ReportMetric(mb[scraped], name+"-scraped-MB")
		b.ReportMetric(slices.Max(mb[2:]), name+"-others-MB")
	}
	for i, window := range []time.Duration{5 * time.Minute, time.Hour} {
		start := time.Now()
		a := answer(b, clientOf(b, f, nodes-1-i), client.Query{Window: window})
		b.Logf("%v of %d counters: %+v after %v", window, len(a.Counters), a.Window, time.Since(start))
	}
}

func every(ctx context.Context, users *sync.WaitGroup, gap time.Duration, do func()) {
	users.Go(func() {
		for ticks := time.Tick(gap); ctx.Err() == nil; {
			do()
			select {
			case <-ticks:
			case <-ctx.Done():
			}
		}
	})
}

// request reads a reply to its end, with the header that Prometheus sends.
func request(ctx context.Context, b *testing.B, method, url string, body []byte) {
	r, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err == nil {
		r.Header = http.Header{"Content-Type": {"application/json"}, "X-Prometheus-Scrape-Timeout-Seconds": {"10"}}
		var reply *http.Response
		if reply, err = http.DefaultClient.Do(r); err == nil {
			defer reply.Body.Close()
			if _, err = io.Copy(io.Discard, reply.Body); reply.StatusCode != http.StatusOK {
				b.Errorf("%s: %s", url, reply.Status)
			}
		}
	}
	if err != nil && ctx.Err() == nil {
		b.Error(err)
	}
}

// writesFor returns what every so many nodes of a labelled day write, from the first on, with one write for each series.
func writesFor(b *testing.B, day *scenario.Scenario, epoch int64, first, step int) []byte {
	var writes []api.Readings
	places := map[int]int{}
	for node := first; node < len(day.Nodes); node += step {
		for _, sample := range day.Samples(node, epoch) {
			series := day.Labelled.Series[sample.Series]
			at, known := places[sample.Series]
			if !known {
				at, places[sample.Series] = len(writes), len(writes)
				writes = append(writes, api.Readings{Labels: series.Labels, Counters: map[string]uint64{}, Distributions: map[string][]float64{}})
			}
			if m := day.Labelled.Metrics[series.Metric]; m.Distribution {
				writes[at].Distributions[m.Name] = append(writes[at].Distributions[m.Name], sample.Observations...)
			} else {
				writes[at].Counters[m.Name] += sample.Amount
			}
		}
	}
	body, err := json.Marshal(writes)
	if err != nil {
		b.Error(err)
	}
	return body
}

// resident returns a process's resident megabytes, those of them that are not its program's file, and the most that it has ever had.
func resident(b *testing.B, pid int) (now, private, peak float64) {
	p, err := procfs.NewProc(pid)
	testtool.Must(b, err)
	status, err := p.NewStatus()
	testtool.Must(b, err)
	return float64(status.VmRSS) / 1e6, float64(status.RssAnon) / 1e6, float64(status.VmHWM) / 1e6
}
