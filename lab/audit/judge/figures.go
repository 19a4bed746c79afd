package judge

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"sort"

	"peerstat/lab/audit/record"
)

type quantile struct {
	Q                float64
	Value, Low, High *float64
	RankError        float64 `json:"rank_error"`
}

type share struct{ Le, Share, Low, High float64 }

const rounding = 1e-9 // of a product such as 0.99 × 1000, in ranks

func or(value *float64, absent float64) float64 {
	if value == nil {
		return absent
	}
	return *value
}

// figures tests a metric or a group against its true readings.
func (c comparison) figures(got *metric, want *pool, promise Promise) {
	folded := got.SumAtMost != "" || got.CountAtMost != 0
	if folded {
		promise = Folding
		c.test(Folding, c.mayFold, "%s has an upper bound, but no label that tells it apart had to fold", c.name)
	}
	if c.kind == record.Counter {
		most := got.Sum.whole()
		if folded {
			most = got.SumAtMost.whole()
		}
		c.test(promise, got.Sum != "" && got.Sum.whole().Cmp(&want.total) <= 0 && want.total.Cmp(most) <= 0,
			"%s is %v, at most %v, want %v", c.name, got.Sum, most, &want.total)
		return
	}
	values, n := want.values, len(want.values)
	if n == 0 {
		c.test(promise, got.Count == 0, "%s has %d readings, want none", c.name, got.Count)
		return
	}
	slices.Sort(values)
	sum, mean := exactSum(values)
	ok := got.Count == n && got.Sum.float() == sum && or(got.Mean, math.NaN()) == mean &&
		or(got.Min, math.NaN()) == values[0] && or(got.Max, math.NaN()) == values[n-1]
	switch {
	case folded:
		ok = got.Count <= n && n <= got.CountAtMost && got.Sum.float() <= sum && (got.SumAtMost == "" || sum <= got.SumAtMost.float())
		ok = ok && or(got.Mean, mean) == mean && or(got.Min, values[0]) == values[0] && or(got.Max, values[n-1]) == values[n-1]
	case c.kind == record.Histogram: // each export's sum was rounded
		promise, ok = Histograms, got.Count == n && math.Abs(got.Sum.float()-sum) <= 1e-12*sum
	}
	c.test(promise, ok, "%s has count %d (at most %d), sum %s (at most %s), mean %v, min %v and max %v, want %v", c.name, got.Count, got.CountAtMost,
		got.Sum, got.SumAtMost, or(got.Mean, math.NaN()), or(got.Min, math.NaN()), or(got.Max, math.NaN()), []float64{float64(n), sum, mean, values[0], values[n-1]})
	if got.Count > 0 {
		c.ranks(got, values, folded)
	}
}

// exactSum is quick for sorted values, whose runs of one exponent add up as integers.
func exactSum(values []float64) (sum, mean float64) {
	const exact, mantissaBits, longestRun = 2200, 53, 1 << 10 // 2,200 bits hold any sum of float64s, and 63 hold a run
	total := new(big.Float).SetPrec(exact)
	for rest := values; len(rest) > 0; {
		_, exponent := math.Frexp(rest[0])
		run, n := int64(0), 0
		for ; n < min(len(rest), longestRun); n++ {
			fraction, e := math.Frexp(rest[n])
			if e != exponent {
				break
			}
			run += int64(fraction * (1 << mantissaBits))
		}
		term := new(big.Float).SetInt64(run)
		total.Add(total, term.SetMantExp(term, exponent-mantissaBits))
		rest = rest[n:]
	}
	sum, _ = total.Float64()
	mean, _ = total.Quo(total, big.NewFloat(float64(len(values)))).Float64()
	return sum, mean
}

// ranks tests quantiles and shares by the guarantees of docs/quantiles.md.
func (c comparison) ranks(got *metric, sorted []float64, folded bool) {
	ofQuantiles, ofShares := Quantiles, Shares
	if folded {
		ofQuantiles, ofShares = Folding, Folding
	} else if c.kind == record.Histogram {
		ofQuantiles, ofShares = Histograms, Histograms
	}
	sketched := ofQuantiles == Quantiles
	c.test(ofQuantiles, len(got.Quantiles) == c.query.quantiles, "%s has %d quantiles", c.name, len(got.Quantiles))
	for _, q := range got.Quantiles {
		why := q.fault(sorted, sketched, c.kind == record.Histogram)
		c.test(ofQuantiles, why == "", "%s at %v: %v, from %v to %v, with rank error %v: %s", c.name, q.Q,
			or(q.Value, math.NaN()), or(q.Low, math.NaN()), or(q.High, math.NaN()), q.RankError, why)
	}
	c.test(ofShares, len(got.Shares) == c.query.limits, "%s has %d shares", c.name, len(got.Shares))
	for _, s := range got.Shares {
		truth, widest := float64(atOrBelow(sorted, s.Le))/float64(len(sorted)), 1.0
		if sketched {
			widest = 0.02
		} else if c.kind == record.Histogram && slices.Contains(record.Bounds(0), s.Le) && slices.Contains(record.Bounds(1), s.Le) {
			widest = 0
		}
		c.test(ofShares, s.Low-1e-12 <= min(truth, s.Share) && max(truth, s.Share) <= s.High+1e-12 && s.High-s.Low <= widest+1e-12,
			"%s has %+v, want %v", c.name, s, truth)
	}
}

func atOrBelow(sorted []float64, value float64) int {
	return sort.Search(len(sorted), func(i int) bool { return sorted[i] > value })
}

// fault says which guarantee the quantile breaks, or "". Only buckets and folding may withhold a value or a bound.
func (q quantile) fault(sorted []float64, sketched, bucketed bool) string {
	n := float64(len(sorted))
	truth := sorted[max(int(math.Ceil(q.Q*n-rounding)), 1)-1]
	low, high := or(q.Low, math.Inf(-1)), or(q.High, math.Inf(1))
	switch {
	case sketched && (q.Value == nil || q.Low == nil || q.High == nil):
		return "a figure is absent"
	case truth < low || high < truth:
		return fmt.Sprint("the truth is ", truth)
	case q.Value == nil:
		return ""
	}
	value, limit := *q.Value, 0.01
	if sketched && (q.Q == 0.01 || q.Q == 0.99) {
		limit = 0.001
	}
	below := sort.SearchFloat64s(sorted, value)
	near := func(reading float64) bool { return math.Abs(value-reading) <= 0.01*math.Abs(reading) }
	switch {
	case q.RankError > limit:
		return "the rank error is too large"
	case float64(below) > (q.Q+q.RankError)*n+rounding || float64(atOrBelow(sorted, value)) < (q.Q-q.RankError)*n-rounding:
		return fmt.Sprintf("%d of %d readings are below it", below, len(sorted))
	case value < low || high < value:
		return "it is outside its own bounds"
	case sketched && (q.Q == 0 || q.Q == 1) && value != truth:
		return fmt.Sprint("the truth is ", truth)
	case !bucketed && !slices.ContainsFunc(sorted[max(below-1, 0):min(below+1, len(sorted))], near):
		return "no reading is within 1% of it"
	}
	return ""
}
