package otlp

import (
	"bytes"
	"encoding/json"

	collectorpb "go.opentelemetry.io/proto/slim/otlp/collector/metrics/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// format is one of OTLP's two encodings, by its media type.
type format string

const (
	protobufFormat format = "application/x-protobuf"
	jsonFormat     format = "application/json"
)

// toProtobuf returns a request in the one encoding that the decoder reads.
func (f format) toProtobuf(body []byte) ([]byte, error) {
	if f == protobufFormat {
		return body, nil
	}
	// The hexadecimal ids of exemplars happen to be valid base64 too, and are not used.
	request, options := new(collectorpb.ExportMetricsServiceRequest), protojson.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxDepth}
	if err := options.Unmarshal(bytes.TrimPrefix(body, []byte("\ufeff")), request); err != nil {
		return nil, err
	}
	return proto.Marshal(request)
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
