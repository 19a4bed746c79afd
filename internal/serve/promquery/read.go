package promquery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"peerstat/internal/figures/query"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/serve/render"
)

var errNotLive = badRequestError{errors.New("live answers reach back only an hour")}

func neededBy(selections []*selection) span {
	all := span{0, -1}
	for _, s := range selections {
		switch {
		case all.epochs() == 0:
			all = s.needed
		case s.needed.epochs() > 0:
			all = span{min(all.first, s.needed.first), max(all.last, s.needed.last)}
		}
	}
	return all
}

// oldestLive returns the first epoch that may have a live answer.
func (q *querier) oldestLive() int64 { return q.newest - recall.Kept(q.Length) }

// read fills rows, in order. Whole minutes come from the settled view, and then live answers fill in for it or refine it.
func (q *querier) read(ctx context.Context) error {
	needed := neededBy(q.selections)
	beyondLive := slices.ContainsFunc(q.selections, func(s *selection) bool {
		return s.measured.first < q.oldestLive()-freshEpochs && s.measured.epochs() > 0
	})
	// The history replicas have spoken for the epochs before vouched, so one with no answer is worth only a warning.
	// While any node is away, this one may seem to lack even those before the fleet began.
	var vouched int64
	switch {
	case needed.epochs() == 0:
		return nil
	case q.live && beyondLive:
		return errNotLive
	case !q.live:
		if err := q.readSettled(ctx, needed); isUnavailable(err) && !beyondLive {
			q.notes.add(unsettled, needed)
		} else if err != nil {
			return cmp.Or(ctx.Err(), err)
		} else {
			vouched = q.newest - q.epochsIn(time.Minute)
		}
	}
	failures, err := q.readLive(ctx, needed)
	if err != nil {
		return err
	}
	if !q.forRule && !q.listing {
		q.noteDated()
	}
	slices.SortFunc(q.rows, func(a, b *row) int { return cmp.Compare(a.first, b.first) })
	for _, s := range q.selections {
		hasRows := slices.ContainsFunc(q.rows, func(r *row) bool { return r.shares[s] != nil && s.measured.overlaps(r.span) })
		for epoch, err := range failures {
			// An epoch that is not measured could only add series whose value is 0. That matters to a rule that finds none.
			in := span{epoch, epoch}
			sought := q.live && len(s.series) == 0 && s.uses(in) && epoch > q.newest-q.epochsIn(recall.SinglesFor)
			if !s.measures(in) && !sought {
				continue
			}
			if !hasRows && s.measures(in) && (epoch >= vouched || q.view.Headline(query.Query{Epoch: &epoch}).Total != nil) {
				return fmt.Errorf("epoch %d: %w", epoch, err)
			}
			q.notes.add(unfetched, in)
		}
	}
	return nil
}

// noteDated warns of dated writes that may be in minutes which have not settled. Live answers say only that there were some.
func (q *querier) noteDated() {
	from := q.MinuteOf(q.newest) - 1
	recent := span{q.minutes(from, from+1).first, q.newest}
	measured := q.those(func(s *selection) bool { return s.hasMetrics && s.measures(recent) })
	for epoch := recent.last; epoch >= recent.first && len(measured) > 0; epoch-- {
		if t := q.view.Headline(query.Query{Epoch: &epoch}).Total; t != nil && t.Dated {
			q.notes.add(dated, span{recent.first, epoch})
			return
		}
	}
}

// Contain is deferred, and turns a panic into an error. So a fault in one query does not end the agent.
func Contain(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("unexpected error: %v", cause)
	}
}

func isUnavailable(err error) bool {
	_, is := errors.AsType[*render.UnavailableError](err)
	return is
}

// fetchFor returns one read that has what several selections need, so that they see the same figures.
func fetchFor(selections []*selection, settled bool) query.Query {
	q := query.Query{Metrics: noMetric, GrowthOnly: true}
	for _, s := range selections {
		q = s.widen(q, settled)
		q.GrowthOnly = q.GrowthOnly && s.isCounter()
	}
	q.HeldOnly = !settled && !q.ByRegion && slices.Equal(q.Metrics, noMetric)
	if len(q.Metrics) > len(noMetric) {
		q.Metrics = q.Metrics[len(noMetric):]
	}
	return q
}

func (q *querier) those(pass func(*selection) bool) []*selection {
	return slices.DeleteFunc(slices.Clone(q.selections), func(s *selection) bool { return !pass(s) })
}
