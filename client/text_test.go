package client_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"peerstat/api"
	"peerstat/client"
)

func TestAPositionComesBackAsItWasConfirmedOrIsRefused(t *testing.T) {
	l := ledger{taken: map[uint64]bool{}}
	feeder := dial(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
		var writes []api.Readings
		if json.NewDecoder(r.Body).Decode(&writes) == nil { // The note of lost readings is no list.
			_ = json.NewEncoder(w).Encode(l.take(writes))
		}
	}).NewFeeder("orders")
	const text = "é\x00<\ufffd"
	if _, err := feeder.RecordThrough(t.Context(), text, orders(1)); err != nil {
		t.Fatal(err)
	}
	if _, err := feeder.RecordThrough(t.Context(), "\x00\x82", orders(10)); err == nil || !strings.Contains(err.Error(), "UTF-8") {
		t.Errorf("a binary position gives %v", err)
	}
	if position, err := feeder.Position(t.Context()); position != text || l.orders != 1 || err != nil {
		t.Errorf("%d orders, and the position is %q: %v", l.orders, position, err)
	}
}
