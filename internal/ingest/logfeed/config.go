// Package logfeed turns the lines of a log or a pipe into readings, and delivers them to an agent so that each counts once.
//
// A Reader makes the readings, and a Stream delivers them. The record command runs one Stream over HTTP, and an agent runs a Group of them in its own process.
package logfeed

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/lookup"
)

// maxMetrics is as many as a feeder's promise may name.
const maxMetrics = 64

// Config describes a log and what its lines add to. Its keys have the names of the record command's flags.
type Config struct {
	// Path is empty for a pipe.
	Path string
	// Labels and LabelFields are given to every metric. The second takes each value from a field of the line.
	Labels      map[string]string
	LabelFields map[string]string
	Metrics     []Metric
}

// Metric is one that lines add to. Exactly one of its first fields has its name.
type Metric struct {
	// Distribution observes each line's number, Sum adds those up, and Count counts them. CountLines counts lines, and takes no field.
	Distribution string
	Sum          string
	Count        string
	CountLines   string
	// Set counts the field's different values.
	Set string

	// Field is where the number is, or empty for the whole line.
	Field string
	// Scale, if not nil, multiplies it.
	Scale *float64
	// Unit is the one in which a duration such as 1.5s is recorded.
	Unit string
	// Labels and LabelFields are added to the log's.
	Labels      map[string]string
	LabelFields map[string]string
}

// NewReader checks a description. No line can then make readings that an agent would refuse for their names or labels.
func NewReader(cfg Config) (*Reader, error) {
	if len(cfg.Metrics) == 0 || len(cfg.Metrics) > maxMetrics {
		return nil, fmt.Errorf("a log needs 1 to %d metrics, and has %d", maxMetrics, len(cfg.Metrics))
	}
	r := &Reader{known: lookup.New[*group](maxKnownBytes), cfg: cfg}
	for _, m := range cfg.Metrics {
		if err := r.addMetric(m); err != nil {
			return nil, err
		}
	}
	for _, s := range r.sources {
		s.isDuration = slices.ContainsFunc(cfg.Metrics, func(m Metric) bool { return strings.TrimSpace(m.Field) == s.field.String() && m.isDuration() })
	}
	return r, nil
}

// durationName matches the names and keys that durations have, and HAProxy's for its timers.
var durationName = regexp.MustCompile(`(?i:(^|[^a-z])(ns|us|ms|msec|millis|secs?|rt|took)($|[^a-z])|seconds|time($|[^a-z])|duration|latency|elapsed)|[a-z]Ms$|(^|\.)T[acdhiqrRtuw]$`)

// isDuration reports whether a metric's field is known to be one.
func (m Metric) isDuration() bool {
	return m.Field != "" && (m.Unit != "" || durationName.MatchString(m.Field) || durationName.MatchString(m.Distribution+m.Sum))
}

func (r *Reader) addMetric(described Metric) (err error) {
	m, err := described.named()
	if err != nil {
		return err
	}
	if m.use != countsLines {
		m.source, err = r.sourceOf(described)
	} else if described.Field != "" || described.Scale != nil || described.Unit != "" {
		err = errors.New("count-lines takes no field, scale or unit; use count or sum")
	}
	if err != nil {
		return fmt.Errorf("%s: %w", m.Name, err)
	}
	by, err := r.groupingOf(described)
	if err != nil {
		return fmt.Errorf("%s: %w", m.Name, err)
	}
	for _, other := range r.groupings { // Each line would count twice in one series, or in the metric's total.
		if maps.Equal(other.labels, by.labels) && slices.ContainsFunc(other.metrics, func(o metric) bool { return o.Key == m.Key }) {
			return fmt.Errorf("%s is given twice; a log's metrics need different names, or different fixed labels", m.Name)
		}
	}
	m.quoted = toJSON(m.Name)
	by.metrics = append(by.metrics, m)
	slices.SortStableFunc(by.metrics, func(a, b metric) int { return cmp.Compare(a.Kind, b.Kind) })
	names := &r.names.Counters
	switch m.use {
	case observes:
		names = &r.names.Distributions
	case collects:
		names = &r.names.Sets
	}
	*names = append(*names, m.Name)
	return nil
}

func (m Metric) named() (metric, error) {
	given := slices.DeleteFunc([]metric{
		{Key: summary.Key{Kind: summary.Distribution, Name: m.Distribution}, use: observes},
		{Key: summary.Key{Kind: summary.Counter, Name: m.Sum}, use: sums},
		{Key: summary.Key{Kind: summary.Counter, Name: m.Count}, use: countsNumbers},
		{Key: summary.Key{Kind: summary.Counter, Name: m.CountLines}, use: countsLines},
		{Key: summary.Key{Kind: summary.Set, Name: m.Set}, use: collects},
	}, func(one metric) bool { return one.Name == "" })
	if len(given) != 1 {
		return metric{}, errors.New("give each metric's name as one of distribution, sum, count, count-lines and set")
	}
	return given[0], summary.CheckName(given[0].Kind, given[0].Name)
}

// sourceOf returns where a metric's number comes from. Metrics that have the same one share it, so that it is read once.
func (r *Reader) sourceOf(m Metric) (_ *source, err error) {
	s := source{scale: *cmp.Or(m.Scale, new(1.0)), isText: m.Set != ""}
	if s.isText && (m.Scale != nil || m.Unit != "") {
		return nil, errors.New("a set takes no scale or unit")
	}
	if s.scale == 0 || math.IsNaN(s.scale) || math.IsInf(s.scale, 0) {
		return nil, errors.New("--scale must be finite and not zero")
	}
	if m.Unit != "" {
		if s.unit, err = time.ParseDuration("1" + m.Unit); err != nil || len(m.Unit) > 3 || m.Unit[0] < 'a' {
			return nil, fmt.Errorf("--unit %.40q: give ns, us, ms or s", m.Unit)
		}
	}
	if m.Field != "" {
		if err := s.field.Set(m.Field); err != nil {
			return nil, fmt.Errorf("--field %.80q: %w", m.Field, err)
		}
	}
	if at := slices.IndexFunc(r.sources, func(other *source) bool { return *other == s }); at >= 0 {
		return r.sources[at], nil
	}
	r.sources = append(r.sources, &s)
	return &s, nil
}

func (r *Reader) groupingOf(m Metric) (*grouping, error) {
	g := &grouping{labels: map[string]string{}}
	fields, longest := map[string]string{}, map[string]string{}
	for i, given := range []map[string]string{r.cfg.Labels, m.Labels, r.cfg.LabelFields, m.LabelFields} {
		for name, text := range given {
			if _, twice := longest[name]; twice {
				return nil, fmt.Errorf("the label %.80q is given twice", name)
			}
			if isFixed := i < 2; isFixed {
				g.labels[name], longest[name] = text, text
			} else {
				fields[name], longest[name] = text, strings.Repeat("x", summary.MaxLabelValue)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		f := labelField{name: name}
		if err := f.Set(fields[name]); err != nil {
			return nil, fmt.Errorf("--label-field %.80q: %w", name+"="+fields[name], err)
		}
		g.fields = append(g.fields, f)
	}
	if _, err := summary.NewLabels(longest); err != nil {
		return nil, err
	}
	for _, other := range r.groupings {
		if maps.Equal(other.labels, g.labels) && slices.Equal(other.fields, g.fields) {
			return other, nil
		}
	}
	g.lastLabels, r.groupings = toJSON(g.labels), append(r.groupings, g)
	return g, nil
}
