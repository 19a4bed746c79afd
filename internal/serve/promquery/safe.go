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
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/serve/render"
)

var errUnsafe = errors.New("the result may be short")

// harmless are the doubts that a safe result may have. A large fleet always lacks a few nodes, and coverage bounds how many.
var harmless = []doubt{owed, dated, short, incomplete, byHour, byMinute, awaited, restarts}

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

// hazardIn returns why a safe read of the selection's metrics would be refused some figures, or "".
func (s *selection) hazardIn(ctx context.Context, r agent.Result, metrics []*summary.Metric) doubt {
	if s.safe == nil || !s.hasMetrics {
		return ""
	}
	q := query.Query{Safe: true, MinCoverage: s.safe.minCoverage, Metrics: slices.Clone(s.metrics()), Regions: s.regions}
	for _, m := range metrics {
		q.Metrics = append(q.Metrics, m.Name)
	}
	if len(q.Metrics) == 0 && q.MinCoverage > 0 {
		return "no node reported a metric that the selector passes"
	}
	if !s.byRegion() {
		return refusalOf(ctx, r, q)
	}
	// Each region has series of its own, and a small one can be cut off while the fleet is converged.
	hazard := doubt("the figures have no region that the selector passes")
	for _, region := range r.Regions {
		if !s.passes(regionLabel, region.Name) {
			continue
		}
		var err error
		if q.Regions, err = with(nil, labels.MustNewMatcher(labels.MatchEqual, regionLabel, region.Name)); err != nil {
			return doubt(err.Error())
		}
		if hazard = refusalOf(ctx, r, q); hazard != "" {
			return doubt(fmt.Sprintf("in the region %q, %s", region.Name, hazard))
		}
	}
	return hazard
}

func refusalOf(ctx context.Context, r agent.Result, q query.Query) doubt {
	a, err := render.Build(ctx, r, q)
	if err != nil {
		return doubt(err.Error())
	}
	return doubt(a.Reason)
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
