package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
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

// The batches take a whole core, so a host that has less falls behind. That may cost starvedPatience, but no memory and no reading.
const starvedPatience = 8 * time.Minute

// export sends a batch as an exporter does: again after a 503, or if there is no reply.
// Only once a reply has been missed may another say that its deltas had been taken.
func (p *process) export(body string) {
	p.t.Helper()
	isMissed := false
	testtool.Within(p.t, starvedPatience, func() (bool, string) {
		reply, err := p.client.Post(p.url+"/v1/metrics", "application/x-protobuf", strings.NewReader(body))
		if err != nil {
			p.mustRun()
			isMissed = true
			return false, err.Error()
		}
		defer reply.Body.Close()
		text, err := io.ReadAll(reply.Body)
		isMissed = isMissed || err != nil
		isClean := len(text) == 0 || isMissed && strings.Contains(string(text), "a point equals one that was taken")
		if reply.StatusCode != http.StatusServiceUnavailable && (reply.StatusCode != http.StatusOK || !isClean) {
			p.t.Fatalf("a batch got %d %q", reply.StatusCode, text)
		}
		return err == nil && reply.StatusCode == http.StatusOK, reply.Status
	})
}

func (p *process) mustRun() {
	p.t.Helper()
	select {
	case <-p.Exited:
		p.t.Fatal("the agent has exited")
	default:
	}
}

// hour returns a histogram's count in the last hour, with what came after its own epochs, and the epochs since 1970 that the window lacks.
// Both are 0 if there is no answer in time.
func (p *process) hour(metric string, settled bool) (count uint64, lacks int64) {
	p.t.Helper()
	var a api.Answer
	reply, err := p.client.Get(fmt.Sprint(p.url, "/v1/answer?window=1h&settled=", settled))
	if err != nil {
		p.mustRun()
		return 0, 0
	}
	defer reply.Body.Close()
	if json.NewDecoder(reply.Body).Decode(&a) != nil || a.Window == nil {
		return 0, 0
	}
	if count = a.Histograms[metric].Count; a.Late != nil {
		count += a.Late.Histograms[metric].Count
	}
	return count, a.Epoch - int64(a.Window.Epochs-a.Window.MissingEpochs)
}

const batches, interval = 4, 3 * time.Second

// takeBatches returns a new agent once it has counted four batches. Each covers three epochs, so most of its growth waits in the agent.
func takeBatches(t testing.TB, isDelta bool) *process {
	const readings = batches * batchPoints * filledBuckets * 30
	p := newNetwork(t, 1).settle().nodes[0]
	_, lacked := p.hour("latency", false)
	start := time.Now()
	for i := range time.Duration(batches) {
		from, to := start.Add(i*interval), start.Add((i+1)*interval)
		body := exponentialBatch(t, metricspb.AggregationTemporality_AGGREGATION_TEMPORALITY_CUMULATIVE, start, to, 30*uint64(i+1))
		if isDelta {
			body = exponentialBatch(t, metricspb.AggregationTemporality_AGGREGATION_TEMPORALITY_DELTA, from, to, 30)
		}
		time.Sleep(time.Until(to))
		p.export(body)
	}
	testtool.Within(t, starvedPatience, func() (bool, string) {
		time.Sleep(time.Second)
		count, lacks := p.hour("latency", false)
		if count < readings && lacks > lacked { // A starved node misses live answers, and only the settled view heals.
			count, _ = p.hour("latency", true)
		}
		if count > readings {
			t.Fatalf("%d readings of %d are counted", count, readings)
		}
		return count == readings, fmt.Sprintf("%d readings of %d are counted", count, readings)
	})
	return p
}

var temporalities = map[string]bool{"cumulative": false, "delta": true}

func TestBatchesOfExponentialHistogramsExhaustNothing(t *testing.T) {
	testtool.Long(t)
	for name, isDelta := range temporalities {
		t.Run(name, func(t *testing.T) { // not in parallel, since it is busy
			p := takeBatches(t, isDelta)
			p.wantWithinCeiling()
			// On a core of its own, it would have counted all within 20 s of the last batch.
			if cpu := p.cpu(); cpu > batches*interval+20*time.Second && !raceDetector() {
				t.Errorf("the agent took %v of CPU", cpu)
			}
		})
	}
}

// BenchmarkBatchesOfExponentialHistograms reports the agent's costs, which double on a busy machine. Run it with -benchtime 1x.
func BenchmarkBatchesOfExponentialHistograms(b *testing.B) {
	for name, isDelta := range temporalities {
		b.Run(name, func(b *testing.B) {
			p := takeBatches(b, isDelta)
			b.ReportMetric(p.cpu().Seconds(), "cpu-s")
			b.ReportMetric(p.peakMB(), "peak-MB")
			b.ReportMetric(0, "ns/op")
		})
	}
}
