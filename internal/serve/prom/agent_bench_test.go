package prom_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"peerstat/internal/agent"
	"peerstat/internal/figures/summary"
	"peerstat/internal/host/seal"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/serve/prom"
	"peerstat/internal/serve/render"
	"peerstat/internal/testtool"
)

// BenchmarkPagesOfAnAgent scrapes an agent that has had some epochs of a distribution, a gauge and a counter.
func BenchmarkPagesOfAnAgent(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 2))
	benchmarkPages(b, func() []*summary.Batch {
		values := make([]float64, 5000)
		for i := range values {
			values[i] = 50 * rng.ExpFloat64()
		}
		return []*summary.Batch{{
			Distributions: map[string][]float64{"ms": values}, Gauges: map[string]float64{"load": 0.3}, Counters: map[string]uint64{"requests": 5000},
		}}
	}, "/metrics", "/metrics/fleet")
}

func BenchmarkAPageOfTenThousandSeries(b *testing.B) {
	var batches []*summary.Batch
	for i := range 5000 {
		labels, err := summary.NewLabels(map[string]string{
			"method": []string{"GET", "POST", "PUT"}[i%3], "route": fmt.Sprint("/api/v1/r", i/15), "status": fmt.Sprint(200 + i%5), "tier": fmt.Sprint("tier", i%7),
		})
		testtool.Must(b, err)
		batch := &summary.Batch{Labels: labels, Counters: map[string]uint64{"requests": uint64(1 + 100_000/(i+1)), "errors": uint64(1 + i%9)}}
		testtool.Must(b, batch.Prepare())
		batches = append(batches, batch)
	}
	benchmarkPages(b, func() []*summary.Batch { return batches }, "/metrics/fleet?by=method,route,status,tier")
}

func benchmarkPages(b *testing.B, eachEpoch func() []*summary.Batch, paths ...string) {
	const epoch = time.Second
	key := testtool.File(b, seal.NewKey())
	a, err := agent.New(b.Context(), agent.Config{
		Name: "a", Region: "fra", Network: "bench", Bind: "127.0.0.1:0", KeyFile: key, Epoch: epoch, Engine: rollcall.New, Log: slog.New(slog.DiscardHandler),
	})
	testtool.Must(b, err)
	go a.Run(b.Context())
	go func() {
		for ; b.Context().Err() == nil; time.Sleep(epoch) {
			_, _ = a.Record(nil, eachEpoch()...) // a failure shows below
		}
	}()
	mux := http.NewServeMux()
	prom.Register(b.Context(), mux, render.NewView(a), epoch)
	testtool.Eventually(b, func() (bool, string) {
		history := a.History(0)
		return len(history) > 7 && history[len(history)-1].Total.Feeding > 0, fmt.Sprint(history)
	})
	for _, path := range paths {
		b.Run(path, func(b *testing.B) {
			b.ReportAllocs()
			for r := httptest.NewRequest(http.MethodGet, path, nil); b.Loop(); {
				w := httptest.NewRecorder()
				w.Body = nil
				mux.ServeHTTP(w, r)
			}
		})
	}
}
