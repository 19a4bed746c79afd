package otlp

import (
	"bytes"
	"encoding/json"
	"fmt"

	collectorpb "go.opentelemetry.io/proto/slim/otlp/collector/metrics/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// format is one of OTLP's two encodings, by its media type.
type format string

const (
	protobufFormat format = "application/x-protobuf"
	jsonFormat     format = "application/json"
)

const maxPoints, maxBuckets = 25_000, 400_000

var errManyPoints = tooLarge(fmt.Sprintf("the request has more than %d points or %d buckets", maxPoints, maxBuckets))

func (f format) decode(body []byte) (*collectorpb.ExportMetricsServiceRequest, error) {
	request := new(collectorpb.ExportMetricsServiceRequest)
	unmarshal := unmarshalProtobuf
	if f == jsonFormat {
		// The hexadecimal ids of exemplars happen to be valid base64 too, and are not used.
		body = bytes.TrimPrefix(body, []byte("\ufeff"))
		unmarshal = protojson.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxDepth}.Unmarshal
	}
	if err := unmarshal(body, request); err != nil {
		return nil, fmt.Errorf("the body is not OTLP metrics in %s: %.200s", f, err)
	}
	if points, buckets := measure(request); points > maxPoints || buckets > maxBuckets {
		return nil, errManyPoints
	}
	return request, nil
}

// measure counts what takes further memory on its way to the node.
func measure(request *collectorpb.ExportMetricsServiceRequest) (points, buckets int) {
	for _, rm := range request.GetResourceMetrics() {
		for _, sm := range rm.GetScopeMetrics() {
			for _, m := range sm.GetMetrics() {
				explicit, exponential := m.GetHistogram().GetDataPoints(), m.GetExponentialHistogram().GetDataPoints()
				points += max(1, len(m.GetGauge().GetDataPoints())+len(m.GetSum().GetDataPoints())+len(explicit)+len(exponential))
				for _, p := range explicit {
					buckets += len(p.GetBucketCounts())
				}
				for _, p := range exponential {
					buckets += filled(p.GetPositive().GetBucketCounts()) + filled(p.GetNegative().GetBucketCounts())
				}
			}
		}
	}
	return points, buckets
}

// filled counts the buckets that are not empty. An exponential histogram's others take no memory.
func filled(counts []uint64) (n int) {
	for _, count := range counts {
		if count > 0 {
			n++
		}
	}
	return n
}

func (f format) encode(response *collectorpb.ExportMetricsServiceResponse) []byte {
	marshal := proto.Marshal
	if f == jsonFormat {
		marshal = protojson.Marshal
	}
	body, _ := marshal(response) // Its one text is valid UTF-8.
	return body
}

// encodeStatus returns a google.rpc.Status, of which OTLP uses only the message.
func (f format) encodeStatus(message string) []byte {
	if f == jsonFormat {
		body, _ := json.Marshal(map[string]string{"message": message})
		return body
	}
	const messageField = 2
	return appendField(nil, messageField, []byte(message))
}

// appendField adds a protobuf field that holds text or a message.
func appendField(b []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, field, protowire.BytesType), value)
}
