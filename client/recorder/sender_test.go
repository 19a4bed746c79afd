package recorder

import (
	"fmt"
	"testing"
	"time"

	"peerstat/api"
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
