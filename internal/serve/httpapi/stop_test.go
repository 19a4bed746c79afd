package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/host/seal"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/serve/render"
	"peerstat/internal/testtool"
)

// served is a fleet of one and its server, which outlives it.
type served struct {
	*Server
	t    *testing.T
	stop func()
}

func serve(t *testing.T) served {
	log := slog.New(slog.DiscardHandler)
	a, err := agent.New(t.Context(), agent.Config{
		Name: "a", Region: "fra", Network: "test", Bind: "127.0.0.1:0", KeyFile: testtool.File(t, seal.NewKey()), Epoch: time.Second, Engine: rollcall.New, Log: log,
	})
	testtool.Must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	go a.Run(ctx)
	s, err := Listen(ListenConfig{Addresses: []string{"127.0.0.1:0"}, Epoch: time.Second}, a, render.NewView(a), log)
	testtool.Must(t, err)
	go func() { _ = s.Serve() }() // ends with Close
	t.Cleanup(func() { s.Close(0) })
	return served{s, t, stop}
}

// get returns a reply whose head has come.
func (s served) get(path string) *http.Response {
	s.t.Helper()
	reply, err := (&http.Client{Timeout: time.Minute}).Get("http://" + s.Addr() + path)
	testtool.Must(s.t, err)
	s.t.Cleanup(func() { reply.Body.Close() })
	return reply
}

func TestAWaitThatAStopCutsShortSaysSo(t *testing.T) {
	t.Parallel()
	s := serve(t)
	s.stop()
	const epoch = 9_999_999_999
	for _, query := range []string{fmt.Sprint("epoch=", epoch), fmt.Sprint("after=", epoch-1)} {
		reply := s.get("/v1/answer?wait=1h&" + query)
		var a api.Answer
		testtool.Must(t, json.NewDecoder(reply.Body).Decode(&a))
		if reply.StatusCode != 503 || a.Status != api.NotConverged || a.Final || a.Epoch != epoch || a.Reason != "the agent is stopping" {
			t.Errorf("%s gets %d and %+v", query, reply.StatusCode, a)
		}
	}
}
