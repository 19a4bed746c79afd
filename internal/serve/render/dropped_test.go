package render

import (
	"context"
	"errors"
	"testing"
	"time"

	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/testtool"
)

// droppedPast lacks the steps that end by some time.
type droppedPast struct {
	steadyPast
	until time.Duration
}

func (d droppedPast) Read(ctx context.Context, ask agent.Ask) (agent.Result, error) {
	if ask.Step > 0 && ask.End <= d.until {
		return agent.Result{StepsMissing: true}, nil
	}
	return d.steadyPast.Read(ctx, ask)
}

func TestAHistoryGivesTheStepsThatAreLeftAndThenSaysThatSomeWereDropped(t *testing.T) {
	const day = 100 * 24 * time.Hour
	v := NewView(droppedPast{steadyPast{t: t, now: day + 10*time.Hour + 20*time.Minute}, day + firstBatch*time.Hour})
	q, err := query.Parse("start=day&step=1h", "start", "step")
	testtool.Must(t, err)
	steps := 0
	if err = v.ReadSteps(t.Context(), q, func(Page) error { steps++; return nil }); steps != 11-firstBatch || !errors.Is(err, errStepsMissing) {
		t.Errorf("it has %d steps, and ends with %v", steps, err)
	}
}
