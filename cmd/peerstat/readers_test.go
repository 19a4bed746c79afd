package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"peerstat/internal/testtool"
)

// memoryCeiling is the most that an agent may take whatever is asked, in MB.
const memoryCeiling = 128

// floodCeiling is what the manual tells operators to allow for under the floods that pass memoryCeiling, in MB.
const floodCeiling = 400

// peakMB returns the most memory that the process has had.
func (p *process) peakMB() float64 {
	proc, err := procfs.NewProc(p.Process.Process.Pid)
	if err != nil {
		p.t.Skip("this system has no /proc")
	}
	status, err := proc.NewStatus()
	testtool.Must(p.t, err)
	return float64(status.VmHWM) / 1e6
}

func (p *process) cpu() time.Duration {
	proc, err := procfs.NewProc(p.Process.Process.Pid)
	testtool.Must(p.t, err)
	stat, err := proc.Stat()
	testtool.Must(p.t, err)
	return time.Duration(stat.CPUTime() * float64(time.Second))
}

// raceDetector reports whether the program carries the race detector, which takes memory of its own.
func raceDetector() bool {
	build, _ := debug.ReadBuildInfo()
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// quantileList returns n quantiles, which differ for each seed.
func quantileList(n, seed int) string {
	texts, random := make([]string, n), rand.New(rand.NewPCG(uint64(seed), 0))
	for i := range texts {
		texts[i] = fmt.Sprintf("%.6f", random.Float64())
	}
	return strings.Join(texts, ",")
}

// wideReadings has many gauges and distributions, without labels.
func wideReadings(int) string {
	var gauges, distributions []string
	for i := range 16 {
		gauges = append(gauges, fmt.Sprintf(`"g%d":%v`, i, rand.Float64()))
		distributions = append(distributions, fmt.Sprintf(`"d%d":[%s]`, i, quantileList(200, i)))
	}
	return fmt.Sprintf(`{"gauges":{%s},"distributions":{%s}}`, strings.Join(gauges, ","), strings.Join(distributions, ","))
}

// crowd is clients that each ask for one path again and again.
type crowd struct {
	name    string
	clients int
	path    func(client int) string
	// stall makes them read nothing.
	stall bool
}

var greedyCrowds = []crowd{
	{name: "watchers", clients: 256, path: func(int) string { return "/v1/watch?q=" + quantileList(1024, 0) }},
	{name: "distinct-watchers", clients: 256, path: func(i int) string { return "/v1/watch?q=" + quantileList(1024, i) }},
	{name: "stalled-watchers", clients: 256, path: func(i int) string { return "/v1/watch?q=" + quantileList(1024, i) }, stall: true},
	{name: "scrapers", clients: 1000, path: func(int) string { return "/metrics/fleet" }},
	{name: "histories", clients: 16, path: func(i int) string { return "/v1/history?by=region&q=" + quantileList(99, i) }},
}

// besiege sets crowds on the first node for some epochs, in each of which every node is fed its body. It requires
// that node to stay within its memory and to be counted throughout, and returns the MB that the crowds read.
func (n *network) besiege(epochs int, body func(node int) string, crowds ...crowd) float64 {
	p := n.nodes[0]
	client := &http.Client{Transport: new(http.Transport)}
	defer client.CloseIdleConnections()
	ctx, cancel := context.WithCancel(n.t.Context())
	var wg sync.WaitGroup
	var read atomic.Int64
	defer wg.Wait()
	defer cancel()
	for _, c := range crowds {
		for i := range c.clients {
			r, err := http.NewRequestWithContext(ctx, "GET", p.url+c.path(i), nil)
			testtool.Must(n.t, err)
			wg.Go(func() { c.ask(client, r, &read) })
		}
	}
	fed := n.feedFor(epochs, body)
	if code, text := p.do("GET", "/v1/answer?metric=g0", ""); code != 200 {
		n.t.Errorf("a modest reader got %d %s", code, text)
	}
	cancel()
	wg.Wait()
	for _, epoch := range fed {
		if a := n.nodes[1].final(epoch, "&metric=none"); a.Counted != len(n.nodes) {
			n.t.Errorf("epoch %d counts %d nodes", epoch, a.Counted)
		}
	}
	if peak := p.peakMB(); peak > memoryCeiling && !raceDetector() {
		n.t.Errorf("the agent took %.0f MB", peak)
	}
	return float64(read.Load()) / 1e6
}

func (c crowd) ask(client *http.Client, r *http.Request, read *atomic.Int64) {
	for r.Context().Err() == nil {
		reply, err := client.Do(r)
		if err != nil {
			continue
		}
		if c.stall {
			<-r.Context().Done()
		}
		size, _ := io.Copy(io.Discard, reply.Body) // the end cuts it short
		if reply.Body.Close(); reply.StatusCode == http.StatusOK {
			read.Add(size)
		} else {
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// feedFor writes to every node in each of the next epochs, and returns those.
func (n *network) feedFor(epochs int, body func(node int) string) (fed []int64) {
	for range epochs {
		fed = append(fed, nextEpoch())
		for i, p := range n.nodes {
			if code, text := p.do("POST", "/v1/readings", body(i)); code != 200 {
				n.t.Errorf("a write got %d %s", code, text)
			}
		}
	}
	return fed
}

func TestGreedyReadersExhaustNothing(t *testing.T) {
	testtool.Long(t)
	n := newNetwork(t, 2).settle() // not in parallel, since it is busy
	if read := n.besiege(4, wideReadings, greedyCrowds[0], greedyCrowds[4]); read < 1 {
		t.Errorf("the readers got only %.1f MB", read)
	}
}

// BenchmarkReaders reports an agent's peak memory under each crowd, in a fleet of 12 regions.
func BenchmarkReaders(b *testing.B) {
	for _, c := range greedyCrowds {
		b.Run(c.name, func(b *testing.B) {
			n := newNetwork(b, 0)
			for i := range 12 {
				n.add("--region", fmt.Sprint("r", i))
			}
			n.settle().feedFor(10, wideReadings)
			b.ReportMetric(n.besiege(15, wideReadings, c), "read-MB")
			b.ReportMetric(n.nodes[0].peakMB(), "peak-MB")
			b.ReportMetric(0, "ns/op")
		})
	}
}
