package otlp

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"

	commonpb "go.opentelemetry.io/proto/slim/otlp/common/v1"
	metricspb "go.opentelemetry.io/proto/slim/otlp/metrics/v1"

	"peerstat/internal/figures/histogram"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// labelOf writes an attribute as OpenTelemetry asks of systems that have only text: a string as itself, and the rest as JSON.
func labelOf(a *commonpb.KeyValue) summary.Label {
	label := summary.Label{Name: a.GetKey()}
	switch v := a.GetValue().GetValue().(type) {
	case nil:
	case *commonpb.AnyValue_StringValue:
		label.Value = v.StringValue
	case *commonpb.AnyValue_IntValue:
		label.Value = strconv.FormatInt(v.IntValue, 10)
	default:
		plain := plainValue(a.GetValue())
		if text, ok := plain.(string); ok {
			label.Value = text
		} else {
			encoded, _ := json.Marshal(plain) // plainValue returns nothing that JSON lacks
			label.Value = string(encoded)
		}
	}
	return label
}

func plainValue(value *commonpb.AnyValue) any {
	switch v := value.GetValue().(type) {
	case *commonpb.AnyValue_StringValue:
		return v.StringValue
	case *commonpb.AnyValue_BoolValue:
		return v.BoolValue
	case *commonpb.AnyValue_IntValue:
		return v.IntValue
	case *commonpb.AnyValue_DoubleValue:
		if math.IsNaN(v.DoubleValue) || math.IsInf(v.DoubleValue, 0) {
			return fmt.Sprint(v.DoubleValue)
		}
		return v.DoubleValue
	case *commonpb.AnyValue_BytesValue:
		return base64.StdEncoding.EncodeToString(v.BytesValue)
	case *commonpb.AnyValue_ArrayValue:
		list := make([]any, len(v.ArrayValue.GetValues()))
		for i, item := range v.ArrayValue.GetValues() {
			list[i] = plainValue(item)
		}
		return list
	case *commonpb.AnyValue_KvlistValue:
		object := map[string]any{}
		for _, item := range v.KvlistValue.GetValues() {
			object[item.GetKey()] = plainValue(item.GetValue())
		}
		return object
	}
	return nil
}

func numberOf(p *metricspb.NumberDataPoint, _ bool) (growth.Total, error) {
	if p.GetValue() == nil {
		return growth.Total{}, errors.New("a point has neither asInt nor asDouble")
	}
	return growth.Total{Value: p.GetAsDouble() + float64(p.GetAsInt())}, nil
}

func countOf(p *metricspb.NumberDataPoint, isDelta bool) (growth.Total, error) {
	total, err := numberOf(p, isDelta)
	if isDelta && total.Value < 0 {
		return total, errors.New("it fell, and counters only go up; send an up-down counter as cumulative")
	}
	return total, cmp.Or(err, growth.CheckTotal(total.Value))
}

func explicitOf(p *metricspb.HistogramDataPoint, isDelta bool) (growth.Total, error) {
	counts := p.GetBucketCounts()
	if len(counts)+len(p.GetExplicitBounds()) == 0 {
		counts = []uint64{p.GetCount()} // A histogram may have only a count and a sum.
	}
	buckets, err := histogram.Explicit(p.GetExplicitBounds(), counts)
	if isDelta {
		buckets = buckets.Within(optional(p.Min), optional(p.Max))
	}
	return totalOf(buckets, p.GetCount(), p.Sum, err)
}

func exponentialOf(p *metricspb.ExponentialHistogramDataPoint, isDelta bool) (growth.Total, error) {
	positive, negative := p.GetPositive(), p.GetNegative()
	if n := len(positive.GetBucketCounts()) + len(negative.GetBucketCounts()); n > histogram.MaxBuckets {
		return growth.Total{}, fmt.Errorf("a histogram has %d buckets, and the most is %d", n, histogram.MaxBuckets)
	}
	buckets, err := histogram.Exponential{
		Scale: int(p.GetScale()), ZeroThreshold: p.GetZeroThreshold(), ZeroCount: p.GetZeroCount(),
		Positive: bucketsOf(positive), Negative: bucketsOf(negative),
	}.Histogram()
	if isDelta {
		buckets = buckets.Within(optional(p.Min), optional(p.Max))
	}
	return totalOf(buckets, p.GetCount(), p.Sum, err)
}

func bucketsOf(side *metricspb.ExponentialHistogramDataPoint_Buckets) []histogram.Bucket {
	buckets := make([]histogram.Bucket, 0, filled(side.GetBucketCounts()))
	for i, count := range side.GetBucketCounts() {
		if count > 0 { // OTLP numbers a bucket by its lower end, and package histogram by its upper.
			buckets = append(buckets, histogram.Bucket{Index: int64(side.GetOffset()) + int64(i) + 1, Count: count})
		}
	}
	return buckets
}

func totalOf(buckets histogram.Histogram, count uint64, sum *float64, err error) (growth.Total, error) {
	if err == nil && count != buckets.Count() {
		err = fmt.Errorf("a histogram's count is %d, but its buckets hold %d", count, buckets.Count())
	}
	return growth.Total{Value: float64(count), Buckets: buckets, Sum: optional(sum)}, cmp.Or(err, growth.CheckTotal(float64(count)))
}

func optional(v *float64) float64 {
	if v == nil {
		return math.NaN()
	}
	return *v
}
