package render

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"peerstat/internal/agent"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
)

// BenchmarkWatchedAnswer renders what a stream sends for each new total of 4,000 nodes in 40 regions.
func BenchmarkWatchedAnswer(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 2))
	var parts []*summary.Summary
	var regions []total.Region
	for i := range 4000 {
		var readings summary.Readings
		testtool.Must(b, readings.Add(&summary.Batch{
			Gauges: map[string]float64{"latency_ms": 50 * rng.ExpFloat64()}, Counters: map[string]uint64{"requests": rng.Uint64N(1000), "late": 1},
		}))
		region := fmt.Sprintf("region-%02d", i/100)
		parts = append(parts, readings.Freeze(summary.Origin{ID: ident.Of(region, fmt.Sprint(i)), Name: fmt.Sprint(i)}))
		if i%100 == 0 {
			regions = append(regions, total.Region{Name: region, Counted: 100, Expected: 100 + len(regions)%4/3})
		}
	}
	s, err := summary.Merge(0, ident.Fleet, parts, summary.Names{})
	testtool.Must(b, err)
	var r agent.Result
	r.Status, r.Expected, r.Total = node.Converged, s.Counted, total.New(s, regions)
	r.Figures.Summaries = []*summary.Summary{r.Total.Summary()}
	v, q := NewView(nil), query.Query{Metrics: []string{"latency_ms,requests,late"}, Quantiles: []float64{0.5, 0.99}}
	b.ReportAllocs()
	for b.Loop() {
		page, err := v.Render(b.Context(), r, q)
		testtool.Must(b, err)
		_, _ = page.WriteTo(io.Discard)
		page.Release()
		v.small.forget()
	}
}

// BenchmarkGroups renders a group for each of 5,000 series.
func BenchmarkGroups(b *testing.B) {
	var readings summary.Readings
	for i := range 5000 {
		labels, err := summary.NewLabels(map[string]string{"route": fmt.Sprint("/route-", i%100), "tenant": fmt.Sprint("tenant-", i)})
		testtool.Must(b, err)
		testtool.Must(b, readings.Add(&summary.Batch{
			Labels: labels, Counters: map[string]uint64{"counter": uint64(i)}, Gauges: map[string]float64{"gauge": float64(i) / 10},
		}))
	}
	s := readings.Freeze(summary.Origin{ID: ident.Of("region", "node"), Name: "node"})
	var r agent.Result
	r.Total, r.Figures.Summaries = &total.Total{Counted: 1}, []*summary.Summary{s}
	for _, metric := range []string{"counter", "gauge"} {
		b.Run(metric, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				answer, _, err := build(b.Context(), reading{Result: r}, query.Query{Metrics: []string{metric}, By: []string{"route", "tenant"}, Quantiles: []float64{0.5, 0.99}})
				testtool.Must(b, err)
				b.SetBytes(int64(encode(answer).size))
			}
		})
	}
}
