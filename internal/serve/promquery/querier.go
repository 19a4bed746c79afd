package promquery

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"peerstat/api"
	"peerstat/internal/base/clock"
	"peerstat/internal/figures/query"
	"peerstat/internal/host/budget"
	"peerstat/internal/serve/render"
)

const (
	// maxBytes bounds what one query keeps of its rows. It is claimed from the agent's memory claimStep at a time.
	maxBytes, claimStep = 16 << 20, 256 << 10
	// queueLimit is how long a query waits for its turn, or for memory.
	queueLimit = 5 * time.Second
)

var errTooLarge = fmt.Errorf("%w: its series would take over %d MiB, so name the metric, sum by fewer labels, or ask for less time", query.ErrTooLarge, maxBytes>>20)

// A querier is the storage of one query. The engine names all its selectors before it reads any.
type querier struct {
	storage.LabelQuerier // which the engine does not use
	calendar
	view *render.View
	live bool
	// listing is set if only the series' labels are wanted.
	listing bool

	// places has where each selector stands in the query, by its first matcher.
	places     map[*labels.Matcher]place
	selections []*selection
	load       func() error
	// lacking are the epochs whose answers the node may have missed.
	lacking []api.Epochs

	// mu guards the rest, and the selections, while epochs are being fetched.
	mu    sync.Mutex
	rows  []*row
	notes notes
	claim *budget.Claim
	bytes int
	// samples is the most that the engine may come to hold.
	samples int64
}

type place struct {
	naming
	caller string
	// inSubquery is set if the selector's times are whole steps since 1970, less its offset.
	inSubquery bool
	offset     time.Duration
}

func (e *Engine) newQuerier() *querier {
	latest := e.view.Headline(query.Query{})
	newest := latest.Epoch
	// An early answer that lacks nodes would be a dip, and its stripes a wait.
	if t := latest.Total; t == nil || latest.Age < latest.Length/2 && (t.Counted < latest.Expected || t.Stripes > 0) &&
		e.view.Headline(query.Query{Epoch: new(newest - 1)}).Total != nil {
		newest--
	}
	return &querier{
		LabelQuerier: storage.NoopQuerier(), calendar: calendar{clock.Epochs{Length: latest.Length}, newest},
		view: e.view, live: e.live, notes: notes{}, claim: e.view.Memory.For(budget.Reading),
	}
}

// prepare notes what Select is not told of a query.
func (q *querier) prepare(ctx context.Context, statement *parser.EvalStmt) error {
	q.places = map[*labels.Matcher]place{}
	parser.Inspect(statement.Expr, func(node parser.Node, path []parser.Node) error {
		reach, inSubquery := statement.End.Sub(statement.Start).Milliseconds(), false
		for _, outer := range path {
			if sub, ok := outer.(*parser.SubqueryExpr); ok {
				reach, inSubquery = reach+sub.Range.Milliseconds(), true
			}
		}
		switch n := node.(type) {
		case *parser.VectorSelector:
			q.places[n.LabelMatchers[0]] = place{namingOf(path), callerOf(path), inSubquery, n.OriginalOffset}
		case *parser.SubqueryExpr:
			q.samples += (reach + n.Range.Milliseconds()) / max(cmp.Or(n.Step, q.Length).Milliseconds(), 1)
		}
		return nil
	})
	if q.samples > maxSamples {
		return fmt.Errorf("%w: its subqueries have over %d steps", query.ErrTooLarge, maxSamples)
	}
	return q.charge(ctx, 0)
}

// Select implements storage.Querier. The series are always sorted.
func (q *querier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	at := q.places[matchers[0]]
	chosen, err := newSelector(matchers, at.naming)
	if err != nil {
		return storage.ErrSeriesSet(err)
	}
	when := times{hints.Start - 1 + cmp.Or(hints.Range, lookback.Milliseconds()), hints.End, max(hints.Step, 1)}
	if at.inSubquery && when.first < when.last {
		when.first += (when.step - (when.first+at.offset.Milliseconds())%when.step) % when.step
	}
	when.last = when.first + (when.count()-1)*when.step
	set := &seriesSet{querier: q, selections: chosen.selections(q)}
	for _, s := range set.selections {
		s.times, s.width, s.caller = when, hints.Range, at.caller
		s.place()
	}
	q.selections = append(q.selections, set.selections...)
	q.load = sync.OnceValue(func() error { return q.makeSamples(ctx) })
	return set
}

// Close implements storage.Querier.
func (*querier) Close() error { return nil }

func (q *querier) makeSamples(ctx context.Context) error {
	q.alignCounters()
	if err := q.read(ctx); err != nil {
		return err
	}
	for _, s := range q.selections {
		if err := s.sample(ctx); err != nil {
			return err
		}
	}
	return nil
}

// alignCounters has all counters whose values the query sees count from one epoch, so that x - x offset 1h is an hour's growth.
func (q *querier) alignCounters() {
	bare := slices.DeleteFunc(slices.Clone(q.selections), func(s *selection) bool { return !s.isCounter() || s.byGrowth() })
	first := neededBy(bare).first
	for _, s := range bare {
		if s.needed.epochs() > 0 {
			s.needed.first = first
		}
	}
}

// charge accounts for bytes that the query keeps, or with a minus lets go, and for its samples.
func (q *querier) charge(ctx context.Context, bytes int) error {
	if q.bytes += bytes; q.bytes > maxBytes {
		return errTooLarge
	}
	// A small query claims nothing, like a small answer.
	lacking := q.bytes + int(min(q.samples, maxSamples))*sampleBytes - q.claim.Held()
	if lacking < claimStep {
		return ctx.Err()
	}
	waiting, cancel := context.WithTimeout(ctx, queueLimit)
	defer cancel()
	if q.claim.Grow(waiting, lacking) != nil {
		return cmp.Or(ctx.Err(), query.ErrBusy)
	}
	return nil
}

// seriesSet is one selector's series, which are read when the first is asked for.
type seriesSet struct {
	querier    *querier
	selections []*selection
	rest       []storage.Series
	begun      bool
}

func (s *seriesSet) Next() bool {
	if s.begun {
		s.rest = s.rest[min(1, len(s.rest)):]
	} else if s.begun = true; s.Err() == nil {
		for _, one := range s.selections {
			s.rest = append(s.rest, one.sampled...)
		}
		slices.SortFunc(s.rest, func(a, b storage.Series) int { return labels.Compare(a.Labels(), b.Labels()) })
	}
	return len(s.rest) > 0
}

func (s *seriesSet) At() storage.Series { return s.rest[0] }

func (s *seriesSet) Err() error { return s.querier.load() }

func (s *seriesSet) Warnings() annotations.Annotations {
	return s.querier.notes.annotations(s.querier.calendar)
}
