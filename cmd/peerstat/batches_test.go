package main

import (
	"fmt"
	"testing"
	"time"

	collectorpb "go.opentelemetry.io/proto/slim/otlp/collector/metrics/v1"
	commonpb "go.opentelemetry.io/proto/slim/otlp/common/v1"
	metricspb "go.opentelemetry.io/proto/slim/otlp/metrics/v1"
	"google.golang.org/protobuf/proto"

	"peerstat/api"
	"peerstat/internal/testtool"
)

// A Collector's default batch has batchPoints. Here each is a histogram with an SDK's default of 160 buckets.
const batchPoints, batchAttributes, buckets, filledBuckets = 8192, 12, 160, 20

// exponentialBatch returns the body of a batch in which each filled bucket has the count.
func exponentialBatch(t testing.TB, temporality metricspb.AggregationTemporality, from, to time.Time, count uint64) string {
	histogram := &metricspb.ExponentialHistogram{AggregationTemporality: temporality}
	for i := range batchPoints {
		counts := make([]uint64, buckets)
		for b := range filledBuckets {
			counts[(i+b*buckets/filledBuckets)%buckets] = count
		}
		point := &metricspb.ExponentialHistogramDataPoint{
			StartTimeUnixNano: uint64(from.UnixNano()), TimeUnixNano: uint64(to.UnixNano()), Count: count * filledBuckets, Scale: 3,
			Positive: &metricspb.ExponentialHistogramDataPoint_Buckets{BucketCounts: counts},
		}
		for a := range batchAttributes {
			value := &commonpb.AnyValue_StringValue{StringValue: fmt.Sprint("a usual value ", i>>a)}
			point.Attributes = append(point.Attributes, &commonpb.KeyValue{Key: fmt.Sprint("some.attribute.", a), Value: &commonpb.AnyValue{Value: value}})
		}
		histogram.DataPoints = append(histogram.DataPoints, point)
	}
	body, err := proto.Marshal(&collectorpb.ExportMetricsServiceRequest{ResourceMetrics: []*metricspb.ResourceMetrics{{ScopeMetrics: []*metricspb.ScopeMetrics{{
		Metrics: []*metricspb.Metric{{Name: "latency", Data: &metricspb.Metric_ExponentialHistogram{ExponentialHistogram: histogram}}},
	}}}}})
	testtool.Must(t, err)
	return string(body)
}

// Each batch covers three epochs, so most of its growth waits in the agent.
func TestBatchesOfExponentialHistogramsExhaustNothing(t *testing.T) {
	testtool.Long(t)
	const batches, interval = 4, 3 * time.Second
	for name, isDelta := range map[string]bool{"cumulative": false, "delta": true} {
		t.Run(name, func(t *testing.T) { // not in parallel, since it is busy
			p := newNetwork(t, 1).settle().nodes[0]
			start := time.Now()
			for i := range time.Duration(batches) {
				from, to := start.Add(i*interval), start.Add((i+1)*interval)
				body := exponentialBatch(t, metricspb.AggregationTemporality_AGGREGATION_TEMPORALITY_CUMULATIVE, start, to, 30*uint64(i+1))
				if isDelta {
					body = exponentialBatch(t, metricspb.AggregationTemporality_AGGREGATION_TEMPORALITY_DELTA, from, to, 30)
				}
				time.Sleep(time.Until(to))
				if code, text := p.do("POST", "/v1/metrics", body, "Content-Type", "application/x-protobuf"); code != 200 || text != "" {
					t.Fatalf("a batch got %d %q", code, text)
				}
			}
			eventually(t, "every reading is counted", func() bool {
				time.Sleep(time.Second)
				a := get[api.Answer](p, "/v1/answer?window=1m&settled=false")
				count := a.Histograms["latency"].Count
				if a.Late != nil { // A batch spans three epochs, so some of it comes after theirs.
					count += a.Late.Histograms["latency"].Count
				}
				return count == batches*batchPoints*filledBuckets*30
			})
			peak := p.peakMB()
			t.Logf("the peak is %.0f MB", peak)
			if peak > memoryCeiling && !raceDetector() {
				t.Errorf("the agent took %.0f MB", peak)
			}
		})
	}
}
