package summary

import (
	"math"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/histogram"
	"peerstat/internal/figures/sketch"
)

// histogramKind adds up readings that arrive in buckets.
type histogramKind struct{}

func (histogramKind) count(b *Batch) int { return len(b.Histograms) }

func (histogramKind) list(ws []write, b *Batch) []write {
	for name, h := range b.Histograms {
		ws = append(ws, write{Key: Key{Histogram, name}, amount: h.Histogram.Count()})
	}
	return ws
}

func (histogramKind) complete(w *write, b *Batch) error {
	h := b.Histograms[w.Name]
	c := &bucketCollector{counts: h.Histogram, sumUnknown: !finite(h.Sum) && w.amount > 0}
	if finite(h.Sum) {
		c.sum.sum.set(h.Sum)
	}
	w.more = c
	return w.checkRoom(0)
}

func (histogramKind) appendWrite(b []byte, w *write) []byte {
	return w.more.digest().append(wire.AppendBool(b, true))
}

func (histogramKind) readWrite(r *wire.Reader, w *write) {
	if !r.Bool() {
		r.Fail("a histogram without buckets")
	}
	if h := readBuckets(r); r.Err() == nil {
		c := &bucketCollector{counts: h.counts, sumUnknown: h.sum == unknownSum}
		c.sum.add(h.sum)
		w.amount, w.more = h.counts.Count(), c
	}
}

func (histogramKind) freeze(c *cell) (uint64, digest) { return c.amount, c.collector.digest() }

func (histogramKind) readFigures(r *wire.Reader, _ bool) (uint128, digest) {
	h := readBuckets(r)
	return uint128{lo: h.counts.Count()}, h
}

// bucketCollector is a histogram's collector.
type bucketCollector struct {
	counts     histogram.Histogram
	sum        adder
	sumUnknown bool
}

func (c *bucketCollector) addTo(series collector) collector {
	to := orNew[bucketCollector](series)
	to.sum.add(&c.sum.sum)
	to.counts, to.sumUnknown = histogram.Merge(to.counts, c.counts).Prune(), to.sumUnknown || c.sumUnknown
	return to
}

func (c *bucketCollector) digest() digest {
	if c.sumUnknown {
		return &bucketDigest{c.counts, unknownSum}
	}
	return &bucketDigest{c.counts, c.sum.result()}
}

// bucketDigest is a histogram's digest.
type bucketDigest struct {
	counts histogram.Histogram
	sum    *exact
}

// unknownSum is the sum of histograms of which some came without one.
var unknownSum = new(exact)

func (h *bucketDigest) append(b []byte) []byte {
	if h.sum == unknownSum {
		return h.counts.Append(append(b, formBuckets))
	}
	return h.counts.Append(h.sum.append(append(b, 1<<formBits|formBuckets)))
}

func readBuckets(r *wire.Reader) *bucketDigest {
	h, first := &bucketDigest{sum: unknownSum}, r.Uvarint()
	if first%(1<<formBits) != formBuckets {
		r.Fail("figures of another kind")
		return h
	}
	if first>>formBits != 0 {
		h.sum = readExact(r)
	}
	counts, after, err := histogram.Decode(r.Rest())
	resume(r, after, err)
	h.counts = counts
	return h
}

func (h *bucketDigest) size() int      { return 10 + h.counts.Size() }
func (h *bucketDigest) entries() int   { return h.counts.Len() }
func (h *bucketDigest) pack() digest   { return h }
func (h *bucketDigest) unpack() digest { return h }

func (*bucketDigest) merge(parts []*Figures) digest {
	var sum adder
	all, counts := &bucketDigest{sum: &sum.sum}, make([]histogram.Histogram, 0, len(parts))
	for _, p := range parts {
		if h, ok := p.unpacked().(*bucketDigest); ok {
			counts = append(counts, h.counts)
			sum.add(h.sum)
			if h.sum == unknownSum {
				all.sum = unknownSum
			}
		}
	}
	all.counts = histogram.Merge(counts...)
	return all
}

func (h *bucketDigest) prune(_, _ int) digest {
	if h.counts.Len() <= histogram.MaxBoundaries {
		return h
	}
	return &bucketDigest{h.counts.Prune(), h.sum}
}

func (h *bucketDigest) exactSum(*exact) *exact            { return h.sum }
func (*bucketDigest) extremes() (lowest, highest float64) { return math.NaN(), math.NaN() }
func (h *bucketDigest) quantile(q float64) Quantile       { return h.counts.Query(q) }
func (h *bucketDigest) share(le float64) sketch.Share     { return h.counts.Share(le) }
