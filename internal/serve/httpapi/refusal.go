package httpapi

import (
	"bytes"
	"slices"
	"time"

	"peerstat/internal/figures/summary"
)

// maxRefusedNames is the most metrics that a refused body flags by name.
const maxRefusedNames = 4096

// refusal returns the batch that flags the metrics of a body that was not taken, and any date that it has. If the body cannot be
// read to its end it may name any, so the batch also says that unknown input was lost.
func refusal(body []byte) (_ *summary.Batch, at time.Duration) {
	found := map[summary.Key]bool{}
	err := parse(body, func(p *parser) error {
		if p.peek() != '[' {
			return p.noteMetrics(found, &at)
		}
		return p.elements(func(p *parser) error { return p.noteMetrics(found, &at) })
	})
	b := &summary.Batch{LostAny: err != nil && len(bytes.TrimSpace(body)) > 0}
	for key := range found {
		b.Refused = append(b.Refused, key)
	}
	return b, at
}

// noteMetrics adds the metrics that one write names, whatever its values are, and notes its date.
func (p *parser) noteMetrics(found map[summary.Key]bool, at *time.Duration) error {
	return p.members(func(field string) error {
		if field == "weighted" {
			field = "distributions"
		}
		if start := p.at; field == "at" {
			date, _ := p.time() // One that is not valid is none.
			*at, p.at = max(*at, date), start
		}
		kind, isMetrics := kindsByField[field]
		if !isMetrics && !slices.Contains([]string{"epoch", "at", "late", "feeder", "labels", "incomplete", "promise"}, field) {
			return p.errorf("an unknown field may hold metrics")
		}
		if !isMetrics {
			return p.skip()
		}
		return p.members(func(name string) error {
			if len(found) == maxRefusedNames {
				return p.errorf("too many metrics")
			}
			if summary.CheckName(kind, name) == nil {
				found[summary.Key{Kind: kind, Name: name}] = true
			}
			return p.skip()
		})
	})
}

// members is object, but passes over a value of any other kind.
func (p *parser) members(member func(name string) error) error {
	if p.peek() != '{' {
		return p.skip()
	}
	return p.object(func(name []byte) error { return member(string(name)) })
}
