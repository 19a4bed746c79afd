package summary

import (
	"iter"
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
	digest digest  // nil without readings, and for a counter unless it is of an hour
}

// Quantile is the answer to a query. Its Value and RankError hold only if HasValue.
type Quantile = histogram.Quantile

// ordered is an unpacked digest whose readings are numbers.
type ordered interface {
	// exactSum returns their sum, in spare if it has to be worked out.
	exactSum(spare *exact) *exact
	extremes() (lowest, highest float64)
	quantile(q float64) Quantile
	share(le float64) sketch.Share
	// above bounds how many lie above v, and thresholds yields the values at which the upper bound falls.
	above(v float64) (least, most uint64)
	thresholds() iter.Seq2[float64, uint64]
}

// unpacked returns the digest in full, or nil if there is none.
func (f *Figures) unpacked() digest {
	if f.digest == nil {
		return nil
	}
	return f.digest.unpack()
}

// values returns the readings that are numbers, which may be none.
func (f *Figures) values() ordered {
	if o, ok := f.unpacked().(ordered); ok {
		return o
	}
	return &spread{sum: new(exact)}
}

// Count returns the number of readings: of a gauge, one for each node and set of
// labels. For a counter it is Nodes.
func (f *Figures) Count() uint64 {
	if f.isWeightOnly() {
		return uint64(f.Nodes)
	}
	return f.weight.lo
}

// Total returns a counter's exact sum, and 0 for other kinds.
func (f *Figures) Total() *big.Int {
	if !f.isWeightOnly() {
		return new(big.Int)
	}
	return f.weight.into(new(big.Int))
}

func (f *Figures) exactSum() *exact {
	if !f.isWeightOnly() {
		return f.values().exactSum(new(exact))
	}
	x := new(exact)
	f.weight.into(&x.mantissa)
	return x
}

// Sum returns the float64 nearest to the exact sum: an infinity if it is beyond that
// range, and NaN for histograms of which some came without a sum.
func (f *Figures) Sum() float64 {
	if f.digest == nil && f.weight.hi == 0 {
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
func (f *Figures) Min() float64 {
	lowest, _ := f.values().extremes()
	return lowest
}

// Max returns the highest reading. It is 0 if there is none or for a counter, and NaN for a histogram.
func (f *Figures) Max() float64 {
	_, highest := f.values().extremes()
	return highest
}

// Quantile returns the q-quantile of the Count readings, and zeros for a counter.
func (f *Figures) Quantile(q float64) Quantile { return f.values().quantile(q) }

// Share returns the share of the Count readings that are at or below le, and zeros for a counter.
func (f *Figures) Share(le float64) sketch.Share { return f.values().share(le) }

// Bucket returns the nearest limits at which Share is exact, if the readings are a histogram's and it is not exact at le.
func (f *Figures) Bucket(le float64) (low, high float64, inside bool) {
	h, ok := f.unpacked().(*bucketDigest)
	if !ok {
		return 0, 0, false
	}
	low, high = h.counts.Bucket(le)
	share := h.counts.Share(le)
	return low, high, share.Low != share.High
}

// sumFigures adds readings of one kind without loss. The parts' nodes are distinct if
// disjoint is set; otherwise Nodes is their highest.
func sumFigures(parts []*Figures, disjoint bool) Figures {
	var f Figures
	digests := 0
	for _, p := range parts {
		f.weight = f.weight.plus(p.weight)
		if disjoint {
			f.Nodes += p.Nodes
		} else {
			f.Nodes = max(f.Nodes, p.Nodes)
		}
		if p.digest != nil {
			f.digest = p.digest
			digests++
		}
	}
	if _, isWholly := f.digest.(wholly); digests > 1 || isWholly { // The other parts may lie anywhere.
		f.digest = f.digest.merge(parts)
	} else if digests == 1 {
		f.digest = f.unpacked()
	}
	return f
}

// prune fits the readings in a budget of bytes. See sketch.Sketch.Prune for nodes.
func (f *Figures) prune(budget, nodes int) {
	if f.digest != nil {
		f.digest = f.digest.prune(budget, nodes)
	}
}

// pack keeps only the encoding of a series' readings.
func (f *Figures) pack() {
	if f.digest != nil {
		f.digest = f.digest.pack()
	}
}

// totalOf returns the figures of all of a metric's series, which that many nodes reported.
func totalOf(series []Series, nodes int) Figures {
	f := Figures{Nodes: nodes}
	for i := range series {
		f.weight = f.weight.plus(series[i].weight)
	}
	if !series[0].isWeightOnly() {
		f.digest = &derived{sync.OnceValue(func() digest {
			parts := make([]*Figures, len(series))
			for i := range series {
				parts[i] = &series[i].Figures
			}
			all := sumFigures(parts, false)
			if _, ok := all.digest.(*spread); ok {
				all.prune(readerBudget, MaxNodes)
			}
			return all.digest
		})}
	}
	return f
}

// derived is the digest of all of a labelled metric's series. Nodes that only pass a summary on never read that,
// so it is worked out on first use and never sent.
type derived struct{ get func() digest }

func (d *derived) append(b []byte) []byte         { return d.get().append(b) }
func (d *derived) size() int                      { return d.get().size() }
func (d *derived) entries() int                   { return d.get().entries() }
func (d *derived) pack() digest                   { return d }
func (d *derived) unpack() digest                 { return d.get() }
func (d *derived) merge(parts []*Figures) digest  { return d.get().merge(parts) }
func (d *derived) prune(budget, nodes int) digest { return d.get().prune(budget, nodes) }
