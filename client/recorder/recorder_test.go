package recorder

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

// sink stands in for an agent, and adds up what it is sent. Package endtoend tests the recorder on real ones.
type sink struct {
	mu       sync.Mutex
	away     bool
	requests int
	totals   map[string]uint64
	short    map[string]bool
	// overdue counts the promises that are due at once, and standing says whether the latest names a metric.
	overdue  int
	standing bool
}

func (s *sink) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var writes []api.Readings
	if s.away || json.NewDecoder(io.LimitReader(r.Body, api.MaxBody)).Decode(&writes) != nil {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	s.requests++
	for _, write := range writes {
		for name, n := range write.Counters {
			s.totals[fmt.Sprint(name, write.Labels)] += n
		}
		for name, values := range write.Distributions {
			s.totals[fmt.Sprint(name, write.Labels)] += uint64(len(values))
		}
		for name, weighted := range write.Weighted {
			for _, o := range weighted {
				s.totals[fmt.Sprint(name, write.Labels)] += o.Weight
			}
		}
		if p := write.Promise; p != nil {
			if s.standing = len(p.Otherwise.Counters) > 0; s.standing && p.Seconds == 0 {
				s.overdue++
			}
		}
		if write.Incomplete != nil {
			s.short[strings.Join(write.Incomplete.Counters, "")] = true
		}
	}
	_ = json.NewEncoder(w).Encode(api.Receipt{Epoch: time.Now().Unix() / 10, Counted: true})
}

func start(t testing.TB, cfg Config) (*Recorder, *sink) {
	t.Helper()
	s := &sink{totals: map[string]uint64{}, short: map[string]bool{}}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	agent, err := client.New(client.Config{Address: server.URL, Timeout: time.Hour})
	testtool.Must(t, err)
	return New(agent, cfg), s
}

func (s *sink) mustHave(t *testing.T, want map[string]uint64) {
	t.Helper()
	maps.DeleteFunc(s.totals, func(_ string, n uint64) bool { return n == 0 })
	if !maps.Equal(s.totals, want) {
		t.Errorf("the agent has %.500s, want %.500s", fmt.Sprint(s.totals), fmt.Sprint(want))
	}
}

func TestConcurrentReadingsAllArrive(t *testing.T) {
	rec, agent := start(t, Config{})
	const writers, series = 8, 6000
	escaped := strings.Repeat("<", 200) // Together these pass the size of a request.
	var all sync.WaitGroup
	for range writers {
		all.Go(func() {
			for i := range series {
				rec.Counter("hits", "a", "b").Add(uint64(i+1), escaped, strconv.Itoa(i))
				rec.Counter("split", "a", "b").Add(1, "xy"[:i%3], "xy"[i%3:])
				rec.Distribution("hits").Observe(float64(i))
			}
		})
	}
	all.Wait()
	testtool.Must(t, rec.Close(t.Context()))
	const third = writers * series / 3
	want := map[string]uint64{"hitsmap[]": writers * series, "splitmap[a: b:xy]": third, "splitmap[a:x b:y]": third, "splitmap[a:xy b:]": third}
	for i := range series {
		want[fmt.Sprintf("hitsmap[a:%s b:%d]", escaped, i)] = writers * uint64(i+1)
	}
	agent.mustHave(t, want)
}

func TestValuesGivenEarlyOrLateNameOneSeries(t *testing.T) {
	rec, agent := start(t, Config{})
	hits, ms := rec.Counter("hits", "a", "b"), rec.Distribution("ms", "a")
	x := hits.With("x")
	xy, xz := x.With("y"), x.With("z")
	hits.Add(1, "x", "y")
	x.Add(2, "y")
	xy.Add(4)
	xz.Add(8)
	ms.Observe(1, "x")
	ms.With("x").Observe(2)
	testtool.Must(t, rec.Close(t.Context()))
	agent.mustHave(t, map[string]uint64{"hitsmap[a:x b:y]": 7, "hitsmap[a:x b:z]": 8, "msmap[a:x]": 2})
}

func TestWeighingKeepsEachValueAsOftenAsItCame(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for _, n := range []int{1, 2, 3, 100, writeObservations, writeObservations + 1, 50_000} {
		for _, different := range []int{1, n, 1 << 40} {
			values, owed := make([]float64, n), map[float64]uint64{}
			for i := range values {
				values[i] = float64(r.IntN(different)-5) / 10
				owed[values[i]]++
			}
			got := map[float64]uint64{}
			for some := range weigh(values) {
				once, often := write{values: some}.observations("")
				for _, v := range once[""] {
					got[v]++
				}
				for _, o := range often[""] {
					got[o.Value] += o.Weight
				}
			}
			if !maps.Equal(got, owed) {
				t.Errorf("%d values of %d differ", n, different)
			}
		}
	}
}

func TestAFullBacklogIsReportedAndFlagged(t *testing.T) {
	lost := make(chan struct{}, 1)
	rec, agent := start(t, Config{MaxBacklog: 1, OnError: func(err error) {
		if strings.Contains(err.Error(), "lost") {
			signal(lost)
		}
	}})
	away := func(is bool) { agent.mu.Lock(); agent.away = is; agent.mu.Unlock() }
	away(true)
	for ; len(lost) == 0; time.Sleep(time.Millisecond) {
		rec.Counter("hits").Add(1)
		signal(rec.stripes.filling)
	}
	away(false)
	if err := rec.Close(t.Context()); err == nil || !agent.short["hits"] || agent.totals["hitsmap[]"] == 0 {
		t.Errorf("Close returned %v, and the agent has %v with the flags %v", err, agent.totals, agent.short)
	}
}

func TestALateBatchTakesOneRequestForAllItsMetrics(t *testing.T) {
	rec, agent := start(t, Config{})
	testtool.Must(t, rec.Close(t.Context()))
	then, want := time.Now().Add(-time.Hour), map[string]uint64{}
	b := &batch{from: then, to: then}
	for i := range 100 {
		b.put(rec.Counter(fmt.Sprint("c", i)).m.metric, write{count: 3})
		want[fmt.Sprint("c", i, "map[]")] = 6
	}
	for range 2 { // The first time, the agent has yet to accept their names.
		agent.requests = 0
		testtool.Must(t, rec.sender.deliver(t.Context(), b))
	}
	if agent.mustHave(t, want); agent.requests != 1 {
		t.Errorf("it took %d", agent.requests)
	}
}

func TestCloseGivesUpWithItsContext(t *testing.T) {
	rec, agent := start(t, Config{OnError: func(error) {}})
	agent.mu.Lock()
	defer agent.mu.Unlock()
	rec.Counter("hits").Add(1)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if err := rec.Close(ctx); err == nil || !strings.Contains(err.Error(), "may lack") {
		t.Errorf("Close returned %v", err)
	}
}

func TestTheHandlerRecordsEachOutcome(t *testing.T) {
	rec, agent := start(t, Config{})
	mux := http.NewServeMux()
	mux.HandleFunc("GET /cart/{id}", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.Copy(w, strings.NewReader("ok")) })
	mux.HandleFunc("/hint", func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusEarlyHints)
		w.WriteHeader(http.StatusTeapot)
	})
	mux.HandleFunc("/panic", func(http.ResponseWriter, *http.Request) { panic("bug") })
	mux.HandleFunc("/socket", func(w http.ResponseWriter, _ *http.Request) {
		if hijacker, ok := w.(http.Hijacker); ok {
			conn, _, _ := hijacker.Hijack()
			conn.Close()
		}
	})
	var served sync.WaitGroup
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer served.Done()
		rec.Handler(mux).ServeHTTP(w, r)
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.Start()
	defer server.Close()
	for _, line := range []string{"GET /cart/1", "GET /cart/2", "BREW /hint", "POST /panic", "POST /socket", "GET /nowhere"} {
		method, path, _ := strings.Cut(line, " ")
		req, err := http.NewRequestWithContext(t.Context(), method, server.URL+path, nil)
		testtool.Must(t, err)
		served.Add(1)
		if reply, err := server.Client().Do(req); err == nil {
			reply.Body.Close()
		}
		server.Client().CloseIdleConnections()
	}
	served.Wait()
	testtool.Must(t, rec.Close(t.Context()))
	agent.mustHave(t, map[string]uint64{
		"http_requestsmap[method:GET route:/cart/{id} status:200]": 2, "http_request_msmap[route:/cart/{id}]": 2,
		"http_requestsmap[method:other route:/hint status:418]": 1, "http_request_msmap[route:/hint]": 1,
		"http_requestsmap[method:POST route:/panic status:500]": 1, "http_request_msmap[route:/panic]": 1,
		"http_requestsmap[method:POST route:/socket status:101]": 1, "http_request_msmap[route:/socket]": 1,
		"http_requestsmap[method:GET route: status:404]": 1, "http_request_msmap[route:]": 1,
	})
}

func TestEveryEpochHasOneLastBatchBeforeItsClose(t *testing.T) {
	for _, length := range []time.Duration{time.Second, 1500 * time.Millisecond, 10 * time.Second} {
		var c calendar
		c.learnt.Store(int64(length))
		from := time.Unix(1_800_000_000, 123)
		for due, n := c.epochAt(from), 0; n < 100; n++ {
			b := &batch{from: from, to: c.nextFlush(from)}
			if c.epochAt(dateOf(b)) != due || c.epochAt(b.to) != due {
				t.Fatalf("epochs of %v: the batch from %v to %v is not of epoch %d", length, b.from, b.to, due)
			}
			if from = b.to; c.endsEpoch(b) {
				due++
			}
		}
	}
}

func BenchmarkRecord(b *testing.B) {
	values, zipf := make([][]string, 1<<16), rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, 9999)
	for i := range values {
		n := zipf.Uint64()
		values[i] = []string{fmt.Sprint("/route/", n%100), fmt.Sprint("tenant-", n/100), "GET", "200"}
	}
	rec, _ := start(b, Config{})
	hits, ms := rec.Counter("hits", "a", "b", "c", "d"), rec.Distribution("ms", "a", "b", "c", "d")
	bound := make([]Counter, len(values))
	for i, byKey := 0, map[string]Counter{}; i < len(values); i++ {
		key := fmt.Sprint(values[i])
		byKey[key] = cmp.Or(byKey[key], hits.With(values[i]...))
		bound[i] = byKey[key]
	}
	for name, record := range map[string]func(int){
		"counter":      func(i int) { hits.Add(1, values[i%len(values)]...) },
		"with":         func(i int) { bound[i%len(values)].Add(1) },
		"distribution": func(i int) { ms.Observe(float64(i%50), values[i%len(values)]...) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			b.RunParallel(func(pb *testing.PB) {
				for i := rand.Int() >> 1; pb.Next(); i++ {
					record(i)
				}
			})
		})
	}
	testtool.Must(b, rec.Close(b.Context()))
}

// The agent may refuse the name, and would then refuse every promise with it.
func TestAGaugeThatWasNeverSentIsNotPromised(t *testing.T) {
	rec, _ := start(t, Config{})
	testtool.Must(t, rec.Close(t.Context()))
	then := time.Now().Add(-time.Hour)
	b := &batch{from: then, to: then}
	b.put(rec.Gauge("queue depth").m, write{values: []api.Observation{{Value: 1}}})
	testtool.Must(t, rec.sender.deliver(t.Context(), b))
	if promises := rec.sender.promises(b); len(promises) != 1 {
		t.Errorf("the recorder promises %+v", promises[1].Promise.Otherwise)
	}
}
