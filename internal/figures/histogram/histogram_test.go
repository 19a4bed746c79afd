package histogram_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sort"
	"testing"

	"peerstat/internal/figures/histogram"
	"peerstat/internal/figures/sketch"
	"peerstat/internal/figures/sketch/sketchtest"
)

var inf = math.Inf(1)

func must(h histogram.Histogram, err error) histogram.Histogram {
	if err != nil {
		panic(err)
	}
	return h
}

func explicit(bounds, values []float64) histogram.Histogram {
	counts := make([]uint64, len(bounds)+1)
	for _, v := range values {
		counts[sort.SearchFloat64s(bounds, v)]++
	}
	return must(histogram.Explicit(bounds, counts))
}

func exponential(scale int, values []float64) histogram.Histogram {
	e := histogram.Exponential{Scale: scale, ZeroThreshold: 0x1p-128}
	for _, v := range slices.SortedFunc(slices.Values(values), func(a, b float64) int {
		return int(math.Copysign(1, math.Abs(a)-math.Abs(b)))
	}) {
		side := &e.Positive
		if math.Abs(v) <= e.ZeroThreshold {
			e.ZeroCount++
			continue
		} else if v < 0 {
			side = &e.Negative
		}
		index := int64(math.Ceil(math.Log2(math.Abs(v)) * math.Exp2(float64(scale))))
		if n := len(*side); n == 0 || (*side)[n-1].Index != index {
			*side = append(*side, histogram.Bucket{Index: index})
		}
		(*side)[len(*side)-1].Count++
	}
	return must(e.Histogram())
}

func throughBytes(t testing.TB, h histogram.Histogram) histogram.Histogram {
	t.Helper()
	got, rest, err := histogram.Decode(append(h.Append(nil), "next"...))
	if err != nil || string(rest) != "next" || !reflect.DeepEqual(got, h) {
		t.Fatalf("%+v decodes to %+v with error %v and rest %q", h, got, err, rest)
	}
	return got
}

// Sources of every kind and scale all have the boundaries 1, 4, 16 and 64.
func TestBracketsHoldWhenSourcesDiffer(t *testing.T) {
	shared := []float64{1, 4, 16, 64}
	for i, data := range sketchtest.Ordinary() {
		for seed := range uint64(20) {
			r := rand.New(rand.NewPCG(seed, uint64(i)))
			var obs []sketch.Observation
			var parts []histogram.Histogram
			for range 1 + r.IntN(40) {
				values, bounds := make([]float64, 1+r.IntN(400)), slices.Clone(shared)
				for j := range values {
					values[j] = data.Draw(r, r.Float64())
					obs = append(obs, sketch.Observation{Value: values[j], Weight: 1})
				}
				for range r.IntN(60) {
					bounds = append(bounds, data.Draw(r, r.Float64()))
				}
				slices.Sort(bounds)
				h := explicit(slices.Compact(bounds), values)
				if r.Uint64N(2) < seed%3 {
					h = exponential(r.IntN(10)-1, values)
				}
				if r.IntN(2) == 0 {
					h = h.Within(slices.Min(values), slices.Max(values))
				}
				parts = append(parts, h)
				if from := r.IntN(len(parts)); r.IntN(4) == 0 {
					parts = append(parts[:from], throughBytes(t, histogram.Merge(parts[from:]...).Prune()))
				}
			}
			h := throughBytes(t, histogram.Merge(parts...).Prune())
			check(t, r, h, obs)
			for _, le := range shared {
				if got := h.Share(le); got.Low != got.High {
					t.Fatalf("%s, seed %d: the share at %v is %+v", data.Name, seed, le, got)
				}
			}
		}
	}
}

func check(t *testing.T, r *rand.Rand, h histogram.Histogram, obs []sketch.Observation) {
	t.Helper()
	truth := sketchtest.NewTruth(obs)
	for _, q := range []float64{0, 0.01, 0.5, 0.9, 0.99, 1, r.Float64(), r.Float64()} {
		got := h.Query(q)
		want := obs[max(int(math.Ceil(q*float64(len(obs))))-1, 0)].Value
		if want < got.Low || want > got.High || got.HasValue && (got.RankError > sketch.MaxRankError ||
			truth.RankError(q, got.Value) > got.RankError+1e-12 || got.Value < got.Low || got.Value > got.High) {
			t.Fatalf("q=%v: %+v, and the truth is %v", q, got, want)
		}
		if err := truth.CheckShare(want, h.Share(want)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestNeverInterpolates(t *testing.T) {
	h := must(histogram.Cumulative([]float64{0.1, 0.25, 1, inf}, []uint64{503, 900, 980, 1000}, 1000))
	for q, want := range map[float64]histogram.Quantile{
		0.25: {Quantile: sketch.Quantile{Low: -inf, High: 0.1}},
		0.5:  {Quantile: sketch.Quantile{Value: 0.1, RankError: 0.003001, Low: -inf, High: 0.1}, HasValue: true},
		0.95: {Quantile: sketch.Quantile{Low: 0.25, High: 1}},
		1:    {Quantile: sketch.Quantile{Low: 1, High: inf}},
	} {
		if got := h.Query(q); got != want {
			t.Errorf("q=%v: %+v, want %+v", q, got, want)
		}
	}
	if got := h.Share(0.3); got.Low != 0.9 || got.High != 0.98 {
		t.Errorf("the share within a bucket is %+v", got)
	}
	if h = h.Within(0.02, 7); h.Query(0).Low != 0.02 || h.Query(1).High != 7 {
		t.Errorf("the ends are %+v and %+v", h.Query(0), h.Query(1))
	}
	if got := exponential(0, []float64{-3, -4}).Query(0.5); got.Low != -4 || got.High != -2 {
		t.Errorf("a negative bucket gives %+v", got)
	}
}

func TestSince(t *testing.T) {
	old, more := []float64{0, 1.1, 3, 3, 40}, []float64{1.3, 900, -2}
	for _, scale := range []int{3, 1} { // the same scale, and a reduced one
		gained, ok := exponential(scale, slices.Concat(old, more)).Since(exponential(3, old))
		if !ok || !bytes.Equal(gained.Append(nil), exponential(scale, more).Append(nil)) {
			t.Errorf("scale %d: %+v, %v", scale, gained, ok)
		}
	}
	if _, ok := exponential(3, slices.Concat(more, more)).Since(exponential(3, old)); ok {
		t.Error("a reset with a higher count went unnoticed")
	}
}

func TestRefusesContradictions(t *testing.T) {
	errorOf := func(_ histogram.Histogram, err error) error { return err }
	for name, err := range map[string]error{
		"unsorted":     errorOf(histogram.Cumulative([]float64{2, 1}, []uint64{0, 0}, 0)),
		"NaN":          errorOf(histogram.Cumulative([]float64{math.NaN()}, []uint64{0}, 0)),
		"falling":      errorOf(histogram.Cumulative([]float64{1, 2}, []uint64{2, 1}, 2)),
		"short +Inf":   errorOf(histogram.Cumulative([]float64{inf}, []uint64{1}, 2)),
		"overflow":     errorOf(histogram.Explicit([]float64{1}, []uint64{1 << 63, 1 << 63})),
		"no last":      errorOf(histogram.Explicit([]float64{1}, []uint64{1})),
		"scale":        errorOf(histogram.Exponential{Scale: 21}.Histogram()),
		"under a zero": errorOf(histogram.Exponential{ZeroThreshold: 9, Positive: []histogram.Bucket{{Count: 1}}}.Histogram()),
	} {
		if err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(histogram.Merge(exponential(3, []float64{-1, 0, 5}), explicit([]float64{0.1, 5}, []float64{1, 9})).Append(nil), 0.5)
	f.Fuzz(func(t *testing.T, b []byte, q float64) {
		h, _, err := histogram.Decode(b)
		if err != nil {
			return
		}
		if got := throughBytes(t, h).Query(q); !(got.Low <= got.High) {
			t.Fatalf("q=%v: %+v", q, got)
		}
	})
}

// owing is a rounding that keeps no account.
type owing func() float64

func (o owing) Owed(float64) float64 { return o() }

func (owing) Owe(_, _ float64) {}

func TestSplitDividesEachBucketAndLosesNothing(t *testing.T) {
	h, err := histogram.Explicit([]float64{1, 2, 3, 4}, []uint64{600, 0, 1, 59, 6})
	if err != nil {
		t.Fatal(err)
	}
	for _, count := range []uint64{0, 111, 333, 659, 666} {
		fraction := float64(count) / 666
		part, rest := h.Split(count, owing(func() float64 { return 0.5 }))
		if merged := histogram.Merge(part, rest); string(merged.Append(nil)) != string(h.Append(nil)) {
			t.Errorf("at %v, %v and %v are not %v", fraction, part, rest, h)
		}
		for le, n := range map[float64]float64{1: 600, 2: 600, 3: 601, 4: 660} {
			share := part.Share(le)
			if part.Count() > 0 && (share.High-share.Low > 1e-9 || math.Abs(share.Low*float64(part.Count())-fraction*n) > 0.501) {
				t.Errorf("at %v, the part has %+v of its %d up to %v", fraction, share, part.Count(), le)
			}
		}
	}
}

func TestBothPartsSumsFitTheirBuckets(t *testing.T) {
	rng, bounds := rand.New(rand.NewPCG(1, 1)), []float64{-10, 0, 5, 25, 100}
	for range 5000 {
		counts, sum := make([]uint64, len(bounds)+1), 0.0
		for range 1 + rng.IntN(12) {
			reading := []float64{-500, -3, 0, 1, 24, 30, 6000}[rng.IntN(7)]
			bucket, _ := slices.BinarySearch(bounds, reading)
			counts[bucket]++
			sum += reading
		}
		h, err := histogram.Explicit(bounds, counts)
		if err != nil {
			t.Fatal(err)
		}
		part, rest := h.Split(rng.Uint64N(h.Count()+1), owing(rng.Float64))
		if merged := histogram.Merge(part, rest); !bytes.Equal(merged.Append(nil), h.Append(nil)) {
			t.Fatalf("%v and %v are not %v", part, rest, h)
		}
		share := h.SumOfPart(part, sum)
		for one, sum := range map[*histogram.Histogram]float64{&part: share, &rest: sum - share} {
			n := float64(one.Count())
			if n == 0 && sum != 0 || n > 0 && (sum < n*one.Query(0).Low-1e-6 || sum > n*one.Query(1).High+1e-6) {
				t.Fatalf("%v of %v is given the sum %v", *one, h, sum)
			}
		}
	}
}
