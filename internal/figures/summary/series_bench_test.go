package summary_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
)

// labelledDay draws nodes' readings from a fleet's counter series, and one distribution
// series for every 20 of those. Each node reports one in 50 of the former and one in 25 of the latter.
type labelledDay struct {
	testing.TB
	r      *rand.Rand
	labels []summary.Labels
	// scale rounds observations to its inverse, unless it is 0.
	scale float64
}

func newLabelledDay(tb testing.TB, series int) *labelledDay {
	d := &labelledDay{TB: tb, r: rand.New(rand.NewPCG(40, 0)), scale: 1000}
	for i := range series {
		n := i / 10
		flat := []string{
			"route", fmt.Sprintf("/api/v2/%x/items", uint32(n/20)*2654435761), "status", []string{"200", "304", "404", "503"}[n%4],
			"version", fmt.Sprint("v1.", n/4%5), "tier", "edge",
		}
		d.labels = append(d.labels, labels(tb, flat[:6+2*(i%2)]...))
	}
	return d
}

// zipf draws n distinct numbers below limit.
func (d *labelledDay) zipf(n, limit int) (drawn []int) {
	for seen := map[int]bool{}; len(drawn) < n; {
		if i := int(math.Pow(float64(limit+1), d.r.Float64())) - 1; !seen[i] {
			seen[i], drawn = true, append(drawn, i)
		}
	}
	return drawn
}

func (d *labelledDay) batches() (batches []*summary.Batch) {
	for _, i := range d.zipf(len(d.labels)/50, len(d.labels)) {
		batches = append(batches, count(d.labels[i], fmt.Sprint("http_counter_", i%10), 1+d.r.Uint64N(500)))
	}
	for _, i := range d.zipf(max(len(d.labels)/500, 1), len(d.labels)/20) {
		values := make([]float64, 1+d.r.IntN(200))
		for j := range values {
			if values[j] = latency.Draw(d.r, 0); d.scale > 0 {
				values[j] = math.Round(values[j]*d.scale) / d.scale
			}
		}
		batches = append(batches, &summary.Batch{Labels: d.labels[i], Distributions: map[string][]float64{fmt.Sprint("http_duration_", i%10): values}})
	}
	return batches
}

func (d *labelledDay) freeze(i int, batches []*summary.Batch) *summary.Summary {
	var readings summary.Readings
	if err := readings.Add(batches...); err != nil {
		d.Fatal(err)
	}
	return readings.Freeze(summary.Origin{ID: ident.ID{Region: uint32(i % 8), Node: d.r.Uint64()}, Epoch: epoch})
}

func (d *labelledDay) leaves(from, to int) (leaves []*summary.Summary) {
	for i := from; i < to; i++ {
		leaves = append(leaves, d.freeze(i, d.batches()))
	}
	return leaves
}

// BenchmarkLabelledDay reports the bytes of a node's part and of the total of 1,000 nodes.
func BenchmarkLabelledDay(b *testing.B) {
	for _, scale := range []float64{10, 1000, 0} {
		b.Run(fmt.Sprint("scale", scale), func(b *testing.B) {
			day := newLabelledDay(b, 10_000)
			day.scale = scale
			leaves, size := day.leaves(0, 1000), 0
			for _, l := range leaves {
				size += len(l.Append(nil))
			}
			var total *summary.Summary
			for b.Loop() {
				total = tree{TB: b}.fleet(leaves)
			}
			b.ReportMetric(float64(size/len(leaves)), "node-bytes")
			b.ReportMetric(float64(len(total.Append(nil))), "fleet-bytes")
		})
	}
}

// BenchmarkSeries times each step with so many counter series in the fleet, and a twentieth as many distributions.
func BenchmarkSeries(b *testing.B) {
	for _, series := range []int{100, 1000, 10_000, 100_000} {
		day := newLabelledDay(b, series)
		batches, parts := day.batches(), tree{TB: b}.children(sorted(day.leaves(0, 320)), ident.RegionDepth)
		own, total := day.freeze(0, batches), tree{TB: b}.merge(ident.Fleet, parts)
		for _, step := range []struct {
			name string
			run  func()
		}{
			{"add+freeze", func() { day.freeze(0, batches) }},
			{"split", func() { own.Headline(summary.Names{}); own.Split(8) }},
			{"merge", func() { _, _ = summary.Merge(epoch, ident.Fleet, parts, summary.Names{}) }},
			{"query", func() {
				for i := range total.Metrics {
					total.Metrics[i].Query([]string{"route"}, nil, 0)
				}
			}},
		} {
			b.Run(fmt.Sprint(series, "/", step.name), func(b *testing.B) {
				for b.Loop() {
					step.run()
				}
			})
		}
		benchmarkCodec(b, fmt.Sprint(series, "/node"), own)
		benchmarkCodec(b, fmt.Sprint(series, "/fleet"), total)
	}
}

// BenchmarkLabelledWrites times writes of one series each, drawn from so many.
func BenchmarkLabelledWrites(b *testing.B) {
	for _, values := range []int{1000, 1_000_000} {
		sets := make([]summary.Labels, values)
		for i := range sets {
			sets[i] = labels(b, "route", "/api/v2/items", "status", fmt.Sprint(200+i%5), "tenant", fmt.Sprint("tenant-", i))
		}
		for name, batch := range map[string]*summary.Batch{
			"counter":      count(plain, "requests", 1),
			"distribution": {Distributions: map[string][]float64{"request_ms": {41.7}}},
		} {
			b.Run(fmt.Sprint(name, "/", values), func(b *testing.B) {
				var readings summary.Readings
				for i := 0; b.Loop(); i++ {
					batch.Labels = sets[i%values]
					if err := readings.Add(batch); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

// BenchmarkFreezeAtCapacity times the close of a node with every series in use, and busy.
func BenchmarkFreezeAtCapacity(b *testing.B) {
	day := newLabelledDay(b, 50_000)
	values := make([]float64, 20_000)
	for b.Loop() {
		b.StopTimer()
		var readings summary.Readings
		for i := range 5000 {
			batch := count(day.labels[10*i], "requests", 1)
			if i < 200 {
				for j := range values {
					values[j] = latency.Draw(day.r, 0)
				}
				batch.Distributions = map[string][]float64{"request_ms": values}
				add(b, &readings, &summary.Batch{Labels: batch.Labels, Distributions: map[string][]float64{"request_ms": values[:500]}})
			}
			add(b, &readings, batch)
		}
		b.StartTimer()
		readings.Freeze(summary.Origin{})
	}
}

// BenchmarkWindowOfNewSeries times one step of a window whose every epoch has 25,000 series that no other has.
func BenchmarkWindowOfNewSeries(b *testing.B) {
	epochAt := func(at int64) *summary.Summary {
		var leaves []*summary.Summary
		for n := range 5 {
			var readings summary.Readings
			for i := range 5000 {
				add(b, &readings, count(labels(b, "user", fmt.Sprintf("u%d-%d-%d", n, at, i)), fmt.Sprint("c", i%10), 1))
			}
			leaves = append(leaves, readings.Freeze(summary.Origin{ID: ident.ID{Node: uint64(n) << 60}, Epoch: at}))
		}
		total, err := summary.Merge(at, ident.Fleet, leaves, summary.Names{})
		if err != nil {
			b.Fatal(err)
		}
		return total
	}
	window, err := summary.Over(epochAt(1), epochAt(2), epochAt(3), epochAt(4))
	next := epochAt(5).Append(nil)
	for err == nil && b.Loop() {
		_, err = summary.Over(window, decode(b, next))
	}
	if err != nil {
		b.Fatal(err)
	}
}

// BenchmarkSmallSummaries times the steps of a parent of 16 nodes, each with so many of a fleet's counter series.
func BenchmarkSmallSummaries(b *testing.B) {
	for _, series := range []int{1, 10, 200} {
		day := newLabelledDay(b, 20*series)
		var leaves []*summary.Summary
		for range 16 {
			var batches []*summary.Batch
			for _, i := range day.zipf(series, len(day.labels)) {
				batches = append(batches, count(day.labels[i], fmt.Sprint("http_counter_", i%10), 1+day.r.Uint64N(500)))
			}
			leaves = append(leaves, day.freeze(0, batches))
		}
		benchmarkCodec(b, fmt.Sprint(series), leaves[0])
		b.Run(fmt.Sprint(series, "/merge"), func(b *testing.B) {
			for b.Loop() {
				if _, err := summary.Merge(epoch, ident.Fleet, leaves, summary.Names{}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
