package summary

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"peerstat/internal/figures/sketch"
)

// Over returns the window that adds up one cluster's summaries of different epochs, and
// windows whose spans do not overlap. Summaries of one epoch must be the layers of its
// total, which count different nodes. Each must speak for the same metrics.
//
// A window's readings are all those of its epochs, with the same bounds. Its counts of
// nodes are its lowest epoch's, but Incomplete is the highest, and it has no fingerprint.
func Over(summaries ...*Summary) (*Summary, error) {
	parts, err := epochsOf(summaries)
	if err != nil {
		return nil, err
	}
	lowest := slices.MinFunc(parts, func(a, b *Summary) int { return cmp.Compare(a.Counted, b.Counted) })
	s := &Summary{headline: true, Head: Head{
		Epoch: parts[len(parts)-1].Epoch, FirstEpoch: parts[0].firstEpoch(), Prefix: lowest.Prefix,
		Counted: lowest.Counted, Idle: lowest.Idle, Feeding: lowest.Feeding,
	}}
	for i, p := range parts {
		switch {
		case p.Prefix != s.Prefix:
			return nil, fmt.Errorf("cannot add cluster %s to a window of %s", p.Prefix, s.Prefix)
		case i > 0 && p.firstEpoch() <= parts[i-1].Epoch:
			return nil, fmt.Errorf("cannot add epoch %d to a window twice", p.firstEpoch())
		}
		s.Epochs += max(p.Epochs, 1)
		s.Feeding, s.Incomplete, s.SeriesShards = min(s.Feeding, p.Feeding), max(s.Incomplete, p.Incomplete), max(s.SeriesShards, p.SeriesShards)
		s.headline = s.headline && p.headline
	}
	if err := checkWeights(parts); err != nil {
		return nil, err
	}
	if s.Epochs > maxEpochs {
		return nil, fmt.Errorf("a window has at most %d epochs", maxEpochs)
	}
	s.gather(parts, plan{fleet: true, window: true})
	return s, nil
}

// maxEpochs is over 35 days of the shortest epochs.
const maxEpochs = 1 << 25

// checkWeights fails if the sum of some metric would be more than a window holds.
func checkWeights(parts []*Summary) error {
	sums := map[Key]uint128{}
	for _, p := range parts {
		for i := range p.Metrics {
			m := &p.Metrics[i]
			if sums[m.Key] = sums[m.Key].plus(m.weight); sums[m.Key].compare(windowWeight(m.Kind)) > 0 {
				return fmt.Errorf("%s has too many readings for one window", m.Key)
			}
		}
	}
	return nil
}

// windowWeight returns the most that a window holds of one metric.
func windowWeight(kind Kind) uint128 {
	if kind.Plain() == Counter {
		return uint128{1<<(weightBits-64) - 1, math.MaxUint64}
	}
	return uint128{lo: sketch.MaxCount}
}

func (h *Head) firstEpoch() int64 {
	if h.Epochs > 0 {
		return h.FirstEpoch
	}
	return h.Epoch
}

// epochsOf returns the summaries in order of epoch, with each epoch's layers added up.
func epochsOf(summaries []*Summary) (parts []*Summary, err error) {
	if len(summaries) == 0 {
		return nil, errors.New("a window needs an epoch")
	}
	rest := slices.SortedStableFunc(slices.Values(summaries), func(a, b *Summary) int { return cmp.Compare(a.Epoch, b.Epoch) })
	for len(rest) > 0 {
		part, n := rest[0], 1
		for ; n < len(rest) && rest[n].Epoch == part.Epoch; n++ {
			layer := rest[n]
			if layer.Prefix != part.Prefix || layer.Counted > 0 &&
				slices.ContainsFunc(rest[:n], func(s *Summary) bool { return s.Fingerprint == layer.Fingerprint }) {
				return nil, fmt.Errorf("the summaries of epoch %d are not layers of one total", part.Epoch)
			}
		}
		if n > 1 {
			if part, err = add(part.Epoch, part.Prefix, rest[:n], Names{}); err != nil {
				return nil, err
			}
		}
		parts, rest = append(parts, part), rest[n:]
	}
	return parts, nil
}

// Compact returns a window that is as small as one epoch's summary, for keeping. Its
// quantiles keep the error targets of a total.
func (s *Summary) Compact() *Summary {
	if s.Epochs == 0 {
		return s
	}
	small := s.withoutMetrics()
	small.Metrics = slices.Clone(s.Metrics)
	for i := range small.Metrics {
		m := &small.Metrics[i]
		switch {
		case m.Series == nil:
			m.compact()
		case m.digest != nil:
			series := slices.Clone(m.Series)
			for j := range series {
				series[j].compact()
			}
			m.setSeries(series, m.Nodes)
		}
		if name, alone := m.onlyNode(); alone {
			m.rankAlone(name)
		} else if m.ranking != nil {
			m.ranking = m.ranking.trimmed(m.Kind, false)
		}
	}
	return small
}

func (f *Figures) compact() {
	if s, ok := f.unpacked().(*spread); ok && s.ranks.Len() > 0 && !listFits(s.ranks, totalList) {
		f.digest = &spread{ranks: sketch.Sketch{}.Extend(s.ranks), sum: s.sum}
	}
}
