//go:build linux

package agent

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/testtool"
)

func TestANumberThatComesOutOfOrderIsHeldToAFullMetricsLimit(t *testing.T) {
	t.Parallel()
	a := start(t, Config{Name: "a", Bind: "127.0.0.1:0", NeverFold: []string{"users"}})
	awaitCount(t, a)
	tenants := 0
	write := func(sequence uint64, series int) (Pending, error) {
		var batches []*summary.Batch
		for range series {
			tenants++
			labels, err := summary.NewLabels(map[string]string{"tenant": fmt.Sprint(tenants)})
			testtool.Must(t, err)
			batches = append(batches, &summary.Batch{Labels: labels, Sets: map[string][]string{"users": {"u"}}})
		}
		return a.Write(node.Write{Write: own.Write{Batches: batches, Feeder: own.Feeder{ID: "f", Sequence: sequence}}})
	}
	eventually(t, a, "the second request is taken", func() bool {
		p, _ := write(2, 1) // It may be told to come again.
		return p.receipt.Counted
	})
	tooMany, number := 2*summary.Set.SeriesLimit(), uint64(2)
	eventually(t, a, "the metric is full", func() bool {
		number++
		_, err := write(number, tooMany)
		return errors.Is(err, summary.ErrFull)
	})
	if _, err := write(1, tooMany); !errors.Is(err, summary.ErrFull) {
		t.Errorf("the first request gives %v", err)
	}
	if p, err := write(2, tooMany); !p.receipt.Duplicate {
		t.Errorf("a retry gives %+v, %v", p.receipt, err)
	}
}

func TestAHeartbeatThatComesLateFlagsItsMetricsThoughNoCloseLiesBetween(t *testing.T) {
	t.Parallel()
	a := start(t, Config{Name: "a", Bind: "127.0.0.1:0"})
	awaitCount(t, a)
	beat := func(name string, within time.Duration, isHeartbeat bool) *summary.Batch {
		otherwise := []*summary.Batch{{Missing: []summary.Key{{Kind: summary.Counter, Name: name}}}}
		return &summary.Batch{Counters: map[string]uint64{name: 1}, Promise: &summary.Promise{Feeder: name, Within: within, Otherwise: otherwise, IsHeartbeat: isHeartbeat}}
	}
	var epoch int64
	eventually(t, a, "a write is counted", func() bool { // One write has both promises of each feeder, so no close can part them.
		receipt, err := a.Record(nil, beat("late", -time.Second, true), beat("timely", time.Hour, true), beat("numbered", -time.Second, false),
			beat("late", time.Hour, true), beat("timely", time.Hour, true), beat("numbered", time.Hour, false))
		epoch = receipt.Epoch
		return err == nil && receipt.Counted
	})
	eventually(t, a, "its epoch has an answer", func() bool { return digests(a)[epoch] != 0 })
	for _, answer := range a.History(0) {
		for name, want := range map[string]int{"late": 1, "timely": 0, "numbered": 0} {
			if m := answer.Total.Summary().Metric(summary.Counter, name); answer.Epoch == epoch && m.Incomplete != want {
				t.Errorf("%s is incomplete on %d nodes", name, m.Incomplete)
			}
		}
	}
}
