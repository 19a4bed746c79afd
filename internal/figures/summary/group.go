package summary

import (
	"math"
	"math/big"

	"peerstat/internal/figures/sketch"
)

// Group is the figures of some of a metric's series. If it is Short they are those of the
// readings that are known to belong to it, but its bounds hold for all that do.
type Group struct {
	Labels Labels
	Figures
	// NodesKnown says that Nodes is exact. Otherwise it is a lower bound, and so is a
	// counter's Count, since one node may have several of the series.
	NodesKnown bool

	missing uint128  // the most weight that folding can have taken from it
	metric  *Figures // all the metric's readings, those too
	// missingAbove bounds the missing readings that lie above a value.
	missingAbove func(v float64) uint128
}

// Short reports whether folding may have taken readings from the group.
func (g *Group) Short() bool { return !g.missing.isZero() }

// TotalAtMost returns the most that a counter's true sum can be.
func (g *Group) TotalAtMost() *big.Int {
	if g.metric.digest != nil {
		return new(big.Int)
	}
	return g.atMost().into(new(big.Int))
}

// CountAtMost returns the most that the true Count can be.
func (g *Group) CountAtMost() uint64 {
	switch {
	case g.metric.digest != nil:
		return g.atMost().lo
	case g.NodesKnown:
		return g.Count()
	}
	return g.metric.Count()
}

func (g *Group) atMost() uint128 { return g.weight.plus(g.missing).least(g.metric.weight) }

// unknown returns how many readings the group may lack.
func (g *Group) unknown() float64 {
	if g.metric.digest == nil {
		return 0
	}
	return float64(g.atMost().lo - g.weight.lo)
}

// unknownAbove returns how many readings above v the group may lack.
func (g *Group) unknownAbove(v float64) uint64 {
	n := g.atMost().lo - g.weight.lo
	if n == 0 {
		return n
	}
	return min(n, g.missingAbove(v).lo)
}

// Mean is NaN if the group may lack readings.
func (g *Group) Mean() float64 {
	if g.unknown() > 0 {
		return math.NaN()
	}
	return g.Figures.Mean()
}

// Sum is the least that the true sum can be. It is NaN if the group may lack readings and the metric has negative ones.
// A histogram's lowest bucket is taken to begin at 0, unless its bound is negative.
func (g *Group) Sum() float64 {
	if g.unknown() > 0 {
		if lowest := g.metric.Quantile(0); lowest.High < 0 || lowest.Low < 0 && !math.IsInf(lowest.Low, 0) {
			return math.NaN()
		}
	}
	return g.Figures.Sum()
}

// Min is NaN if the group may lack readings.
func (g *Group) Min() float64 {
	if g.unknown() > 0 {
		return math.NaN()
	}
	return g.Figures.Min()
}

// Max is NaN if the group may lack readings.
func (g *Group) Max() float64 {
	if g.unknown() > 0 {
		return math.NaN()
	}
	return g.Figures.Max()
}

// slack exceeds the rounding of the few operations that widen a bound.
const slack = 1e-12

// Quantile holds wherever the readings that the group may lack can lie. It has no value
// if they could push its rank error past sketch.MaxRankError, or are so many that it may lie outside the known ones.
func (g *Group) Quantile(q float64) Quantile {
	got := g.Figures.Quantile(q)
	if g.unknown() > 0 {
		got = g.widen(got, min(max(q, 0), 1))
	}
	if got.HasValue = got.HasValue && got.RankError <= sketch.MaxRankError; !got.HasValue {
		got.Value = 0
	}
	return got
}

// widen turns the q-quantile of the known readings into that of all.
func (g *Group) widen(known Quantile, q float64) Quantile {
	n, e, higher := float64(g.weight.lo), g.unknown(), float64(g.unknownAbove(known.Value))
	if !known.HasValue {
		higher = e
	}
	got := known
	got.RankError = math.Ceil((known.RankError+max((1-q)*e/(n+e), q*higher/(n+higher))+slack)*1e6) / 1e6
	low, high := g.lowestRank(q), q*(n+float64(g.unknownAbove(known.High)))/n+slack
	got.HasValue = known.HasValue && low > 0 && high < 1
	got.Low, got.High = g.metric.Quantile(0).Low, g.metric.Quantile(1).High
	if low > 0 {
		got.Low = g.Figures.Quantile(low).Low
	}
	if n > 0 && high < 1 {
		got.High = g.Figures.Quantile(high).High
	}
	return got
}

// lowestRank returns which quantile of the known readings the group's q-quantile is, if all that it may lack are lower.
// That is not positive if it may be below them all.
func (g *Group) lowestRank(q float64) float64 {
	if g.weight.isZero() {
		return 0
	}
	return q - (1-q)*g.unknown()/float64(g.weight.lo) - slack
}

// Share holds wherever the readings that the group may lack can lie.
func (g *Group) Share(le float64) sketch.Share {
	got := g.Figures.Share(le)
	if n, e := float64(g.weight.lo), g.unknown(); e > 0 {
		got.Low = max(got.Low*n/max(n+float64(g.unknownAbove(le)), 1)-slack, 0)
		got.High = min((got.High*n+e)/(n+e)+slack, 1)
	}
	return got
}
