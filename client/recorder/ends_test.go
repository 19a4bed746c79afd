package recorder

// This file tests the ends of an epoch, of a backlog and of a recorder.

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

func TestReadingsOfAnEpochsLastMomentsLeaveBeforeItsClose(t *testing.T) {
	for _, early := range []time.Duration{400, 200, 150, 50, 10} {
		synctest.Test(t, func(t *testing.T) {
			rec := &Recorder{sender: newSender(nil, Config{MaxBacklog: DefaultMaxBacklog})}
			rec.stripes.init()
			orders, calendar := rec.Counter("orders"), &rec.sender.calendar
			rec.Gauge("queue").Set(1)
			epoch, closes := calendar.epochAt(time.Now()), time.Now().Add(usualEpoch)
			flushing, stop := context.WithCancel(t.Context())
			go rec.flush(flushing, time.Now())
			time.Sleep(usualEpoch - early*time.Millisecond)
			orders.Add(1000)
			time.Sleep(time.Second)
			stop()
			synctest.Wait()
			var inTime, gauges uint64
			for _, b := range rec.sender.backlog.batches {
				for _, r := range b.requests {
					if calendar.epochAt(dateOf(b)) == epoch && b.to.Before(closes) {
						inTime, gauges = inTime+r.writes[0].count, gauges+uint64(len(r.writes[0].values))
					}
				}
			}
			if inTime != 1000 || gauges != 1 {
				t.Errorf("%d ms before the close: its epoch has %d of 1000 orders, and %d readings of a gauge", early, inTime, gauges)
			}
		})
	}
}

// listening returns a sender whose agent hands each write to a function. That may say that its epoch has closed.
func listening(t *testing.T, hear func(api.Readings) (isClosed bool)) *sender {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var writes []api.Readings
		_ = json.NewDecoder(r.Body).Decode(&writes)
		if len(writes) == 1 && writes[0].Incomplete != nil {
			writes = append(writes, api.Readings{}) // Other requests end in a write that says where they go.
		}
		for _, write := range writes {
			if hear(write) {
				w.WriteHeader(http.StatusConflict)
				_ = json.NewEncoder(w).Encode(api.Error{Message: "another epoch is open"})
				return
			}
		}
		_ = json.NewEncoder(w).Encode(api.Receipt{Epoch: time.Now().Unix() / 10, Counted: true})
	}))
	t.Cleanup(server.Close)
	agent, err := client.New(client.Config{Address: server.URL})
	testtool.Must(t, err)
	return newSender(agent, Config{MaxBacklog: DefaultMaxBacklog})
}

func TestAMetricThatFirstAppearsInABacklogIsMissedAtOnce(t *testing.T) {
	var missed, atFirstOrder string
	s := listening(t, func(w api.Readings) bool {
		if p := w.Promise; p != nil && p.Seconds == 0 {
			missed += strings.Join(append(p.Otherwise.Counters, p.Otherwise.Gauges...), " ")
		}
		if w.Counters["orders"] > 0 {
			atFirstOrder = missed
		}
		return false
	})
	then := time.Now().Add(-time.Hour)
	for i, m := range []*metric{{name: "hits"}, {name: "bad name"}, {name: "queue", kind: gauge}, {name: "orders"}} {
		b := &batch{from: then, to: then, last: i == 3}
		b.put(m, write{count: 1, values: []api.Observation{{}}})
		s.enqueue(b)
	}
	if s.run(t.Context()); !strings.HasPrefix(atFirstOrder, "hits orders queue") {
		t.Errorf("while the backlog was sent, these were missed: %q", atFirstOrder)
	}
}

func TestCloseSendsWhatIsLeftThoughItsContextHasEnded(t *testing.T) {
	rec, agent := start(t, Config{})
	rec.Counter("orders").Add(7)
	ended, stop := context.WithCancel(t.Context())
	stop()
	testtool.Must(t, rec.Close(ended))
	agent.mustHave(t, map[string]uint64{"ordersmap[]": 7})
}

func TestReadingsThatCloseGivesUpAreReported(t *testing.T) {
	var told error
	rec, agent := start(t, Config{OnError: func(err error) { told = err }})
	agent.mu.Lock()
	defer agent.mu.Unlock()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _ = rec.Close(ctx); told == nil || !strings.Contains(told.Error(), "may lack") {
		t.Errorf("OnError got %v", told)
	}
}

func TestAClientOfTheServiceCannotChooseARoute(t *testing.T) {
	rec, agent := start(t, Config{})
	mux := http.NewServeMux()
	mux.HandleFunc("/users/{id}/", func(http.ResponseWriter, *http.Request) {})
	for _, path := range []string{"/users/1", "/users/%ff", "/users/1/"} {
		rec.Handler(mux).ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodConnect, path, nil))
	}
	testtool.Must(t, rec.Close(t.Context()))
	agent.mustHave(t, map[string]uint64{
		"http_requestsmap[method:CONNECT route: status:307]": 2, "http_request_msmap[route:]": 2,
		"http_requestsmap[method:CONNECT route:/users/{id}/ status:200]": 1, "http_request_msmap[route:/users/{id}/]": 1,
	})
}
