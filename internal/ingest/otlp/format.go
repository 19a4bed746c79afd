package otlp

import (
	"bytes"
	"encoding/json"
	"fmt"

	collectorpb "go.opentelemetry.io/proto/slim/otlp/collector/metrics/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// format is one of OTLP's two encodings, by its media type.
type format string

const (
	protobufFormat format = "application/x-protobuf"
	jsonFormat     format = "application/json"
)

const (
	// A small body can decode into a great many objects, so their memory is estimated first, in bytes.
	maxDecoded, messageSize, numberSize = 40 << 20, 100, 8
	maxPoints, maxBuckets               = 25_000, 400_000
	maxDepth                            = 32
)

func (f format) decode(body []byte) (*collectorpb.ExportMetricsServiceRequest, error) {
	request := new(collectorpb.ExportMetricsServiceRequest)
	var size int
	var unmarshal func([]byte, proto.Message) error
	if f == jsonFormat {
		// The hexadecimal ids of exemplars happen to be valid base64 too, and are not used.
		body = bytes.TrimPrefix(body, []byte("\ufeff"))
		size = messageSize*bytes.Count(body, []byte("{")) + numberSize*bytes.Count(body, []byte(",")) + len(body)/2
		unmarshal = protojson.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxDepth}.Unmarshal
	} else {
		size = decodedSize(body, request.ProtoReflect().Descriptor(), maxDepth)
		unmarshal = proto.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxDepth}.Unmarshal
	}
	if size > maxDecoded {
		return nil, tooLarge("the request has too many points and attributes")
	}
	if err := unmarshal(body, request); err != nil {
		return nil, fmt.Errorf("the body is not OTLP metrics in %s: %.200s", f, err)
	}
	if points, buckets := measure(request); points > maxPoints || buckets > maxBuckets {
		return nil, tooLarge(fmt.Sprintf("the request has more than %d points or %d buckets", maxPoints, maxBuckets))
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

// decodedSize estimates the memory that a message takes once decoded. It stops at the first fault, which decoding reports.
func decodedSize(message []byte, kind protoreflect.MessageDescriptor, depth int) int {
	size, fields := messageSize, kind.Fields()
	for len(message) > 0 && depth > 0 && size <= maxDecoded {
		number, wire, tag := protowire.ConsumeTag(message)
		if tag < 0 {
			break
		}
		length := protowire.ConsumeFieldValue(number, wire, message[tag:])
		if length < 0 {
			break
		}
		if wire == protowire.BytesType {
			value, _ := protowire.ConsumeBytes(message[tag:])
			switch field := fields.ByNumber(number); {
			case field == nil:
			case field.Kind() == protoreflect.MessageKind:
				size += decodedSize(value, field.Message(), depth-1)
			case field.Kind() == protoreflect.Uint64Kind:
				size += numberSize * len(value)
			default:
				size += len(value) + 2*numberSize
			}
		} else {
			size += numberSize
		}
		message = message[tag+length:]
	}
	return size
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
	return protowire.AppendString(protowire.AppendTag(nil, messageField, protowire.BytesType), message)
}
