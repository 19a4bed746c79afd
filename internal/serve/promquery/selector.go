package promquery

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"peerstat/internal/figures/match"
	"peerstat/internal/figures/query"
	"peerstat/internal/serve/prom"
)

// A selector may give these like labels, though no series has them.
const (
	// windowOption takes the figures over a span of time, and not over one epoch.
	windowOption = "__window__"
	// mergeOption lists labels that choose readings and do not set series apart.
	mergeOption = "__merge__"
)

const (
	metricLabel, kindLabel, regionLabel = "metric", "kind", "region"
	// maxNumbers bounds a selector's quantiles, and its limits.
	maxNumbers = 64
)

// A selector is a query's matchers, sorted by what they act on.
type selector struct {
	naming
	// matchers are all but the options.
	matchers []*labels.Matcher
	// own test the labels that the page gives a series, and users those that its writers did.
	own   []*labels.Matcher
	users match.Set
	// regions are the matchers on region. Unless the regions are merged, they are among own too.
	regions           match.Set
	merged            []string
	window            time.Duration
	quantiles, limits []float64
}

func newSelector(matchers []*labels.Matcher, around naming) (s *selector, err error) {
	s = &selector{naming: around}
	s.named = slices.Clone(s.named)
	if s.matchers, err = s.takeOptions(matchers); err != nil {
		return nil, badRequestError{err}
	}
	for _, m := range s.matchers {
		s.named = append(s.named, m.Name)
		switch {
		case m.Name == regionLabel:
			if s.regions, err = with(s.regions, m); !slices.Contains(s.merged, regionLabel) {
				s.own = append(s.own, m)
			}
		case isOwn(m.Name):
			s.own = append(s.own, ByValue(m))
		default:
			s.users, err = with(s.users, m)
		}
		if err != nil {
			return nil, badRequestError{err}
		}
	}
	s.quantiles = slices.DeleteFunc(s.numbers("q", prom.DefaultQuantiles), func(q float64) bool { return q < 0 || q > 1 })
	if s.limits = s.numbers("le", nil); max(len(s.quantiles), len(s.limits)) > maxNumbers {
		return nil, badRequest("a selector may name up to %d values of q, and as many of le", maxNumbers)
	}
	return s, nil
}

func isOwn(label string) bool { return label == model.MetricNameLabel || prom.IsOwnLabel(label) }

func with(set match.Set, m *labels.Matcher) (match.Set, error) {
	set, err := set.With("label" + m.Type.String() + strconv.Quote(m.Value))
	if err == nil {
		set[len(set)-1].Label = m.Name
	}
	return set, err
}

// takeOptions returns the matchers that are no options.
func (s *selector) takeOptions(matchers []*labels.Matcher) (rest []*labels.Matcher, err error) {
	for _, m := range matchers {
		switch {
		case m.Name != windowOption && m.Name != mergeOption:
			rest = append(rest, m)
		case m.Type != labels.MatchEqual:
			return nil, fmt.Errorf("%s takes only =", m.Name)
		case m.Name == mergeOption:
			s.merged = append(s.merged, strings.Fields(strings.ReplaceAll(m.Value, ",", " "))...)
		default:
			window, err := model.ParseDuration(m.Value)
			if s.window = time.Duration(window); err != nil || window <= 0 || s.window > query.MaxWindow {
				return nil, fmt.Errorf("%s takes a span of up to 35d, such as 5m, and not %.40q", m.Name, m.Value)
			}
		}
	}
	return rest, nil
}

// numbers returns the values of a label that pass, among some defaults and those that its matchers spell out, as in "0.5|0.999".
func (s *selector) numbers(label string, defaults []float64) []float64 {
	all := slices.Clone(defaults)
	for _, m := range s.own {
		if m.Name == label {
			all = slices.AppendSeq(all, maps.Values(numbersIn(m)))
		}
	}
	slices.Sort(all)
	return slices.DeleteFunc(slices.Compact(all), func(v float64) bool { return !s.passes(label, numberText(v)) })
}

// numberText spells a number as the page's labels do.
func numberText(v float64) string { return strconv.FormatFloat(v, 'g', -1, 64) }

// numbersIn returns the numbers that a matcher spells out, by their spellings.
func numbersIn(m *labels.Matcher) map[string]float64 {
	found := map[string]float64{}
	for _, text := range append(strings.Split(strings.ReplaceAll(m.Value, `\`, ""), "|"), m.SetMatches()...) {
		text = strings.Trim(text, "()")
		if v, err := strconv.ParseFloat(text, 64); err == nil && !math.IsNaN(v) && !math.IsInf(v, 0) {
			found[text] = v
		}
	}
	return found
}

// ByValue returns a matcher that treats the page's spelling of a number as m treats its own. So le="1000000" finds le="1e+06".
func ByValue(m *labels.Matcher) *labels.Matcher {
	if !slices.Contains([]string{"q", "le", "bucket_low", "bucket_high"}, m.Name) {
		return m
	}
	kind, pattern := labels.MatchRegexp, m.Value
	if m.Type == labels.MatchNotEqual || m.Type == labels.MatchNotRegexp {
		kind = labels.MatchNotRegexp
	}
	if m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual {
		pattern = regexp.QuoteMeta(pattern)
	}
	for text, v := range numbersIn(m) {
		if m.Matches(text) == (kind == labels.MatchRegexp) && text != numberText(v) {
			pattern = regexp.QuoteMeta(numberText(v)) + "|" + pattern
		}
	}
	wider, _ := labels.NewMatcher(kind, m.Name, pattern) // It fails only for a value that is not UTF-8, and so no number.
	return cmp.Or(wider, m)
}

// passes tests a value of one of the page's own labels.
func (s *selector) passes(label, value string) bool {
	return !slices.ContainsFunc(s.own, func(m *labels.Matcher) bool { return m.Name == label && !m.Matches(value) })
}

// noMetric is no metric's name, so it selects only counts of nodes.
var noMetric = []string{" "}

// metrics returns the names that the selector is limited to, or nil if any may pass.
func (s *selector) metrics() []string {
	for _, m := range s.own {
		switch {
		case m.Name == metricLabel && m.Type == labels.MatchEqual:
			return []string{m.Value}
		case m.Name == metricLabel && m.Type == labels.MatchRegexp && len(m.SetMatches()) > 0:
			return m.SetMatches()
		}
	}
	return nil
}

// selections returns one for each section of the page that has names which pass.
func (s *selector) selections(q *querier) (all []*selection) {
	of := map[prom.Section]*selection{}
	for _, f := range prom.Families() {
		if !s.passes(model.MetricNameLabel, f.Name) {
			continue
		}
		if of[f.Section] == nil {
			of[f.Section] = &selection{selector: s, querier: q, section: f.Section, known: map[string]map[string]int{}, spelt: map[string][]string{}}
			all = append(all, of[f.Section])
		}
		of[f.Section].known[f.Name] = map[string]int{}
		of[f.Section].hasMetrics = of[f.Section].hasMetrics || f.HasMetric()
	}
	return all
}
