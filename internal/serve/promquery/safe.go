package promquery

// A controller reads a result's number and none of its warnings, so it would take a partition for a fall in load.
// This file has the safe routes refuse such a result.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"peerstat/internal/agent"
	"peerstat/internal/figures/match"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/host/budget"
	"peerstat/internal/serve/render"
)

var errUnsafe = errors.New("the result may be short")

// harmless are the doubts that a safe result may have. A large fleet always lacks a few nodes, and each row's verdict bounds how many.
var harmless = []doubt{owed, dated, short, incomplete, absentRegion, byHour, byMinute, awaited, restarts}

// safety is what a safe query demands.
type safety struct{ minCoverage float64 }

// safety returns nil unless the request came to a safe route.
func (f *form) safety() *safety {
	if !f.isSafe {
		return nil
	}
	if !f.Has("min_coverage") {
		return &safety{query.SafeCoverage}
	}
	least, err := query.Fraction(f.Get("min_coverage"))
	if err != nil {
		f.fail("min_coverage", "want a share of the expected nodes, such as 0.9")
	}
	return &safety{least}
}

// verdictOn judges some figures as the HTTP API would for the selection's metrics, regions and matchers.
func (s *selection) verdictOn(r agent.Result, metrics []*summary.Metric, matchers match.Set) render.Verdict {
	q := query.Query{Metrics: noMetric, ByRegion: s.byRegion(), Match: matchers}
	if !s.hasMetrics {
		return render.Judge(r, q)
	}
	if q.Regions = s.regions; s.safe == nil {
		return render.Judge(r, q)
	}
	q.Safe, q.MinCoverage = true, s.safe.minCoverage
	names := slices.Concat(s.metrics(), s.recent)
	for _, m := range metrics {
		names = append(names, m.Name)
	}
	if names != nil {
		q.Metrics = slices.Compact(slices.Sorted(slices.Values(names)))
	}
	v := render.Judge(r, q)
	if names == nil && q.MinCoverage > 0 {
		v.Refusal = "no node reported a metric that the selector passes"
	}
	return v
}

// findRecent gives each selection of a safe query that has a pattern for its metrics the names that it stands for.
// They are those that pass in its epochs or a little before, so a metric whose writers have all died is missed.
func (q *querier) findRecent(ctx context.Context) error {
	if q.safe == nil || q.safe.minCoverage == 0 {
		return nil
	}
	lister := &querier{calendar: q.calendar, view: q.view, listing: true, asConverged: true, notes: notes{}, claim: q.view.Memory.For(budget.Reading)}
	defer lister.claim.Release()
	asker := map[*selection]*selection{}
	for _, s := range q.those(func(s *selection) bool { return s.hasMetrics && s.metrics() == nil && s.measured.epochs() > 0 }) {
		names := &selector{naming: naming{summed: true}, quantiles: s.quantiles, limits: s.limits}
		names.own = slices.DeleteFunc(slices.Clone(s.own), func(m *labels.Matcher) bool { return m.Name == regionLabel })
		for _, listed := range names.selections(lister) {
			if listed.section == s.section {
				listed.needed = span{s.measured.first - q.epochsIn(lookback), s.measured.last}
				lister.selections, asker[listed] = append(lister.selections, listed), s
				listed.measured = listed.needed
			}
		}
	}
	if err := lister.read(ctx); err != nil {
		return err
	}
	if in, failed := lister.notes[unsettled]; failed {
		q.notes.add(unsettled, in)
	}
	for listed, s := range asker {
		for _, series := range listed.series {
			if name := series.Get(metricLabel); name != "" {
				s.recent = append(s.recent, name)
			}
		}
	}
	return nil
}

// refusal returns why a safe query that has been evaluated has no result.
func (q *querier) refusal() error {
	if q.safe == nil {
		return nil
	}
	harmful := notes{}
	for d, in := range q.notes {
		if !slices.Contains(harmless, d) {
			harmful[d] = in
		}
	}
	if len(harmful) == 0 {
		return nil
	}
	reasons, _ := harmful.annotations(q.calendar).AsStrings("", 0, 0)
	slices.Sort(reasons)
	return fmt.Errorf("%w: %s", errUnsafe, strings.Join(reasons[:min(len(reasons), maxNotes)], "; "))
}
