package render

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
)

// hourly is an agent whose history has a step for each hour since 1970.
type hourly struct {
	source
	steps []agent.Result
}

func (h hourly) Latest() agent.Answer { return h.steps[len(h.steps)-1].Answer }

func (h hourly) Read(_ context.Context, ask agent.Ask) (r agent.Result, err error) {
	r.Steps = h.steps[(ask.End-ask.Window)/time.Hour : ask.End/time.Hour]
	return r, nil
}

func TestABackfillsStepsAreAllOverTheirWholeTime(t *testing.T) {
	const hour = 360
	orders := &summary.Batch{Counters: map[string]uint64{"orders": 1}}
	both := &summary.Batch{Counters: map[string]uint64{"orders": 1, "requests": 1}}
	var history hourly
	// The fleet began five minutes before the end of the second hour, and was down for half of the third.
	for i, step := range []struct {
		missing int
		has     *summary.Batch
	}{{hour, orders}, {hour - 30, both}, {hour / 2, both}} {
		r := readingOf(fleetOf(t, int64((i+1)*hour-1), 1, step.has))
		r.Epoch, r.Length = int64((i+1)*hour-1), 10*time.Second
		r.Window = &node.Window{FirstEpoch: int64(i * hour), Epochs: hour, MissingEpochs: step.missing, Counted: 1, Expected: 1}
		history.steps = append(history.steps, r.Result)
	}
	got := map[string][]int{}
	testtool.Must(t, NewView(history).ReadSteps(t.Context(), query.Query{Step: time.Hour, Window: 3 * time.Hour}, func(page Page) error {
		var text bytes.Buffer
		var a api.Answer
		_, err := page.WriteTo(&text)
		testtool.Must(t, err)
		testtool.Must(t, json.Unmarshal(text.Bytes(), &a))
		for name, c := range a.Counters {
			byManual := a.Window.Epochs - a.Window.MissingEpochs + c.FilledEpochs
			if got[name] = append(got[name], byManual); a.Seconds(c.FilledEpochs) != float64(10*byManual) {
				t.Errorf("%s is over %v s, but over %d epochs by the manual", name, a.Seconds(c.FilledEpochs), byManual)
			}
		}
		return nil
	}))
	if !slices.Equal(got["orders"], []int{hour, hour, hour / 2}) || !slices.Equal(got["requests"], []int{30, hour / 2}) {
		t.Errorf("the steps are over %v epochs", got)
	}
}
