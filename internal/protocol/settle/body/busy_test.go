package body_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// busyLeaf returns a node's epoch of requests, counted by customer and status, with their latencies by route.
func busyLeaf(rng *rand.Rand, node int, epoch int64, requests, customers, routes int) *summary.Summary {
	var r summary.Readings
	zipf := func(n int) string {
		if rng.IntN(2) == 0 {
			return fmt.Sprint(rng.IntN(n))
		}
		return fmt.Sprint(int(math.Pow(float64(n), rng.Float64())))
	}
	for range requests {
		status := fmt.Sprint(200 + 100*min(int(rng.ExpFloat64()*0.6), 3))
		must(0, r.Add(
			&summary.Batch{Labels: must(summary.NewLabels(map[string]string{"customer": zipf(customers), "status": status})), Counters: map[string]uint64{"requests": 1}},
			&summary.Batch{Labels: must(summary.NewLabels(map[string]string{"route": zipf(routes)})), Distributions: map[string][]float64{"latency": {math.Round(400*math.Exp(rng.NormFloat64())) / 10}}},
		))
	}
	name := fmt.Sprint("n", node)
	return r.Freeze(summary.Origin{ID: ident.Of("fra", name), Name: name, Epoch: epoch})
}

// busyMinute returns the history's rows of a minute, by metric shard, without briefs: the fleet's, and then the live ones.
func busyMinute(p settle.Period, own, live func(epoch int64) []*summary.Summary) (s historyShards) {
	var parts []*body.Body
	var answers historyShards
	for epoch := p.Start / 10; epoch < p.End()/10; epoch++ {
		leaves := own(epoch)
		for _, leaf := range leaves {
			parts = append(parts, body.Counted(leaf, body.Place{Region: "fra", Expected: len(leaves), ExpectedHere: len(leaves)}))
		}
		total := must(summary.Merge(epoch, ident.Fleet, live(epoch), summary.Names{}))
		for i, part := range body.SplitSeriesShard(total, summary.Expectation{Nodes: len(leaves)}) {
			if part != nil {
				key := settle.Key{Source: settle.Source{Level: settle.Live, Boot: 1, MetricShard: uint8(i)}, Period: settle.EpochOf(figures.Epochs, epoch)}
				answers[i] = append(answers[i], settle.Row{Key: key, Body: part})
			}
		}
	}
	s.addTree([]settle.Row{{Key: settle.Key{Period: p}, Body: must(body.Sum(parts...)).Bytes()}}, func(int) bool { return true })
	for i := range s {
		s[i] = append(s[i], answers[i]...)
	}
	return s
}

// briefly returns rows as a replica loads them for a read.
func briefly(rows []settle.Row, metrics, labels []string) (loaded []settle.Row) {
	for _, row := range rows {
		_, rest := settle.CutBrief(row.Body)
		if len(rest) < len(row.Body) {
			row.Body = row.Body[:len(row.Body)-len(rest)]
		}
		loaded = append(loaded, row)
	}
	for _, i := range figures.Lacking(loaded, metrics, labels) {
		loaded[i] = rows[i]
	}
	return loaded
}

func withBriefs(rows []settle.Row) (briefed []settle.Row) {
	for _, row := range rows {
		row.Body = figures.Brief(row.Body)
		briefed = append(briefed, row)
	}
	return briefed
}

// BenchmarkABusyMinute reads a minute of a CDN's, in which two nodes take two million requests.
func BenchmarkABusyMinute(b *testing.B) {
	rng, leaves := rand.New(rand.NewPCG(1, 2)), map[int64][]*summary.Summary{}
	at := func(epoch int64) []*summary.Summary {
		for node := len(leaves[epoch]); node < 2; node++ {
			leaves[epoch] = append(leaves[epoch], busyLeaf(rng, node, epoch, 180_000, 20_000, 2000))
		}
		return leaves[epoch]
	}
	all := busyMinute(minute, at, at)
	for _, read := range [][2]string{{"requests", ""}, {"requests", "customer"}, {"latency", ""}, {"latency", "route"}} {
		metrics, labels := read[:1], []string{"", read[1]}
		plain := all[summary.ShardOf(read[0], settle.MetricShards)]
		briefed := withBriefs(plain)
		b.Run(read[0]+" by "+read[1]+" whole", func(b *testing.B) {
			for b.Loop() {
				must(figures.Best(plain, metrics, labels...))
			}
		})
		b.Run(read[0]+" by "+read[1]+" with briefs", func(b *testing.B) {
			for b.Loop() {
				must(figures.Best(briefly(briefed, metrics, labels), metrics, labels...))
			}
		})
		if read[1] == "" {
			b.Run(read[0]+" making briefs", func(b *testing.B) {
				for b.Loop() {
					withBriefs(plain)
				}
				b.ReportMetric(float64(len(plain[0].Body)), "bytes")
				b.ReportMetric(float64(len(briefed[0].Body)-len(plain[0].Body)), "brief-bytes")
			})
		}
	}
}
