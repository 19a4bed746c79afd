// Package promquery answers PromQL from the fleet's figures. Prometheus's own engine evaluates a query, and this package is its storage.
//
// The series are those of the fleet's page, as package prom makes them. None is stored. Each selector of a query becomes
// selections (selector.go), which know what labels the query names (naming.go) and at what times it looks (times.go). The figures that
// they all need are then read once (read.go), as rows that each span an epoch, a minute or an hour and never overlap.
// A selection takes its values from each row (values.go), and turns them into samples (samples.go).
//
// So a query's counters are sums over one set of rows, and never fall, whatever heals while it runs.
package promquery

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"peerstat/internal/figures/query"
	"peerstat/internal/figures/total"
	"peerstat/internal/host/quiet"
	"peerstat/internal/serve/render"
)

const (
	// maxSamples is how many the engine may hold at once, at sampleBytes each.
	maxSamples, sampleBytes = 2_000_000, 16
	timeLimit               = 30 * time.Second
	// settledLimit is how long a live engine waits for the settled view.
	settledLimit = 6 * time.Second
	// lookback is Prometheus's default.
	lookback = 5 * time.Minute
)

// Engine evaluates queries. It is safe for concurrent use, and a query may run others.
type Engine struct {
	// Beside, if it is set before the first query, has further series for every selector.
	Beside storage.Queryable

	view   *render.View
	live   bool
	promql *promql.Engine
}

// New returns an engine that takes the past from the settled view.
func New(view *render.View) *Engine {
	epoch := view.Headline(query.Query{}).Length
	return &Engine{view: view, promql: promql.NewEngine(promql.EngineOpts{
		MaxSamples: maxSamples, Timeout: timeLimit, LookbackDelta: lookback, EnableAtModifier: true, EnableNegativeOffset: true,
		NoStepSubqueryIntervalFn: func(int64) int64 { return epoch.Milliseconds() },
	})}
}

// NewLive returns an engine for rules. It reads live answers, so it works inside a partition and reaches back an hour.
// The settled view stands in for those that cannot be fetched.
func NewLive(view *render.View) *Engine {
	e := New(view)
	e.live = true
	return e
}

// Instant evaluates a query at one time. A scalar is given as a sample without labels.
func (e *Engine) Instant(ctx context.Context, text string, at time.Time) (vector promql.Vector, notes annotations.Annotations, err error) {
	err = e.evaluate(ctx, request{text: text, start: at}, func(r *promql.Result) (err error) {
		if s, isScalar := r.Value.(promql.Scalar); isScalar {
			r.Value = promql.Vector{{T: s.T, F: s.V}}
		}
		notes = r.Warnings
		vector, err = r.Vector()
		return err
	})
	return vector, notes, err
}

// Range evaluates a query at each step from start to end.
func (e *Engine) Range(ctx context.Context, text string, start, end time.Time, step time.Duration) (matrix promql.Matrix, notes annotations.Annotations, err error) {
	err = e.evaluate(ctx, request{text: text, start: start, end: end, step: step}, func(r *promql.Result) (err error) {
		notes = r.Warnings
		matrix, err = r.Matrix()
		return err
	})
	return matrix, notes, err
}

// A request with no step is for the instant of its start.
type request struct {
	text       string
	start, end time.Time
	step       time.Duration
	safe       *safety
}

// evaluate calls use with a query's result, whose memory is set aside until that returns. A live engine may call it again with a fuller one.
func (e *Engine) evaluate(ctx context.Context, r request, use func(*promql.Result) error) error {
	quiet.WakeMonitor()
	if _, err := Parse(r.text); err != nil {
		return err
	}
	lacking := false
	err := e.evaluateOn(ctx, e.newQuerier(e.live), r, func(result *promql.Result) error {
		lacking = Unfetched(result.Warnings)
		return use(result)
	})
	if !e.live || !lacking && !isUnavailable(err) || !e.isInMajority() {
		return err
	}
	// Nodes keep large figures of single epochs only for minutes. The whole query is made anew, since the two views date late growth differently.
	ctx, cancel := context.WithTimeout(ctx, settledLimit)
	defer cancel()
	if e.evaluateOn(ctx, e.newQuerier(false), r, func(result *promql.Result) error {
		if Unfetched(result.Warnings) || has(result.Warnings, unsettled) {
			return unfetched
		}
		return use(result)
	}) == nil {
		return nil
	}
	return err
}

// isInMajority reports whether the node is likely to reach the replicas of the settled view.
func (e *Engine) isInMajority() bool {
	a := e.view.Headline(query.Query{})
	return a.Total != nil && total.Majority(a.Total.Counted, a.Expected)
}

func (e *Engine) evaluateOn(ctx context.Context, q *querier, r request, use func(*promql.Result) error) (err error) {
	defer q.claim.Release()
	q.safe = r.safe
	source := storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		if e.Beside == nil {
			return q, nil
		}
		beside, err := e.Beside.Querier(from, to)
		if err != nil {
			return nil, err
		}
		return storage.NewMergeQuerier([]storage.Querier{q, beside}, nil, storage.ChainedSeriesMerge), nil
	})
	var prepared promql.Query
	if r.step == 0 {
		prepared, err = e.promql.NewInstantQuery(ctx, source, nil, r.text, r.start)
	} else {
		prepared, err = e.promql.NewRangeQuery(ctx, source, nil, r.text, r.start, r.end, r.step)
	}
	if err != nil {
		return badRequestError{err}
	}
	if err := q.prepare(ctx, r.text, prepared.Statement().(*parser.EvalStmt)); err != nil {
		return err
	}
	result := prepared.Exec(ctx)
	if result.Err != nil {
		return result.Err
	}
	if err := q.refusal(); err != nil {
		return err
	}
	if graph, is := result.Value.(promql.Matrix); is && len(q.pending) > 0 {
		result.Value = q.withoutPending(graph)
	}
	return use(result)
}
