package alert

// This file adds to the storage the series that rules make. None is stored, since a new sender would lack its past.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"peerstat/internal/serve/promquery"
)

const (
	alertsMetric = "ALERTS"
	// lookback is how much earlier than it needs the engine asks for a selector that has no range.
	lookback = 5 * time.Minute
)

// querier has only what a query uses.
type querier struct {
	storage.Querier
	e *evaluation
}

// Querier implements storage.Queryable.
func (e *evaluation) Querier(_, _ int64) (storage.Querier, error) {
	return querier{storage.NoopQuerier(), e}, nil
}

func (q querier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	e := q.e
	recorders, wantsAlerts := e.config.recorders(matchers), nameIn(matchers) == alertsMetric
	if len(recorders) == 0 && !wantsAlerts {
		e.read[nameIn(matchers)] = true
		return storage.EmptySeriesSet()
	}
	last := min(e.At(time.Duration(hints.End)*time.Millisecond)-1, e.alerts.Epoch)
	start := time.Duration(hints.Start-1) * time.Millisecond
	first := e.At(start)
	if hints.Range == 0 {
		first = min(e.At(start+lookback)-1, last)
	}
	first = max(first, e.alerts.Epoch-e.epochs(past))
	var found promql.Matrix
	if wantsAlerts {
		found = e.alertSeries(first, last)
	}
	for _, r := range recorders {
		series, err := e.record(ctx, r, first, last)
		if err != nil {
			return storage.ErrSeriesSet(fmt.Errorf("%s: %w", r.Record, err))
		}
		found = append(found, series...)
	}
	found = slices.DeleteFunc(found, func(s promql.Series) bool {
		return slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(s.Metric.Get(m.Name)) })
	})
	for i := range found {
		found[i].Floats = withStaleMarks(found[i].Floats, e.Length.Milliseconds())
	}
	slices.SortFunc(found, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	return &seriesSet{all: found}
}

// record returns a recording rule's series, with a sample at the close of each of some epochs.
func (e *evaluation) record(ctx context.Context, r *rule, first, last int64) (recorded promql.Matrix, err error) {
	if first > last {
		return nil, nil
	}
	series, warnings, err := e.engine.Range(ctx, r.Expr, e.close(first), e.close(last), e.Length)
	e.unfetched = e.unfetched || promquery.Unfetched(warnings)
	for _, s := range series {
		all := labels.NewBuilder(s.Metric).Set(model.MetricNameLabel, r.Record)
		for name, text := range r.Labels {
			all.Set(name, text)
		}
		recorded = append(recorded, promql.Series{Metric: all.Labels(), Floats: slices.Clone(s.Floats)})
	}
	return recorded, errors.Join(err, r.checkLimit(len(series)))
}

// alertSeries returns ALERTS for the open alerts. Those of the rule under evaluation stand as they last did.
func (e *evaluation) alertSeries(first, last int64) (all promql.Matrix) {
	for _, a := range e.alerts.Open {
		add := func(stage string, from, to int64) {
			s := promql.Series{Metric: labels.NewBuilder(labels.FromMap(a.Labels)).Set(model.MetricNameLabel, alertsMetric).Set("alertstate", stage).Labels()}
			for epoch := max(from, first); epoch <= min(to, last); epoch++ {
				s.Floats = append(s.Floats, promql.FPoint{T: e.close(epoch).UnixMilli(), F: 1})
			}
			all = append(all, s)
		}
		if a.Firing() {
			add("pending", a.Active, a.Fired-1)
			add("firing", a.Fired, last)
		} else {
			add("pending", a.Active, last)
		}
	}
	return all
}

// withStaleMarks ends each run of samples, so that its last is not taken for the next step's.
func withStaleMarks(points []promql.FPoint, step int64) (marked []promql.FPoint) {
	for i, p := range points {
		if marked = append(marked, p); i+1 == len(points) || points[i+1].T >= p.T+2*step {
			marked = append(marked, promql.FPoint{T: p.T + step, F: math.Float64frombits(value.StaleNaN)})
		}
	}
	return marked
}

type seriesSet struct {
	all  promql.Matrix
	next int
}

func (s *seriesSet) Next() bool                        { s.next++; return s.next <= len(s.all) }
func (s *seriesSet) At() storage.Series                { return promql.NewStorageSeries(s.all[s.next-1]) }
func (s *seriesSet) Err() error                        { return nil }
func (s *seriesSet) Warnings() annotations.Annotations { return nil }
