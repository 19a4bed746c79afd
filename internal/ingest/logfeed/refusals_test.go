package logfeed

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

// fussyAgent counts the lines of the requests that it does not refuse.
type fussyAgent struct {
	// refuse returns the status for a request that comes so long after the start, or zero.
	refuse func(since time.Duration, body []byte) int
	// skipped is in each receipt for lines.
	skipped string
	start   time.Time
	lines   uint64
}

func (a *fussyAgent) RecordJSON(_ context.Context, body []byte) (api.Receipt, error) {
	if status := a.refuse(time.Since(a.start), body); status != 0 {
		return api.Receipt{}, &client.RefusedError{StatusCode: status, Reply: api.Error{Message: "refused"}}
	}
	var writes []api.Readings
	_ = json.Unmarshal(body, &writes) // What is no list has no lines.
	receipt := api.Receipt{Epoch: time.Now().Unix() / 10, Counted: true, Logged: true}
	for _, w := range writes {
		if a.lines += w.Counters["lines"]; w.Counters["lines"] > 0 {
			receipt.Skipped = a.skipped
		}
	}
	return receipt, nil
}

func (*fussyAgent) AwaitExit(ctx context.Context) (api.Exit, error) {
	<-ctx.Done()
	return api.Exit{}, ctx.Err()
}

// feed pipes a line a second to the agent for a minute, and returns the stream's warnings and its error.
func (a *fussyAgent) feed(t *testing.T) (warnings []string, err error) {
	synctest.Test(t, func(t *testing.T) {
		lines, invalid := NewReader(Config{Metrics: []Metric{{CountLines: "lines"}}})
		testtool.Must(t, invalid)
		pipe, input := io.Pipe()
		go func() {
			defer input.Close()
			for range 60 {
				time.Sleep(time.Second)
				_, _ = io.WriteString(input, "a line\n")
			}
		}()
		a.start = time.Now()
		err = NewStream(lines, a, func(text string) { warnings = append(warnings, text) }).Run(t.Context(), pipe)
		time.Sleep(exitRetry)
	})
	return warnings, err
}

func TestLinesAreKeptWhileTheAgentRefusesForAReasonOfItsOwn(t *testing.T) {
	for name, status := range map[string]func(body []byte) int{
		"an older release": func(body []byte) int {
			if bytes.Contains(body, []byte(`"late"`)) {
				return http.StatusBadRequest
			}
			return 0
		},
		"another token":   func([]byte) int { return http.StatusUnauthorized },
		"a reading token": func([]byte) int { return http.StatusForbidden },
		"an OTLP port":    func([]byte) int { return http.StatusNotFound },
	} {
		a := &fussyAgent{refuse: func(since time.Duration, body []byte) int {
			switch {
			case since < 5*time.Second || since > 45*time.Second:
				return 0
			case since > 15*time.Second && since < 25*time.Second: // This leaves a backlog that has missed its epoch.
				return http.StatusServiceUnavailable
			}
			return status(body)
		}}
		if warnings, err := a.feed(t); a.lines != 60 || err != nil || len(warnings) != 2 {
			t.Errorf("%s: %d of 60 lines, %v, and the warnings %q", name, a.lines, err, warnings)
		}
	}
}

func TestLinesThatTheAgentRefusesForThemselvesHoldUpNoOthers(t *testing.T) {
	a := &fussyAgent{refuse: func(since time.Duration, body []byte) int {
		if since.Truncate(time.Second) == 7*time.Second && bytes.Contains(body, []byte(`"lines":1`)) {
			return http.StatusBadRequest
		}
		return 0
	}}
	_, err := a.feed(t)
	if _, isRefusal := errors.AsType[*client.RefusedError](err); a.lines != 59 || !isRefusal {
		t.Errorf("%d of 59 lines, and %v", a.lines, err)
	}
}

func TestAStreamFailsIfTheAgentLeftOutNewSeries(t *testing.T) {
	a := &fussyAgent{skipped: "the metric is full", refuse: func(time.Duration, []byte) int { return 0 }}
	if _, err := a.feed(t); err == nil || !strings.Contains(err.Error(), a.skipped) {
		t.Errorf("it ends with %v", err)
	}
}
