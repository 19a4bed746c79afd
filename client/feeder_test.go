package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"testing"

	"peerstat/api"
	"peerstat/client"
)

// ledger stands in for an agent with one feeder. It takes each number once.
type ledger struct {
	mu     sync.Mutex
	taken  map[uint64]bool
	latest api.Feeder
	orders uint64
}

func (l *ledger) take(writes []api.Readings) api.Receipt {
	l.mu.Lock()
	defer l.mu.Unlock()
	named := *writes[len(writes)-1].Feeder
	receipt := api.Receipt{Counted: true, Duplicate: l.taken[named.Sequence], Feeder: new(l.latest)}
	if named.Sequence > 0 && !receipt.Duplicate {
		l.taken[named.Sequence], l.orders = true, l.orders+writes[0].Counters["orders"]
	}
	if named.Sequence > l.latest.Sequence {
		l.latest = named
	}
	return receipt
}

// feed returns a feeder of the ledger. Each request first goes to intercept, which returns the status of its refusal or zero.
func (l *ledger) feed(t *testing.T, intercept func(nth int, writes []api.Readings) int) *client.Feeder {
	l.taken = map[uint64]bool{}
	var mu sync.Mutex
	requests := 0
	return dial(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		var writes []api.Readings
		if err := json.NewDecoder(r.Body).Decode(&writes); err != nil {
			t.Error(err)
		}
		requests++
		if status := intercept(requests, writes); status != 0 {
			reply(status, `{"error": "not now"}`)(w, r)
		} else {
			_ = json.NewEncoder(w).Encode(l.take(writes))
		}
	}).NewFeeder("")
}

func orders(n uint64) api.Readings { return api.Readings{Counters: map[string]uint64{"orders": n}} }

// The second write is held up until its context has ended, and arrives just before a later request.
func TestAPositionHoldsWheneverAWriteThatTimedOutArrives(t *testing.T) {
	for arrives := 3; arrives <= 6; arrives++ {
		var l ledger
		var held []api.Readings
		ctx, timeOut := context.WithCancel(t.Context())
		feeder := l.feed(t, func(nth int, writes []api.Readings) int {
			switch nth {
			case 2:
				held = writes
				timeOut()
				return http.StatusServiceUnavailable
			case arrives:
				l.take(held)
			}
			return 0
		})
		_, _ = feeder.RecordThrough(t.Context(), "1", orders(1))
		if _, err := feeder.RecordThrough(ctx, "2", orders(10)); !errors.Is(err, context.Canceled) {
			t.Fatalf("got %v", err)
		}
		switch position, err := feeder.Position(t.Context()); position {
		case "1":
			_, _ = feeder.RecordThrough(t.Context(), "2", orders(10))
		case "2":
		default:
			t.Fatalf("the position is %q, %v", position, err)
		}
		for _, position := range []string{"3", "4"} {
			_, _ = feeder.RecordThrough(t.Context(), position, orders(100))
		}
		if l.orders != 211 {
			t.Errorf("if it arrives before request %d, there are %d orders for 211", arrives, l.orders)
		}
	}
}

func TestAFeederRepeatsARequestWhoseBodyCameTooSlowly(t *testing.T) {
	var l ledger
	feeder := l.feed(t, func(nth int, _ []api.Readings) int { return map[int]int{1: http.StatusRequestTimeout}[nth] })
	if _, err := feeder.Record(t.Context(), orders(1)); err != nil || l.orders != 1 {
		t.Errorf("%d orders, and %v", l.orders, err)
	}
}

// A write of the program's last run arrives between two tries.
func TestAFeederDoesNotTakeAnothersWriteForItsFirstTry(t *testing.T) {
	var l ledger
	feeder := l.feed(t, func(nth int, _ []api.Readings) int {
		if nth > 1 {
			return 0
		}
		l.take([]api.Readings{orders(1), {Feeder: &api.Feeder{Sequence: 1, Position: "1"}}})
		return http.StatusServiceUnavailable
	})
	if receipt, err := feeder.RecordThrough(t.Context(), "5", orders(5)); err == nil {
		t.Errorf("with %d of 5 orders taken, the receipt is %+v", l.orders, receipt)
	}
}

func TestAWriteWithNoPositionKeepsTheLastOne(t *testing.T) {
	var l ledger
	feeder := l.feed(t, func(int, []api.Readings) int { return 0 })
	_, first := feeder.RecordThrough(t.Context(), "7", orders(1))
	_, second := feeder.Record(t.Context(), orders(1))
	if position, err := feeder.Position(t.Context()); position != "7" || l.orders != 2 || errors.Join(first, second, err) != nil {
		t.Errorf("%d orders, and the position is %q: %v", l.orders, position, errors.Join(first, second, err))
	}
}
