package otlp

// This file is gRPC's framing of one unary call. HTTP/2 itself is net/http's.

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	collectorpb "go.opentelemetry.io/proto/slim/otlp/collector/metrics/v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
)

// GRPCPath is the method that exporters call.
const GRPCPath = "/opentelemetry.proto.collector.metrics.v1.MetricsService/Export"

const (
	grpcType = "application/grpc"
	// prefixBytes come before a message: whether it is compressed, and its length.
	prefixBytes = 5
	// retrySlack is added to the wait that a sender is asked for, so that its next try is not early.
	retrySlack = 50 * time.Millisecond
)

// grpcCode returns the gRPC code that means to an exporter what an HTTP status does.
func grpcCode(status int) byte {
	const invalidArgument, permissionDenied, resourceExhausted, unimplemented, unavailable, unauthenticated = 3, 7, 8, 12, 14, 16
	switch status {
	case http.StatusUnauthorized:
		return unauthenticated
	case http.StatusForbidden:
		return permissionDenied
	case http.StatusNotFound, http.StatusUnsupportedMediaType:
		return unimplemented
	case http.StatusRequestEntityTooLarge:
		return resourceExhausted
	case http.StatusServiceUnavailable:
		return unavailable
	}
	return invalidArgument
}

func isGRPC(r *http.Request) bool {
	media := formatOf(r)
	return media == grpcType || media == grpcType+"+proto"
}

// grpcTransport is OTLP/gRPC.
type grpcTransport struct{}

func (grpcTransport) receive(u upload, request *http.Request) ([]byte, format, error) {
	var prefix [prefixBytes]byte
	if _, err := io.ReadFull(request.Body, prefix[:]); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, "", errNotOneMessage
	} else if err != nil {
		return nil, "", cutShort(err)
	}
	var coding string
	if prefix[0] != 0 {
		coding = request.Header.Get("Grpc-Encoding")
	}
	zipped, err := isZipped(coding)
	if err != nil {
		return nil, "", err
	}
	length := int64(binary.BigEndian.Uint32(prefix[1:]))
	body, err := u.read(io.LimitReader(request.Body, length+1), length)
	switch {
	case err != nil:
	case int64(len(body)) != length:
		err = errNotOneMessage
	case zipped:
		body, err = u.gunzip(body)
	}
	return body, protobufFormat, err
}

var errNotOneMessage = errors.New("the call must have one whole gRPC message")

func (grpcTransport) succeed(w http.ResponseWriter, response *collectorpb.ExportMetricsServiceResponse) {
	ReplyCall(w, protobufFormat.encode(response))
}

// ReadCall returns the message of any other gRPC call, which is short and not compressed.
func ReadCall(r *http.Request, most int) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(r.Body, int64(prefixBytes+most+1)))
	switch {
	case err != nil:
		return nil, cutShort(err)
	case len(body) > prefixBytes+most:
		return nil, fmt.Errorf("the message may have %d bytes", most)
	case !isGRPC(r) || len(body) < prefixBytes || int(binary.BigEndian.Uint32(body[1:])) != len(body)-prefixBytes:
		return nil, errNotOneMessage
	case body[0] != 0:
		return nil, errors.New("the message must not be compressed")
	}
	return body[prefixBytes:], nil
}

// ReplyCall ends any gRPC call with a message.
func ReplyCall(w http.ResponseWriter, message []byte) {
	w.Header().Set("Trailer", "Grpc-Status")
	format(grpcType).send(w, http.StatusOK, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...))
	w.Header().Set("Grpc-Status", "0")
}

// fail replies with headers alone, which gRPC reads as trailers.
func (grpcTransport) fail(w http.ResponseWriter, r *refusal, retryAfter time.Duration) {
	h, code, message := w.Header(), grpcCode(r.status), strings.ToValidUTF8(r.message, "?")
	h.Set("Grpc-Status", strconv.Itoa(int(code)))
	h.Set("Grpc-Message", url.PathEscape(message))
	if r.status == http.StatusServiceUnavailable {
		delay, _ := proto.Marshal(durationpb.New(max(retryAfter+retrySlack, time.Second))) // Two numbers always encode.
		info := appendField(nil, 1, delay)
		h.Set("Grpc-Status-Details-Bin", base64.RawStdEncoding.EncodeToString(retryStatus(code, message, info)))
		h.Set("Google.rpc.retryinfo-Bin", base64.RawStdEncoding.EncodeToString(info)) // Python's SDK looks only here.
	}
	format(grpcType).send(w, http.StatusOK, nil)
}

// retryStatus returns a google.rpc.Status whose one detail is a google.rpc.RetryInfo.
func retryStatus(code byte, message string, info []byte) []byte {
	const codeTag, detailsField, typeField, valueField = 1 << 3, 3, 1, 2
	detail := appendField(appendField(nil, typeField, []byte("type.googleapis.com/google.rpc.RetryInfo")), valueField, info)
	return appendField(append([]byte{codeTag, code}, protobufFormat.encodeStatus(message)...), detailsField, detail)
}
