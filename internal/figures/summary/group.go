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

// Quantile holds wherever the readings that the group may lack would lie. It has no value
// if they could push its rank error past sketch.MaxRankError.
func (g *Group) Quantile(q float64) Quantile {
	got := g.Figures.Quantile(q)
	n, e := float64(g.weight.lo), g.unknown()
	if e == 0 {
		return got
	}
	q = min(max(q, 0), 1)
	got.RankError = math.Ceil((got.RankError+max(q, 1-q)*e/(n+e)+slack)*1e6) / 1e6
	got.HasValue = got.HasValue && got.RankError <= sketch.MaxRankError && q > 0 && q < 1
	if !got.HasValue {
		got.Value = 0
	}
	got.Low, got.High = g.metric.Quantile(0).Low, g.metric.Quantile(1).High
	if low := q - (1-q)*e/n - slack; n > 0 && low > 0 {
		got.Low = g.Figures.Quantile(low).Low
	}
	if high := q*(n+e)/n + slack; n > 0 && high < 1 {
		got.High = g.Figures.Quantile(high).High
	}
	return got
}

// Share holds wherever the readings that the group may lack would lie.
func (g *Group) Share(le float64) sketch.Share {
	got := g.Figures.Share(le)
	if n, e := float64(g.weight.lo), g.unknown(); e > 0 {
		got.Low = max(got.Low*n/(n+e)-slack, 0)
		got.High = min((got.High*n+e)/(n+e)+slack, 1)
	}
	return got
}
