package promquery

// This file deals with the names that a query gives. The page spells a label such as service.name with underscores,
// and a query may quote it as it was written. A name that no series has gets a warning, since the result would look like a figure.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"peerstat/internal/figures/summary"
	"peerstat/internal/serve/prom"
	"peerstat/internal/serve/render"
)

// labelsIn returns the labels that a query mentions anywhere, and those of them that it makes itself.
func labelsIn(expr parser.Expr) (mentioned, made []string) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.VectorSelector:
			for _, m := range n.LabelMatchers {
				mentioned = append(mentioned, m.Name)
			}
		case *parser.AggregateExpr:
			if mentioned = append(mentioned, n.Grouping...); n.Op == parser.COUNT_VALUES {
				made = append(made, literal(n.Param))
			}
		case *parser.BinaryExpr:
			if m := n.VectorMatching; m != nil {
				mentioned, made = slices.Concat(mentioned, m.MatchingLabels, m.Include), append(made, m.Include...)
			}
		case *parser.Call:
			for _, arg := range labelArgs(n) {
				mentioned = append(mentioned, literal(arg))
			}
			if labelArgs(n) != nil {
				made = append(made, literal(n.Args[1]))
			}
		}
		return nil
	})
	return mentioned, made
}

// spellings returns the names that the selection's series have for a label, given how it was written and how the page shows it.
// All selectors of a query spell it alike, so that their series match.
func (s *selection) spellings(written, shown string) []string {
	mentions := func(name string) bool { return slices.Contains(s.mentioned, name) || slices.Contains(s.named, name) }
	switch {
	case model.LegacyValidation.IsValidLabelName(written) || !mentions(written):
		return []string{shown}
	case mentions(shown):
		return []string{written, shown}
	}
	return []string{written}
}

// respell gives the labels of a series of the page the names that the query has for them.
func (s *selection) respell(pairs []string) (spelt []string) {
	for pair := range slices.Chunk(pairs, 2) {
		if s.spelt[pair[0]] == nil {
			spelt = append(spelt, pair...)
		}
		for _, name := range s.spelt[pair[0]] {
			spelt = append(spelt, name, pair[1])
		}
	}
	return spelt
}

// seekLabels notes which of the labels that the selection relies on some metrics have.
func (s *selection) seekLabels(metrics []*summary.Metric) {
	for _, label := range s.named {
		isOptional := slices.ContainsFunc(s.matchers, func(m *labels.Matcher) bool { return m.Name == label && m.Matches("") })
		if s.found[label] || len(metrics) == 0 || label == "" || isOwn(label) || isOptional || slices.Contains(s.madeLabels, label) {
			continue
		}
		s.found[label] = slices.ContainsFunc(metrics, func(m *summary.Metric) bool {
			written := slices.Sorted(maps.Keys(render.LabelNames(m)))
			return slices.Contains(written, label) || slices.Contains(prom.LabelNames(written), label)
		})
	}
}

// unknownNames warns of the labels and the series that the query names in vain.
func (q *querier) unknownNames() (warnings []error) {
	for label, found := range q.found {
		switch {
		case found:
		case label == summary.NodeLabel || label == model.InstanceLabel || label == model.JobLabel:
			warnings = append(warnings, fmt.Errorf("no series has the label %q, since figures are the fleet's: group by region, or ask /v1/answer?by=node for the highest nodes", label))
		default:
			warnings = append(warnings, fmt.Errorf("no series that was read has the label %.160q: %slabels lists those that there are", label, Path))
		}
	}
	for _, matchers := range q.unknown {
		warnings = append(warnings, unknownSeries(matchers))
	}
	return warnings
}

// unknownSeries says what to write in place of a selector that passes none of the page's names. Most are those of a Prometheus that scrapes.
func unknownSeries(matchers []*labels.Matcher) error {
	m := matchers[slices.IndexFunc(matchers, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel })]
	advice := fmt.Sprintf(`a metric's name goes into the label metric, as in %s{metric=%.160q} or peerstat_fleet_mean{metric=%.160[2]q}`, prom.FleetTotal, m.Value)
	for suffix, series := range map[string]string{
		"_bucket": `peerstat_fleet_quantile{metric=%.160q, q="0.99"}`, "_count": prom.ObservationsTotal + `{metric=%.160q}`, "_sum": `peerstat_fleet_sum_in_epoch{metric=%.160q}`,
	} {
		if name, has := strings.CutSuffix(m.Value, suffix); has {
			advice = "for a histogram write " + fmt.Sprintf(series, name)
		}
	}
	if m.Type != labels.MatchEqual || strings.HasPrefix(m.Value, "peerstat_") {
		advice = Path + "metadata lists the names"
	}
	return fmt.Errorf("no series is named %.160q: %s", m.Value, advice)
}
