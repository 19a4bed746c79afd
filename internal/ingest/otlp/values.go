package otlp

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"peerstat/internal/figures/histogram"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// readValue gives a reading its point's value.
func (e *export) readValue(to *growth.Point, m *metricData, p *dataPoint) (err error) {
	if h := &e.histogram; m.Kind == summary.Histogram {
		h.read(fields{rest: p.encoded, fault: new(error)}, m.form) // It has been read before.
		to.Total, err = h.total(m.form, m.temporality == delta)
		to.Scale = int8(h.scale)
		return err
	}
	switch to.Value = p.value + 0; { // Adding 0 turns -0 into 0.
	case !p.hasValue:
		return errors.New("a point has neither asInt nor asDouble")
	case m.Kind == summary.Gauge:
		return nil
	case m.temporality == delta && p.value < 0:
		return errors.New("it fell, and counters only go up; send an up-down counter as cumulative")
	}
	return growth.CheckTotal(p.value)
}

// histogramPoint is a point of either kind of histogram. Its sum, min and max are NaN if it has none.
type histogramPoint struct {
	count, zeroCount             uint64
	sum, min, max, zeroThreshold float64
	scale                        int32
	// bounds are the bits of floats.
	bounds, counts     []uint64
	positive, negative side
}

type side struct {
	offset int32
	counts []uint64
}

// read uses the memory of the last point again.
func (h *histogramPoint) read(f fields, form uint64) {
	*h = histogramPoint{
		sum: math.NaN(), min: math.NaN(), max: math.NaN(), bounds: h.bounds[:0], counts: h.counts[:0],
		positive: side{counts: h.positive.counts[:0]}, negative: side{counts: h.negative.counts[:0]},
	}
	for f.next() {
		switch {
		case f.tag == 4<<3|fixed64:
			h.count = f.number
		case f.tag == 5<<3|fixed64:
			h.sum = f.float()
		case form == explicitData:
			h.readExplicit(&f)
		default:
			h.readExponential(&f)
		}
	}
}

func (h *histogramPoint) readExplicit(f *fields) {
	switch {
	case f.tag>>3 == 6:
		h.counts = f.appendNumbers(h.counts, fixed64)
	case f.tag>>3 == 7:
		h.bounds = f.appendNumbers(h.bounds, fixed64)
	case f.tag == 11<<3|fixed64:
		h.min = f.float()
	case f.tag == 12<<3|fixed64:
		h.max = f.float()
	}
}

func (h *histogramPoint) readExponential(f *fields) {
	switch f.tag {
	case 6<<3 | varint:
		h.scale = f.signed()
	case 7<<3 | fixed64:
		h.zeroCount = f.number
	case 8<<3 | nested:
		h.positive.read(f.of(f.bytes))
	case 9<<3 | nested:
		h.negative.read(f.of(f.bytes))
	case 12<<3 | fixed64:
		h.min = f.float()
	case 13<<3 | fixed64:
		h.max = f.float()
	case 14<<3 | fixed64:
		h.zeroThreshold = f.float()
	}
}

func (s *side) read(f fields) {
	for f.next() {
		if f.tag == 1<<3|varint {
			s.offset = f.signed()
		} else if f.tag>>3 == 2 {
			s.counts = f.appendNumbers(s.counts, varint)
		}
	}
}

// size counts the buckets that take memory, which an exponential histogram's empty ones do not.
func (h *histogramPoint) size() int { return len(h.counts) + h.positive.filled() + h.negative.filled() }

func (s *side) filled() (n int) {
	for _, count := range s.counts {
		if count > 0 {
			n++
		}
	}
	return n
}

func (s *side) buckets() []histogram.Bucket {
	buckets := make([]histogram.Bucket, 0, s.filled())
	for i, count := range s.counts {
		if count > 0 { // OTLP numbers a bucket by its lower end, and package histogram by its upper.
			buckets = append(buckets, histogram.Bucket{Index: int64(s.offset) + int64(i) + 1, Count: count})
		}
	}
	return buckets
}

func (h *histogramPoint) buckets(form uint64) (histogram.Histogram, error) {
	switch n := len(h.positive.counts) + len(h.negative.counts); {
	case n > histogram.MaxBuckets:
		return histogram.Histogram{}, fmt.Errorf("a histogram has %d buckets, and the most is %d", n, histogram.MaxBuckets)
	case form == exponentialData:
		return histogram.Exponential{
			Scale: int(h.scale), ZeroThreshold: h.zeroThreshold, ZeroCount: h.zeroCount, Positive: h.positive.buckets(), Negative: h.negative.buckets(),
		}.Histogram()
	case len(h.counts)+len(h.bounds) == 0: // A histogram may have only a count and a sum.
		return histogram.Explicit(nil, []uint64{h.count})
	}
	bounds := make([]float64, len(h.bounds))
	for i, bits := range h.bounds {
		bounds[i] = math.Float64frombits(bits)
	}
	return histogram.Explicit(bounds, h.counts)
}

func (h *histogramPoint) total(form uint64, isDelta bool) (growth.Total, error) {
	buckets, err := h.buckets(form)
	if isDelta {
		buckets = buckets.Within(h.min, h.max)
	}
	if err == nil && h.count != buckets.Count() {
		err = fmt.Errorf("a histogram's count is %d, but its buckets hold %d", h.count, buckets.Count())
	}
	return growth.Total{Value: float64(h.count), Buckets: buckets.Pack(), Sum: h.sum}, cmp.Or(err, growth.CheckTotal(float64(h.count)))
}
