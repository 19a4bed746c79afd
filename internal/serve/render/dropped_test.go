package render

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/protocol/past"
	"peerstat/internal/testtool"
)

// droppedPast lacks the steps that end by some time.
type droppedPast struct {
	steadyPast
	until time.Duration
}

func (d droppedPast) Read(ctx context.Context, ask agent.Ask) (agent.Result, error) {
	switch {
	case ask.End == 0 || ask.End > d.until:
		return d.steadyPast.Read(ctx, ask)
	case ask.Step > 0:
		return agent.Result{StepsMissing: true}, nil
	}
	return agent.Result{}, past.ErrDropped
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

func TestAHistoryByDaysSaysThatSomeWereDropped(t *testing.T) {
	const day = 24 * time.Hour
	v := NewView(droppedPast{steadyPast{t: t, now: 100*day + 10*time.Hour}, 98 * day})
	q, err := query.Parse("start=1970-04-08T00:00:00Z&end=1970-04-11T00:00:00Z&step=1d", "start", "end", "step")
	testtool.Must(t, err)
	steps := 0
	if err = v.ReadSteps(t.Context(), q, func(Page) error { steps++; return nil }); steps != 2 || !errors.Is(err, errStepsMissing) {
		t.Errorf("it has %d steps, and ends with %v", steps, err)
	}
}

func TestAWindowWithDroppedTimeWarnsAndIsNotSafe(t *testing.T) {
	r := scaledIn(t, 3, 0)
	r.Window.Dropped, r.Window.Partial = true, true
	if a, _, err := build(t.Context(), r, query.Query{}); err != nil || a.Status != api.Partial || !slices.Contains(a.Warnings, partlyDropped) {
		t.Errorf("it is %s, and warns of %q (%v)", a.Status, a.Warnings, err)
	}
	wantSafeIn(t, r, partlyDropped)
}
