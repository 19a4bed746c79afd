package histogram

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
)

// The scales of OTLP, which include Prometheus's schemas.
const minScale, maxScale = -10, 20

// Bucket is one bucket of an exponential histogram. With base = 2^(2^-scale), it
// holds the magnitudes above base^(Index-1) and up to base^Index. That is Prometheus's
// index: add 1 to OTLP's.
type Bucket struct {
	Index int64
	Count uint64
}

// Exponential is a native Prometheus histogram or an exponential one of OTLP.
type Exponential struct {
	// Scale is what Prometheus calls the schema.
	Scale int
	// ZeroCount readings have a magnitude of at most ZeroThreshold.
	ZeroThreshold float64
	ZeroCount     uint64
	// Indexes increase. Empty buckets may be left out.
	Positive, Negative []Bucket
}

// Histogram returns the histogram of e's readings.
func (e Exponential) Histogram() (Histogram, error) {
	if err := e.check(); err != nil {
		return Histogram{}, err
	}
	b := builder{list: make([]boundary, 0, 2*(len(e.Negative)+1+len(e.Positive)))}
	// A negative bucket holds its lower end, so its boundaries are one float lower.
	under := func(magnitude float64) float64 {
		return math.Nextafter(-max(magnitude, e.ZeroThreshold), math.Inf(-1))
	}
	for i := len(e.Negative) - 1; i >= 0; i-- {
		low, high := e.span(e.Negative[i].Index)
		b.add(under(high), under(low), e.Negative[i].Count)
	}
	b.add(under(0), e.ZeroThreshold, e.ZeroCount)
	for _, bucket := range e.Positive {
		low, high := e.span(bucket.Index)
		b.add(max(low, e.ZeroThreshold), max(high, e.ZeroThreshold), bucket.Count)
	}
	if b.err != nil {
		return Histogram{}, b.err
	}
	return newHistogram(b.count, slices.Clone(b.list)), nil // A source's last histogram is kept, so it has no room to spare.
}

func (e Exponential) check() error {
	switch n := len(e.Positive) + len(e.Negative); {
	case e.Scale < minScale || e.Scale > maxScale:
		return fmt.Errorf("a histogram's scale is %d, not from %d to %d", e.Scale, minScale, maxScale)
	case !finite(e.ZeroThreshold) || e.ZeroThreshold < 0:
		return fmt.Errorf("a histogram's zero threshold is %v", e.ZeroThreshold)
	case n > MaxBuckets:
		return tooManyBuckets(n)
	}
	for _, side := range [][]Bucket{e.Positive, e.Negative} {
		for i := 1; i < len(side); i++ {
			if side[i].Index <= side[i-1].Index {
				return errors.New("a histogram's bucket indexes do not increase")
			}
		}
	}
	return nil
}

// span returns the magnitudes at which a bucket starts and ends.
func (e Exponential) span(index int64) (low, high float64) {
	index = min(max(index, -1<<32), 1<<32) // far beyond any float, and safe to shift
	return power((index - 1) << (maxScale - e.Scale)), power(index << (maxScale - e.Scale))
}

// builder makes a list of boundaries from buckets in increasing order.
type builder struct {
	list  []boundary
	count uint64
	err   error
}

// add takes n readings above low and up to high.
func (b *builder) add(low, high float64, n uint64) {
	switch {
	case n == 0:
		return
	case n > MaxCount-b.count:
		b.err = errCount
		return
	case low == high && finite(low):
		b.err = errors.New("a histogram has observations in a bucket that its zero bucket covers, or that is too small for any number")
		return
	}
	b.mark(min(low, math.MaxFloat64))
	b.count += n
	b.mark(max(high, -math.MaxFloat64))
}

func (b *builder) mark(le float64) {
	if last := len(b.list) - 1; last >= 0 && b.list[last].le == le {
		b.list = b.list[:last]
	}
	if finite(le) {
		b.list = append(b.list, boundary{le + 0, b.count, b.count})
	}
}

// roots[i] is 2^(2^-(i+1)), written out so that no platform's library has a say.
var roots = [maxScale]float64{
	1.414213562373095, 1.189207115002721, 1.0905077326652577, 1.0442737824274138,
	1.0218971486541166, 1.0108892860517005, 1.0054299011128027, 1.0027112750502025,
	1.0013547198921082, 1.0006771306930664, 1.0003385080526823, 1.0001692397053021,
	1.0000846162726944, 1.0000423072413958, 1.0000211533969647, 1.0000105766425498,
	1.0000052883072919, 1.0000026441501502, 1.0000013220742012, 1.0000006610368821,
}

// power returns 2^(step/2^maxScale). A boundary that two scales share is the same
// float in both, and is the one that Prometheus's clients use.
func power(step int64) float64 {
	v := 1.0
	for rest := uint64(step) & (1<<maxScale - 1); rest != 0; {
		bit := bits.Len64(rest) - 1
		v *= roots[maxScale-1-bit]
		rest -= 1 << bit
	}
	if e := step >> maxScale; -1022 <= e && e <= 1023 { // The product is exact, and far quicker.
		return v * math.Float64frombits(uint64(e+1023)<<52)
	}
	return math.Ldexp(v, int(min(max(step>>maxScale, -2000), 2000)))
}

// stepOf is the inverse of power, if v is one of its normal results. The logarithm
// is only a guess, far from any tie in rounding whenever the answer is yes.
func stepOf(v float64) (step int64, ok bool) {
	if v < 0x1p-1022 {
		return 0, false
	}
	step = int64(math.Round(math.Log2(v) * (1 << maxScale)))
	return step, power(step) == v
}
