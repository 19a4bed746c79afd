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
