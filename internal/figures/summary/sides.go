package summary

import "cmp"

// Sides finds the metrics in which live answers may take the place of the processes' own period.
//
// Answers of a whole fleet have a metric's readings as the processes do, so the view that has more contains the other.
// One side of a cut may have more and yet none of the same. Its figures are no reason to give up the processes'.
type Sides struct {
	own *Period
	// split is set if an answer counts at most half of its fleet. Of two that share no node, one does.
	split bool
	// lacking has the metrics of which the widest answer of some epoch counts input that own lacks.
	lacking map[Key]bool
}

// SidesBeside returns those of no answer yet. The period may be nil.
func SidesBeside(own *Period) *Sides {
	return &Sides{own: cmp.Or(own, new(Period)), lacking: map[Key]bool{}}
}

// Note takes all the answers of one epoch.
func (s *Sides) Note(answers ...*Period) {
	fewest, expected := MaxNodes, 0
	widest, adds := map[Key]int{}, map[Key]bool{}
	for _, p := range answers {
		live, own := p.nodes[0], at(s.own, s.own.nodes, p.first)
		fewest, expected = min(fewest, live.counted), max(expected, live.Nodes, own.Nodes)
		countsMore := live.counted > own.counted || live.counted-live.incomplete > own.counted-own.incomplete
		for i, shard := range p.slices {
			for key := range shard.reporters {
				theirs, ours := p.reportersOf(i, key)(p.first), s.own.reportersOf(i, key)(p.first)
				more := countsMore && (theirs.nodes > ours.nodes || theirs.whole > ours.whole)
				if live.counted > widest[key] || live.counted == widest[key] && !more {
					widest[key], adds[key] = live.counted, more
				}
			}
		}
	}
	s.split = s.split || 2*fewest <= expected
	for key, more := range adds {
		s.lacking[key] = s.lacking[key] || more
	}
}

// Trim returns the sum of the answers without the metrics that must be the processes' own.
func (s *Sides) Trim(live *Period) *Period {
	if !s.split {
		return live
	}
	trimmed := *live
	for i, shard := range live.slices {
		if own := s.own.slices[i].figures; own != nil && shard.figures != nil {
			trimmed.slices[i].figures = shard.figures.Select(func(k Key) bool { return s.lacking[k] || own.Metric(k.Kind, k.Name) == nil })
		}
	}
	return &trimmed
}
