package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"peerstat/internal/host/seal"
	"peerstat/internal/testtool"
)

func TestAnOTLPProcessOnTwoAgentsIsFlaggedAndExplained(t *testing.T) {
	t.Parallel()
	n, began := newNetwork(t, 3).settle(), time.Now()
	// Both agents get the same totals, so both have growth in every epoch, however the machine delays them.
	total := 0
	epoch := testtool.InEpochs(t, time.Second, 4, func(int, int64) {
		total += 100
		for _, p := range n.nodes[:2] {
			p.do("POST", "/v1/metrics", fmt.Sprintf(`{"resourceMetrics": [{"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "web"}}]},
				"scopeMetrics": [{"metrics": [{"name": "requests", "sum": {"aggregationTemporality": 2, "isMonotonic": true,
				"dataPoints": [{"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": %d}]}}]}]}]}`,
				began.UnixNano()|1, time.Now().UnixNano(), total), "Content-Type", "application/json")
		}
	})
	a := n.nodes[2].final(epoch, "")
	if got := a.Counters["requests"]; got.Incomplete != 2 || got.Coverage != 0 || !strings.Contains(fmt.Sprint(a.Warnings), "several agents") {
		t.Errorf("got %+v, with the warnings %q", got, a.Warnings)
	}
}

func TestAnExporterIsRefusedWithAStatusInItsEncoding(t *testing.T) {
	t.Parallel()
	reader, feeder := seal.NewKey(), seal.NewKey()
	p := newNetwork(t, 1, "--read-token-file", writeFile(t, reader), "--write-token-file", writeFile(t, feeder)).nodes[0]
	for _, c := range []struct {
		path, token string
		status      int
		cause       string
	}{
		{"/v1/metrics", "", http.StatusUnauthorized, "missing or wrong token"},
		{"/v1/traces", "", http.StatusUnauthorized, "missing or wrong token"},
		{"/v1/metrics", reader, http.StatusForbidden, "only reads"},
		{"/v1/traces", feeder, http.StatusNotFound, "only metrics"},
		{"/v1/logs", feeder, http.StatusNotFound, "only metrics"},
		{"/v1/metrics/v1/metrics", feeder, http.StatusNotFound, "at /v1/metrics"},
		{"/v1/metrics/", feeder, http.StatusNotFound, "at /v1/metrics"},
		{"/", feeder, http.StatusNotFound, "at /v1/metrics"},
	} {
		status, body := p.do("POST", c.path, "", "Authorization", "Bearer "+c.token, "Content-Type", "application/x-protobuf")
		message, size := protowire.ConsumeString([]byte(strings.TrimPrefix(body, "\x12")))
		if status != c.status || size != len(body)-1 || !strings.Contains(message, c.cause) {
			t.Errorf("%s in protobuf: got %d %q", c.path, status, body)
		}
		status, body = p.do("POST", c.path, "{}", "Authorization", "Bearer "+c.token, "Content-Type", "application/json")
		if status != c.status || body != fmt.Sprintf(`{"message":%q}`, message) {
			t.Errorf("%s in JSON: got %d %q", c.path, status, body)
		}
	}
}
