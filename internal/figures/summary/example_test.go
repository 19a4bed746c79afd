package summary_test

import (
	"fmt"
	"log"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
)

func Example() {
	var leaves []*summary.Summary
	for i := range 1000 {
		var readings summary.Readings
		err := readings.Add(&summary.Batch{
			Gauges:   map[string]float64{"latency_ms": float64(i + 1)},
			Counters: map[string]uint64{"requests": 1<<63 - 1},
		})
		if err != nil {
			log.Fatal(err)
		}
		name := fmt.Sprint("edge-", i)
		leaves = append(leaves, readings.Freeze(summary.Origin{ID: ident.Of("fra", name), Name: name, Epoch: 7}))
	}
	region := ident.Of("fra", "").Prefix(ident.RegionDepth)
	merged, err := summary.Merge(7, region, leaves, summary.Names{})
	if err != nil {
		log.Fatal(err)
	}
	received, err := summary.Decode(merged.Append(nil))
	if err != nil {
		log.Fatal(err)
	}
	latency := received.Metric(summary.Gauge, "latency_ms")
	fmt.Println(received.Counted, latency.Mean(), latency.Quantile(0.99).Value, latency.Top()[0])
	fmt.Println(received.Metric(summary.Counter, "requests").Total())
	// Output:
	// 1000 500.5 990 {edge-999 1000}
	// 9223372036854775807000
}
