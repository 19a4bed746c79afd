package prom

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/agent/local"
	"peerstat/internal/figures/query"
)

// script is a source whose answers a test wrote: one for each epoch from 1, the last two not yet final.
type script struct {
	answers []api.Answer
	status  api.Status
	// fetch, if set, turns an epoch's headline into the answer to a query.
	fetch func(api.Answer, query.Query) (api.Answer, error)
	// sleptThrough are epochs of which the node has no answer until it is refilled, which fails while it is cutOff.
	sleptThrough map[int64]bool
	cutOff       bool
}

func (s *script) Refill(context.Context) {
	if !s.cutOff {
		s.sleptThrough = nil
	}
}

func (s *script) Query(_ context.Context, q query.Query) (api.Answer, error) {
	a := s.Latest(nil)
	if q.Epoch != nil {
		a = s.Answer(*q.Epoch, nil)
	}
	if s.fetch != nil && !q.CountsOnly && a.Status != api.NotConverged {
		return s.fetch(a, q)
	}
	return a, nil
}

func (s *script) Latest([]float64) api.Answer {
	for back := range int64(3) {
		if a := s.Answer(int64(len(s.answers))-back, nil); a.Status != api.NotConverged {
			return a
		}
	}
	return s.Answer(int64(len(s.answers)), nil)
}

func (s *script) Answer(epoch int64, _ []float64) api.Answer {
	a := api.Answer{Status: api.NotConverged}
	if epoch >= 1 && epoch <= int64(len(s.answers)) {
		a = s.answers[epoch-1]
	}
	a.Epoch, a.EpochSeconds, a.Final = epoch, 10, epoch <= int64(len(s.answers))-2
	a.AgeSeconds = float64(int64(len(s.answers))-epoch)*10 + 3
	if s.sleptThrough[epoch] {
		return api.Answer{Status: api.NotConverged, Epoch: epoch, EpochSeconds: 10, AgeSeconds: a.AgeSeconds}
	}
	return a
}

func (s *script) History(after int64, q []float64) (answers []api.Answer) {
	for epoch := max(after, 0) + 1; epoch <= int64(len(s.answers))-2; epoch++ {
		answers = append(answers, s.Answer(epoch, q))
	}
	return answers
}

func (s *script) Regions(int64) []api.Region {
	return []api.Region{{Name: "fra", Counted: 60, Expected: 60}, {Name: awkward, Expected: 40}}
}

func (s *script) Status() api.Status {
	status := s.status
	status.Latest = s.Latest(nil)
	return status
}

// awkward would add a series of its own if it were not escaped.
const awkward = "é\\\"} 1\npeerstat_forged{a=\"{{.}}"

var none = api.Answer{Status: api.NotConverged}

// answer has a gauge, a distribution and a counter that share a name.
func answer(status api.AnswerStatus, name string, p99 float64) api.Answer {
	counted := map[api.AnswerStatus]int{api.Converged: 95, api.Partial: 60}[status]
	spread := func(count uint64, scale float64) map[string]api.Spread {
		return map[string]api.Spread{name: {
			Count: count, Nodes: 50, Coverage: 0.5, Sum: new(1000.0), Mean: 20, Min: 1, Max: 9000,
			Quantiles: []api.Quantile{{Q: 0.5, Value: 10 * scale, RankError: 0.004}, {Q: 0.99, Value: p99 * scale, RankError: 0.001}},
		}}
	}
	return api.Answer{Status: status, Counted: counted, Expected: 100, WaitSeconds: p99 / 1000, Metrics: api.Metrics{
		Gauges:        spread(50, 1),
		Distributions: spread(7000, 2),
		Counters:      map[string]api.Counter{name: {Count: 40, Coverage: 0.4, Sum: big.NewInt(1290)}},
	}}
}

// pages are the routes of one agent. Its epochs are the script's, so no timer fires.
type pages struct {
	testing.TB
	mux *http.ServeMux
	// closed has the connections, by the client's address.
	closed map[string]*atomic.Bool
}

func newPages(t testing.TB) pages { return pages{t, http.NewServeMux(), map[string]*atomic.Bool{}} }

// hangUp closes a connection that has scraped.
func (p pages) hangUp(from string) { p.closed[from].Store(true) }

func serve(t testing.TB, s *script) pages {
	p := newPages(t)
	Register(t.Context(), p.mux, s, time.Hour)
	return p
}

// request acts as a Prometheus on the given host, or as curl if there is none.
func (p pages) request(host, path string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil)
	if host != "" {
		r.RemoteAddr = host
		if !strings.Contains(host, ":") {
			r.RemoteAddr += ":40000"
		}
		p.closed[host] = cmp.Or(p.closed[host], new(atomic.Bool))
		r = r.WithContext(local.WithConnection(r.Context(), p.closed[host]))
		r.Header.Set("X-Prometheus-Scrape-Timeout-Seconds", "10")
	}
	p.mux.ServeHTTP(w, r)
	return w
}

func (p pages) scrape(host, path string) string {
	p.Helper()
	w := p.request(host, path)
	if w.Code != http.StatusOK {
		p.Fatalf("GET %s: status %d: %s", path, w.Code, w.Body)
	}
	return w.Body.String()
}

func get(t testing.TB, s *script, path string) string {
	t.Helper()
	return serve(t, s).scrape("", path)
}

func BenchmarkFleetPage(b *testing.B) {
	for _, groups := range []int{1, 100, 10000} {
		a := answer(api.Converged, "m", 1)
		a.Counters["m"] = grouped(groups, 0)
		p := serve(b, &script{answers: slices.Repeat([]api.Answer{a}, 6), status: api.Status{UptimeSeconds: 60}})
		b.Run(fmt.Sprint(groups, "groups"), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				p.scrape("", "/metrics/fleet?by=tenant")
			}
		})
	}
}

// grouped returns a counter whose tenants, numbered from first, have sums from n down to 1.
func grouped(n, first int) api.Counter {
	c := api.Counter{Sum: big.NewInt(int64(n * (n + 1) / 2))}
	for i := range n {
		c.Groups = append(c.Groups, api.Counter{Labels: map[string]string{"tenant": fmt.Sprint(first + i)}, Sum: big.NewInt(int64(n - i))})
	}
	return c
}
