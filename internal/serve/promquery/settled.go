package promquery

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/protocol/settle"
)

const (
	hour = 60
	// Runs of up to maxRun rows are read runsAtOnce, so that history replicas add up some while others are on their way.
	maxRun, runsAtOnce = 128, 3
)

// A run is the rows of step minutes each, from one minute since 1970 up to another, which the same selections need.
type run struct {
	from, to, step int64
	selections     []*selection
	// optional is set if its rows can only add series whose value is 0, so that a query does not fail for want of them.
	optional bool
}

// readSettled reads the minutes before the newest epoch's.
func (q *querier) readSettled(ctx context.Context, needed span) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(runsAtOnce)
	for _, r := range slices.Backward(q.planSettled(needed)) {
		reads.Go(func() error {
			if err := q.readRun(ctx, r); !r.optional || !isUnavailable(err) {
				return err
			}
			return nil
		})
	}
	return reads.Wait()
}

func (q *querier) readRun(ctx context.Context, r run) (err error) {
	defer Contain(&err)
	if err := ctx.Err(); err != nil {
		return err
	}
	ask, from, to := fetchFor(r.selections, true), time.Duration(r.from)*time.Minute, time.Duration(r.to)*time.Minute
	if ask.Step = time.Duration(r.step) * time.Minute; q.listing {
		ask.Step = to - from
	}
	return q.view.UseSteps(ctx, ask, from, to, func(figures agent.Result) error {
		q.mu.Lock()
		defer q.mu.Unlock()
		made, err := q.newRow(ctx, figures, r.selections)
		if err == nil {
			q.rows = append(q.rows, made)
		}
		return err
	})
}

func (q *querier) planSettled(needed span) (runs []run) {
	now := q.MinuteOf(q.newest)
	from, to := max(q.MinuteOf(needed.first), now-int64(query.MaxWindow/time.Minute)), min(q.MinuteOf(needed.last)+1, now)
	// The margin is for minutes that expire while the query runs.
	byMinuteFrom := (q.MinuteOf(q.newest+freshEpochs+1) + 2 - int64(settle.MinutesFor/time.Minute) + hour - 1) / hour * hour
	if from < byMinuteFrom {
		from -= from % hour
	}
	for step := int64(hour); from < to; from += step {
		if from >= byMinuteFrom {
			step = q.widest(from)
		}
		selections := q.those(func(s *selection) bool {
			return s.needed.epochs() > 0 && q.MinuteOf(s.needed.first) < from+step && from <= q.MinuteOf(s.needed.last)
		})
		optional := !slices.ContainsFunc(selections, func(s *selection) bool { return s.counted || q.MinuteOf(s.measured.first) < from+step })
		if n := len(runs) - 1; n >= 0 && runs[n].to == from && runs[n].step == step && runs[n].optional == optional && slices.Equal(runs[n].selections, selections) &&
			(q.listing || from-runs[n].from < maxRun*step) {
			runs[n].to += step
		} else if len(selections) > 0 {
			runs = append(runs, run{from, from + step, step, selections, optional})
		}
	}
	return runs
}

// widest returns how many minutes from one on the history replicas may add up without changing any sample. Those that have live answers stay apart, to be compared with them.
func (q *querier) widest(from int64) int64 {
	for _, step := range []int64{hour, 30, 20, 15, 10, 5, 2} {
		in := q.minutes(from, from+step)
		changes := func(s *selection) bool {
			return s.cuts(in) || s.needed.overlaps(in) && (s.counted || s.needed.within(in) != in)
		}
		if from%step == 0 && from+step <= q.MinuteOf(q.oldestLive()) && !q.listing && !slices.ContainsFunc(q.selections, changes) {
			return step
		}
	}
	return 1
}
