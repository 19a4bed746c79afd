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
	for name := range b.Histograms {
		ws = append(ws, write{Key: Key{Histogram, name}})
	}
	return ws
}

func (histogramKind) complete(w *write, b *Batch) error { return w.addBuckets(b.Histograms[w.Name]) }

func (w *write) addBuckets(h Bucketed) error {
	w.amount = h.Histogram.Count()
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
	if h, _ := readBuckets(r, histogram.DecodeUnpruned); r.Err() == nil {
		c := &bucketCollector{counts: h.counts, sumUnknown: h.sum == unknownSum}
		c.sum.add(h.sum)
		w.amount, w.more = h.counts.Count(), c
	}
}

func (histogramKind) freeze(c *cell) (uint64, digest) { return c.amount, c.collector.digest() }

func (histogramKind) readFigures(r *wire.Reader, packed bool) (uint128, digest) {
	start := *r
	h, countsSize := readBuckets(r, histogram.Decode)
	// An encoding that is padded past what entries promises is not passed on.
	if size := start.Len() - r.Len(); packed && r.Err() == nil && size <= 340+48*h.entries() {
		return uint128{lo: h.counts.Count()}, &packedBuckets{string(start.Take(size)), h.entries(), countsSize}
	}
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

func (h *bucketDigest) append(b []byte) []byte { return h.counts.Append(h.appendSum(b)) }

func (h *bucketDigest) appendSum(b []byte) []byte {
	if h.sum == unknownSum {
		return append(b, formBuckets)
	}
	return h.sum.append(append(b, 1<<formBits|formBuckets))
}

// readBuckets also returns the bytes that the counts took.
func readBuckets(r *wire.Reader, decode func([]byte) (histogram.Histogram, []byte, error)) (h *bucketDigest, countsSize int) {
	h, first := &bucketDigest{sum: unknownSum}, r.Uvarint()
	if first%(1<<formBits) != formBuckets {
		r.Fail("figures of another kind")
		return h, 0
	}
	if first>>formBits != 0 {
		h.sum = readExact(r)
	}
	before := r.Len()
	counts, after, err := decode(r.Rest())
	resume(r, after, err)
	h.counts = counts
	return h, before - len(after)
}

// sumSize is about what a histogram's encoding takes beside its counts.
const sumSize = 10

func (h *bucketDigest) size() int      { return sumSize + h.counts.Size() }
func (h *bucketDigest) entries() int   { return h.counts.Len() }
func (h *bucketDigest) unpack() digest { return h }

func (h *bucketDigest) pack() digest {
	if h.counts.Len() > histogram.MaxBoundaries { // It could not be read back.
		return h
	}
	sum := h.appendSum(make([]byte, 0, 1024))
	encoded := h.counts.Append(sum)
	return &packedBuckets{string(encoded), h.entries(), len(encoded) - len(sum)}
}

func (*bucketDigest) merge(parts []*Figures) digest { return sumBuckets(parts) }

// sumBuckets unpacks only a few parts at a time.
func sumBuckets(parts []*Figures) digest {
	const atOnce = 32
	var sum adder
	all, counts := &bucketDigest{sum: &sum.sum}, make([]histogram.Histogram, 0, atOnce)
	for _, p := range parts {
		if len(counts) == atOnce {
			counts = append(counts[:0], histogram.Merge(counts...))
		}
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

// packedBuckets is the encoding of a pruned bucketDigest, and stands in for it in a series. It takes about a tenth of the memory.
type packedBuckets struct {
	encoded                string
	boundaries, countsSize int
}

func (p *packedBuckets) append(b []byte) []byte      { return append(b, p.encoded...) }
func (p *packedBuckets) size() int                   { return sumSize + p.countsSize }
func (p *packedBuckets) entries() int                { return p.boundaries }
func (p *packedBuckets) pack() digest                { return p }
func (*packedBuckets) merge(parts []*Figures) digest { return sumBuckets(parts) }
func (p *packedBuckets) prune(_, _ int) digest       { return p }

func (p *packedBuckets) unpack() digest {
	h, _ := readBuckets(wire.NewReader([]byte(p.encoded)), histogram.Decode)
	return h
}
