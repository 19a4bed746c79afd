package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

// meter is one node whose processes come and go on one folder, and a witness that keeps its answers.
type meter struct {
	*network
	witness, node *process
	flags         []string
	began         time.Time
}

// newMeter's epochs last 5 s, so that a busy machine still restarts an agent within the two for which its totals are good.
func newMeter(t *testing.T) *meter {
	m := &meter{network: newNetwork(t, 1, "--epoch", "5s"), began: time.Now().Add(-time.Hour)}
	m.witness, m.flags = m.nodes[0], m.command("--epoch", "5s", "--data-dir", t.TempDir())[1:]
	return m
}

func (m *meter) run(program string) {
	m.node = launch(m.t, nil, append([]string{program}, m.flags...)...).awaitStart()
}

// report sends an old process's running total of a counter, until it is taken.
func (m *meter) report(name string, total int) {
	eventually(m.t, "a report is taken", func() bool {
		code, _ := m.node.do("POST", "/v1/metrics", fmt.Sprintf(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": %q, "sum": {"aggregationTemporality": 2,
			"isMonotonic": true, "dataPoints": [{"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": %d}]}}]}]}]}`,
			name, m.began.UnixNano(), time.Now().UnixNano(), total), "Content-Type", "application/json")
		return code == http.StatusOK
	})
}

func TestOTLPTotalsOutlastAnUpgradeAndARollback(t *testing.T) {
	t.Parallel()
	builds := os.Getenv(releasedVariable)
	if builds == "" {
		t.Skipf("set %s to a folder that has a build named %s", releasedVariable, lastRelease)
	}
	m, total := newMeter(t), 900_000
	// The releases cannot hear each other, so each has a witness of its own.
	old := filepath.Join(builds, lastRelease)
	oldWitness := launch(t, nil, append([]string{old}, m.command("--epoch", "5s", "--join", "")[1:]...)...).awaitStart()
	m.flags = append([]string{m.flags[0], "--join", oldWitness.bind}, m.flags[1:]...)
	for _, program := range []string{old, os.Args[0], old} {
		m.run(program)
		for range 2 {
			m.report("n", total)
			total += 100
			time.Sleep(time.Second)
		}
		m.node.stop()
	}
	testtool.Within(t, patience, func() (bool, string) {
		// Both halves may count a stopped process, in the same epoch.
		byEpoch, late, failures := map[int64]int64{}, int64(0), []error{}
		for _, witness := range []*process{oldWitness, m.witness} {
			answers, err := witness.goClient().History(t.Context(), client.Query{})
			failures = append(failures, err) // A history that lacks an epoch still has the others.
			for _, a := range answers {
				if sum := a.Counters["n"].Sum; sum != nil {
					byEpoch[a.Epoch] = max(byEpoch[a.Epoch], sum.Int64())
				}
				if a.Late != nil && a.Late.Counters["n"].Sum != nil { // Only the new half has any.
					late += a.Late.Counters["n"].Sum.Int64()
				}
			}
		}
		counted := late
		for _, sum := range byEpoch {
			counted += sum
		}
		return counted == 500, fmt.Sprintf("%d of 500 is counted: %v, %v", counted, byEpoch, failures)
	})
}

func TestAnOTLPSenderIsStillMissedAfterACrash(t *testing.T) {
	t.Parallel()
	m := newMeter(t)
	m.run(os.Args[0])
	m.report("n", 900_000)
	note := filepath.Join(m.flags[len(m.flags)-1], "otlp-senders", "state")
	eventually(t, "the sender is noted", func() bool {
		_, err := os.Stat(note)
		return err == nil
	})
	m.node.Kill()
	m.run(os.Args[0])
	m.report("other", 0)
	after := time.Now().Unix() / 5
	eventually(t, "the metric is flagged", func() bool {
		a := get[api.Answer](m.witness, "/v1/answer")
		return a.Epoch >= after && a.Counters["n"].Incomplete == 1
	})
}
