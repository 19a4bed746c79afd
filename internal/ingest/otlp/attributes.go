package otlp

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"strconv"

	commonpb "go.opentelemetry.io/proto/slim/otlp/common/v1"
	"google.golang.org/protobuf/proto"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// maxValue is the longest encoding of a list or a map that is decoded, which can take a hundred times that. No label holds a longer one.
const maxValue = 64 << 10

// readAttribute writes a KeyValue as OpenTelemetry asks of systems that have only text: a string as itself, and the rest as JSON.
// It also returns a hash of what that text does not show.
func readAttribute(f fields) (label summary.Label, types uint64) {
	var encoded []byte
	for f.next() {
		switch f.tag {
		case 1<<3 | nested:
			label.Name = f.text()
		case 2<<3 | nested:
			encoded = f.merged(encoded)
		}
	}
	switch value := f.of(encoded); {
	case value.next() && len(value.rest) == 0 && value.tag == 1<<3|nested:
		label.Value, types = value.text(), stringType
	case len(encoded) > maxValue:
		label.Value = base64.StdEncoding.EncodeToString(encoded)
	default:
		var v commonpb.AnyValue
		if err := (proto.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxDepth}).Unmarshal(encoded, &v); err != nil {
			f.fail(err)
		}
		label.Value, types = textOf(&v), typeOf(&v)
	}
	return label, growth.Mix(growth.Hash(label.Name, ""), types)
}

func textOf(value *commonpb.AnyValue) string {
	switch plain := plainValue(value).(type) {
	case string:
		return plain
	case int64:
		return strconv.FormatInt(plain, 10)
	case nil:
		return ""
	default:
		encoded, _ := json.Marshal(plain) // plainValue returns nothing that JSON lacks
		return string(encoded)
	}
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

const stringType = 1

func typeOf(value *commonpb.AnyValue) (hash uint64) {
	switch v := value.GetValue().(type) {
	case *commonpb.AnyValue_StringValue:
		return stringType
	case *commonpb.AnyValue_BoolValue:
		return 2
	case *commonpb.AnyValue_IntValue:
		return 3
	case *commonpb.AnyValue_DoubleValue:
		return 4
	case *commonpb.AnyValue_BytesValue:
		return 5
	case *commonpb.AnyValue_KvlistValue:
		for _, a := range v.KvlistValue.GetValues() {
			hash += growth.Mix(growth.Hash(a.GetKey(), ""), typeOf(a.GetValue()))
		}
		return growth.Mix(6, hash)
	case *commonpb.AnyValue_ArrayValue:
		hash = 7
		for _, item := range v.ArrayValue.GetValues() {
			hash = growth.Mix(hash, typeOf(item))
		}
	}
	return hash
}
