// Package relabel holds an operator's choice of the metrics and labels that a source may send.
//
// What these rules remove was not wanted, so it is no loss and flags nothing. Counters and distributions
// add up over a dropped label. Gauges cannot: a source that finds two series of a gauge made
// one must mark the gauge incomplete. The node finds those of different sources, which write by Rules.Ref.
package relabel

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"peerstat/internal/figures/summary"
)

// Rules are one source's rules. The zero value keeps everything.
type Rules struct {
	// Keep, unless it is empty, lists the only metrics that are taken. Drop overrules it.
	Keep, Drop Patterns
	// DropLabels lists labels as LABEL, or as METRIC:LABEL for some metrics only.
	DropLabels Patterns
}

// KeepsMetric reports whether the source may send the metric.
func (r Rules) KeepsMetric(name string) bool {
	return (len(r.Keep) == 0 || r.Keep.match(name)) && !r.Drop.match(name)
}

// KeepsLabel reports whether the metric keeps the label, which is named as the source sent it.
func (r Rules) KeepsLabel(metric, label string) bool {
	return !slices.ContainsFunc(r.DropLabels, func(pattern string) bool {
		labels, applies := labelsToDrop(pattern, metric)
		return applies && match(labels, label)
	})
}

// MayMerge reports whether the metric may lose a label, and so have two series made one.
func (r Rules) MayMerge(metric string) bool {
	return slices.ContainsFunc(r.DropLabels, func(pattern string) bool {
		_, applies := labelsToDrop(pattern, metric)
		return applies
	})
}

// Ref returns a series' Ref. That of a gauge which may have lost a label tells the node by which input it comes.
func (r Rules) Ref(key summary.Key, labels summary.Labels, input summary.Input) (*summary.Ref, error) {
	ref, err := summary.NewRef(key, labels)
	if err == nil && key.Kind == summary.Gauge && r.MayMerge(key.Name) {
		ref.Input = input
	}
	return ref, err
}

// labelsToDrop returns the part of one of DropLabels that matches labels, and whether the rest matches the metric.
func labelsToDrop(pattern, metric string) (labels string, applies bool) {
	colon := strings.LastIndexByte(pattern, ':') // Prometheus allows colons in a metric's name only.
	return pattern[colon+1:], colon < 0 || match(pattern[:colon], metric)
}

// Patterns match whole names, with * for any text. It is a flag's value, and
// each use of the flag adds to it.
type Patterns []string

// Set adds the patterns of a list that has commas or white space between them.
func (p *Patterns) Set(list string) error {
	patterns := strings.FieldsFunc(list, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
	if len(patterns) == 0 {
		return errors.New("give a name, with * for any text")
	}
	for _, pattern := range patterns {
		// A regular expression or a matcher would match nothing, and so silently keep or drop the wrong things.
		if strings.ContainsAny(pattern, `^$|\()[]{}?="'`) || strings.HasSuffix(pattern, ":") || strings.HasSuffix(pattern, ".+") {
			return fmt.Errorf("%.80q is not a pattern; write a name, with * for any text", pattern)
		}
	}
	*p = append(*p, patterns...)
	return nil
}

func (p *Patterns) String() string { return strings.Join(*p, ",") }

// Type names the value in a flag's usage.
func (*Patterns) Type() string { return "patterns" }

func (p *Patterns) match(name string) bool {
	return slices.ContainsFunc(*p, func(pattern string) bool { return match(pattern, name) })
}

// match is not path.Match, whose * stops at a slash.
func match(pattern, name string) bool {
	prefix, pattern, wild := strings.Cut(pattern, "*")
	name, ok := strings.CutPrefix(name, prefix)
	if !wild {
		return ok && name == ""
	}
	for ok {
		var piece string
		piece, pattern, wild = strings.Cut(pattern, "*")
		if !wild {
			return strings.HasSuffix(name, piece)
		}
		_, name, ok = strings.Cut(name, piece)
	}
	return false
}
