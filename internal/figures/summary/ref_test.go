package summary_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

// The same Refs serve several epochs, in which their cells move as the metrics fold.
func TestWritesByRefEqualThoseByMapAndThoseOfTheLog(t *testing.T) {
	r, own := rand.New(rand.NewPCG(7, 0)), labels(t, "zone", "own")
	refs := map[string]*summary.Ref{}
	for epoch, customers := range []int{30, 1_000_000, 300} {
		var byRef, byMap, byLog summary.Readings
		var batch summary.Batch
		for range min(customers, 300) {
			var batches []*summary.Batch
			for range 60 {
				l := labels(t, "customer", fmt.Sprint(r.IntN(1+r.IntN(customers))>>(r.IntN(4)/3*12)), "zone", "sent")
				key, v := summary.Key{Kind: []summary.Kind{summary.Gauge, summary.Counter, summary.Distribution, summary.Set}[r.IntN(4)], Name: "m"}, r.IntN(100)
				id := fmt.Sprint(key, l)
				if refs[id] == nil {
					ref, err := summary.NewRef(key, l)
					testtool.Must(t, err)
					refs[id] = ref
				}
				one, err := &summary.Batch{Labels: l}, error(nil)
				switch ref := refs[id]; {
				case key.Kind == summary.Counter:
					one.Counters, err = map[string]uint64{"m": uint64(v)}, batch.Count(ref, uint64(v))
				case key.Kind == summary.Distribution:
					one.Distributions, err = map[string][]float64{"m": {float64(v)}}, batch.Observe(ref, []float64{float64(v)}, nil)
				case key.Kind == summary.Set:
					one.Sets, err = map[string][]string{"m": {fmt.Sprint(v)}}, batch.Include(ref, []string{fmt.Sprint(v)})
				case v < 10:
					one.Incomplete, err = []summary.Key{key}, batch.Withdraw(ref)
				default:
					one.Gauges, err = map[string]float64{"m": float64(v)}, batch.Set(ref, float64(v))
				}
				testtool.Must(t, err)
				one, err = one.PreparedUnder(own)
				testtool.Must(t, err)
				batches = append(batches, one)
			}
			prepared, err := batch.PreparedUnder(own)
			testtool.Must(t, err)
			logged, err := summary.AppendBatches(nil, []*summary.Batch{prepared})
			testtool.Must(t, errors.Join(err, byRef.Add(prepared), byMap.Add(batches...), byLog.Add(summary.ReadBatches(wire.NewReader(logged))...)))
			batch.Reset()
		}
		want := byMap.Freeze(summary.Origin{}).Append(nil)
		if !bytes.Equal(byRef.Freeze(summary.Origin{}).Append(nil), want) || !bytes.Equal(byLog.Freeze(summary.Origin{}).Append(nil), want) {
			t.Fatalf("the summaries of epoch %d differ", epoch)
		}
	}
}

func TestABadReadingByRefAddsNothing(t *testing.T) {
	if _, err := summary.NewRef(summary.Key{Name: "a b"}, summary.Labels{}); !errors.Is(err, summary.ErrName) {
		t.Errorf("a name with a space: %v", err)
	}
	ref := func(kind summary.Kind) *summary.Ref {
		ref, err := summary.NewRef(summary.Key{Kind: kind, Name: "m"}, summary.Labels{})
		testtool.Must(t, err)
		return ref
	}
	var b summary.Batch
	for i, err := range []error{
		b.Count(ref(summary.Counter), 1<<63), b.Count(ref(summary.Distribution), 1), b.Set(ref(summary.Gauge), math.NaN()),
		b.Observe(ref(summary.Distribution), []float64{1, math.Inf(1)}, nil), b.Observe(ref(summary.Distribution), nil, []summary.Observation{{Value: 1}}),
	} {
		if err == nil || !b.IsBlank() {
			t.Errorf("reading %d was taken", i)
		}
	}
}

func TestABusyCounterIsLoggedOnceAndStaysExact(t *testing.T) {
	r, refs, want := rand.New(rand.NewPCG(8, 0)), make([]*summary.Ref, 6000), map[string]uint64{}
	for i := range refs {
		var err error
		refs[i], err = summary.NewRef(summary.Key{Kind: summary.Counter, Name: fmt.Sprint("m", i%2)}, labels(t, "l", fmt.Sprint(i/2)))
		testtool.Must(t, err)
	}
	var readings summary.Readings
	var b summary.Batch
	for range 20 {
		for range r.IntN(5000) {
			ref, n := refs[int(math.Pow(6000, r.Float64()))-1], r.Uint64N(100)
			want[fmt.Sprint(ref.Name, ref.Labels)] += n
			testtool.Must(t, b.Count(ref, n))
		}
		testtool.Must(t, readings.Add(&b))
		b.Reset()
	}
	got := map[string]uint64{}
	for _, m := range readings.Freeze(summary.Origin{}).Metrics {
		for _, s := range m.Series {
			got[fmt.Sprint(m.Name, s.Labels)] = s.Total().Uint64()
		}
	}
	if !maps.Equal(got, want) {
		t.Error("the sums differ")
	}
	for range 2000 {
		testtool.Must(t, b.Count(refs[0], 1<<53))
	}
	if logged, _ := summary.AppendBatches(nil, []*summary.Batch{&b}); len(logged) > 2000 {
		t.Errorf("2,000 counts take %d bytes of the log", len(logged))
	}
	if err := new(summary.Readings).Add(&b); !errors.Is(err, summary.ErrOverflow) {
		t.Errorf("a sum past 2^63 gives %v", err)
	}
}
