package main

import (
	"fmt"
	"os"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

func TestLoggedWritesOutlastACrashAndTheRollbackOfAnUpgrade(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for _, release := range []string{"e10c37fd", "ac96335f"} {
		t.Run(release, func(t *testing.T) { rollBackAfterACrash(t, releasedBuild(t, release)) })
	}
}

func rollBackAfterACrash(t *testing.T, released string) {
	t.Parallel()
	n := newNetwork(t, 0)
	flags := n.command("--bind", testtool.LastingAddress(t), "--data-dir", t.TempDir())[1:]
	began, written := time.Now().Truncate(time.Minute), uint64(0)
	for _, program := range []string{os.Args[0], released, os.Args[0]} {
		p := launch(t, nil, append([]string{program}, flags...)...).awaitStart()
		agent := p.goClient()
		send := func() (receipt api.Receipt) {
			eventually(t, "a write is logged", func() bool {
				receipt, _ = agent.Record(t.Context(), api.Readings{Feeder: &api.Feeder{ID: "f", Sequence: written}, Counters: map[string]uint64{"orders": 1}})
				return receipt.Counted && receipt.Logged
			})
			return receipt
		}
		if written > 0 {
			if receipt := send(); !receipt.Duplicate {
				t.Fatalf("%s gives a retry the receipt %+v", program, receipt)
			}
			end := time.Now().Truncate(time.Minute).Add(time.Minute)
			testtool.Within(t, 4*time.Minute, func() (bool, string) {
				a, err := agent.Answer(t.Context(), client.Query{Window: end.Sub(began), End: client.EndAt(end)})
				return sums(a.Counters["orders"]) == fmt.Sprint(written, ":"), fmt.Sprintf("%s has %+v of %d (%v)", program, a.Counters, written, err)
			})
		}
		for epochs := map[int64]bool{}; len(epochs) < 3; { // so that checkpoints lie between the writes
			written++
			epochs[send().Epoch] = true
		}
		p.Kill()
	}
}
