package summary

import (
	"math"
	"math/big"
	"sync"

	"peerstat/internal/figures/histogram"
	"peerstat/internal/figures/sketch"
)

// Figures are what is known of the readings of a metric, a series or a group.
type Figures struct {
	// Nodes is how many nodes reported them. In a window it is the highest epoch's number.
	Nodes int

	weight uint128 // a counter's sum, and otherwise the number of readings
	spread *spread // nil for a counter, and without readings
}

// Quantile is the answer to a query. Its Value and RankError hold only if HasValue.
type Quantile = histogram.Quantile

// spread is the values of readings. It is immutable once shared.
type spread struct {
	ranks   sketch.Sketch
	buckets *histogram.Histogram // of a histogram, in place of ranks
	sum     *exact               // nil for a single reading
	// derived stands in for all the above in the total of a labelled metric.
	// Nodes that only pass a summary on never read that, so it is worked out on first use and never sent.
	derived func() *spread
	// packed is the encoding, and stands in for them in a series. That takes a tenth of the memory,
	// so a merge of many parts has only one series at a time in full. It has at most so many thresholds.
	packed     string
	thresholds int
}

// unknownSum is the sum of histograms of which some came without one.
var unknownSum = new(exact)

// values returns the spread, which is empty if there is none.
func (f *Figures) values() *spread {
	switch {
	case f.spread == nil:
		return &spread{sum: new(exact)}
	case f.spread.derived != nil:
		return f.spread.derived()
	case f.spread.packed != "":
		return f.spread.unpack()
	}
	return f.spread
}

// Count returns the number of readings: of a gauge, one for each node and set of
// labels. For a counter it is Nodes.
func (f *Figures) Count() uint64 {
	if f.spread == nil {
		return uint64(f.Nodes)
	}
	return f.weight.lo
}

// Total returns a counter's exact sum, and 0 for other kinds.
func (f *Figures) Total() *big.Int {
	if f.spread != nil {
		return new(big.Int)
	}
	return f.weight.into(new(big.Int))
}

func (f *Figures) exactSum() *exact {
	if f.spread != nil {
		return f.values().exactSum(new(exact))
	}
	x := new(exact)
	f.weight.into(&x.mantissa)
	return x
}

// exactSum returns the sum, in spare if it has to be worked out.
func (s *spread) exactSum(spare *exact) *exact {
	if s.sum != nil {
		return s.sum
	}
	return spare.set(s.ranks.Min())
}

// Sum returns the float64 nearest to the exact sum: an infinity if it is beyond that
// range, and NaN for histograms of which some came without a sum.
func (f *Figures) Sum() float64 {
	if f.spread == nil && f.weight.hi == 0 {
		return float64(f.weight.lo)
	}
	x := f.exactSum()
	if x == unknownSum {
		return math.NaN()
	}
	sum, _ := x.float().Float64()
	return sum
}

// Mean returns the float64 nearest to the exact sum over Count. It is finite, but NaN
// if there is no reading or the sum is unknown.
func (f *Figures) Mean() float64 {
	x := f.exactSum()
	if x == unknownSum || f.Count() == 0 {
		return math.NaN()
	}
	sum, _ := x.float().Rat(nil)
	mean, _ := sum.Quo(sum, new(big.Rat).SetUint64(f.Count())).Float64()
	return min(max(mean, -math.MaxFloat64), math.MaxFloat64)
}

// Min returns the lowest reading. It is 0 if there is none or for a counter, and NaN for a histogram.
func (f *Figures) Min() float64 { return f.extreme(sketch.Sketch.Min) }

// Max returns the highest reading. It is 0 if there is none or for a counter, and NaN for a histogram.
func (f *Figures) Max() float64 { return f.extreme(sketch.Sketch.Max) }

func (f *Figures) extreme(of func(sketch.Sketch) float64) float64 {
	s := f.values()
	if s.buckets != nil {
		return math.NaN()
	}
	return of(s.ranks)
}

// Quantile returns the q-quantile of the Count readings, and zeros for a counter.
func (f *Figures) Quantile(q float64) Quantile {
	s := f.values()
	if s.buckets != nil {
		return s.buckets.Query(q)
	}
	return Quantile{Quantile: s.ranks.Query(q), HasValue: f.spread != nil}
}

// Share returns the share of the Count readings that are at or below le, and zeros for a counter.
func (f *Figures) Share(le float64) sketch.Share {
	s := f.values()
	if s.buckets != nil {
		return s.buckets.Share(le)
	}
	return s.ranks.Share(le)
}

// Bucket returns the nearest limits at which Share is exact, if the readings are a histogram's and it is not exact at le.
func (f *Figures) Bucket(le float64) (low, high float64, inside bool) {
	h := f.values().buckets
	if h == nil {
		return 0, 0, false
	}
	low, high = h.Bucket(le)
	share := h.Share(le)
	return low, high, share.Low != share.High
}

// sumFigures adds readings of one kind without loss. The parts' nodes are distinct if
// disjoint is set; otherwise Nodes is their highest.
func sumFigures(parts []*Figures, disjoint bool) Figures {
	var f Figures
	spreads := 0
	for _, p := range parts {
		f.weight = f.weight.plus(p.weight)
		if disjoint {
			f.Nodes += p.Nodes
		} else {
			f.Nodes = max(f.Nodes, p.Nodes)
		}
		if p.spread != nil {
			f.spread = p.spread
			spreads++
		}
	}
	if spreads > 1 {
		f.spread = sumSpreads(parts)
	} else if spreads == 1 {
		f.spread = f.values()
	}
	return f
}

func sumSpreads(parts []*Figures) *spread {
	var sum adder
	var single exact
	var buckets []histogram.Histogram
	ranks := make([]sketch.Sketch, 0, len(parts))
	s := &spread{sum: &sum.sum}
	for _, p := range parts {
		if p.spread == nil {
			continue
		}
		v := p.values()
		sum.add(v.exactSum(&single))
		if v.sum == unknownSum {
			s.sum = unknownSum
		}
		if v.buckets != nil {
			buckets = append(buckets, *v.buckets)
		} else {
			ranks = append(ranks, v.ranks)
		}
	}
	s.ranks = sketch.Merge(ranks...)
	if buckets != nil {
		s.buckets = new(histogram.Merge(buckets...))
	}
	return s
}

// Byte budgets for one sketch. With one gauge and one counter under names of
// ordinary length, a cluster's summary fits one datagram.
const (
	clusterBudget  = 1000 // shared with the gauge's top nodes
	seriesBudget   = 720  // of a labelled series, and the least that top nodes leave
	totalList      = 400  // within which a total keeps every reading: about what its sketch would take
	hardDataBudget = 1950 // when the others would miss the error targets
	readerBudget   = 6000 // for what is only read, and so should lose next to nothing
	// A series with fewThresholds cannot be pruned by enough to pay for trying.
	fewThresholds = 128
)

// prune fits the readings in a budget of bytes. See sketch.Sketch.Prune for nodes.
func (f *Figures) prune(budget, nodes int) {
	s := f.spread
	switch {
	case s == nil:
	case s.buckets != nil:
		if s.buckets.Len() > histogram.MaxBoundaries {
			f.spread = &spread{buckets: new(s.buckets.Prune()), sum: s.sum}
		}
	case (s.ranks.Len() > fewThresholds || budget > seriesBudget) && !listFits(s.ranks, budget):
		f.setRanks(s.ranks.Prune(budget, max(budget, hardDataBudget), nodes))
	}
}

func (f *Figures) setRanks(ranks sketch.Sketch) { f.spread = &spread{ranks: ranks, sum: f.spread.sum} }

// totalOf returns the figures of all of a metric's series, which that many nodes reported.
func totalOf(series []Series, nodes int) Figures {
	f := Figures{Nodes: nodes}
	for i := range series {
		f.weight = f.weight.plus(series[i].weight)
	}
	if series[0].spread != nil {
		f.spread = &spread{derived: sync.OnceValue(func() *spread {
			parts := make([]*Figures, len(series))
			for i := range series {
				parts[i] = &series[i].Figures
			}
			all := sumFigures(parts, false)
			if all.spread.buckets == nil {
				all.prune(readerBudget, MaxNodes)
			}
			return all.spread
		})}
	}
	return f
}
