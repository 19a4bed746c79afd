package summary

import (
	"fmt"
	"math/big"
	"slices"

	"peerstat/internal/figures/sketch"
)

// Assemble returns the summary with the given figures, for engines that compute
// them by other means than Merge. See NewGauge and NewCounter.
func Assemble(head Head, metrics ...Metric) (*Summary, error) {
	s := &Summary{Head: head, Metrics: slices.Clone(metrics)}
	slices.SortFunc(s.Metrics, func(a, b Metric) int { return a.compare(b.Key) })
	for i := range s.Metrics {
		if m := &s.Metrics[i]; m.Kind != Counter && m.Count() == 0 {
			return nil, fmt.Errorf("%s has no readings", m.Key)
		}
	}
	return Decode(s.Append(nil)) // the decoder holds every rule of validity
}

// NewGauge returns a gauge with the given ranks and finite sum, for Assemble.
func NewGauge(name string, ranks sketch.Sketch, sum float64) Metric {
	nodes := int(ranks.Count())
	figures := Figures{Nodes: nodes, weight: uint128{lo: ranks.Count()}, digest: &spread{ranks: ranks, sum: new(exact).set(sum)}}
	return Metric{Key: Key{Gauge, name}, Figures: figures, whole: nodes}
}

// NewCounter returns a counter whose total is from 0 to 2^128−1, for Assemble.
func NewCounter(name string, nodes int, total *big.Int) Metric {
	hi, lo := new(big.Int).DivMod(total, new(big.Int).Lsh(big.NewInt(1), 64), new(big.Int))
	return Metric{Key: Key{Counter, name}, Figures: Figures{Nodes: nodes, weight: uint128{hi.Uint64(), lo.Uint64()}}, whole: nodes}
}
