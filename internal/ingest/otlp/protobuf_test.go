package otlp

import (
	"slices"
	"testing"

	collectorpb "go.opentelemetry.io/proto/slim/otlp/collector/metrics/v1"
	"google.golang.org/protobuf/proto"

	"peerstat/internal/testtool"
)

// twoPoints returns a request in protobuf whose points have the same first attribute.
func twoPoints(t testing.TB) []byte {
	request, err := jsonFormat.decode([]byte(`{"resourceMetrics":[{"resource":{"attributes":[{"key":"r","value":{"intValue":1}}]},
		"scopeMetrics":[{"scope":{"name":"s"},"metrics":[{"name":"m","exponentialHistogram":{"aggregationTemporality":1,"dataPoints":[
		{"attributes":[{"key":"a","value":{"stringValue":"x"}}],"count":3,"positive":{"bucketCounts":[1,2]}},
		{"attributes":[{"key":"a","value":{"stringValue":"x"}},{"key":"b","value":{"kvlistValue":{"values":[{"key":"c"}]}}}]}]}}]}]}]}`))
	testtool.Must(t, err)
	body, err := proto.Marshal(request)
	testtool.Must(t, err)
	return body
}

func TestEqualAttributesShareTheirMemory(t *testing.T) {
	request, err := protobufFormat.decode(twoPoints(t))
	testtool.Must(t, err)
	points := request.GetResourceMetrics()[0].GetScopeMetrics()[0].GetMetrics()[0].GetExponentialHistogram().GetDataPoints()
	if points[0].GetAttributes()[0] != points[1].GetAttributes()[0] {
		t.Error("each point has its own copy")
	}
}

func FuzzProtobufIsReadAsByTheLibrary(f *testing.F) {
	body := twoPoints(f)
	f.Add(slices.Concat(body, body))
	for i := range body {
		damaged := slices.Clone(body)
		damaged[i] ^= 8 << (i % 3)
		f.Add(damaged)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var got, want collectorpb.ExportMetricsServiceRequest
		err, wantErr := unmarshalProtobuf(body, &got), proto.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxDepth}.Unmarshal(body, &want)
		if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(&got, &want) {
			t.Errorf("got %v and %v, want %v and %v", &got, err, &want, wantErr)
		}
	})
}
