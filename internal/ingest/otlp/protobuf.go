package otlp

// This file decodes protobuf so that equal attributes share their memory. Apart, they are two thirds of a usual request.

import (
	commonpb "go.opentelemetry.io/proto/slim/otlp/common/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Up to maxShared attributes are remembered at a time, each of up to maxSharedSize bytes.
const maxShared, maxSharedSize = 4096, 256

// sharedAttributes has those that were decoded lately, by their encoding.
type sharedAttributes map[string]*commonpb.KeyValue

// unmarshalProtobuf is proto.Unmarshal without unknown fields. The result's attributes must not be changed.
func unmarshalProtobuf(body []byte, into proto.Message) error {
	return sharedAttributes{}.unmarshal(body, into.ProtoReflect(), 1)
}

// unmarshal walks down to the points and their attributes, and leaves all other fields to the library.
func (s sharedAttributes) unmarshal(body []byte, into protoreflect.Message, depth int) error {
	fields, from := into.Descriptor().Fields(), 0
	for at, size := 0, 0; at < len(body); at += size {
		var number protowire.Number
		var wire protowire.Type
		if number, wire, size = protowire.ConsumeField(body[at:]); size < 0 {
			break
		}
		field := fields.ByNumber(number)
		if field == nil || field.Message() == nil || wire != protowire.BytesType || depth == pointDepth && !isAttributes(field) {
			continue
		}
		if err := merge(body[from:at], into.Interface(), depth); err != nil {
			return err
		}
		_, _, tag := protowire.ConsumeTag(body[at:])
		value, _ := protowire.ConsumeBytes(body[at+tag:])
		if err := s.unmarshalField(value, into.Mutable(field), field, depth+1); err != nil {
			return err
		}
		from = at + size
	}
	return merge(body[from:], into.Interface(), depth)
}

func (s sharedAttributes) unmarshalField(value []byte, into protoreflect.Value, field protoreflect.FieldDescriptor, depth int) error {
	switch {
	case !field.IsList():
		return s.unmarshal(value, into.Message(), depth)
	case !isAttributes(field):
		return s.unmarshal(value, into.List().AppendMutable().Message(), depth)
	}
	attribute := s[string(value)]
	if attribute == nil {
		attribute = new(commonpb.KeyValue)
		if err := merge(value, attribute, depth); err != nil {
			return err
		}
		if len(s) == maxShared {
			clear(s)
		}
		if len(value) <= maxSharedSize {
			s[string(value)] = attribute
		}
	}
	into.List().Append(protoreflect.ValueOfMessage(attribute.ProtoReflect()))
	return nil
}

func isAttributes(field protoreflect.FieldDescriptor) bool {
	return field.Message().Name() == "KeyValue"
}

// merge adds encoded fields to a message that is so many deep in a request.
func merge(fields []byte, into proto.Message, depth int) error {
	if len(fields) == 0 {
		return nil
	}
	return proto.UnmarshalOptions{Merge: true, DiscardUnknown: true, RecursionLimit: maxDepth - depth + 1}.Unmarshal(fields, into)
}
