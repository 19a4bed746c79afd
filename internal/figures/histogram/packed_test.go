package histogram_test

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"peerstat/internal/figures/histogram"
)

func TestPackingLosesNothing(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for n := range 300 {
		values := make([]float64, n)
		for i := range values {
			values[i] = 100 * r.NormFloat64()
		}
		early, late := exponential(n%7, values[:n/2]), exponential(n%7, values)
		inDoubt := histogram.Merge(late, explicit([]float64{0.3, 7, 55}, values))
		for _, h := range []histogram.Histogram{{}, late, inDoubt, explicit(nil, values), must(histogram.Explicit([]float64{1}, []uint64{histogram.MaxCount - 1, 1}))} {
			if got := h.Pack().Unpack(); !reflect.DeepEqual(got, h) {
				t.Fatalf("%v came back as %v", h, got)
			}
			want, rose := h.Since(early)
			if got, ok := h.Pack().Since(early.Pack()); ok != rose || !reflect.DeepEqual(got.Unpack(), want) {
				t.Fatalf("%v has gained %v since %v, want %v", h, got.Unpack(), early, want)
			}
		}
	}
}
