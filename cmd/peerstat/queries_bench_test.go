package main

import (
	"fmt"
	"strings"
	"testing"

	"peerstat/api"
	"peerstat/client"
)

// labelledWrites returns a body with so many counter and distribution series, which differ from node to node.
func labelledWrites(node, counters, distributions int) string {
	var writes []string
	labels := func(i int) string {
		return fmt.Sprintf(`"labels":{"route":"/api/v2/route-%d","status":"%d","tenant":"tenant-%d"}`, i%100, 200+i%4*100, i)
	}
	for i := node * counters; i < (node+1)*counters; i++ {
		writes = append(writes, fmt.Sprintf(`{%s,"counters":{"requests%d":%d}}`, labels(i), i/100%10, 1+100_000/(i+1)))
	}
	for i := node * distributions; i < (node+1)*distributions; i++ {
		writes = append(writes, fmt.Sprintf(`{%s,"distributions":{"ms%d":[%s]}}`, labels(i), i/100%10, quantileList(100, i)))
	}
	return "[" + strings.Join(writes, ",") + "]"
}

// labelledFleet starts four nodes that have so many counter series between them, and a twentieth as many distributions.
func labelledFleet(b *testing.B, series int) (*network, func(node int) string) {
	var bodies []string
	for node := range 4 {
		bodies = append(bodies, labelledWrites(node, series/4, series/80))
	}
	return newNetwork(b, len(bodies)).settle(), func(node int) string { return bodies[node] }
}

// BenchmarkQueries times reads of one epoch, each with a quantile of its own so that none shares another's work.
func BenchmarkQueries(b *testing.B) {
	for _, series := range []int{100, 10_000} {
		b.Run(fmt.Sprint(series, "-series"), func(b *testing.B) {
			n, body := labelledFleet(b, series)
			p, asked := n.nodes[0], 0
			quantile := func() float64 { asked++; return 0.9 + float64(asked)/1e8 }
			run := func(name string, read func(epoch int64) (bytes int, ok bool)) {
				b.Run(name, func(b *testing.B) {
					epoch := n.feedFor(3, body)[2]
					p.final(epoch, "")
					for b.Loop() {
						bytes, ok := read(epoch)
						if b.ReportMetric(float64(bytes)/1e3, "KB"); !ok {
							b.Fatal("the read failed")
						}
					}
				})
			}
			for _, query := range []string{"", "by=status", "by=tenant&top=10", `match=status=~"5.."&le=0.5`, "by=route,status,tenant", "by=region,route", "window=5m&by=status"} {
				run("http:"+query, func(epoch int64) (int, bool) {
					code, text := p.do("GET", fmt.Sprintf("/v1/answer?epoch=%d&q=0.5,%v&%s", epoch, quantile(), query), "")
					return len(text), code == 200
				})
			}
			c := p.goClient()
			run("client:by=route,status,tenant", func(epoch int64) (int, bool) {
				a, err := c.Answer(b.Context(), client.Query{Epoch: &epoch, Quantiles: []float64{0.5, quantile()}, By: []string{"route", "status", "tenant"}})
				return 0, err == nil && a.Status == api.Converged
			})
			run("command:by=route,status,tenant", func(epoch int64) (int, bool) {
				text := p.run("answer", "--epoch", fmt.Sprint(epoch), "-q", fmt.Sprint("0.5,", quantile()), "--by", "route,status,tenant")
				return len(text), strings.Count(text, "\n") > series
			})
		})
	}
}

// BenchmarkLabelledReaders reports an agent's peak memory under readers of 10,000 series.
func BenchmarkLabelledReaders(b *testing.B) {
	asking := func(path string) func(int) string {
		return func(i int) string { return path + "&q=" + quantileList(2, i) }
	}
	crowds := []crowd{
		{name: "watchers", clients: 256, path: func(int) string { return "/v1/watch?by=route,status,tenant" }},
		{name: "stalled-watchers", clients: 256, path: asking("/v1/watch?by=route,status,tenant"), stall: true},
		{name: "answers", clients: 1000, path: asking("/v1/answer?by=region,route,status,tenant")},
		{name: "histories", clients: 16, path: asking("/v1/history?by=region,tenant")},
		{name: "windows", clients: 64, path: asking("/v1/answer?by=tenant&window=5m")},
		{name: "prometheus", clients: 64, path: asking("/metrics/fleet?by=route,status,tenant")},
	}
	run := func(name string, crowds ...crowd) {
		b.Run(name, func(b *testing.B) {
			n, body := labelledFleet(b, 10_000)
			n.feedFor(3, body)
			b.ReportMetric(n.besiege(12, body, crowds...), "read-MB")
			b.ReportMetric(n.nodes[0].peakMB(), "peak-MB")
			b.ReportMetric(0, "ns/op")
		})
	}
	run("none")
	for _, c := range crowds {
		run(c.name, c)
	}
	run("all", crowds[1:]...)
}
