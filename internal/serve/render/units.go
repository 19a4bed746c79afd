package render

import (
	"math"
	"slices"

	"peerstat/api"
	"peerstat/internal/figures/summary"
)

// withholdMixed takes from a metric that comes in several units the figures that mix them. Counts stay, and so do groups of one unit.
func (b *builder) withholdMixed(m *summary.Metric, v *api.Spread) {
	keyOf := func(value func(string) string) (key string) {
		for _, name := range b.By {
			key += value(name) + "\x00"
		}
		return key
	}
	units := map[string]int{}
	if len(v.Groups) > 0 && (!b.ByNode || !namesNodes(m)) {
		by := slices.Compact(slices.Sorted(slices.Values(append(slices.Clip(b.By), summary.UnitLabel))))
		for _, g := range m.Query(by, b.Match, 0).Groups {
			units[keyOf(g.Labels.Get)] += min(len(g.Labels.Get(summary.UnitLabel)), 1)
		}
	}
	for i := range v.Groups {
		g := &v.Groups[i]
		if n, known := units[keyOf(func(name string) string { return g.Labels[name] })]; !known || n > 1 {
			withhold(g)
		}
		g.TailShare = nil
	}
	if withhold(v); v.Other != nil {
		withhold(v.Other)
	}
}

func withhold(s *api.Spread) {
	s.Sum, s.SumAtMost, s.Tail, s.TailShare = nil, nil, nil, nil
	s.Mean, s.Min, s.Max = math.NaN(), math.NaN(), math.NaN()
	for i, q := range s.Quantiles {
		s.Quantiles[i] = unknownQuantile(q.Q)
	}
	for i, share := range s.Shares {
		s.Shares[i] = api.Share{Le: share.Le, High: 1}
	}
}

func unknownQuantile(q float64) api.Quantile {
	return api.Quantile{Q: q, Value: math.NaN(), RankError: 1, Low: math.Inf(-1), High: math.Inf(1)}
}
