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
	const epoch = time.Second
	key := testtool.File(b, seal.NewKey())
	a, err := agent.New(b.Context(), agent.Config{
		Name: "a", Region: "fra", Network: "bench", Bind: "127.0.0.1:0", KeyFile: key, Epoch: epoch, Engine: rollcall.New, Log: slog.New(slog.DiscardHandler),
	})
	testtool.Must(b, err)
	go a.Run(b.Context())
	go func() {
		for rng := rand.New(rand.NewPCG(1, 2)); b.Context().Err() == nil; time.Sleep(epoch) {
			values := make([]float64, 5000)
			for i := range values {
				values[i] = 50 * rng.ExpFloat64()
			}
			_, _ = a.Record(nil, &summary.Batch{ // a failure shows below
				Distributions: map[string][]float64{"ms": values}, Gauges: map[string]float64{"load": 0.3}, Counters: map[string]uint64{"requests": 5000},
			})
		}
	}()
	mux := http.NewServeMux()
	prom.Register(b.Context(), mux, render.NewView(a), epoch)
	testtool.Eventually(b, func() (bool, string) {
		history := a.History(0)
		return len(history) > 7 && history[len(history)-1].Total.Feeding > 0, fmt.Sprint(history)
	})
	for _, path := range []string{"/metrics", "/metrics/fleet"} {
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
