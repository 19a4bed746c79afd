package endtoend

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

// The agent crashes and comes back on an empty disk, so it must ask its peers how far its log had been read.
func TestAnAgentThatAwaitsItsPositionsIsNotReadyAndSaysWhy(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	path := testtool.File(t, "")
	config := testtool.File(t, fmt.Sprintf("follow: [{path: %s, metrics: [{count: lines}, {distribution: ms}]}]", path))
	stays := startAgent(t, "stays", "fra")
	startAgent(t, "third", "fra", "--join", stays.bind)
	start := func() *agent {
		return startAgent(t, "edge", "fra", "--join", stays.bind, "--config", config, "--data-dir", t.TempDir())
	}
	a := start()
	stays.awaitCount(t, 3, 3)
	stays.awaitCounter(t, "lines")
	stays.answersOf(t, func() {})
	a.Kill()

	a = start()
	a.awaitCount(t, 3, 3)
	written, truth, reasons, problems := int64(0), map[int64]int64{}, "", []api.Problem{}
	began := stays.openEpoch(t)
	testtool.Within(t, 3*time.Minute, func() (bool, string) {
		before := written
		writeNumbers(t, path, &written, 100*time.Millisecond)
		truth[time.Now().Unix()] += written - before
		status, err := a.client.Status(t.Context())
		testtool.Must(t, err)
		problems = append(problems, status.Problems...)
		reply, err := http.Get("http://" + a.http + "/readyz?for=rollout")
		testtool.Must(t, err)
		defer reply.Body.Close()
		reason, _ := io.ReadAll(reply.Body)
		reasons += string(reason)
		return reply.StatusCode == http.StatusOK, string(reason)
	})
	if !strings.Contains(reasons, "followed logs") || !slices.ContainsFunc(problems, func(p api.Problem) bool { return p.Code == "feeders_waiting" }) {
		t.Errorf("it is ready after the replies %.300s, and the problems %.300v", reasons, problems)
	}

	// Once it is ready, new lines count at once.
	var answers []api.Answer
	testtool.Within(t, 10*time.Second, func() (bool, string) {
		var err error
		answers, err = stays.client.History(t.Context(), client.Query{After: new(began - 1)})
		return slices.ContainsFunc(answers, func(a api.Answer) bool { return a.Counters["lines"].Coverage > 0 }), fmt.Sprint("its log is not counted: ", err)
	})
	for _, answer := range answers {
		if c, ok := answer.Counters["lines"]; ok && c.Sum.Int64() > truth[answer.Epoch-1]+truth[answer.Epoch]+truth[answer.Epoch+1] {
			t.Errorf("epoch %d has %v lines, and %d were written in it", answer.Epoch, c.Sum, truth[answer.Epoch])
		}
	}
	// After a wait of two minutes, the first lines are too late for running totals.
	if count, _ := observed(answers, "ms"); answers[len(answers)-1].Epoch-began < 100 && (counterTotal(answers, "lines") != written || int64(count) != written) {
		t.Errorf("with the late ones there are %d lines and %d observations, of %d", counterTotal(answers, "lines"), count, written)
	}
	stays.awaitSettled(t, "lines", written)
}

func TestALateWriteStandsOnceBesideTheOpenEpochsFigures(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	then := time.Now().Add(-30 * time.Second)
	write := api.Readings{
		Counters: map[string]uint64{"hits": 7}, Distributions: map[string][]float64{"ms": {1, 2}},
		At: then, Late: &api.Late{From: then, To: then.Add(time.Second)}, Feeder: &api.Feeder{ID: "f", Sequence: 1},
	}
	answers := a.answersOf(t, func() {
		testtool.Eventually(t, func() (bool, string) {
			receipt, err := a.client.Record(t.Context(), write)
			return receipt.Duplicate, fmt.Sprint(receipt, err)
		})
	})
	if count, sum := observed(answers, "ms"); counterTotal(answers, "hits") != 7 || count != 2 || sum != 3 {
		t.Errorf("%d hits, and %d observations with sum %v", counterTotal(answers, "hits"), count, sum)
	}
	for _, answer := range answers {
		if c, ok := answer.Counters["hits"]; ok && c.Sum.Int64() > 0 || answer.Distributions["ms"].Count > 0 {
			t.Errorf("epoch %d has them among its own figures: %+v", answer.Epoch, answer.Metrics)
		}
	}
}
