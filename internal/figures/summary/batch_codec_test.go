package summary_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/histogram"
	"peerstat/internal/figures/summary"
)

func loggedBatches(tb testing.TB) []*summary.Batch {
	long := make([]float64, 1500)
	for i := range long {
		long[i] = float64(i % 97)
	}
	buckets, err := histogram.Explicit([]float64{10, 100}, []uint64{1, 2, 3})
	if err != nil {
		tb.Fatal(err)
	}
	bounds := make([]float64, 2*histogram.MaxBoundaries)
	for i := range bounds {
		bounds[i] = float64(i)
	}
	wide, err := histogram.Explicit(bounds, slices.Repeat([]uint64{1}, len(bounds)+1))
	if err != nil {
		tb.Fatal(err)
	}
	return []*summary.Batch{
		{Histograms: map[string]summary.Bucketed{"wide": {Histogram: wide}}},
		{Gauges: map[string]float64{"load": -1.5, "gone": 2}, Counters: map[string]uint64{"hits": math.MaxInt64}, Incomplete: []summary.Key{{Kind: summary.Gauge, Name: "gone"}}},
		{Labels: labels(tb, "route", "/é"), Distributions: map[string][]float64{"short": {1, 2.25}, "long": long}, Input: summary.ByStatsD, Lost: true},
		{Weighted: map[string][]summary.Observation{"short": {{Value: 3, Weight: 9}}}, Missing: []summary.Key{{Kind: summary.Counter, Name: "hits"}}},
		{Histograms: map[string]summary.Bucketed{"empty": {}, "unsummed": {Histogram: buckets, Sum: math.NaN()}, "summed": {Histogram: buckets, Sum: 4.5}}},
	}
}

func TestLoggedBatchesGiveTheSameSummary(t *testing.T) {
	encoded, err := summary.AppendBatches(nil, loggedBatches(t))
	r := wire.NewReader(encoded)
	var frozen [][]byte
	for _, batches := range [][]*summary.Batch{loggedBatches(t), summary.ReadBatches(r)} {
		var readings summary.Readings
		if refusal := readings.Add(batches...); refusal != nil || err != nil || r.Err() != nil {
			t.Fatal(refusal, err, r.Err())
		}
		frozen = append(frozen, readings.Freeze(summary.Origin{Name: "a"}).Append(nil))
	}
	if !bytes.Equal(frozen[0], frozen[1]) {
		t.Errorf("the summaries differ:\n%x\n%x", frozen[0], frozen[1])
	}
}

func FuzzReadBatches(f *testing.F) {
	encoded, _ := summary.AppendBatches(nil, loggedBatches(f))
	f.Add(encoded)
	f.Fuzz(func(_ *testing.T, encoded []byte) {
		r, readings := wire.NewReader(encoded), summary.Readings{Unlimited: true}
		if batches := summary.ReadBatches(r); r.Err() == nil && readings.Add(batches...) == nil {
			readings.Freeze(summary.Origin{}).Append(nil)
		}
	})
}
