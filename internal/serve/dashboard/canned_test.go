package dashboard_test

import (
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"sync"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/serve/dashboard"
)

// canned is an agent whose replies a test writes. Its epochs pass only when the test says, and are longer than any wait.
type canned struct {
	url string

	mu     sync.Mutex
	script script
	// news is closed and replaced by each change.
	news chan struct{}
}

type script struct {
	epoch int64
	// answer amends a whole answer of ten nodes, for the query that asked for it.
	answer func(a *api.Answer, query url.Values)
	names  api.Catalog
	// olderNames are listed only for a window of over an hour.
	olderNames *api.Catalog
	// lacks is a field of the history.
	lacks []map[string]int64
	// health is what the nodes say of themselves.
	health *api.Health
	// alerts and limits are part of the status.
	alerts *api.Alerts
	limits *api.Limits
	// badFilter is refused, wherever it is given.
	badFilter string
	// cutOff makes windows and steps unavailable.
	cutOff bool
	// down refuses every request, as a proxy does.
	down bool
}

const (
	cannedSeconds = 100
	firstCanned   = 1000
)

func newCanned(t *testing.T, s script) *canned {
	t.Helper()
	s.epoch = firstCanned
	c := &canned{script: s, news: make(chan struct{})}
	mux := http.NewServeMux()
	dashboard.Register(mux)
	route := func(path string, body func(script, url.Values) any) {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			if s, _ := c.now(); s.down {
				w.WriteHeader(http.StatusBadGateway)
			} else if s.refuses(w, r.URL.Query()) {
				return
			} else if err := json.NewEncoder(w).Encode(body(s, r.URL.Query())); err != nil && r.Context().Err() == nil {
				t.Log(err)
			}
		})
	}
	route("/v1/status", func(s script, _ url.Values) any {
		status := map[string]any{"epoch_seconds": cannedSeconds, "limits": s.limits}
		if s.alerts != nil {
			status["alerts"] = s.alerts
		}
		return status
	})
	route("/v1/limits", func(s script, _ url.Values) any { return s.limits })
	route("/v1/names", func(s script, q url.Values) any {
		if window, _ := time.ParseDuration(q.Get("window")); window > time.Hour && s.olderNames != nil {
			return s.olderNames
		}
		return s.names
	})
	route("/v1/missing", func(script, url.Values) any { return api.Missing{} })
	route("/v1/members", func(s script, _ url.Values) any { return api.Members{Members: []api.Member{}, Health: s.health} })
	route("/v1/answer", func(s script, q url.Values) any {
		return s.at(number(q, "epoch", number(q, "end", (s.epoch+1)*cannedSeconds)/cannedSeconds-1), q)
	})
	route("/v1/history", func(s script, q url.Values) any {
		answers := []api.Answer{}
		if step, err := time.ParseDuration(q.Get("step")); err == nil {
			q.Set("window", step.String())
			epochs := int64(step.Seconds()) / cannedSeconds
			for last := epochs - 1; epochs > 0 && last <= s.epoch; last += epochs {
				if a := s.at(last, q); a.Status != api.NotConverged {
					answers = append(answers, a)
				}
			}
			return api.History{Answers: answers}
		}
		for epoch := number(q, "after", 0) + 1; epoch < s.epoch-1; epoch++ {
			if a := s.at(epoch, q); a.Status != api.NotConverged {
				answers = append(answers, a)
			}
		}
		return map[string]any{"answers": answers, "lacks": s.lacks}
	})
	mux.HandleFunc("/v1/watch", c.watch)
	server := httptest.NewServer(mux)
	t.Cleanup(func() { c.change(func(s *script) { s.down = true }); server.Close() })
	c.url = server.URL
	return c
}

// refuses replies with an error as an agent does, if the script has one for the query.
func (s script) refuses(w http.ResponseWriter, q url.Values) bool {
	switch {
	case s.badFilter != "" && q.Get("match") == s.badFilter:
		http.Error(w, `{"error": "bad match"}`, http.StatusBadRequest)
	case s.cutOff && q.Has("window"):
		http.Error(w, `{"error": "no replica is in reach"}`, http.StatusServiceUnavailable)
	default:
		return false
	}
	return true
}

func number(q url.Values, key string, otherwise int64) int64 {
	if n, err := strconv.ParseInt(q.Get(key), 10, 64); err == nil {
		return n
	}
	return otherwise
}

func (s script) at(epoch int64, q url.Values) api.Answer {
	a := api.Answer{
		Status: api.Converged, Epoch: epoch, Final: epoch < s.epoch-1, EpochSeconds: cannedSeconds, Counted: 10, Expected: 10, Feeding: new(10),
		Metrics: api.Metrics{Counters: map[string]api.Counter{"hits": hits(10, 500)}},
	}
	if length, err := time.ParseDuration(q.Get("window")); err == nil {
		epochs := int(length.Seconds()) / cannedSeconds
		a.Window = &api.Window{FirstEpoch: epoch - int64(epochs) + 1, Epochs: epochs}
	}
	if s.answer != nil {
		s.answer(&a, q)
	}
	return a
}

func hits(nodes int, sum int64) api.Counter {
	return api.Counter{Count: nodes, Coverage: float64(nodes) / 10, Sum: big.NewInt(sum)}
}

func (c *canned) now() (script, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.script, c.news
}

// change amends the script, and has every stream send the newest epoch's answer.
func (c *canned) change(amend func(*script)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	amend(&c.script)
	close(c.news)
	c.news = make(chan struct{})
}

// next goes on to the next epoch, with other answers.
func (c *canned) next(answer func(*api.Answer, url.Values)) {
	c.change(func(s *script) { s.epoch, s.answer = s.epoch+1, answer })
}

func (c *canned) watch(w http.ResponseWriter, r *http.Request) {
	s, news := c.now()
	if s.down {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	if s.refuses(w, r.URL.Query()) {
		return
	}
	w.Header().Set("Content-Type", "text/event-stream")
	for {
		fmt.Fprint(w, ": heartbeat\n\n")
		w.(http.Flusher).Flush()
		select {
		case <-r.Context().Done():
			return
		case <-time.After(time.Second):
		case <-news:
			if s, news = c.now(); s.down {
				return
			}
			text, _ := json.Marshal(s.at(s.epoch, r.URL.Query()))
			fmt.Fprintf(w, "data: %s\n\n", text)
		}
	}
}
