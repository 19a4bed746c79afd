package otlp

// This file estimates the memory that a request takes once it is decoded. A small body can decode into a great many objects.

import (
	collectorpb "go.opentelemetry.io/proto/slim/otlp/collector/metrics/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// These are in bytes. A point, and each object around it, takes outerSize. One inside it, such as an attribute, takes innerSize.
	maxDecoded, outerSize, innerSize, numberSize = 40 << 20, 250, 100, 8
	// pointDepth is how many objects deep a point is.
	pointDepth = 6
	maxDepth   = 32
)

func objectSize(depth int) int {
	if depth <= pointDepth {
		return outerSize
	}
	return innerSize
}

// decodedSize returns the estimate, or an error if that is too much.
func (f format) decodedSize(body []byte) (size int, err error) {
	if f == jsonFormat {
		size = jsonSize(body)
	} else {
		size = messageSize(body, new(collectorpb.ExportMetricsServiceRequest).ProtoReflect().Descriptor(), 1)
	}
	if size > maxDecoded {
		return 0, tooLarge("the request has too many points and attributes")
	}
	return size, nil
}

func jsonSize(body []byte) int {
	size, depth, inText := len(body)/2, 0, false
	for i := 0; i < len(body); i++ {
		switch c := body[i]; {
		case c == '"':
			inText = !inText
		case c == '\\':
			i++
		case inText:
		case c == '{':
			depth++
			size += objectSize(depth)
		case c == '}':
			depth--
		case c == ',':
			size += numberSize
		}
	}
	return size
}

// messageSize stops at the first fault, which decoding reports.
func messageSize(message []byte, kind protoreflect.MessageDescriptor, depth int) int {
	size, fields := objectSize(depth), kind.Fields()
	for len(message) > 0 && depth <= maxDepth && size <= maxDecoded {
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
				size += messageSize(value, field.Message(), depth+1)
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
