package series

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"peerstat/internal/figures/summary"
)

// Figures is the summaries that hold some selected metrics. It is immutable and safe to share.
type Figures struct {
	// Summaries are the headline's and then those of shards. Each says whom it counts.
	// They may hold metrics that were not selected. A metric is taken from the first that holds it.
	Summaries []*summary.Summary
	// Selected are the names that were asked for. None means all.
	Selected []string
	// Layers are the digests of those that a Store has added the shards up from. A recount may count the same nodes, and have others.
	Layers []uint64

	gaps []gap
}

// gap is a metric that counted nodes may have reported, and that is absent from a shard which counts other nodes.
// It is given as a metric of that shard with no readings, since leaving it out would say that nobody reported it.
type gap struct {
	metric *summary.Metric
	shard  *summary.Summary
}

// FiguresOf returns the figures in a headline and in one summary for each shard that the selection needs, in order.
func FiguresOf(summaries []*summary.Summary, selected []string) Figures {
	f := Figures{Summaries: summaries, Selected: selected}
	if len(summaries) < 2 || summaries[0].Epochs > 0 {
		return f
	}
	needed, next := masks(summaries[0], selected), 1
	for i, m := range needed {
		if m != 0 && next < len(summaries) {
			f.noteGaps(summaries[next], i, len(needed), m)
			next++
		}
	}
	return f
}

// noteGaps takes the summary of what a mask selects from shard i of n.
func (f *Figures) noteGaps(shard *summary.Summary, i, n int, m mask) {
	headline := f.Summaries[0]
	if shard == nil || shard.Fingerprint == headline.Fingerprint {
		return
	}
	for _, name := range f.Selected {
		if summary.ShardOf(name, n) != i || !m.covers(bucketOf(name)) ||
			slices.ContainsFunc(kinds, func(k summary.Kind) bool { return shard.Metric(k, name) != nil }) {
			continue
		}
		for _, kind := range kinds {
			if key := (summary.Key{Kind: kind, Name: name}); headline.Locate(key) == summary.InSeriesShard {
				f.gaps = append(f.gaps, gap{&summary.Metric{Key: key}, shard})
			}
		}
	}
}

var kinds = summary.Kinds()

func (f Figures) selects(name string) bool {
	return len(f.Selected) == 0 || slices.Contains(f.Selected, name)
}

// Metric returns a metric and the summary that holds it, or nils.
func (f Figures) Metric(kind summary.Kind, name string) (*summary.Metric, *summary.Summary) {
	for _, s := range f.Summaries {
		if m := s.Metric(kind, name); m != nil {
			return m, s
		}
	}
	for _, g := range f.gaps {
		if g.metric.Kind == kind && g.metric.Name == name {
			return g.metric, g.shard
		}
	}
	return nil, nil
}

// Metrics yields each selected metric once, by kind and then name, with the summary that holds it.
func (f Figures) Metrics() iter.Seq2[*summary.Metric, *summary.Summary] {
	var keys []summary.Key
	for _, s := range f.Summaries {
		for i := range s.Metrics {
			if key := s.Metrics[i].Key; f.selects(key.Name) {
				keys = append(keys, key)
			}
		}
	}
	for _, g := range f.gaps {
		if f.selects(g.metric.Name) {
			keys = append(keys, g.metric.Key)
		}
	}
	keys = sorted(keys)
	return func(yield func(*summary.Metric, *summary.Summary) bool) {
		for _, key := range keys {
			if !yield(f.Metric(key.Kind, key.Name)) {
				return
			}
		}
	}
}

// Dropped returns the selected metrics that nodes reported but no summary holds, and whether there may be more.
func (f Figures) Dropped() (keys []summary.Key, more bool) {
	for _, s := range f.Summaries {
		more = more || s.MoreDropped
		for _, key := range s.Dropped {
			if held, _ := f.Metric(key.Kind, key.Name); held == nil && f.selects(key.Name) {
				keys = append(keys, key)
			}
		}
	}
	return sorted(keys), more
}

func sorted(keys []summary.Key) []summary.Key {
	slices.SortFunc(keys, func(a, b summary.Key) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), strings.Compare(a.Name, b.Name))
	})
	return slices.Compact(keys)
}
