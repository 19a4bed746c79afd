package render

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/host/seal"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/testtool"
)

// withAFinalEpoch returns an agent that is alone, and an epoch in which it had a labelled reading.
func withAFinalEpoch(t *testing.T) (*agent.Agent, int64) {
	t.Helper()
	key := testtool.File(t, seal.NewKey())
	a, err := agent.New(t.Context(), agent.Config{
		Name: "a", Region: "fra", Network: "test", Bind: "127.0.0.1:0", KeyFile: key, Epoch: time.Second, Engine: rollcall.New, Log: slog.New(slog.DiscardHandler),
	})
	testtool.Must(t, err)
	go a.Run(t.Context())
	var epoch int64
	testtool.Eventually(t, func() (bool, string) {
		receipt, err := a.Record(nil, on(t, timed(1, 5), "route", "/"))
		epoch = receipt.Epoch
		return receipt.Counted, fmt.Sprint(receipt, err)
	})
	testtool.Eventually(t, func() (bool, string) { return a.Answer(epoch).Final, "the epoch is not final" })
	return a, epoch
}

func TestASmallBreakdownIsServedWhileASlowOneHoldsTheMemory(t *testing.T) {
	a, epoch := withAFinalEpoch(t)
	v := NewView(a)
	for _, window := range []time.Duration{0, time.Minute} {
		q := query.Query{Epoch: &epoch, ByRegion: true, Window: window}
		release, err := v.gather(t.Context(), q, gatherBytes-1<<20)
		testtool.Must(t, err)
		answer, err := v.Query(t.Context(), q)
		if err != nil || len(answer.Regions) != 1 || answer.Regions[0].Distributions["ms"].Count != 1 {
			t.Errorf("with a window of %v it gives %+v and %v", window, answer, err)
		}
		release()
	}
}
