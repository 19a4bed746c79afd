package sketch_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"peerstat/internal/figures/sketch"
	"peerstat/internal/figures/sketch/sketchtest"
	"peerstat/internal/testtool"
)

func ones(values ...float64) (obs []sketch.Observation) {
	for _, v := range values {
		obs = append(obs, sketch.Observation{Value: v, Weight: 1})
	}
	return obs
}

// throughBytes returns s after encoding and decoding, which must change nothing.
func throughBytes(t testing.TB, s sketch.Sketch) sketch.Sketch {
	t.Helper()
	encoded := s.Append(nil)
	got, rest, err := sketch.Decode(append(encoded, "next"...))
	if err != nil || string(rest) != "next" || s.Len() > 0 && !reflect.DeepEqual(got, s) || s.Size() != len(encoded) {
		t.Fatalf("%d bytes (Size %d) decode with error %v and rest %q", len(encoded), s.Size(), err, rest)
	}
	if length, count, rest, err := sketch.Skim(append(encoded, "next"...)); err != nil || string(rest) != "next" || length != s.Len() || count != s.Count() {
		t.Fatalf("%d thresholds of %d readings skim as %d of %d, with error %v and rest %q", s.Len(), s.Count(), length, count, err, rest)
	}
	return got
}

func checkAll(t *testing.T, r *rand.Rand, s sketch.Sketch, obs []sketch.Observation) {
	t.Helper()
	truth := sketchtest.NewTruth(slices.Clone(obs))
	if s.Count() != truth.Count() || s.WorstError() > sketch.MaxRankError {
		t.Fatalf("count %d of %d, worst error %v", s.Count(), truth.Count(), s.WorstError())
	}
	qs := []float64{0, 5e-324, 1e-18, 0.001, 0.01, 0.07, 0.29, 0.5, 0.9, 0.99, 0.999, math.Nextafter(1, 0), 1}
	for range 20 {
		below, _ := truth.Ranks(obs[r.IntN(len(obs))].Value)
		qs = append(qs, r.Float64(), float64(below)/float64(truth.Count()))
	}
	for _, q := range qs {
		got := s.Query(q)
		if err := truth.Check(q, got); err != nil {
			t.Fatal(err)
		}
		for _, le := range []float64{got.Value, obs[r.IntN(len(obs))].Value, math.Inf(1), math.Inf(-1)} {
			if err := truth.CheckShare(le, s.Share(le)); err != nil {
				t.Fatal(err)
			}
		}
		if got.RankError > s.WorstError() || (q == 0.01 || q == 0.99) && got.RankError > 0.001 ||
			(q == 0 || q == 1) && got.RankError != 0 {
			t.Fatalf("q=%v: %+v, worst error %v", q, got, s.WorstError())
		}
	}
}

// randomTree merges one node per observation in a tree of any shape, with budgets
// so small that often only the guard keeps thresholds.
func randomTree(t *testing.T, r *rand.Rand, obs []sketch.Observation) sketch.Sketch {
	if len(obs) == 1 {
		return sketch.Exact(slices.Clone(obs))
	}
	var parts []sketch.Sketch
	for rest := obs; len(rest) > 0; {
		size := min(1+r.IntN(max((len(obs)-1)>>r.IntN(5), 1)), len(rest))
		parts, rest = append(parts, randomTree(t, r, rest[:size])), rest[size:]
	}
	switch r.IntN(8) {
	case 0:
		return throughBytes(t, sketch.Merge(parts...).PruneTotal(len(obs)))
	case 1:
		return throughBytes(t, parts[0].Extend(sketch.Merge(parts[1:]...)))
	}
	budget := 1 << r.IntN(11)
	return throughBytes(t, sketch.Merge(parts...).Prune(budget, 2*budget, len(obs)))
}

func TestBoundOverRandomTrees(t *testing.T) {
	for i, data := range sketchtest.All() {
		t.Run(data.Name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(80) {
				r := rand.New(rand.NewPCG(seed, uint64(i)))
				obs := make([]sketch.Observation, 1+r.IntN(1<<r.IntN(15)))
				weigh := []func() uint64{
					func() uint64 { return 1 },
					func() uint64 { return 1 + r.Uint64N(1<<r.IntN(40)) },
					func() uint64 { return sketch.MaxCount/uint64(len(obs)) - r.Uint64N(1000) },
				}[seed%3]
				for j := range obs {
					obs[j] = sketch.Observation{Value: data.Draw(r, float64(j)/float64(len(obs))), Weight: weigh()}
				}
				checkAll(t, r, randomTree(t, r, obs), obs)
			}
		})
	}
}

// Pruning after every one of thousands of merges is the deepest tree there is.
func TestBoundOverAChain(t *testing.T) {
	testtool.Long(t)
	for i, data := range sketchtest.All() {
		r := rand.New(rand.NewPCG(1, uint64(i)))
		var s sketch.Sketch
		var obs []sketch.Observation
		for j := range 3000 {
			v := data.Draw(r, float64(j)/3000)
			obs = append(obs, ones(v)...)
			s = sketch.Merge(s, sketch.One(v)).Prune(1, 1, 1<<22)
		}
		checkAll(t, r, s, obs)
	}
}

func TestMergeIgnoresOrderAndGrouping(t *testing.T) {
	for i, data := range sketchtest.All() {
		r := rand.New(rand.NewPCG(2, uint64(i)))
		parts := make([]sketch.Sketch, 20)
		for j := range parts[1:] {
			values := make([]float64, r.IntN(2000))
			for k := range values {
				values[k] = data.Draw(r, r.Float64())
			}
			parts[j] = sketch.Exact(ones(values...)).Prune(500, 500, 1)
		}
		flat := sketch.Merge(parts...)
		r.Shuffle(len(parts), reflect.Swapper(parts))
		grouped := sketch.Merge(sketch.Merge(parts[:7]...), sketch.Merge(parts[7:]...))
		if !bytes.Equal(flat.Append(nil), grouped.Append(nil)) {
			t.Errorf("%s: the result depends on the order", data.Name)
		}
	}
}

func TestStreamStaysSmall(t *testing.T) {
	testtool.Long(t)
	for i, data := range sketchtest.All() {
		t.Run(data.Name, func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(3, uint64(i)))
			const n, chunk = 1 << 19, 1 << 12
			var stream sketch.Stream
			var s sketch.Sketch
			obs := make([]sketch.Observation, n)
			longest := 0
			for j := range obs {
				obs[j] = sketch.Observation{Value: data.Draw(r, float64(j)/n), Weight: 1}
				if j%chunk == chunk-1 {
					stream.Add(obs[j+1-chunk : j+1])
					s = stream.Sketch()
					longest = max(longest, s.Len())
				}
			}
			if longest > 8192 || s.WorstError() > 0.001 {
				t.Errorf("up to %d thresholds, error %v", longest, s.WorstError())
			}
			checkAll(t, r, s, obs)
		})
	}
}

func TestSmallSetsAreExact(t *testing.T) {
	minusZero := math.Copysign(0, -1)
	for _, c := range []struct {
		values []float64
		q      float64
		want   sketch.Quantile
	}{
		{nil, 0.5, sketch.Quantile{}},
		{[]float64{41.7}, 0.99, sketch.Quantile{Value: 41.7, Low: 41.7, High: 41.7}},
		{[]float64{2, 1}, 0.5, sketch.Quantile{Value: 1, Low: 1, High: 2}},
		{[]float64{3, 1, 2}, 0.5, sketch.Quantile{Value: 2, Low: 2, High: 2}},
		{[]float64{3, 1, 2}, 0.99, sketch.Quantile{Value: 3, Low: 3, High: 3}},
		{[]float64{3, 1, 2}, math.NaN(), sketch.Quantile{Value: 1, Low: 1, High: 1}},
		{[]float64{minusZero, 0, minusZero, -1}, 0.6, sketch.Quantile{}},
	} {
		got := throughBytes(t, sketch.Exact(ones(c.values...)).Prune(100, 100, 1)).Query(c.q)
		if got != c.want || math.Signbit(got.Value) {
			t.Errorf("q=%v of %v is %+v, want %+v", c.q, c.values, got, c.want)
		}
	}
}

func bound(v float64, below, atOrBelow uint64) sketch.Bound {
	return sketch.Bound{Value: v, Below: below, AtOrBelow: atOrBelow}
}

func TestFromBounds(t *testing.T) {
	s, err := sketch.FromBounds([]sketch.Bound{bound(1, 0, 1), bound(5, 495, 490), bound(6, 505, 505), bound(9, 999, 1000)})
	want := sketch.Quantile{Value: 6, RankError: 0.005001, Low: 5, High: 6}
	if got := s.Query(0.5); err != nil || got != want || s.WorstError() != 0.247001 {
		t.Errorf("got %+v, worst %v, error %v", got, s.WorstError(), err)
	}
	for name, bounds := range map[string][]sketch.Bound{
		"empty":         nil,
		"no readings":   {bound(1, 0, 0)},
		"NaN":           {bound(math.NaN(), 0, 1)},
		"infinite":      {bound(math.Inf(-1), 0, 1), bound(1, 1, 2)},
		"below minimum": {bound(1, 1, 2)},
		"unsorted":      {bound(2, 0, 1), bound(1, 1, 2)},
		"repeated":      {bound(1, 0, 1), bound(1, 1, 2)},
		"contradictory": {bound(1, 0, 5), bound(2, 4, 9)},
		"past the end":  {bound(1, 0, 1), bound(2, 10, 9)},
	} {
		if _, err := sketch.FromBounds(bounds); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestALongMergeEqualsShortOnes(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 0))
	for _, data := range sketchtest.All() {
		parts, sum := []sketch.Sketch{{}}, sketch.Sketch{}
		for range 20 {
			obs := make([]sketch.Observation, 1+r.IntN(200))
			for j := range obs {
				obs[j] = sketch.Observation{Value: data.Draw(r, r.Float64()), Weight: 1 + r.Uint64N(1000)}
			}
			part := sketch.Exact(obs).Prune(200, 200, 1)
			for range 5000 / part.Len() {
				parts, sum = append(parts, part), sketch.Merge(sum, part)
			}
		}
		if got := sketch.Merge(parts...); !reflect.DeepEqual(got, sum) {
			t.Errorf("%s: %d thresholds at once differ from %d merged in turn", data.Name, got.Len(), sum.Len())
		}
	}
}

func FuzzDecode(f *testing.F) {
	r := rand.New(rand.NewPCG(4, 0))
	for _, data := range sketchtest.All() {
		obs := make([]sketch.Observation, 1+r.IntN(300))
		for j := range obs {
			obs[j] = sketch.Observation{Value: data.Draw(r, r.Float64()), Weight: 1 + r.Uint64N(1<<r.IntN(50))}
		}
		f.Add(sketch.Exact(obs).Prune(100, 100, 1).Append(nil), 0.5)
	}
	f.Fuzz(func(t *testing.T, b []byte, q float64) {
		s, _, err := sketch.Decode(b)
		if err != nil {
			return
		}
		for _, s := range []sketch.Sketch{throughBytes(t, s), throughBytes(t, s.Prune(20, 20, 1)), throughBytes(t, s.PruneTotal(1))} {
			got := s.Query(q)
			if !(-math.MaxFloat64 <= got.Low && got.Low <= got.Value && got.Value <= got.High && got.High <= math.MaxFloat64) ||
				!(got.RankError <= s.WorstError()) {
				t.Fatalf("q=%v: %+v, worst error %v", q, got, s.WorstError())
			}
		}
	})
}
