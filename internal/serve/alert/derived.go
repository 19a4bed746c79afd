package alert

// This file adds to the storage the series that rules make. None is stored, since a new sender would lack its past.

import (
	"cmp"
	"context"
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
		return storage.EmptySeriesSet()
	}
	last := min(e.At(time.Duration(hints.End)*time.Millisecond)-1, e.alerts.Epoch)
	start := time.Duration(hints.Start-1) * time.Millisecond
	first := e.At(start)
	if hints.Range == 0 {
		first = min(e.At(start+lookback)-1, last)
	}
	first = max(first, e.alerts.Epoch-e.epochs(liveFor))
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
	for _, m := range matchers {
		m = promquery.ByValue(m)
		found = slices.DeleteFunc(found, func(s promql.Series) bool { return !m.Matches(s.Metric.Get(m.Name)) })
	}
	found, _ = unite(found)
	for i := range found {
		found[i].Floats = withStaleMarks(found[i].Floats, e.Length.Milliseconds())
	}
	return &seriesSet{all: found}
}

// record returns a recording rule's series, with a sample at the close of each of some epochs.
func (e *evaluation) record(ctx context.Context, r *rule, first, last int64) (recorded promql.Matrix, _ error) {
	atOnce, counts, most := last-first+1, map[int64]int{}, 0
	if r.reach.pinned {
		atOnce = 1
	}
	for ; first <= last; first += atOnce {
		series, warnings, err := e.engine.Range(ctx, r.Expr, e.close(first), e.close(first+atOnce-1), e.Length)
		if err != nil {
			return nil, err
		}
		e.notes.Merge(warnings)
		for _, s := range series {
			all := labels.NewBuilder(s.Metric).Set(model.MetricNameLabel, r.Record)
			for name, text := range r.Labels {
				all.Set(name, text)
			}
			recorded = append(recorded, promql.Series{Metric: all.Labels(), Floats: slices.Clone(s.Floats)})
			for _, p := range s.Floats {
				counts[p.T]++
				most = max(most, counts[p.T])
			}
		}
	}
	recorded, clash := unite(recorded)
	if clash {
		return nil, errSameLabels
	}
	return recorded, r.checkLimit(most)
}

// unite sorts series, and makes one of those that have the same labels. If two clash, by having samples at one time, the first's stays.
func unite(all promql.Matrix) (united promql.Matrix, clash bool) {
	slices.SortStableFunc(all, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	for _, s := range all {
		if n := len(united) - 1; n >= 0 && labels.Equal(united[n].Metric, s.Metric) {
			united[n].Floats = append(united[n].Floats, s.Floats...)
		} else {
			united = append(united, s)
		}
	}
	for i, s := range united {
		slices.SortStableFunc(s.Floats, func(a, b promql.FPoint) int { return cmp.Compare(a.T, b.T) })
		united[i].Floats = slices.CompactFunc(s.Floats, func(a, b promql.FPoint) bool { return a.T == b.T })
		clash = clash || len(united[i].Floats) < len(s.Floats)
	}
	return united, clash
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
