package limits_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"peerstat/examples/proxies"
	"peerstat/internal/testtool"
	"peerstat/lab/fleet/fleettest"
	"peerstat/lab/limits"
	"peerstat/lab/scenario"
)

func TestMain(m *testing.M) { fleettest.Main(m) }

func TestBehindNginxAndHAProxy(t *testing.T) {
	t.Parallel()
	for _, program := range proxies.Programs {
		testtool.Need(t, program)
	}
	config := testtool.File(t, `limits: [{name: api, rate: 1/m, per: day, tz: `+testtool.MiddayZone()+`, overrides: {
		free: {rate: unlimited}, "a&limit=b": {rate: unlimited}, blocked: {rate: 0}, metered: {rate: unlimited, quota: 20}}}]`)
	f := fleettest.Start(t, fleettest.Scenario(t, scenario.Options{Nodes: 3, Epoch: time.Second}), "--config", config)
	var served atomic.Int64
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Api-Key") == "blocked" {
			served.Add(1)
		}
		w.WriteHeader(http.StatusNoContent)
	}))
	defer backend.Close()
	var edge []*limits.Proxy
	for i, program := range proxies.Programs {
		at := proxies.Addresses{Listen: testtool.LastingAddress(t), Agent: strings.TrimPrefix(f.URL(i), "http://"), Backend: backend.Listener.Addr().String()}
		p, err := limits.StartProxy(program, t.TempDir(), at)
		testtool.Must(t, err)
		defer p.Kill()
		edge = append(edge, p)
	}
	// A proxy lets a request pass when a busy agent is slow, so each reply is awaited.
	await := func(proxy int, key string, status int) (retryAfter int) {
		t.Helper()
		testtool.Eventually(t, func() (bool, string) {
			reply, err := edge[proxy].Get(http.DefaultClient, key)
			if err != nil {
				return false, err.Error()
			}
			retryAfter, _ = strconv.Atoi(reply.Header.Get("Retry-After"))
			return reply.StatusCode == status, fmt.Sprintf("%s gives %.20q %s, want %d", proxies.Programs[proxy], key, reply.Status, status)
		})
		return retryAfter
	}
	for i, program := range proxies.Programs {
		await(i, "free", http.StatusNoContent)
		await(i, "a&limit=b", http.StatusNoContent)
		await(i, "", http.StatusUnauthorized)
		await(i, strings.Repeat("k", 129), http.StatusUnauthorized)
		await(i, program, http.StatusNoContent)
		if wait := await(i, program, http.StatusTooManyRequests); wait < 1 || wait > 60 {
			t.Errorf("%s says to retry a rate of 1/m after %d s", program, wait)
		}
	}

	// HAProxy's agent learns of a quota that was spent through nginx.
	await(0, "metered", http.StatusTooManyRequests)
	testtool.Eventually(t, func() (bool, string) {
		all, err := clientOf(t, f.URL(1)).Limits(t.Context())
		return err == nil && all.Limits[0].Spent == 1, fmt.Sprint(all, err)
	})
	if wait := await(1, "metered", http.StatusTooManyRequests); wait < 3600 {
		t.Errorf("a day's quota is to be retried after %d s, at midday", wait)
	}

	for i := range edge {
		await(i, "blocked", http.StatusTooManyRequests)
		before := served.Load()
		f.Kill(i)
		if await(i, "blocked", http.StatusNoContent); served.Load() == before {
			t.Errorf("with its agent down, %s has not passed the request to the backend", proxies.Programs[i])
		}
	}
}
