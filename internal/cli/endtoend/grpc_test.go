package endtoend

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	collectorpb "go.opentelemetry.io/proto/slim/otlp/collector/metrics/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"peerstat/client"
	"peerstat/internal/host/seal"
	"peerstat/internal/ingest/otlp"
	"peerstat/internal/testtool"
)

const byGRPC = "OTEL_EXPORTER_OTLP_PROTOCOL=grpc"

// caller makes gRPC calls by hand, for what no SDK would send.
type caller struct {
	http.Client
	address, token string
}

func newCaller(t *testing.T, address, token string) *caller {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &caller{http.Client{Transport: transport}, address, token}
}

// call returns the reply's code and message.
func (c *caller) call(method, encoding string, body []byte) string {
	request := &http.Request{
		Method: http.MethodPost, URL: &url.URL{Scheme: "http", Host: c.address, Path: method}, Body: io.NopCloser(bytes.NewReader(body)),
		Header: http.Header{"Content-Type": {"application/grpc"}, "Grpc-Encoding": {encoding}, "Authorization": {"Bearer " + c.token}},
	}
	reply, err := c.Do(request)
	if err != nil {
		return err.Error()
	}
	defer reply.Body.Close()
	if _, err := io.Copy(io.Discard, reply.Body); err != nil {
		return err.Error()
	}
	message, _ := url.PathUnescape(reply.Header.Get("Grpc-Message"))
	return strings.TrimSpace(reply.Header.Get("Grpc-Status") + reply.Trailer.Get("Grpc-Status") + " " + message)
}

func framed(compressed byte, length int, message []byte) []byte {
	return append([]byte{compressed, byte(length >> 24), byte(length >> 16), byte(length >> 8), byte(length)}, message...)
}

// deltaCall returns a call that adds 1 to the counter n, padded by a description.
func deltaCall(t *testing.T, sender string, padding int) []byte {
	var request collectorpb.ExportMetricsServiceRequest
	now := time.Now().UnixNano()
	testtool.Must(t, protojson.Unmarshal(fmt.Appendf(nil, `{"resourceMetrics": [{
		"resource": {"attributes": [{"key": "service.instance.id", "value": {"stringValue": %q}}]},
		"scopeMetrics": [{"metrics": [{"name": "n", "description": %q, "sum": {"aggregationTemporality": 1, "isMonotonic": true,
		"dataPoints": [{"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": 1}]}}]}]}]}`, sender, strings.Repeat("x", padding), now-1e6, now), &request))
	message, err := proto.Marshal(&request)
	testtool.Must(t, err)
	return framed(0, len(message), message)
}

func TestGRPCIsRefusedAsHTTPIs(t *testing.T) {
	t.Parallel()
	writer, reader := seal.NewKey(), seal.NewKey()
	a := startAgent(t, "edge", "fra", "--otlp", "127.0.0.1:0", "--write-token-file", testtool.File(t, writer), "--read-token-file", testtool.File(t, reader))
	address, good := a.Await(t, ` otlp=(\S+)\s`), deltaCall(t, "a", 0)
	for _, c := range []struct {
		token, method, encoding string
		body                    []byte
		want                    string
	}{
		{"", otlp.GRPCPath, "", good, "16 missing or wrong token"},
		{reader, otlp.GRPCPath, "", good, "7 this token only reads"},
		{writer, "/opentelemetry.proto.collector.trace.v1.TraceService/Export", "", good, "12 no such route"},
		{writer, "/v1/leave", "", nil, "12 no such route"},
		{writer, otlp.GRPCPath, "zstd", framed(1, 1, []byte("x")), `12 the body is compressed with "zstd"`},
		{writer, otlp.GRPCPath, "gzip", framed(1, 1, []byte("x")), "3 the body is not valid gzip"},
		{writer, otlp.GRPCPath, "", framed(0, 1, []byte("x")), "3 the body is not OTLP metrics"},
		{writer, otlp.GRPCPath, "", framed(0, 17<<20, nil), "8 the body is larger than 16 MiB"},
		{writer, otlp.GRPCPath, "", nil, "3 the call must have one whole"},
		{writer, otlp.GRPCPath, "", good[:len(good)-1], "3 the call must have one whole"},
		{writer, otlp.GRPCPath, "", bytes.Repeat(good, 2), "3 the call must have one whole"},
	} {
		if got := newCaller(t, address, c.token).call(c.method, c.encoding, c.body); !strings.HasPrefix(got, c.want) {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
	for want, get := range map[int]func() (*http.Response, error){
		http.StatusNotFound:                func() (*http.Response, error) { return http.Get("http://" + address + "/healthz") },
		http.StatusHTTPVersionNotSupported: func() (*http.Response, error) { return newCaller(t, "", "").Get("http://" + a.http + "/healthz") },
	} {
		reply, err := get()
		testtool.Must(t, err)
		if reply.Body.Close(); reply.StatusCode != want {
			t.Errorf("a request that is no export got %d, want %d", reply.StatusCode, want)
		}
	}
}

func TestConcurrentGRPCCallsCountOnceThroughRepeatsAndARestart(t *testing.T) {
	t.Parallel()
	witness := startAgent(t, "witness", "fra", "--epoch", "2s")
	a := startRestartable(t, "a", witness.bind)
	witness.awaitCount(t, 2, 2)
	const senders = 40
	c := newCaller(t, a.http, "")
	var calls [][]byte
	// Each call is tried until it is taken. Some need several of HTTP/2's windows.
	sendAll := func() {
		for i := range senders {
			calls = append(calls, deltaCall(t, fmt.Sprint("sender-", len(calls)), i%4*100_000))
		}
		var all sync.WaitGroup
		for _, body := range calls {
			all.Go(func() {
				for end := time.Now().Add(time.Minute); c.call(otlp.GRPCPath, "", body) != "0" && time.Now().Before(end); {
					time.Sleep(50 * time.Millisecond)
				}
			})
		}
		all.Wait()
	}
	sendAll()
	a.restart(t, func() {})
	sendAll()
	witness.awaitTotal(t, "n", 2*senders)
}

// secureAgent starts an agent with TLS and a token. It returns its OTLP address, and an SDK's settings for it.
func secureAgent(t *testing.T) (a *agent, address string, env []string) {
	issuer := httptest.NewTLSServer(nil) // It has a certificate for 127.0.0.1.
	defer issuer.Close()
	key, err := x509.MarshalPKCS8PrivateKey(issuer.TLS.Certificates[0].PrivateKey)
	testtool.Must(t, err)
	file := func(kind string, der []byte) string {
		return testtool.File(t, string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})))
	}
	certificate, token := file("CERTIFICATE", issuer.Certificate().Raw), seal.NewKey()
	a = startAgent(t, "edge", "fra", "--otlp", "127.0.0.1:0", "--tls-cert", certificate, "--tls-key", file("PRIVATE KEY", key), "--token-file", testtool.File(t, token))
	a.client, err = client.New(client.Config{Address: a.http, Token: token, TLS: issuer.Client().Transport.(*http.Transport).TLSClientConfig})
	testtool.Must(t, err)
	a.awaitCount(t, 1, 1)
	address = a.Await(t, ` otlp=(\S+)\s`)
	return a, address, []string{
		"OTEL_EXPORTER_OTLP_METRICS_ENDPOINT=https://" + address, "OTEL_EXPORTER_OTLP_CERTIFICATE=" + certificate,
		"OTEL_EXPORTER_OTLP_HEADERS=authorization=" + url.PathEscape("Bearer "+token),
	}
}

func TestABareHostGetsOTLPsStandardPorts(t *testing.T) {
	if !testtool.Isolated(t) {
		return
	}
	a := countedAgent(t, "--otlp", "localhost")
	body, now := deltaCall(t, "a", 0), time.Now()
	testtool.Eventually(t, func() (bool, string) {
		byGRPC, byHTTP := newCaller(t, "localhost:4317", "").call(otlp.GRPCPath, "", body), postSum("localhost:4318", delta, now.Add(-time.Millisecond), now, 10)
		return byGRPC == "0" && byHTTP == http.StatusOK, fmt.Sprint(byGRPC, byHTTP)
	})
	a.awaitTotal(t, "n", 11)
	a.expect(t, "agent --check --otlp localhost --key-file "+keyFile, nil, 0)
}
