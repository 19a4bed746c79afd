package limits_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"

	"peerstat/api"
	"peerstat/examples/proxies"
	"peerstat/internal/testtool"
	"peerstat/lab/limits"
)

// edge is a real proxy between a stand-in for the agent, which denies the key "blocked", and an application.
type edge struct {
	t      *testing.T
	listen string
	mu     sync.Mutex
	// asked are the keys that the agent has got, and seen those that the application has, under any spelling of their header.
	asked, seen []string
}

func startEdge(t *testing.T, program string, changes ...string) *edge {
	testtool.Need(t, program)
	e := &edge{t: t, listen: testtool.LastingAddress(t)}
	serve := func(handle http.HandlerFunc) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			e.mu.Lock()
			defer e.mu.Unlock()
			handle(w, r)
		}))
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	agent := serve(func(w http.ResponseWriter, r *http.Request) {
		status, key := http.StatusNoContent, r.Header.Get(api.KeyHeader)
		if e.asked = append(e.asked, key); key == "blocked" {
			status = http.StatusTooManyRequests
			w.Header().Set("Retry-After", "60")
		}
		w.WriteHeader(status)
	})
	backend := serve(func(w http.ResponseWriter, r *http.Request) {
		for name, keys := range r.Header {
			if strings.EqualFold(strings.ReplaceAll(name, "_", "-"), "X-Api-Key") {
				e.seen = append(e.seen, keys...)
			}
		}
		if hops, _ := strconv.Atoi(r.URL.Query().Get("redirects")); hops > 0 {
			w.Header().Set("X-Accel-Redirect", fmt.Sprint("/?redirects=", hops-1))
		}
	})
	p, err := limits.StartProxy(program, t.TempDir(), proxies.Addresses{Listen: e.listen, Agent: agent, Backend: backend}, changes...)
	testtool.Must(t, err)
	t.Cleanup(func() { p.Kill() })
	return e
}

// expect repeats a request until it has the wanted status, keys asked and keys seen, since a proxy does not wait for an agent that is stalled.
func (e *edge) expect(target string, header http.Header, bodyBytes int, want func(status int, asked, seen string) bool) {
	e.t.Helper()
	testtool.Eventually(e.t, func() (bool, string) {
		request, err := http.NewRequestWithContext(e.t.Context(), http.MethodPost, "http://"+e.listen+target, strings.NewReader(strings.Repeat("x", bodyBytes)))
		testtool.Must(e.t, err)
		request.Header, request.Close = header, true
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			return false, err.Error()
		}
		defer reply.Body.Close()
		e.mu.Lock()
		defer e.mu.Unlock()
		asked, seen := strings.Join(e.asked, ";"), strings.Join(e.seen, ";")
		e.asked, e.seen = nil, nil
		return want(reply.StatusCode, asked, seen), fmt.Sprintf("%s with %.80v gives %s: the agent got %.80q, and the application %.80q", target, header, reply.Status, asked, seen)
	})
}

func TestTheApplicationGetsOnlyTheKeyThatTheProxyChecked(t *testing.T) {
	t.Parallel()
	for _, program := range proxies.Programs {
		t.Run(program, func(t *testing.T) {
			e := startEdge(t, program)
			for _, header := range []http.Header{
				{"X-Api-Key": {"blocked", "other"}},
				{"X-Api-Key": {"other", "blocked"}},
				{"X-Api-Key": {"other"}, "X_Api_Key": {"blocked"}},
				{"X-Api-Key": {"blocked"}, api.KeyHeader: {"other"}},
			} {
				e.expect("/", header, 0, func(status int, asked, seen string) bool {
					return status/100 == 4 && seen == "" || status == http.StatusOK && seen == asked && seen != "blocked"
				})
			}
		})
	}
}

func TestNginxAsksOnceAndKeepsItsOwnReplies(t *testing.T) {
	t.Parallel()
	const location = "location / {"
	acme, blocked := http.Header{"X-Api-Key": {"acme"}}, http.Header{"X-Api-Key": {"blocked"}}
	gives := func(want int, key string) func(int, string, string) bool {
		return func(status int, asked, _ string) bool { return status == want && asked == key }
	}
	e := startEdge(t, "nginx", location, location+" client_max_body_size 20m;")
	e.expect("/?redirects=3", acme, 0, gives(http.StatusOK, "acme"))
	e.expect("/", acme, 2<<20, gives(http.StatusOK, "acme"))
	e.expect("/", blocked, 2<<20, gives(http.StatusTooManyRequests, "blocked"))
	startEdge(t, "nginx", location, location+" deny all;").expect("/", acme, 0, gives(http.StatusForbidden, ""))
}
