package summary_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"peerstat/internal/figures/sketch/sketchtest"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

func add(tb testing.TB, r *summary.Readings, b *summary.Batch) {
	tb.Helper()
	if err := r.Add(b); err != nil {
		tb.Fatal(err)
	}
}

func TestWritesCombineByKind(t *testing.T) {
	var r summary.Readings
	b := &summary.Batch{
		Gauges:        map[string]float64{"x": 1},
		Counters:      map[string]uint64{"x": 10, "zero": 0},
		Distributions: map[string][]float64{"x": {3, 1}, "empty": {}},
		Weighted:      map[string][]summary.Observation{"x": {{Value: 2, Weight: 8}}},
	}
	add(t, &r, b)
	first := r.Freeze(summary.Origin{})
	before := first.Append(nil)
	b.Gauges["x"] = 5
	add(t, &r, b)

	var got []string
	for _, m := range r.Freeze(summary.Origin{}).Metrics {
		got = append(got, fmt.Sprint(m.Key, m.Nodes, m.Count(), m.Sum()))
	}
	want := `gauge "x" 1 1 5; counter "x" 1 1 20; counter "zero" 1 1 0; distribution "x" 1 20 40`
	if strings.Join(got, "; ") != want {
		t.Errorf("got %q", got)
	}
	if !bytes.Equal(first.Append(nil), before) {
		t.Error("a later write changed a frozen summary")
	}
}

func TestRefusedBatchTakesNothing(t *testing.T) {
	invent := func(kind summary.Kind, n int) func(*summary.Batch) {
		return func(b *summary.Batch) {
			for i := range n {
				report(b, summary.Key{Kind: kind, Name: fmt.Sprint("new", i)})
			}
		}
	}
	weigh := func(weights ...uint64) func(*summary.Batch) {
		return func(b *summary.Batch) {
			for _, w := range weights {
				b.Weighted["old"] = append(b.Weighted["old"], summary.Observation{Weight: w})
			}
		}
	}
	for _, c := range []struct {
		spoil func(*summary.Batch)
		cause error
		text  string
	}{
		{func(b *summary.Batch) { b.Gauges["z"] = math.NaN() }, summary.ErrValue, `gauge "z": bad value: NaN is not a finite number`},
		{func(b *summary.Batch) { b.Distributions["z"] = []float64{1, math.Inf(1)} }, summary.ErrValue, "+Inf is not"},
		{func(b *summary.Batch) { b.Weighted["z"] = []summary.Observation{{Value: math.NaN(), Weight: 1}} }, summary.ErrValue, "NaN"},
		{func(b *summary.Batch) { b.Counters["z"] = 1 << 63 }, summary.ErrOverflow, "2^63-1"},
		{func(b *summary.Batch) { b.Counters["old"] = math.MaxInt64 }, summary.ErrOverflow, "2^63-1"},
		{func(b *summary.Batch) { b.Counters["old"] = math.MaxUint64 }, summary.ErrOverflow, "2^63-1"},
		{func(b *summary.Batch) { b.Counters["z z"] = 1 }, summary.ErrName, "white space"},
		{weigh(0), summary.ErrValue, "at least 1"},
		{weigh(summary.MaxObservations), summary.ErrOverflow, "2^40"},
		{weigh(1<<63, 1<<63, 1), summary.ErrOverflow, "2^40"},
		{invent(summary.Gauge, 10_000), summary.ErrLimit, "at most 5000 gauges"},
		{invent(summary.Gauge, 4999), summary.ErrLimit, "at most 5000 gauges"},
		{invent(summary.Counter, 5000), summary.ErrLimit, "at most 5000 counters"},
		{invent(summary.Distribution, 200), summary.ErrLimit, "at most 200 distributions"},
	} {
		var r summary.Readings
		b := newBatch()
		for _, kind := range allKinds {
			report(b, summary.Key{Kind: kind, Name: "old"})
		}
		add(t, &r, b)
		before := r.Freeze(summary.Origin{}).Append(nil)

		b = newBatch()
		b.Gauges["a"] = 2
		c.spoil(b)
		_ = b.Prepare() // a caller that ignores this error meets it again
		if err := r.Add(b); !errors.Is(err, c.cause) || !strings.Contains(err.Error(), c.text) {
			t.Errorf("got %v, want %q", err, c.text)
		}
		after := r.Freeze(summary.Origin{})
		if errors.Is(c.cause, summary.ErrLimit) {
			if len(after.Dropped) == 0 || after.Incomplete != 1 {
				t.Errorf("%s: the refusal does not show", c.text)
			}
			after.Dropped, after.MoreDropped, after.Incomplete = nil, false, 0
		}
		if !bytes.Equal(after.Append(nil), before) {
			t.Errorf("%s: part of the batch was taken", c.text)
		}
	}
}

func TestNames(t *testing.T) {
	for name, want := range map[string]string{
		"latency_ms":                   "",
		"job:http_requests:rate5m":     "",
		"api.v2.get-user.p99":          "",
		`disk{mount="/var"}`:           "",
		"5xx":                          "",
		"温度_°C":                        "",
		strings.Repeat("é", 64):        "",
		strings.Repeat("é", 64) + "x":  "129 bytes",
		strings.Repeat("x", 1_000_000): "1000000 bytes",
		"":                             "empty",
		"latency ms":                   "white space (U+0020)",
		"latency\r":                    "white space (U+000D)",
		"a\u00a0b":                     "white space (U+00A0)",
		"a\x1b[31m":                    "control or invisible character (U+001B)",
		"\ufefflatency":                "control or invisible character (U+FEFF)",
		"caf\xe9":                      "UTF-8",
		"caf\ufffd":                    "UTF-8",
	} {
		err := summary.CheckName(summary.Gauge, name)
		if (err == nil) != (want == "") || err != nil && (!strings.Contains(err.Error(), want) || len(err.Error()) > 300) {
			t.Errorf("%.20q: got %v, want %q", name, err, want)
		}
	}
}

func TestObservationsInBatchesOfAnySize(t *testing.T) {
	testtool.Long(t)
	for i, data := range sketchtest.All() {
		t.Run(data.Name, func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(10, uint64(i)))
			var readings summary.Readings
			var all []summary.Observation
			for j := range 60 {
				values := make([]float64, 1+r.IntN(1<<r.IntN(15)))
				for k := range values {
					values[k] = data.Draw(r, float64(j)/60)
					all = append(all, summary.Observation{Value: values[k], Weight: 1})
				}
				b := &summary.Batch{Distributions: map[string][]float64{"d": values}}
				if j%2 == 0 {
					if err := b.Prepare(); err != nil {
						t.Fatal(err)
					}
				}
				add(t, &readings, b)
				clear(values) // the caller may reuse its buffer
			}
			m := &decode(t, readings.Freeze(summary.Origin{}).Append(nil)).Metrics[0]
			checkQuantiles(t, m, all)
			checkSum(t, m, all)
		})
	}
}

func heap() int64 {
	runtime.GC()
	runtime.GC() // the second empties pools
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestMemoryIsBounded(t *testing.T) {
	r := rand.New(rand.NewPCG(11, 0))
	b := &summary.Batch{Distributions: map[string][]float64{"d": make([]float64, 500)}}
	var readings summary.Readings
	before := heap()
	for range 10_000 {
		for i := range b.Distributions["d"] {
			b.Distributions["d"][i] = r.ExpFloat64()
		}
		add(t, &readings, b)
	}
	held := heap() - before
	t.Logf("5,000,000 observations are held in %d bytes", held)
	if n := readings.Freeze(summary.Origin{}).Metrics[0].Count(); held > 400_000 || n != 5_000_000 {
		t.Errorf("count is %d", n)
	}
}
