package scrape

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"peerstat/internal/figures/match"
	"peerstat/internal/figures/summary"
)

// selector chooses the series of one Prometheus metric that feed one of the node's metrics.
type selector struct {
	summary.Key
	metric   string
	matchers match.Set
}

// parseSelectors reads a list of [NAME=]metric[{matchers}], with commas or spaces between them.
func parseSelectors(kind summary.Kind, lists []string) ([]selector, error) {
	const separators = ", \t\r\n"
	head := regexp.MustCompile(`^(?:([^\s=,{}]+)\s*=\s*)?([a-zA-Z_:][a-zA-Z0-9_:]*)(\s*\{|[\s,]+|$)`)
	var selectors []selector
	names := map[string]bool{}
	for _, list := range lists {
		for rest := strings.TrimSpace(list); rest != ""; rest = strings.TrimLeft(rest, separators) {
			m := head.FindStringSubmatch(rest)
			if m == nil {
				return nil, fmt.Errorf(`%q is not of the form [NAME=]metric{label="value"}`, rest)
			}
			s := selector{Key: summary.Key{Kind: kind, Name: m[1]}, metric: m[2]}
			if kind == summary.Histogram {
				s.metric = strings.TrimSuffix(s.metric, "_bucket") // as it is written in histogram_quantile
			}
			if s.Name == "" {
				s.Name = s.metric
			}
			rest = rest[len(m[0]):]
			if strings.Contains(m[3], "{") {
				var err error
				if s.matchers, rest, err = match.Cut("{" + rest); err != nil {
					return nil, fmt.Errorf("%s: %w", s.metric, err)
				}
			}
			if err := s.check(); err != nil {
				return nil, err
			}
			if names[s.Name] {
				return nil, fmt.Errorf("two selections are named %s; put OTHER_NAME= before one of them", s.Name)
			}
			names[s.Name] = true
			selectors = append(selectors, s)
		}
	}
	return selectors, nil
}

func (s *selector) check() error {
	for _, m := range s.matchers {
		if m.Label == "le" && s.Kind == summary.Histogram {
			return fmt.Errorf("%s: a histogram is taken with all its buckets, so leave out le", s.metric)
		}
	}
	return summary.CheckName(s.Kind, s.Name)
}

func (s *selector) matches(labels []summary.Label) bool {
	for _, m := range s.matchers {
		value := valueOf(labels, m.Label)
		// Libraries and formats spell one boundary as 1 or as 1.0.
		if (m.Label == "le" || m.Label == "quantile") && !strings.HasSuffix(m.Op, "~") && sameNumber(value, m.Value) {
			value = m.Value
		}
		if !m.Matches(value) {
			return false
		}
	}
	return true
}

func sameNumber(a, b string) bool {
	x, errX := strconv.ParseFloat(a, 64)
	y, errY := strconv.ParseFloat(b, 64)
	return errX == nil && errY == nil && x == y
}

func valueOf(labels []summary.Label, name string) string {
	for _, l := range labels {
		if l.Name == name {
			return l.Value
		}
	}
	return ""
}

// A part is what a sample on the page is to a selection.
type part uint8

const (
	whole part = iota // a number, or a whole histogram in protobuf
	bucket
	count
	sum
	// misnamed is the series that was probably meant.
	misnamed
)

// use is one selection's use for the samples of one name.
type use struct {
	selector int
	part     part
}

// plan is what to take from a page. It does not change.
type plan struct {
	selectors []selector
	// uses has every sample name that is wanted, but for the process's start time.
	uses map[string][]use
	// families has every name under which a wanted sample's type may be declared.
	families map[string]bool
}

func newPlan(selectors []selector) *plan {
	p := &plan{selectors: selectors, uses: map[string][]use{}, families: map[string]bool{cpuMetric: true}}
	want := func(name string, uses ...use) { p.uses[name] = append(p.uses[name], uses...) }
	want(cpuMetric)
	for i, s := range selectors {
		want(s.metric, use{i, whole})
		if s.Kind == summary.Histogram {
			want(s.metric+"_bucket", use{i, bucket})
			want(s.metric+"_count", use{i, count})
			want(s.metric+"_sum", use{i, sum})
		} else {
			want(s.metric+"_total", use{i, misnamed})
			p.families[s.metric+"_total"] = true
		}
		if s.Kind != summary.Gauge {
			want(s.family() + createdSuffix)
		}
		p.families[s.metric], p.families[s.family()] = true, true
	}
	return p
}

func (p *plan) wantsFamily(name string) bool { return p.families[name] || isStartMetric(name) }

const createdSuffix = "_created"

// family returns the metric's name without the suffix that its type adds.
func (s *selector) family() string {
	for _, suffix := range []string{"_total", "_count", "_sum", "_bucket"} {
		if family, ok := strings.CutSuffix(s.metric, suffix); ok && s.Kind != summary.Histogram {
			return family
		}
	}
	return s.metric
}
