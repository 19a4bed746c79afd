package summary

import (
	"cmp"
	"iter"
	"slices"
)

// cut bounds which metrics of one kind a summary may have left out. A metric that it
// neither holds nor may have left out was taken by none of its nodes. A list of names
// would have no ceiling. A cut errs only towards "left out", even when hashes collide.
type cut struct {
	// marked are the sorted hashes of the first maxMarks that were left out.
	marked []uint32
	// If there were more, the cut is open: so may any be whose hash is at least from.
	open bool
	from uint32
	// spared are the sorted hashes, from there on, of established metrics that were not left
	// out, so that a cluster without them does not spoil them for the clusters that have them.
	spared []uint32
}

const maxMarks, maxSpared = 128, 256

func (c *cut) covers(hash uint32) bool {
	if _, marked := slices.BinarySearch(c.marked, hash); marked || !c.open || hash < c.from {
		return marked
	}
	_, spared := slices.BinarySearch(c.spared, hash)
	return !spared
}

// mayLack reports whether s may have left out a metric with this hash.
func (s *Summary) mayLack(kind Kind, hash uint32) bool {
	return s.cuts != nil && s.cuts[kind].covers(hash)
}

// Place says where a metric's figures are.
type Place uint8

// The places of a metric.
const (
	// Unreported metrics were given to no counted node.
	Unreported Place = iota
	// Held metrics are in the summary. One that a headline holds has no labels on any node.
	Held
	// InSeriesShard metrics are not in this headline, and their series shard has the last word.
	InSeriesShard
	// MayBeDropped metrics found no room, if any node was given them. Those in Dropped were.
	MayBeDropped
)

// Locate says where a metric is. A series shard or a selection speaks only for the metrics that it was made for.
func (s *Summary) Locate(key Key) Place {
	lacks := key.Kind < knownKinds && s.mayLack(key.Kind, key.hash())
	switch {
	case s.Metric(key.Kind, key.Name) != nil:
		return Held
	case lacks && s.headline:
		return InSeriesShard
	case lacks || s.MoreDropped || slices.Contains(s.Dropped, key):
		return MayBeDropped
	}
	return Unreported
}

// MayHave reports whether any node that s counts may have been given a metric.
func (s *Summary) MayHave(key Key) bool { return s.Locate(key) != Unreported }

// LeftOutOnly returns a test of whether all that a summary has left out of one kind is surely among some names.
func LeftOutOnly(kind Kind, names iter.Seq[string]) func(*Summary) bool {
	known := map[uint32]bool{}
	for name := range names {
		known[Key{kind, name}.hash()] = true
	}
	return func(s *Summary) bool {
		return s.cuts == nil || !s.cuts[kind].open && !slices.ContainsFunc(s.cuts[kind].marked, func(hash uint32) bool { return !known[hash] })
	}
}

// recordAbsences sets what s says about metrics that it or its parts left out.
func (s *Summary) recordAbsences(left []Key, parts []*Summary, p plan) {
	if len(left) > 0 || slices.ContainsFunc(parts, func(part *Summary) bool { return part.cuts != nil }) {
		s.cuts = make([]cut, knownKinds)
		for kind := range knownKinds {
			s.cuts[kind] = s.newCut(kind, left, parts, p.established)
		}
		if p.headline {
			s.SeriesShards = max(s.SeriesShards, 1)
		}
	}
	if s.headline {
		left = nil
	}
	s.listDropped(left, parts, p)
}

func (s *Summary) newCut(kind Kind, left []Key, parts []*Summary, established Names) (c cut) {
	openFrom := func(hash uint32) {
		if !c.open || hash < c.from {
			c.open, c.from = true, hash
		}
	}
	var marked, spared []uint32
	for _, key := range left {
		if key.Kind == kind {
			marked = append(marked, key.hash())
		}
	}
	for _, part := range parts {
		if part.cuts != nil {
			theirs := &part.cuts[kind]
			marked, spared = append(marked, theirs.marked...), append(spared, theirs.spared...)
			if theirs.open {
				openFrom(theirs.from)
			}
		}
	}
	slices.Sort(marked)
	marked = slices.Compact(marked)
	if len(marked) > maxMarks {
		openFrom(marked[maxMarks])
	}
	if !c.open {
		return cut{marked: slices.Clone(marked)}
	}
	below, _ := slices.BinarySearch(marked, c.from)
	c.marked = slices.Clone(marked[:below])

	for _, key := range established.keys {
		if key.Kind == kind && s.Metric(kind, key.Name) == nil {
			spared = append(spared, key.hash())
		}
	}
	slices.Sort(spared)
	for _, hash := range slices.Compact(spared) {
		if _, lost := slices.BinarySearch(marked, hash); !lost && hash >= c.from && len(c.spared) < maxSpared &&
			!slices.ContainsFunc(parts, func(part *Summary) bool { return part.mayLack(kind, hash) }) {
			c.spared = append(c.spared, hash)
		}
	}
	return c
}

// listDropped names the first in rank of the dropped metrics. One that some nodes refused
// and others took is not dropped, but incomplete.
func (s *Summary) listDropped(dropped []Key, parts []*Summary, p plan) {
	refusers := map[Key]int{}
	for _, key := range dropped {
		refusers[key] = 0
	}
	for _, part := range parts {
		s.MoreDropped = s.MoreDropped || part.MoreDropped
		for _, key := range part.Dropped {
			if p.window {
				refusers[key] = max(refusers[key], part.refusers[key])
			} else {
				refusers[key] += part.refusers[key]
			}
		}
	}
	if len(refusers) == 0 {
		return
	}
	type ranked struct {
		Key
		rank rank
	}
	var all []ranked
	for key, nodes := range refusers {
		if m := s.Metric(key.Kind, key.Name); m != nil {
			m.Incomplete = min(m.Incomplete+nodes, s.mostNodes())
		} else {
			all = append(all, ranked{key, p.rank(key, false)})
		}
	}
	slices.SortFunc(all, func(a, b ranked) int { return cmp.Or(cmp.Compare(a.rank, b.rank), a.compare(b.Key)) })
	s.MoreDropped = s.MoreDropped || len(all) > MaxDropped
	s.refusers = map[Key]int{}
	for _, r := range all[:min(len(all), MaxDropped)] {
		s.Dropped, s.refusers[r.Key] = append(s.Dropped, r.Key), min(refusers[r.Key], s.mostNodes())
	}
	slices.SortFunc(s.Dropped, Key.compare)
}
