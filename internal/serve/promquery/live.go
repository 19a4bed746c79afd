package promquery

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/serve/render"
)

const (
	// fetchesAtOnce is how many epochs a query fetches together, and fetchLimit for how long. What has not come by then is left out.
	fetchesAtOnce, fetchLimit = 8, 12 * time.Second
	// To look inside settled minutes is worth only so many fetches, and so long a wait.
	maxRefined, refineFor = 120, 2 * time.Second
	// settlesIn is how long after its end a minute's row may still be arriving.
	settlesIn = 2 * time.Minute
	// refillFor is how long a query waits for the answers that the node missed.
	refillFor = time.Second
)

// A minute is one whose epochs are read one by one.
type minute struct {
	answers []agent.Answer
	// settled is its row, if it has one. The epochs take its place if they have all that it has.
	settled *row
	// optional is set if that row counts all whom the answers do.
	optional   bool
	selections []*selection
	rows       []*row
	failures   map[int64]error
}

// readLive adds the rows of single epochs, and returns why those that are lacking could not be fetched.
func (q *querier) readLive(ctx context.Context, needed span) (failures map[int64]error, err error) {
	needed.first = max(needed.first, q.oldestLive())
	if q.listing { // The settled view has the names of all but the last moments.
		needed.first = max(needed.first, q.newest-q.epochsIn(time.Minute))
	}
	q.lacking = q.view.Lacks(needed.first - 1)
	minutes := q.planLive(needed)
	if slices.ContainsFunc(minutes, func(m *minute) bool { return slices.ContainsFunc(m.answers, q.lacks) }) {
		refilling, cancel := context.WithTimeout(ctx, min(refillFor, patience(ctx)/2))
		q.view.Refill(refilling)
		cancel()
		q.lacking = q.view.Lacks(needed.first - 1)
		minutes = q.planLive(needed)
	}
	for _, measured := range []bool{true, false} {
		if err := q.fetchLive(ctx, minutes, measured); err != nil {
			return nil, err
		}
	}
	failures = map[int64]error{}
	for _, m := range minutes {
		if m.settled == nil || m.hasAllOfSettled() {
			q.rows = append(slices.DeleteFunc(q.rows, func(r *row) bool { return r == m.settled }), m.rows...)
		}
		// A rule must know that a row with fewer nodes has stood in.
		if m.settled == nil || q.forRule && !m.optional {
			maps.Copy(failures, m.failures)
		}
	}
	return failures, nil
}

// patience leaves a query half of its time to be evaluated in.
func patience(ctx context.Context) time.Duration {
	if deadline, has := ctx.Deadline(); has {
		return min(fetchLimit, time.Until(deadline)/2)
	}
	return fetchLimit
}

// lacks reports whether the fleet may have an answer for an epoch that has ended, though the node has none.
func (q *querier) lacks(a agent.Answer) bool {
	return a.Total == nil && !a.Final && slices.ContainsFunc(q.lacking, func(in api.Epochs) bool { return in.FirstEpoch <= a.Epoch && a.Epoch <= in.LastEpoch })
}

// planLive returns the minutes to read, the newest first.
func (q *querier) planLive(needed span) (minutes []*minute) {
	settled, refined := map[span]*row{}, int64(0)
	for _, r := range q.rows {
		settled[r.span] = r
	}
	for last := needed.last; last >= needed.first; {
		in := q.minutes(q.MinuteOf(last), q.MinuteOf(last)+1)
		last = in.first - 1
		m := &minute{settled: settled[in], selections: q.those(func(s *selection) bool { return s.uses(in) }), failures: map[int64]error{}}
		if len(m.selections) == 0 {
			continue
		}
		for epoch := in.first; epoch <= min(in.last, q.newest); epoch++ {
			m.answers = append(m.answers, q.view.Headline(query.Query{Epoch: &epoch}))
		}
		if m.settled != nil {
			order := m.compareCounts()
			// A new row may count every node while its labelled metrics or its regions are still on their way.
			m.optional = order == 0 && (!m.settled.owed || in.last < q.newest-q.epochsIn(settlesIn))
			if order < 0 || m.optional && !slices.ContainsFunc(m.selections, func(s *selection) bool { return s.cuts(in) }) {
				continue
			}
		}
		ask := fetchFor(m.selections, false)
		if ask.Epoch = &in.last; m.optional && !ask.HeldOnly && (ask.ByRegion || !q.view.Holds(ask)) {
			singlesFrom := q.newest - q.epochsIn(recall.SinglesFor)
			if refined += in.epochs(); refined > maxRefined || in.first <= singlesFrom || m.isCostly() && m.isInLongGraphs(singlesFrom) {
				continue
			}
		}
		minutes = append(minutes, m)
	}
	return minutes
}

// isCostly reports whether the minute's series fill several series shards, so that each epoch takes long to add up.
func (m *minute) isCostly() bool {
	return slices.ContainsFunc(m.answers, func(a agent.Answer) bool { return a.Total != nil && a.Total.SeriesShards > 1 })
}

// isInLongGraphs reports whether it is wanted only for graphs that begin before an epoch, and so have earlier points by the minute.
func (m *minute) isInLongGraphs(epoch int64) bool {
	return !slices.ContainsFunc(m.selections, func(s *selection) bool {
		begins, _ := s.shown(s.times.first)
		return s.times.count() < 2 || begins > epoch-s.epochsIn(2*time.Minute)
	})
}

// compareCounts is positive if the answers count more than the settled row does, and negative if they count less.
func (m *minute) compareCounts() int {
	var counted []int
	for _, a := range m.answers {
		if a.Total != nil {
			counted = append(counted, a.Total.Counted)
		}
	}
	if len(counted) == 0 {
		return -1
	}
	return cmp.Or(len(counted)-m.settled.answered, slices.Min(counted)-m.settled.counted)
}

// hasAllOfSettled reports whether the epochs have as much of each metric. They lack writes that were dated or came late.
func (m *minute) hasAllOfSettled() bool {
	for key, amount := range m.settled.amounts {
		sum := 0.0
		for _, r := range m.rows {
			sum += r.amounts[key]
		}
		if sum < amount {
			return false
		}
	}
	return len(m.failures) == 0
}

// fetchLive fetches the epochs that are measured, or else the others, which are worth only a short wait.
func (q *querier) fetchLive(ctx context.Context, minutes []*minute, measured bool) error {
	fetches, failed := errgroup.WithContext(ctx)
	fetches.SetLimit(fetchesAtOnce)
	began, limit := time.Now(), patience(ctx)
	for _, m := range minutes {
		until := began.Add(limit)
		if m.optional || !measured {
			until = began.Add(min(limit, refineFor))
		}
		for _, a := range slices.Backward(m.answers) {
			in := span{a.Epoch, a.Epoch}
			if m.settled != nil {
				in = m.settled.span
			}
			if measured == slices.ContainsFunc(m.selections, func(s *selection) bool { return s.measures(in) }) {
				fetches.Go(func() error { return q.fetchEpoch(failed, until, m, a) })
			}
		}
	}
	return fetches.Wait()
}

// fetchEpoch gives a minute one epoch's row, or the reason why it lacks that. An error ends the query.
func (q *querier) fetchEpoch(ctx context.Context, until time.Time, m *minute, a agent.Answer) (fatal error) {
	defer Contain(&fatal)
	if m.settled == nil && !slices.ContainsFunc(m.selections, func(s *selection) bool { return s.uses(span{a.Epoch, a.Epoch}) }) {
		return nil
	}
	take := func(figures agent.Result) error {
		q.mu.Lock()
		defer q.mu.Unlock()
		var r *row
		r, fatal = q.newRow(ctx, figures, m.selections)
		m.rows = append(m.rows, r)
		return nil
	}
	ask := fetchFor(m.selections, false)
	// Only named metrics are worth having sent to this node in the epochs that follow.
	ask.Epoch, ask.Once = &a.Epoch, a.Epoch < q.newest || ask.Metrics == nil || q.listing
	fetching, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	var err error
	switch {
	case q.lacks(a):
		err = render.Unavailable(a)
	case a.Total == nil:
		err = take(agent.Result{Answer: a})
	default:
		err = q.view.UseEpoch(fetching, ask, take)
	}
	if !m.optional && errors.Is(err, query.ErrTooLarge) {
		return err
	}
	if err != nil {
		q.mu.Lock()
		defer q.mu.Unlock()
		m.failures[a.Epoch] = err
	}
	return cmp.Or(fatal, ctx.Err())
}
