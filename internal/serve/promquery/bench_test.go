package promquery_test

import (
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
	"peerstat/lab/fleet"
	"peerstat/lab/fleet/fleettest"
	"peerstat/lab/scenario"
)

const agents = 8

var worldwide = flag.Bool("worldwide", false, "spread the benchmark's agents over the world, and not over one site")

// BenchmarkADaysGraph asks eight real agents in turn for the last day of a counter with 1,000 series. Five of them keep the history.
// Dated writes give it every series in every hour and minute that is kept, and it is still being fed.
func BenchmarkADaysGraph(b *testing.B) {
	const tenants, epoch = 1000, 10 * time.Second
	s := fleettest.Scenario(b, scenario.Options{Seed: 1, Nodes: agents, Epoch: epoch, Epochs: 500, Loss: new(0.0)})
	for i := range s.Nodes {
		if !*worldwide {
			s.Nodes[i].Place = 0
		}
	}
	f := fleettest.Start(b, s, "--profiles")
	writer, err := client.New(client.Config{Address: f.URL(0)})
	testtool.Must(b, err)
	write := func(at time.Time) (sum float64, err error) {
		rng, writes := rand.New(rand.NewPCG(uint64(at.Unix()), 1)), make([]api.Readings, tenants)
		for i := range writes {
			n := 1 + rng.Uint64N(100_000/uint64(i+1))
			labels := map[string]string{"tenant": fmt.Sprint("tenant-", i), "plan": fmt.Sprint(i % 3)}
			writes[i], sum = api.Readings{Labels: labels, Counters: map[string]uint64{"hits": n}}, sum+float64(n)
		}
		writes[0].At = at
		_, err = writer.RecordAll(b.Context(), writes)
		return sum, err
	}
	testtool.Must(b, f.AwaitFinal(1))
	end, written := time.Now().Add(-time.Minute).Truncate(time.Minute), 0.0
	for at := end.Add(-25 * time.Hour); at.Before(end); at = at.Add(time.Minute) {
		if at.Minute() == 0 || end.Sub(at) < 7*time.Hour {
			sum, err := write(at)
			testtool.Must(b, err)
			written += sum
		}
	}
	go func() {
		for ; b.Context().Err() == nil; time.Sleep(epoch) {
			_, _ = write(time.Time{}) // One that is lost makes little difference.
		}
	}()
	for node := range agents {
		testtool.Within(b, patience, func() (bool, string) {
			time.Sleep(time.Second)
			v, _, err := connect(b, f.URL(node)).Query(b.Context(), `sum(increase(peerstat_fleet_total{metric="hits"}[2d])) or vector(0)`, end)
			return err == nil && math.Round(float64(v.(model.Vector)[0].Value)) == written, fmt.Sprint(v, err, " of ", written)
		})
	}

	const rate = `rate(peerstat_fleet_total{metric="hits"}[5m])`
	b.Run("series-every-5m", graphs{f, rate, 5 * time.Minute, 1}.measure)
	b.Run("series-every-1m", graphs{f, rate, time.Minute, 1}.measure)
	b.Run("top-10-every-1m", graphs{f, "topk(10, " + rate + ")", time.Minute, 1}.measure)
	b.Run("sum-every-1m", graphs{f, "sum by (plan) (" + rate + ")", time.Minute, 1}.measure)
	b.Run("regions-every-1m", graphs{f, "sum by (region) (" + rate + ")", time.Minute, 1}.measure)
	b.Run("16-readers", graphs{f, rate, time.Minute, 16}.measure)
}

// graphs is a query that so many readers ask of one agent at once. All but one may be told that it is busy.
type graphs struct {
	*fleet.Fleet
	query   string
	step    time.Duration
	readers int
}

func (g graphs) measure(b *testing.B) {
	b.Helper()
	var slowest time.Duration
	var served atomic.Int64
	cpu, _ := g.usage(b)
	for node := 0; b.Loop(); node++ {
		b.StopTimer()
		time.Sleep(2 * time.Second) // For so long, history replicas share a result with those who ask the same.
		b.StartTimer()
		var readers errgroup.Group
		now := time.Now()
		for range g.readers {
			readers.Go(func() error { return g.ask(node%agents, now, &served) })
		}
		testtool.Must(b, readers.Wait())
		slowest = max(slowest, time.Since(now))
	}
	after, peak := g.usage(b)
	lateness := 0.0
	for node := range agents {
		agent, err := client.New(client.Config{Address: g.URL(node)})
		testtool.Must(b, err)
		status, err := agent.Status(b.Context())
		testtool.Must(b, err)
		lateness = max(lateness, status.Traffic.LatenessSeconds)
	}
	b.ReportMetric(slowest.Seconds(), "slowest-s")
	b.ReportMetric(float64(served.Load())/float64(b.N), "served/op")
	b.ReportMetric((after-cpu)/float64(b.N), "fleet-cpu-s/op")
	b.ReportMetric(float64(peak)/1e6, "peak-MB")
	b.ReportMetric(lateness, "timers-late-s")
}

func (g graphs) ask(node int, now time.Time, served *atomic.Int64) error {
	now = now.Truncate(g.step) // as Grafana does
	reply, err := http.PostForm(g.URL(node)+"/api/v1/query_range", url.Values{
		"query": {g.query}, "step": {g.step.String()}, "start": {fmt.Sprint(now.Unix() - 86400)}, "end": {fmt.Sprint(now.Unix())},
	})
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusOK {
		served.Add(1)
	} else if reply.StatusCode != http.StatusTooManyRequests || g.readers == 1 {
		text, _ := io.ReadAll(reply.Body)
		return fmt.Errorf("%s: %s", reply.Status, text)
	}
	_, err = io.Copy(io.Discard, reply.Body)
	return err
}

// usage returns the seconds of CPU that all agents have taken, and the most bytes that any has had resident.
func (g graphs) usage(b *testing.B) (cpu float64, peak uint64) {
	b.Helper()
	for node := range agents {
		p, err := procfs.NewProc(g.PID(node))
		testtool.Must(b, err)
		stat, err := p.Stat()
		testtool.Must(b, err)
		status, err := p.NewStatus()
		testtool.Must(b, err)
		cpu, peak = cpu+stat.CPUTime(), max(peak, status.VmHWM)
	}
	return cpu, peak
}
