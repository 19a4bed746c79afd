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
	// live is set if it reads only live answers, and forRule if it notes the doubts that only rules need.
	live, forRule bool
	// listing is set if only the series' labels are wanted.
	listing bool
	// asConverged has partial figures listed under the names of converged ones.
	asConverged bool
	// safe, if not nil, has the query fail rather than give a result that may be short.
	safe *safety

	statement *parser.EvalStmt
	// places has where each selector stands in the query, by its first matcher.
	places     map[*labels.Matcher]place
	selections []*selection
	load       func() error
	// mentioned and madeLabels are as labelsIn returns them. Unknown are the selectors that pass none of the page's names.
	mentioned, madeLabels []string
	unknown               [][]*labels.Matcher
	// pending are the times of a graph, from one up to another, whose epochs have no figures yet.
	pending [][2]int64
	// lacking are the epochs whose answers the node may have missed.
	lacking []api.Epochs

	// mu guards the rest, and the selections, while epochs are being fetched.
	mu    sync.Mutex
	rows  []*row
	notes notes
	// found has the labels that selections rely on, and whether any metric that they read has each.
	found map[string]bool
	claim *budget.Claim
	// bytes are those that it keeps, and made the most that the engine may make of labels.
	bytes, made int
	// samples is the most that the engine may come to hold of the selections, and steps of subqueries.
	samples, steps int64
}

type place struct {
	naming
	origin, caller string
	// growthOver is the range of a rate or an increase that the storage works out.
	growthOver                       time.Duration
	subtracted, relabelled, givesWay bool
	// inSubquery is set if the selector's times are whole steps since 1970, less its offset.
	inSubquery bool
	offset     time.Duration
	// pinned is set if an @ fixes its times, and counted as isCounted says.
	pinned, counted bool
}

func (e *Engine) newQuerier(live bool) *querier {
	latest := e.view.Headline(query.Query{})
	newest := latest.Epoch
	// An early answer that lacks nodes would be a dip, and its series shards a wait.
	if t := latest.Total; t == nil || latest.Age < latest.Length/2 && (t.Counted < latest.Expected || t.SeriesShards > 0) &&
		e.view.Headline(query.Query{Epoch: new(newest - 1)}).Total != nil {
		newest--
	}
	return &querier{
		LabelQuerier: storage.NoopQuerier(), calendar: calendar{clock.Epochs{Length: latest.Length}, newest},
		view: e.view, live: live, forRule: e.live, notes: notes{}, found: map[string]bool{},
		claim: e.view.Memory.For(budget.Reading),
	}
}

// prepare notes what Select is not told of a query.
func (q *querier) prepare(ctx context.Context, text string, statement *parser.EvalStmt) error {
	q.statement, q.places = statement, map[*labels.Matcher]place{}
	q.mentioned, q.madeLabels = labelsIn(statement.Expr)
	parser.Inspect(statement.Expr, func(node parser.Node, path []parser.Node) error {
		if n, ok := node.(*parser.VectorSelector); ok {
			at := placeIn(n, path)
			q.endWithNewest(n, path, at)
			at.origin = fmt.Sprint(n.PosRange.Start, " ", text)
			q.places[n.LabelMatchers[0]] = at
		}
		return nil
	})
	if err := cmp.Or(checkPinned(statement, q.Length), q.weigh()); err != nil {
		return err
	}
	return q.charge(ctx, 0)
}

// placeIn describes a selector's place. It takes a rate or an increase of counters out of the engine's hands, since that
// would extrapolate: the call is changed into one that passes on a sample which the storage has at each step.
func placeIn(n *parser.VectorSelector, path []parser.Node) place {
	at := place{naming: namingOf(n, path), subtracted: isSubtracted(path), givesWay: givesWay(n, path), offset: n.OriginalOffset}
	at.inSubquery = slices.ContainsFunc(path, func(outer parser.Node) bool { _, is := outer.(*parser.SubqueryExpr); return is })
	at.pinned, at.counted = isPinned(n) || slices.ContainsFunc(path, isPinned), isCounted(path)
	at.relabelled = slices.ContainsFunc(path, func(outer parser.Node) bool { call, is := outer.(*parser.Call); return is && labelArgs(call) != nil })
	call, matrix := callerOf(path)
	if call == nil {
		return at
	}
	chosen, _ := newSelector(n.LabelMatchers, at.naming) // Parse has made it too.
	sections := chosen.selections(nil)
	if at.caller = call.Func.Name; isGrowth(at.caller) && len(sections) == 1 && sections[0].isCounter() {
		at.growthOver, matrix.Range, call.Func = matrix.Range, time.Millisecond, parser.Functions["sum_over_time"]
	}
	return at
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
	if len(set.selections) > 0 {
		q.notePending(hints.End, at)
	} else if !q.forRule {
		q.unknown = append(q.unknown, matchers)
	}
	for _, s := range set.selections {
		s.times, s.width, s.caller = when, cmp.Or(at.growthOver.Milliseconds(), hints.Range), at.caller
		s.byGrowth, s.subtracted, s.relabelled, s.givesWay = at.growthOver > 0, at.subtracted, at.relabelled, at.givesWay
		s.origin, s.isBase = at.origin, at.subtracted && at.offset > 0 && !q.forRule
		s.counted = at.counted && s.isCounter()
		s.place()
		s.noteUnfinished(hints.End, at)
	}
	q.selections = append(q.selections, set.selections...)
	q.load = sync.OnceValue(func() error { return q.makeSamples(ctx) })
	return set
}

// Close implements storage.Querier.
func (*querier) Close() error { return nil }

func (q *querier) makeSamples(ctx context.Context) error {
	shared, _ := ctx.Value(totalsKey{}).(Totals)
	q.alignCounters(shared)
	if err := q.findRecent(ctx); err != nil {
		return err
	}
	if err := q.read(ctx); err != nil {
		return err
	}
	for _, s := range q.selections {
		if err := s.sample(ctx); err != nil {
			return err
		}
	}
	if err := q.weigh(); err != nil {
		return err
	}
	return q.charge(ctx, 0)
}

// alignCounters has all counters whose values the query sees count from one epoch, so that x - x offset 1h is an hour's growth.
// Both sides of such a difference get the series that began in between.
func (q *querier) alignCounters(shared Totals) {
	bare := q.those(func(s *selection) bool {
		return s.isCounter() && !s.byGrowth && !s.seesOnlySteps() && s.needed.epochs() > 0
	})
	all := neededBy(bare)
	if !shared.From.IsZero() {
		all.first = min(all.first, q.ended(shared.From.UnixMilli())+1)
	}
	until, _ := q.shown(shared.Until.UnixMilli())
	for _, s := range bare {
		if s.needed.first, s.measured.first = all.first, all.first; s.subtracted || !shared.Until.IsZero() {
			s.needed.last = max(all.last, until)
		}
	}
}

// charge accounts for bytes that the query keeps, or with a minus lets go, and for its samples.
func (q *querier) charge(ctx context.Context, bytes int) error {
	if q.bytes += bytes; q.bytes > maxBytes {
		return errTooLarge
	}
	// A small query claims nothing, like a small answer.
	lacking := q.bytes + q.made + int(min(q.samples+q.steps, maxSamples))*sampleBytes - q.claim.Held()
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
	all := s.querier.notes.annotations(s.querier.calendar)
	for _, warning := range s.querier.unknownNames() {
		all.Add(warning)
	}
	for _, one := range s.selections {
		if one.writers != nil {
			all.Add(one.writers)
		}
	}
	return all
}
