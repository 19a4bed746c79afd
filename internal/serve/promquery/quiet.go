package promquery

// Nothing lists the counters that were ever written. This file lets a caller that knows of some have them stand at 0.

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

type quietKey struct{}

// Quiet gives each selector of totals a series that agrees with each of some results' labels, where none was written.
type Quiet struct {
	Results []labels.Labels
	// Earlier are series that each selector gets too, unless it has gained any since, which may have taken their place.
	Earlier Sources
	// Such a series has not grown, or with Unknown set is NaN.
	Unknown bool
	// Noted, if set, is given the series that the selectors have.
	Noted Sources
}

// Sources has the series of totals that each selector of some queries had.
type Sources map[string][]labels.Labels

// WithQuiet returns a context for such queries.
func WithQuiet(ctx context.Context, q Quiet) context.Context {
	return context.WithValue(ctx, quietKey{}, q)
}

func (s *selection) addQuiet(ctx context.Context, g *grid) {
	quiet, _ := ctx.Value(quietKey{}).(Quiet)
	if len(quiet.Results)+len(quiet.Earlier) == 0 && quiet.Noted == nil || !s.isCounter() || s.givesWay {
		return
	}
	written := agreement{names: map[string]bool{}, values: map[string]map[string]bool{}}
	for _, series := range s.sampled {
		written.add(series.Labels())
	}
	if quiet.Noted != nil {
		quiet.Noted[s.origin] = append(quiet.Noted[s.origin], written.series...)
	}
	var wanted []labels.Labels
	if earlier := quiet.Earlier[s.origin]; hasAll(earlier, written.series) {
		wanted = slices.Clone(earlier)
	}
	for _, result := range quiet.Results {
		if series, passes := s.sourceOf(result); passes && (!s.relabelled || len(s.sampled) == 0) {
			wanted = append(wanted, series)
		}
	}
	added := map[string]bool{}
	for _, series := range wanted {
		if !written.has(series) && !added[series.String()] {
			one := &column{grid: g, labels: series, place: none, fallback: none, unknown: quiet.Unknown, restless: s.caller == "changes"}
			added[series.String()], s.sampled = true, append(s.sampled, one)
		}
	}
}

func hasAll(series, wanted []labels.Labels) bool {
	has := map[uint64]bool{}
	for _, one := range series {
		has[one.Hash()] = true
	}
	return !slices.ContainsFunc(wanted, func(one labels.Labels) bool { return !has[one.Hash()] })
}

// givesWay reports whether a query says what stands in for a selector's absent series, before it compares them with anything.
func givesWay(n parser.Node, path []parser.Node) bool {
	for _, outer := range slices.Backward(path) {
		if b, is := outer.(*parser.BinaryExpr); is && (b.Op.IsComparisonOperator() || b.Op == parser.LOR && b.LHS == n) {
			return b.Op == parser.LOR
		}
		n = outer
	}
	return false
}

// sourceOf returns what is known of the labels of the selection's series from which a result came, and whether they pass its matchers.
func (s *selection) sourceOf(result labels.Labels) (_ labels.Labels, passes bool) {
	all := result.Map()
	maps.DeleteFunc(all, func(name, _ string) bool { return !isOwn(name) && !s.keeps(name) })
	for _, m := range s.matchers {
		switch value, has := all[m.Name]; {
		case slices.Contains(s.merged, m.Name):
		case m.Type == labels.MatchEqual && (!has || m.Name == metricLabel || m.Name == model.MetricNameLabel):
			all[m.Name] = m.Value
		case has && !m.Matches(value):
			return result, false
		}
	}
	return labels.FromMap(all).WithoutEmpty(), true
}

// An agreement tells whether any of some series has another's values, in the labels that they have at all.
type agreement struct {
	series []labels.Labels
	names  map[string]bool
	// values has those of the series, for each list of names that has been asked about.
	values map[string]map[string]bool
}

func (a *agreement) add(series labels.Labels) {
	a.series = append(a.series, series)
	series.Range(func(l labels.Label) { a.names[l.Name] = true })
}

func (a *agreement) has(other labels.Labels) bool {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(other.Map())), func(name string) bool { return !a.names[name] })
	list := strings.Join(names, "\x00")
	if a.values[list] == nil {
		a.values[list] = map[string]bool{}
		for _, series := range a.series {
			a.values[list][string(series.BytesWithLabels(nil, names...))] = true
		}
	}
	return a.values[list][string(other.BytesWithLabels(nil, names...))]
}
