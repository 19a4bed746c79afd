package recorder

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/base/naming"
	"peerstat/internal/testtool"
)

// Gauges leave a quarter of a second before the close, and are lost if they miss it.
func TestThousandsOfGaugesTakeAFewRequests(t *testing.T) {
	rec, agent := start(t, Config{})
	testtool.Must(t, rec.Close(t.Context()))
	s := newSender(rec.sender.agent, Config{})
	s.calendar.learnt.Store(1 << 62) // The epoch never closes.
	b := &batch{from: time.Now(), to: time.Now()}
	for i := range 2000 {
		b.requests = append(b.requests, request{&metric{name: fmt.Sprint("g", i), kind: gauge}, []write{{values: []api.Observation{{Value: 1}}}}, writeBytes})
	}
	agent.requests = 0
	testtool.Must(t, s.deliver(t.Context(), b))
	if agent.requests > 5 || len(s.promised) != len(b.requests) {
		t.Errorf("%d gauges went in %d requests", len(s.promised), agent.requests)
	}
}

// An agent flags every metric of a request that it refuses.
func TestABadNameIsJoinedToNoOtherMetric(t *testing.T) {
	rec, _ := start(t, Config{})
	testtool.Must(t, rec.Close(t.Context()))
	s := newSender(rec.sender.agent, Config{})
	s.calendar.learnt.Store(1 << 62) // The epoch never closes.
	b := &batch{from: time.Now(), to: time.Now()}
	for i := range 2 * fewRequests {
		b.requests = append(b.requests, request{&metric{name: fmt.Sprint("g", i), kind: gauge}, []write{{values: []api.Observation{{Value: 1}}}}, writeBytes})
	}
	b.requests[10].metric.name, b.requests[30].metric.labels = "cache hits", []string{"a b"}
	for from, want := range map[int]int{0: 10, 10: 0, 11: 19, 30: 0} {
		if got := s.sendJoined(t.Context(), b, b.requests[from:]); got != want {
			t.Errorf("from request %d on, %d are joined, want %d", from, got, want)
		}
	}
}

// An agent drops a broken promise after six epochs, and a backlog may take longer.
func TestABacklogIsPromisedInEachEpochOfItsDrain(t *testing.T) {
	rec, agent := start(t, Config{})
	testtool.Must(t, rec.Close(t.Context()))
	s := newSender(rec.sender.agent, Config{MaxBacklog: DefaultMaxBacklog})
	const batches = 50
	began := time.Now()
	for i := range batches {
		then := began.Add(time.Duration(i)*time.Second - time.Hour)
		b := &batch{from: then, to: then, last: i == batches-1}
		b.put(rec.Counter("hits").m.metric, write{count: 1})
		s.enqueue(b)
	}
	s.run(t.Context())
	agent.mustHave(t, map[string]uint64{"hitsmap[]": batches})
	epochs := s.calendar.epochAt(time.Now()) - s.calendar.epochAt(began) + 1
	if agent.overdue == 0 || int64(agent.overdue) > epochs || agent.standing {
		t.Errorf("a drain of %d epochs made %d promises, and one stands after it: %v", epochs, agent.overdue, agent.standing)
	}
	s.renewed.epoch-- // as after a close
	if s.renew(t.Context()); !agent.standing {
		t.Error("the next epoch has no promise")
	}
}

func TestASeriesWithTooManyLabelsIsJoinedToNoOtherMetric(t *testing.T) {
	rec, _ := start(t, Config{})
	testtool.Must(t, rec.Close(t.Context()))
	s := newSender(rec.sender.agent, Config{})
	s.calendar.learnt.Store(1 << 62) // The epoch never closes.
	b := &batch{from: time.Now(), to: time.Now()}
	for i := range 2 * fewRequests {
		b.put(&metric{name: fmt.Sprint("c", i), kind: counter}, write{count: 1})
	}
	many, long := b.requests[10], b.requests[30]
	many.metric.labels = slices.Repeat([]string{"l"}, naming.MaxLabels+1)
	long.metric.labels, long.writes[0].key = slices.Repeat([]string{"l"}, 50), strings.Repeat("\x64"+strings.Repeat("x", 0x64), 50)
	s.promised = []*metric{long.metric} // Its other series have been taken.
	for from, want := range map[int]int{0: 10, 10: 0, 11: 19, 30: 0} {
		if got := s.sendJoined(t.Context(), b, b.requests[from:]); got != want {
			t.Errorf("from request %d on, %d are joined, want %d", from, got, want)
		}
	}
}

// The agent takes a request, and crashes before it replies. After damage to its log it cannot tell whether it has that number.
func TestARecorderGoesOnAfterItsNumberIsForgotten(t *testing.T) {
	for _, metrics := range [][]string{{"a"}, {"a", "b"}} {
		agent, forgotten := &sink{totals: map[string]uint64{}, short: map[string]bool{}}, uint64(0)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			var writes []api.Readings
			_ = json.Unmarshal(body, &writes)
			r.Body = io.NopCloser(bytes.NewReader(body))
			switch named := writes[len(writes)-1].Feeder; {
			case named == nil || named.Sequence > forgotten && named.Sequence != 3:
				agent.ServeHTTP(w, r)
			case named.Sequence == 0:
				_ = json.NewEncoder(w).Encode(api.Receipt{Counted: true, Feeder: &api.Feeder{Sequence: forgotten}})
			case forgotten == 0:
				forgotten = named.Sequence
				agent.ServeHTTP(httptest.NewRecorder(), r)
				w.WriteHeader(http.StatusBadGateway)
			default:
				w.WriteHeader(http.StatusBadRequest)
				_ = json.NewEncoder(w).Encode(api.Error{Message: "that number is forgotten"})
			}
		}))
		t.Cleanup(server.Close)
		c, err := client.New(client.Config{Address: server.URL})
		testtool.Must(t, err)
		s, want := newSender(c, Config{OnError: func(error) {}}), map[string]uint64{}
		s.taken = 2
		s.calendar.learn(time.Now().Unix() / 10)
		for _, name := range metrics {
			s.promised, want[name+"map[]"] = append(s.promised, &metric{name: name, kind: counter}), 2
		}
		for range 2 {
			then := time.Now().Add(-time.Hour)
			b := &batch{from: then, to: then}
			for _, m := range s.promised {
				b.put(m, write{count: 1})
			}
			testtool.Must(t, s.deliver(t.Context(), b))
		}
		if agent.mustHave(t, want); !agent.short["a"] {
			t.Errorf("of %v, only %v are flagged", metrics, agent.short)
		}
	}
}
