package main

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/host/seal"
	"peerstat/internal/serve/limits"
	"peerstat/internal/testtool"
)

// Each key of "api" may make five requests, and then one every 12 s.
const someLimits = `limits: [{name: api, rate: 5/m}, {name: blocked, rate: 0}]`

func TestAllowSaysWhatIsWrongWithARequest(t *testing.T) {
	t.Parallel()
	p := newNetwork(t, 1, "--config", writeFile(t, someLimits)).nodes[0]
	for _, c := range []struct {
		query, header string
		status        int
		cause         string
	}{
		{"limit=api&key=a%26b&cost=5", "", 204, ""},
		{"limit=api", "other", 204, ""},
		{"limit=blocked&key=a", "", 429, ""},
		{"limit=apy&key=a", "", 404, "which are api, blocked"},
		{"key=a", "", 400, "name the limit"},
		{"limit=api", "", 400, "give a key"},
		{"limit=api&key=", "", 400, "empty"},
		{"limit=api&key=" + strings.Repeat("k", 129), "", 400, "129 bytes, and may have 128"},
		{"limit=api&key=%ff", "", 400, "UTF-8"},
		{"limit=api&key=%f", "", 400, "escape"},
		{"limit=blocked&key=a&limit=api", "", 400, "limit is given twice"},
		{"limit=api&key=a", "b", 400, "key is given twice"},
		{"limit=api&key=a&weight=2", "", 400, "no parameter"},
		{"limit=api&key=a&cost=0", "", 400, "whole number"},
		{"limit=api&key=a&cost=1.5", "", 400, "whole number"},
		{"limit=api&key=a&cost=1000000000000001", "", 400, "whole number"},
	} {
		var header []string
		if c.header != "" {
			header = []string{api.KeyHeader, c.header}
		}
		if status, body := p.do("GET", "/v1/allow?"+c.query, "", header...); status != c.status || !strings.Contains(body, c.cause) {
			t.Errorf("%.60s gives %d %s, want %d with %q", c.query, status, body, c.status, c.cause)
		}
	}
	if status, _ := p.do("POST", "/v1/allow?limit=api&key=a", ""); status != http.StatusMethodNotAllowed {
		t.Errorf("a POST gives %d", status)
	}
}

// A connection that has asked only for decisions for a while is served without net/http.
func TestABusyConnectionGetsTheSameRepliesAndGuards(t *testing.T) {
	t.Parallel()
	feeder, other := seal.NewKey(), seal.NewKey()
	tokens := writeFile(t, feeder+"\n"+other)
	config := `limits: [{name: free, rate: unlimited}, {name: blocked, rate: 0}, {name: one, quota: 1, per: day, tz: ` + testtool.MiddayZone() + `}]`
	p := newNetwork(t, 1, "--config", writeFile(t, config), "--token-file", tokens).nodes[0]
	get := func(target string, headers ...string) string {
		return "GET " + target + " HTTP/1.1\r\nHost: localhost\r\n" + strings.Join(append(headers, "\r\n"), "\r\n")
	}
	token := "Authorization: Bearer " + feeder
	free := get("/v1/allow?limit=free&key=a", token)
	conn, err := net.Dial("tcp", strings.TrimPrefix(p.url, "http://"))
	testtool.Must(t, err)
	defer conn.Close()
	replies := bufio.NewReader(conn)
	// exchange returns each reply's status, and a + for one that net/http has written.
	exchange := func(count int, pieces ...string) (got string) {
		t.Helper()
		testtool.Must(t, conn.SetDeadline(time.Now().Add(patience)))
		for _, piece := range pieces {
			_, err := io.WriteString(conn, piece)
			testtool.Must(t, err)
		}
		for range count {
			reply, err := http.ReadResponse(replies, nil)
			testtool.Must(t, err)
			_, err = io.Copy(io.Discard, reply.Body)
			testtool.Must(t, err)
			got += fmt.Sprint(" ", reply.StatusCode, reply.Header.Get(api.OverHeader), strings.Repeat("+", len(reply.Header["Date"])))
		}
		return strings.TrimSpace(got)
	}
	warmUp := func() {
		t.Helper()
		for range 20 {
			exchange(1, free)
		}
	}
	testtool.Eventually(t, func() (bool, string) {
		return strings.HasPrefix(exchange(1, get("/v1/allow?limit=one&key=a", token)), "204"), "no quota is decided"
	})
	for _, c := range []struct{ requests, want string }{
		{free + get("/v1/allow?limit=blocked&key=a", token) + free, "204 429rate 204"},
		{get("/v1/allow?limit=one", token, "Peerstat-Key: b") + get("/v1/allow?limit=one", token, "Peerstat-Key: a"), "204 429quota"},
		{get("/v1/allow?limit=one", token, "peerstat-key: b"), "429quota+"},
		{get("/v1/allow?limit=one", token, "Peerstat-Key: c", " d") + get("/v1/allow?limit=one&key=c+d", token), "204+ 429quota+"},
		{free + get("/v1/allow?limit=none&key=a", token) + free, "204 404+ 204+"},
		{free + get("/healthz") + free, "204 200+ 204+"},
		{get("/v1/allow?limit=free&key=a"), "401+"},
		{get("/v1/allow?limit=free&key=a", token, "Origin: http://elsewhere"), "403+"},
		{get("/v1/allow?limit=free&key=a", token, fmt.Sprint("Content-Length: ", len(free))) + free + get("/healthz"), "204+ 200+"},
	} {
		warmUp()
		if got := exchange(len(strings.Fields(c.want)), c.requests); got != c.want {
			t.Errorf("%q gives %s, want %s", c.requests, got, c.want)
		}
	}
	warmUp()
	if got := exchange(300, strings.Repeat(free, 299), free[:30], free[30:]); strings.Count(got, "204") != 300 {
		t.Errorf("requests in pieces give %s", got)
	}
	warmUp()
	testtool.Must(t, os.WriteFile(tokens, []byte(other), 0o600))
	p.Signal(t, syscall.SIGHUP)
	testtool.Eventually(t, func() (bool, string) {
		status, _ := p.do("GET", "/v1/limits", "", "Authorization", "Bearer "+feeder)
		return status == http.StatusUnauthorized, "the token is not revoked"
	})
	if got := exchange(1, free); got != "401+" {
		t.Errorf("a revoked token gives %s", got)
	}
}

// callEnvoy returns the reply's message, or its status and error.
func callEnvoy(t *testing.T, address, token, message string) string {
	t.Helper()
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	framed := string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message)))) + message
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, address+limits.EnvoyPath, strings.NewReader(framed))
	testtool.Must(t, err)
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}, "Authorization": {"Bearer " + token}}
	reply, err := transport.RoundTrip(request)
	testtool.Must(t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	testtool.Must(t, err)
	if reply.Trailer.Get("Grpc-Status") == "0" {
		return string(body[5:])
	}
	cause, _ := url.PathUnescape(reply.Header.Get("Grpc-Message"))
	return reply.Header.Get("Grpc-Status") + " " + cause
}

// These bytes are from Envoy's own package, github.com/envoyproxy/go-control-plane/envoy v1.40.0.
const (
	// The descriptor (api, acme).
	envoyOne = "\n\x04edge\x12\r\n\v\n\x03api\x12\x04acme"
	// With 3 hits: (api, acme; path, /v1), (blocked, acme) with 5 hits of its own, and (api, peek) with 0.
	envoyThree = "\n\x04edge\x12\x1a\n\v\n\x03api\x12\x04acme\n\v\n\x04path\x12\x03/v1\x12\x15\n\x0f\n\ablocked\x12\x04acme\x1a\x02\b\x05" +
		"\x12\x0f\n\v\n\x03api\x12\x04peek\x1a\x00\x18\x03"
	// (api, acme) and (apy, acme).
	envoyUnknown = "\n\x04edge\x12\r\n\v\n\x03api\x12\x04acme\x12\r\n\v\n\x03apy\x12\x04acme"

	envoyOK = "\b\x01\x12\x02\b\x01"
	// OVER_LIMIT, with the statuses OK, OVER_LIMIT for 60 s and OK, and the header retry-after: 60.
	envoyOver = "\b\x02\x12\x02\b\x01\x12\x06\b\x02\"\x02\b<\x12\x02\b\x01\x1a\x11\n\vretry-after\x12\x0260"
)

func TestEnvoysCallsAreDecided(t *testing.T) {
	t.Parallel()
	config := `limits: [{name: api, quota: 5, per: day, tz: ` + testtool.MiddayZone() + `}, {name: blocked, rate: 0}]`
	p := newNetwork(t, 1, "--config", writeFile(t, config)).settle().nodes[0]
	for message, want := range map[string]string{
		envoyOne: envoyOK, envoyThree: envoyOver, envoyUnknown: envoyOK + envoyOK[2:], "": envoyOK[:2],
		envoyOne[:10]: envoyOver[:2], strings.Repeat(envoyOne, 1000): envoyOver[:2], strings.Repeat(envoyOne, 30_000): envoyOver[:2],
	} {
		if got := callEnvoy(t, p.url, "", message); !strings.HasPrefix(got, want) {
			t.Errorf("%.60q gives %q, want %q", message, got, want)
		}
	}
	for key, left := range map[string]string{"acme": "3", "acme|/v1": "5", "peek": "5"} {
		rest, _ := p.do("GET", "/v1/allow?limit=api&key="+url.QueryEscape(key)+"&cost="+left, "")
		if more, _ := p.do("GET", "/v1/allow?limit=api&key="+url.QueryEscape(key), ""); rest != 204 || more != 429 {
			t.Errorf("%s does not have just %s left: %d, and then %d", key, left, rest, more)
		}
	}
}

func TestADecisionTakesTheWriteToken(t *testing.T) {
	t.Parallel()
	reader, feeder := seal.NewKey(), seal.NewKey()
	p := newNetwork(t, 1, "--config", writeFile(t, someLimits), "--read-token-file", writeFile(t, reader), "--write-token-file", writeFile(t, feeder)).nodes[0]
	for token, want := range map[string]struct {
		allow, list int
		envoy       string
	}{feeder: {204, 403, envoyOK}, reader: {403, 200, "7 "}, "": {401, 401, "16 "}} {
		allow, _ := p.do("GET", "/v1/allow?limit=api&key=a", "", "Authorization", "Bearer "+token)
		list, _ := p.do("GET", "/v1/limits", "", "Authorization", "Bearer "+token)
		if envoy := callEnvoy(t, p.url, token, envoyOne); allow != want.allow || list != want.list || !strings.HasPrefix(envoy, want.envoy) {
			t.Errorf("a token gets %d, %d and %q, want %+v", allow, list, envoy, want)
		}
	}
}
