package render

import (
	"context"
	"errors"
	"time"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/protocol/series"
)

// These are for a reader that makes several answers of the same figures. The figures' memory is set aside only during each call of use.

// UseEpoch calls use with the figures of q's epoch. Its error is that call's, or one that Read may return.
func (v *View) UseEpoch(ctx context.Context, q query.Query, use func(agent.Result) error) error {
	a := v.Headline(q)
	if a.Total != nil && !q.MayNeedRegions() {
		if r := held(a, q.Candidates()); q.HeldOnly || series.InHeadline(r.Figures.Summaries[0], r.Figures.Selected) {
			return use(r)
		}
	}
	if ctx.Err() != nil { // A fetch would go on without its reader.
		return &UnavailableError{a, errors.New("peers did not reply in time")}
	}
	return v.read(ctx, q, func(r reading) error {
		switch {
		case r.Total == nil:
			return Unavailable(r.Answer)
		case fewestCounted(r.Figures) == 0:
			return &UnavailableError{r.Answer, errors.New(fromNoNode)}
		}
		return use(r.Result)
	})
}

// UseSteps calls use with the settled figures of each q.Step that has any, between two whole minutes counted from 1970.
func (v *View) UseSteps(ctx context.Context, q query.Query, from, to time.Duration, use func(agent.Result) error) error {
	q.Window = to - from
	if err := v.readSteps(ctx, q, from, to, func(step reading) error { return use(step.Result) }); !errors.Is(err, errStepsMissing) {
		return err
	}
	return nil // Like steps that are too old, those have no samples.
}

// Build returns the answer that q makes of some figures.
func Build(ctx context.Context, r agent.Result, q query.Query) (api.Answer, error) {
	if r.Total == nil {
		return head(r.Answer), nil
	}
	answer, _, err := build(ctx, reading{Result: r}, q)
	return answer, err
}

// Unavailable returns why an answer has no figures.
func Unavailable(a agent.Answer) error { return &UnavailableError{a, errors.New(a.Reason)} }
