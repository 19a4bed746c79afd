package otlp

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
)

// A tag is a field's number times eight, plus one of these.
const varint, fixed64, nested = uint64(protowire.VarintType), uint64(protowire.Fixed64Type), uint64(protowire.BytesType)

// fields steps through the fields of a protobuf message.
type fields struct {
	rest []byte
	// fault is the first of the whole request.
	fault *error
	// The field that next has found has a number, or bytes if it is nested.
	tag, number uint64
	bytes       []byte
}

func (f *fields) next() bool {
	b := f.rest
	switch {
	case len(b) == 0:
		return false
	case b[0] >= 0x80 || b[0] < 8 || len(b) < 2:
	case uint64(b[0]&7) == nested && b[1] < 0x80 && int(b[1]) <= len(b)-2:
		end := 2 + int(b[1])
		f.tag, f.bytes, f.rest = uint64(b[0]), b[2:end], b[end:]
		return true
	case uint64(b[0]&7) == fixed64 && len(b) > 8:
		f.tag, f.number, f.rest = uint64(b[0]), binary.LittleEndian.Uint64(b[1:]), b[9:]
		return true
	}
	return f.nextOfAnyForm()
}

func (f *fields) nextOfAnyForm() bool {
	number, kind, tagSize := protowire.ConsumeTag(f.rest)
	value, size := f.rest[max(tagSize, 0):], tagSize
	switch {
	case tagSize < 0 || !number.IsValid():
		size = min(size, -1)
	case kind == protowire.VarintType:
		f.number, size = protowire.ConsumeVarint(value)
	case kind == protowire.Fixed64Type:
		f.number, size = protowire.ConsumeFixed64(value)
	case kind == protowire.BytesType:
		f.bytes, size = protowire.ConsumeBytes(value)
	default:
		size = protowire.ConsumeFieldValue(number, kind, value)
	}
	if size < 0 {
		f.fail(protowire.ParseError(size))
		return false
	}
	f.tag, f.rest = protowire.EncodeTag(number, kind), value[size:]
	return true
}

func (f *fields) fail(err error) {
	if f.rest = nil; *f.fault == nil {
		*f.fault = err
	}
}

// of returns the fields of another message of the request.
func (f *fields) of(message []byte) fields { return fields{rest: message, fault: f.fault} }

func (f *fields) float() float64 { return math.Float64frombits(f.number) }

func (f *fields) signed() int32 { return int32(protowire.DecodeZigZag(f.number & math.MaxUint32)) }

func (f *fields) text() string {
	if !utf8.Valid(f.bytes) {
		f.fail(errors.New("a string is not valid UTF-8"))
	}
	return string(f.bytes)
}

// merged returns a message that does not repeat. If it comes in parts, those are joined.
func (f *fields) merged(earlier []byte) []byte {
	if len(earlier) == 0 {
		return slices.Clip(f.bytes)
	}
	return append(earlier, f.bytes...)
}

// message returns the one with a tag.
func (f fields) message(tag uint64) (message []byte) {
	for f.next() {
		if f.tag == tag {
			message = f.merged(message)
		}
	}
	return message
}

// appendNumbers adds a repeated field whose items are of some wire type, packed or not.
func (f *fields) appendNumbers(list []uint64, kind uint64) []uint64 {
	if f.tag&7 == kind {
		return append(list, f.number)
	}
	consume := protowire.ConsumeVarint
	if kind == fixed64 {
		consume = protowire.ConsumeFixed64
	}
	for packed := f.bytes; f.tag&7 == nested && len(packed) > 0 && len(list) <= maxBuckets; {
		n, size := consume(packed)
		if size < 0 {
			f.fail(protowire.ParseError(size))
			break
		}
		list, packed = append(list, n), packed[size:]
	}
	return list
}

// appendField adds a protobuf field that holds text or a message.
func appendField(b []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, field, protowire.BytesType), value)
}
