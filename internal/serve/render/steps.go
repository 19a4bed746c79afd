package render

import (
	"cmp"
	"context"
	"errors"
	"time"

	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/protocol/past"
)

// A history by steps is read a batch at a time. Each has up to maxBatch steps, and about batchBytes of figures as they would be encoded.
const firstBatch, maxBatch, batchBytes = 2, 360, 512 << 10

// closedUntil returns the time, counted from 1970, up to which epochs have had their answers.
func (v *View) closedUntil() time.Duration {
	a := v.agent.Latest()
	if a.Total == nil {
		a.Epoch--
	}
	return time.Duration(a.Epoch+1) * a.Length
}

// cutShort is the warning of a step that the history's time does not fill.
const cutShort = "this step is shorter than the others, since the time that was asked for, or that has passed, ends or starts within it"

// errStepsMissing ends a history once all its other steps have been given.
var errStepsMissing = errors.New("some steps are missing: they were dropped to stay under --max-history, or have yet to arrive")

// ReadSteps calls each with a page of the settled view for every step of q that has figures, oldest first, until it fails.
// The page is released afterwards. The error is that one, or one that Read may return.
//
// The steps of a query with a start or a month add up to its window, so the first and the last may be cut short. Those are never final.
func (v *View) ReadSteps(ctx context.Context, q query.Query, each func(Page) error) error {
	now := v.closedUntil()
	before, after, err := q.Remainders(now)
	if err != nil {
		return err
	}
	if q.Limit > 0 { // It asks for whole steps.
		before, after = nil, nil
	}
	earlier := backfills{}
	var missing error
	readOne := func(step *query.Query, change func(*reading)) error {
		if step == nil {
			return nil
		}
		page, err := v.readAs(ctx, *step, func(r *reading) {
			earlier.carry(r)
			change(r)
		})
		if errors.Is(err, past.ErrDropped) {
			missing = &UnavailableError{v.agent.Latest(), errStepsMissing}
		}
		if errors.Is(err, past.ErrNoEpoch) {
			return nil
		}
		if err != nil {
			return err
		}
		defer page.Release()
		return each(page)
	}
	shorten := func(r *reading) { r.caveat, r.Final = cutShort, false }
	if q.HasLocalSteps() { // Each is a window of its own, since they differ in length.
		var steps []query.Query
		if steps, err = q.LocalSteps(now); err == nil {
			err = readOne(before, shorten)
		}
		for i := 0; i < len(steps) && err == nil; i++ {
			err = readOne(&steps[i], func(*reading) {})
		}
	} else {
		err = v.readEvenSteps(ctx, q, now, earlier, each)
	}
	if err != nil && !errors.Is(err, errStepsMissing) {
		return err
	}
	last := readOne(after, shorten)
	return cmp.Or(last, err, missing)
}

func (v *View) readEvenSteps(ctx context.Context, q query.Query, now time.Duration, earlier backfills, each func(Page) error) error {
	from, to, err := q.Steps(now)
	if q.After != nil { // No epoch is that late, and the product must not overflow.
		length := v.agent.Latest().Length
		from = max(from, (time.Duration(min(*q.After+1, int64(to/length)+1)) * length).Truncate(q.Step))
	}
	if err != nil {
		return err
	}
	return v.readSteps(ctx, q, from, to, func(step reading) error {
		earlier.carry(&step)
		page, err := v.render(ctx, step, q)
		if err != nil {
			return err
		}
		defer page.Release()
		return each(page)
	})
}

func (v *View) readSteps(ctx context.Context, q query.Query, from, to time.Duration, each func(reading) error) (err error) {
	q.ByRegion = v.needsRegions(ctx, q)
	var missing error
	for batch := firstBatch; err == nil && from < to; {
		span, largest := min(time.Duration(batch)*q.Step, to-from), 0
		from += span
		ask := agent.Ask{Metrics: q.Candidates(), Labels: q.Labels(), End: from, Window: span, Step: q.Step, ByRegion: q.ByRegion, Once: true}
		err = v.gatherAndUse(ctx, q, ask, agent.Answer{}, settledCost, func(r reading) error {
			if r.Reason != "" {
				return &UnavailableError{r.Answer, errors.New(r.Reason)}
			}
			if r.StepsMissing {
				missing = &UnavailableError{r.Answer, errStepsMissing}
			}
			for _, step := range r.Steps {
				if err := each(reading{Result: step, claimed: r.claimed}); err != nil {
					return err
				}
				largest = max(largest, sizeOf(step))
			}
			return nil
		})
		batch = min(max(batchBytes/max(largest, 1), 1), maxBatch, 8*batch)
	}
	return cmp.Or(err, missing)
}

func sizeOf(r agent.Result) (bytes int) {
	for _, s := range r.Figures.Summaries {
		bytes += s.Size()
	}
	return bytes * (1 + len(r.Regions))
}
