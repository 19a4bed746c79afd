package logfeed

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/base/clock"
	"peerstat/internal/testtool"
)

func TestAFollowerWhoseClockIsBehindStillPromisesAcrossTheClose(t *testing.T) {
	epochs := clock.Epochs{Length: time.Hour}
	open := func() int64 { return epochs.At(time.Duration(time.Now().UnixNano())) }
	ahead := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusConflict)
		_ = json.NewEncoder(w).Encode(api.Error{Message: "another epoch is open", Epoch: new(open() + 2)})
	}))
	defer ahead.Close()
	agent, err := client.New(client.Config{Address: ahead.URL})
	testtool.Must(t, err)
	s := NewStream(&Reader{}, agent, func(string) {})
	s.epochs = epochs
	if got := s.promised(time.Now(), open()+1); got != 0 {
		t.Errorf("long before the close it promises %v", got)
	}
	_ = s.send(t.Context(), &parcel{since: time.Now()}, 0, true)
	if got := s.promised(time.Now().Add(time.Hour), open()+9); got <= 0 {
		t.Errorf("once it has found its clock behind it promises %v", got)
	}
}
