package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
)

func dial(t *testing.T, cfg client.Config, h http.HandlerFunc) *client.Client {
	t.Helper()
	server := httptest.NewTLSServer(h)
	t.Cleanup(server.Close)
	cfg.Address, cfg.TLS = server.Listener.Addr().String(), &tls.Config{RootCAs: x509.NewCertPool()}
	cfg.TLS.RootCAs.AddCert(server.Certificate())
	c, err := client.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func reply(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}
}

func TestAnswerSendsItsQueryAndKeepsEveryDigit(t *testing.T) {
	c := dial(t, client.Config{Token: "secret"}, func(w http.ResponseWriter, r *http.Request) {
		const want = "Bearer secret /v1/answer?by=region&epoch=0&metric=a%26b&metric=c&min_coverage=0.9&q=0.5%2C0.999&region_counts=true&wait=1.5s"
		if got := r.Header.Get("Authorization") + " " + r.URL.String(); got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
		_, _ = io.WriteString(w, `{"status":"partial","counters":{"c":{"sum":36893488147419103233}},"new_field":1}`)
	})
	a, err := c.Answer(t.Context(), client.Query{
		Epoch: new(int64(0)), Quantiles: []float64{0.5, 0.999}, Metrics: []string{"a&b", "c"},
		MinCoverage: 0.9, ByRegion: true, RegionCounts: true, Wait: 1500 * time.Millisecond,
	})
	if err != nil || a.Status != api.Partial || a.Counters["c"].Sum.String() != "36893488147419103233" {
		t.Errorf("got %+v, %v", a, err)
	}
}

func TestAnIdleConnectionIsDroppedBeforeTheAgentWouldCloseIt(t *testing.T) {
	t.Parallel()
	const agentsLimit = 10 * time.Second
	closed := make(chan struct{})
	server := httptest.NewUnstartedServer(reply(http.StatusOK, "{}"))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			close(closed)
		}
	}
	server.Start()
	defer server.Close()
	c, err := client.New(client.Config{Address: server.URL})
	if err == nil {
		_, err = c.Status(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	select {
	case <-closed:
	case <-time.After(agentsLimit):
		t.Error("the client still holds the connection")
	}
}

func TestErrorsAreToldApart(t *testing.T) {
	// A handler that ended with its request would reply as the client hangs up, and sometimes be heard.
	stall := func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }
	for _, c := range []struct {
		handler http.HandlerFunc
		timeout time.Duration
		want    string
	}{
		{reply(503, `{"status":"not converged","reason":"no peers"}`), 0, "<nil> no peers"},
		{reply(400, `{"error":"bad q"}`), 0, "*client.RefusedError bad q"},
		{reply(502, "<html>Bad Gateway"), 0, "*client.UnreachableError"},
		{reply(200, "<html>Welcome"), 0, "*client.UnreachableError"},
		{reply(200, `{"status":"ok"}`), 0, "*client.UnreachableError"},
		{stall, 200 * time.Millisecond, "no reply in 200ms"},
	} {
		a, err := dial(t, client.Config{Timeout: c.timeout}, c.handler).Answer(t.Context(), client.Query{})
		if got := fmt.Sprintf("%T %[1]v %s", err, a.Reason); !strings.Contains(got, c.want) {
			t.Errorf("got %s, want %s", got, c.want)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := dial(t, client.Config{}, stall).Status(ctx); err != context.Canceled {
		t.Errorf("a cancelled call gave %v", err)
	}
}

func TestAWriteIsNeverRepeated(t *testing.T) {
	writes := make(chan struct{}, 10)
	c := dial(t, client.Config{}, func(w http.ResponseWriter, _ *http.Request) {
		if writes <- struct{}{}; len(writes) > 1 {
			panic(http.ErrAbortHandler)
		}
		_, _ = io.WriteString(w, `{"epoch":7,"counted":true}`)
	})
	readings := api.Readings{Counters: map[string]uint64{"n": 1}}
	if receipt, err := c.Record(t.Context(), readings); err != nil || receipt != (api.Receipt{Epoch: 7, Counted: true}) {
		t.Fatal(receipt, err)
	}
	_, err := c.Record(t.Context(), readings)
	if _, ok := errors.AsType[*client.UnreachableError](err); !ok || len(writes) != 2 {
		t.Errorf("%d writes arrived; the error is %v", len(writes), err)
	}
}

func TestWatchSkipsHeartbeatsAndEndsWithAnError(t *testing.T) {
	c := dial(t, client.Config{}, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		_, _ = io.WriteString(w, ": heartbeat\n\ndata: {\"epoch\":1}\n\nid: 2\ndata:{\"epoch\":2}\r\n\r\n")
	})
	got := ""
	for a, err := range c.Watch(t.Context(), client.Query{}) {
		got += fmt.Sprintf("%d %T; ", a.Epoch, err)
	}
	if want := "1 <nil>; 2 <nil>; 0 *client.UnreachableError; "; got != want {
		t.Errorf("got %s", got)
	}
}

func TestBadAddresses(t *testing.T) {
	for _, address := range []string{"ftp://host", "http://", "host:port", "a b"} {
		if _, err := client.New(client.Config{Address: address}); err == nil {
			t.Errorf("%q was accepted", address)
		}
	}
}

// The commands share PEERSTAT_HTTP with the agent, and a wildcard host would be sent to HTTP_PROXY.
func TestAWildcardAddressMeansThisMachine(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = fmt.Fprintf(w, `{"name":%q}`, r.Host)
	}))
	defer server.Close()
	want := server.Listener.Addr().String()
	_, port, _ := strings.Cut(want, ":")
	for _, host := range []string{"", "0.0.0.0", "[::]", "http://0.0.0.0"} {
		c, err := client.New(client.Config{Address: host + ":" + port})
		if err != nil {
			t.Fatal(err)
		}
		if status, err := c.Status(t.Context()); err != nil || status.Name != want {
			t.Errorf("%q reached %q, want %q: %v", host, status.Name, want, err)
		}
		c.Close()
	}
}

func TestAnOfferIsUnsentUntilTheAgentAsksForIt(t *testing.T) {
	for _, asks := range []bool{false, true} {
		c := dial(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
			if asks {
				_, _ = io.ReadAll(r.Body)
			}
			conn, _, _ := http.NewResponseController(w).Hijack()
			conn.Close()
		})
		_, err := c.Offer(t.Context(), []api.Readings{{Counters: map[string]uint64{"c": 1}}})
		if unreachable, ok := errors.AsType[*client.UnreachableError](err); !ok || unreachable.Unsent == asks {
			t.Errorf("the agent asks: %v, and the error is %#v", asks, err)
		}
	}
}

func TestALabelThatIsNotTextIsRefusedAndFlagsItsMetrics(t *testing.T) {
	bodies := make(chan string, 1)
	c := dial(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		bodies <- string(body)
		_, _ = io.WriteString(w, "{}")
	})
	bad := api.Readings{Labels: map[string]string{"queue": "caf\xe9"}, Gauges: map[string]float64{"depth": 1}}
	for name, write := range map[string]func() (api.Receipt, error){
		"Record":    func() (api.Receipt, error) { return c.Record(t.Context(), bad) },
		"RecordAll": func() (api.Receipt, error) { return c.RecordAll(t.Context(), []api.Readings{{}, bad}) },
		"Offer":     func() (api.Receipt, error) { return c.Offer(t.Context(), []api.Readings{bad}) },
	} {
		_, err := write()
		if sent := <-bodies; err == nil || !strings.Contains(err.Error(), `"queue"`) || sent != `{"incomplete":{"gauges":["depth"]}}` {
			t.Errorf("%s sent %s, and returned %v", name, sent, err)
		}
	}
}
