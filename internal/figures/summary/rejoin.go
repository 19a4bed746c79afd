package summary

import (
	"maps"
	"slices"
)

// Rejoin undoes Split for some of the parts, of which there must be at least one.
func Rejoin(parts []*Summary) *Summary {
	whole := parts[0].Select(func(Key) bool { return false })
	whole.refusers = map[Key]int{}
	for _, part := range parts {
		whole.Metrics, whole.Dropped = append(whole.Metrics, part.Metrics...), append(whole.Dropped, part.Dropped...)
		maps.Copy(whole.refusers, part.refusers)
	}
	slices.SortFunc(whole.Metrics, func(a, b Metric) int { return a.compare(b.Key) })
	slices.SortFunc(whole.Dropped, Key.compare)
	return whole
}

// Filled returns what Answered does for a total, given what it returned for the same total without its metrics.
func (p *Period) Filled(total *Summary) *Period {
	filled := *p
	filled.slices = periodOf(total, p.nodes[0], true).slices
	return &filled
}
