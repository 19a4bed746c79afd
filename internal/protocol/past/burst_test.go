package past_test

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/lab/scenario"
)

// BenchmarkBursts has nodes that hold nothing read windows of many records, each of which takes a request that link's
// datagram rate limit must allow. It checks every figure, and reports simulated seconds. Run it with -benchtime 1x.
func BenchmarkBursts(b *testing.B) {
	const shardBytes, readers = 400, 5
	f := newFleet(b, scenario.Options{Seed: 31, Nodes: 80, Day: scenario.Lossy}, shardBytes)
	last := 131 - f.Base()%6 // a long window ends with a minute
	f.after(last+2, 3*second)
	reader := 0
	for _, c := range []struct {
		name string
		ask  node.Ask
	}{
		{"5m-one", node.Ask{Window: 5 * time.Minute, Metrics: []string{"hits0"}}},
		{"20m-all", node.Ask{Window: 20 * time.Minute}},
		{"5m-one-regions", node.Ask{Window: 5 * time.Minute, Metrics: []string{"hits0"}, ByRegion: true}},
		{"20m-headline-regions", node.Ask{Window: 20 * time.Minute, Metrics: []string{"requests"}, ByRegion: true}},
		{"10m-all-regions", node.Ask{Window: 10 * time.Minute, ByRegion: true}},
	} {
		var took []time.Duration
		for range readers {
			reader += 3
			start := f.Now()
			f.want(reader, last, c.ask, f.everyone(last+1-int64(c.ask.Window/f.s.Epoch), last))
			took = append(took, f.Now()-start)
		}
		slices.Sort(took)
		b.ReportMetric(took[readers/2].Seconds(), c.name+"-p50-s")
		b.ReportMetric(took[readers-1].Seconds(), c.name+"-max-s")
	}
}
