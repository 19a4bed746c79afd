package endtoend

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/client/recorder"
	"peerstat/internal/testtool"
)

// behind returns a client whose requests go to handle, which may pass them on to the agent.
func (a *agent) behind(t *testing.T, handle func(w http.ResponseWriter, r *http.Request, agent http.Handler)) *client.Client {
	t.Helper()
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: a.http})
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handle(w, r, proxy) }))
	t.Cleanup(server.Close)
	c, err := client.New(client.Config{Address: server.URL})
	testtool.Must(t, err)
	return c
}

func startRecorder(t *testing.T, c *client.Client) *recorder.Recorder {
	t.Helper()
	rec := recorder.New(c, recorder.Config{OnError: func(err error) { t.Log(err) }})
	t.Cleanup(func() { _ = rec.Close(t.Context()) }) // That has ended, so this only stops it.
	return rec
}

func awaitView(t *testing.T, view *client.View, what string, holds func(*api.Answer) bool) {
	t.Helper()
	testtool.Eventually(t, func() (bool, string) {
		a := view.Load()
		return holds(a), fmt.Sprintf("want %s, have %+v", what, *a)
	})
}

func TestARecordersReadingsCountOnceThroughKillsAndLostReplies(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	flags := []string{"--http", testtool.LastingAddress(t), "--data-dir", t.TempDir()}
	a := countedAgent(t, flags...)
	var requests atomic.Int64
	rec := startRecorder(t, a.behind(t, func(w http.ResponseWriter, r *http.Request, agent http.Handler) {
		if requests.Add(1)%7 == 0 {
			defer w.WriteHeader(http.StatusBadGateway)
			w = httptest.NewRecorder()
		}
		agent.ServeHTTP(w, r)
	}))
	hits, sizes := rec.Counter("hits", "worker"), rec.Distribution("size")
	var writers sync.WaitGroup
	var written atomic.Int64
	var each [4]int64
	writing, stop := context.WithCancel(t.Context())
	for worker := range each {
		writers.Go(func() {
			for ; writing.Err() == nil; time.Sleep(time.Millisecond) {
				each[worker]++
				hits.Add(1, strconv.Itoa(worker))
				sizes.Observe(float64(written.Add(1)))
			}
		})
	}
	for kill := range 4 {
		time.Sleep(2*time.Second + time.Duration(kill)*270*time.Millisecond)
		a.Kill()
		time.Sleep(time.Duration(kill) * 500 * time.Millisecond)
		a = startAgent(t, "edge", "fra", flags...)
	}
	stop()
	writers.Wait()
	testtool.Must(t, rec.Close(t.Context()))

	n := written.Load()
	window := a.awaitSettled(t, "hits", n)
	testtool.Within(t, 2*time.Minute, func() (bool, string) {
		end := time.Unix(window.Epoch+1, 0)
		all, err := a.client.Answer(t.Context(), client.Query{Window: 20 * time.Minute, End: client.EndAt(end)})
		count, sum := observed([]api.Answer{all}, "size")
		one, _ := a.client.Answer(t.Context(), client.Query{Window: 20 * time.Minute, End: client.EndAt(end), Match: `worker="2"`})
		got := counterTotal([]api.Answer{one}, "hits")
		return int64(count) == n && int64(sum) == n*(n+1)/2 && got == each[2],
			fmt.Sprintf("%d of %d sizes add up to %v, and a worker has %d of %d hits: %v", count, n, sum, got, each[2], err)
	})
}

func TestARecorderThatFallsSilentIsMissed(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	var cut atomic.Bool
	rec := startRecorder(t, a.behind(t, func(w http.ResponseWriter, r *http.Request, agent http.Handler) {
		if cut.Load() {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			agent.ServeHTTP(w, r)
		}
	}))
	rec.Counter("idle", "route")
	rec.Gauge("queue").Set(7)
	view := a.client.NewView(t.Context(), client.Query{})
	awaitView(t, view, "an idle counter and a gauge, both whole", func(a *api.Answer) bool {
		return a.Counters["idle"].Coverage == 1 && a.Gauges["queue"].Coverage == 1 && *a.Gauges["queue"].Sum == 7
	})
	flagged := 0
	for _, answer := range a.answersOf(t, func() { cut.Store(true); time.Sleep(time.Second) }) {
		flagged += min(answer.Counters["idle"].Incomplete, answer.Gauges["queue"].Incomplete)
	}
	if flagged == 0 {
		t.Error("no answer says that the metrics are incomplete")
	}
}

func TestARecordersBadReadingsCostOnlyTheirOwnMetric(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	rec := startRecorder(t, a.client)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			rec.Counter("good").Add(1)
			rec.Counter("bad name").Add(1)
			for _, user := range []string{"ann", "bo", "ann"} {
				rec.Set("users", "route").Add(user, "/")
			}
			rec.Counter("long", "path").Add(1, strings.Repeat("x", 257))
			rec.Counter("long", "path").Add(1, strings.Repeat("x", 256))
			rec.Distribution("nan").Observe(math.NaN())
			rec.Distribution("nan").Observe(1)
		}
	}()
	awaitView(t, a.client.NewView(t.Context(), client.Query{}), "two whole metrics and two short ones", func(a *api.Answer) bool {
		long, nan := a.Counters["long"], a.Distributions["nan"]
		return a.Counters["good"].Coverage == 1 && a.Sets["users"].Distinct == 2 && long.Incomplete == 1 && long.Sum.Sign() > 0 && nan.Incomplete == 1 && nan.Count > 0
	})
	if err := rec.Close(t.Context()); err == nil || !strings.Contains(err.Error(), "are lost") {
		t.Errorf("Close returned %v", err)
	}
}

func TestAViewNeverShowsAnOldAnswerAsNew(t *testing.T) {
	t.Parallel()
	flags := []string{"--http", testtool.LastingAddress(t)}
	a := countedAgent(t, flags...)
	view := a.client.NewView(t.Context(), client.Query{})
	has := func(a *api.Answer) bool { return a.Counted == 1 }
	lacks := func(reason string) func(*api.Answer) bool {
		return func(a *api.Answer) bool { return a.Status == api.NotConverged && strings.Contains(a.Reason, reason) }
	}
	awaitView(t, view, "figures", has)
	a.Pause(t)
	awaitView(t, view, "none from a paused agent", lacks(""))
	if reason := view.Load().Reason; strings.Contains(reason, "silent") {
		t.Errorf("the figures stood until the stream timed out: %s", reason)
	}
	a.Signal(t, syscall.SIGCONT)
	awaitView(t, view, "figures after the pause", has)
	a.Kill()
	awaitView(t, view, "none from a dead agent", lacks("cannot reach"))
	startAgent(t, "edge", "fra", flags...)
	awaitView(t, view, "figures after the restart", has)
}
