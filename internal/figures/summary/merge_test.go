package summary_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/sketch"
	"peerstat/internal/figures/sketch/sketchtest"
	"peerstat/internal/figures/summary"
)

var region = ident.ID{}.Prefix(ident.RegionDepth)

// Random prefixes of a four-node region overlap in every possible way.
func TestMergeTakesExactlyDisjointParts(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	prefix := func() ident.Prefix {
		return ident.ID{Region: r.Uint32N(2), Node: r.Uint64N(4) << 62}.Prefix([]int{-1, 0, 1, 2, 2, 64, 64}[r.IntN(7)])
	}
	taken := 0
	for range 50_000 {
		into, valid := prefix(), true
		var parts []*summary.Summary
		for range r.IntN(5) {
			p := &summary.Summary{Head: summary.Head{Epoch: epoch + int64(r.IntN(20)/19), Prefix: prefix(), Counted: 1}}
			valid = valid && p.Epoch == epoch && into.Holds(p.Prefix)
			for _, other := range parts {
				valid = valid && other.Prefix.Disjoint(p.Prefix)
			}
			parts = append(parts, p)
		}
		s, err := summary.Merge(epoch, into, parts, summary.Names{})
		if (err == nil) != valid || valid && s.Counted != len(parts) {
			t.Fatalf("%v into %v: error %v", parts, into, err)
		}
		if valid && len(parts) > 2 {
			taken++
		}
	}
	if taken < 100 {
		t.Errorf("only %d valid merges of three or more parts were tried", taken)
	}
}

func TestMergeAddsHeads(t *testing.T) {
	a, b, c := ident.ID{Node: 1}, ident.ID{Node: 2}, ident.ID{Node: 3}
	var none summary.Readings
	got := tree{TB: t}.merge(region, []*summary.Summary{
		none.Freeze(summary.Origin{ID: a, Boot: 5, Epoch: epoch}),
		none.Freeze(summary.Origin{ID: b, Boot: 6, Epoch: epoch, Leaving: true}),
		summary.Idle(c, epoch),
	})
	want := summary.Head{
		Epoch: epoch, Prefix: region, Counted: 2, Idle: 1, Leaving: 1,
		Fingerprint: a.Mark(5, epoch) + b.Mark(6, epoch),
	}
	if head, err := summary.DecodeHead(got.Append(nil)); err != nil || head != want || got.Head != want {
		t.Errorf("got %+v, error %v; want %+v", head, err, want)
	}
}

func TestMergeIgnoresOrderAndEncoding(t *testing.T) {
	for i, data := range sketchtest.All() {
		r := rand.New(rand.NewPCG(5, uint64(i)))
		var parts, decoded []*summary.Summary
		for j := range 300 {
			b := mainJob(data.Draw(r, r.Float64()), r.Uint64N(math.MaxInt64))
			b.Gauges[fmt.Sprint("rare", r.IntN(100))] = 1
			b.Distributions = map[string][]float64{"d": []float64{data.Draw(r, 0), data.Draw(r, 1)}[:r.IntN(3)]}
			parts = append(parts, leaf(t, ident.ID{Node: r.Uint64()}, fmt.Sprint("n", j), b))
			decoded = append(decoded, decode(t, parts[j].Append(nil)))
		}
		r.Shuffle(len(decoded), reflect.Swapper(decoded))
		if !bytes.Equal(tree{TB: t}.merge(region, parts).Append(nil), tree{TB: t}.merge(region, decoded).Append(nil)) {
			t.Errorf("%s: the bytes differ", data.Name)
		}
	}
}

// checkSum compares the sum and mean with those computed in fractions.
func checkSum(t *testing.T, m *summary.Metric, all []summary.Observation) {
	t.Helper()
	sum, term := new(big.Float).SetPrec(2400), new(big.Float).SetPrec(128)
	for _, o := range all {
		sum.Add(sum, term.Mul(big.NewFloat(o.Value), new(big.Float).SetUint64(o.Weight)))
	}
	exact, _ := sum.Rat(nil)
	wantSum, _ := exact.Float64()
	wantMean, _ := exact.Quo(exact, new(big.Rat).SetUint64(m.Count())).Float64()
	if m.Sum() != wantSum || m.Mean() != wantMean || !json.Valid([]byte(m.SumText())) {
		t.Errorf("sum %v (%s), mean %v; want %v, %v", m.Sum(), m.SumText(), m.Mean(), wantSum, wantMean)
	}
}

func TestSumsAndTopNodesAreExact(t *testing.T) {
	for i, data := range sketchtest.All() {
		r := rand.New(rand.NewPCG(6, uint64(i)))
		var leaves []*summary.Summary
		var all []summary.Observation
		var top []summary.NodeValue
		total := new(big.Int)
		for j := range 1 + r.IntN(1<<(1+i%12)) {
			name, v, n := fmt.Sprint("n", j), data.Draw(r, r.Float64()), r.Uint64N(math.MaxInt64)
			leaves = append(leaves, leaf(t, ident.ID{Node: r.Uint64()}, name, mainJob(v, n)))
			all = append(all, summary.Observation{Value: v, Weight: 1})
			top = append(top, summary.NodeValue{Node: name, Value: v})
			total.Add(total, new(big.Int).SetUint64(n))
		}
		slices.SortFunc(top, func(a, b summary.NodeValue) int {
			return cmp.Or(cmp.Compare(b.Value, a.Value), cmp.Compare(a.Node, b.Node))
		})
		want := map[ident.Prefix][]summary.NodeValue{region: top[:min(len(top), 5)], ident.Fleet: nil}
		fleet := tree{TB: t, visit: func(s *summary.Summary, _ int) {
			if want, ok := want[s.Prefix]; ok && !slices.Equal(s.Metrics[0].Top(), want) {
				t.Errorf("%s: top of %v is %v, want %v", data.Name, s.Prefix, s.Metrics[0].Top(), want)
			}
		}}.fleet(leaves)
		checkSum(t, fleet.Metric(summary.Gauge, "latency_ms"), all)
		if got := fleet.Metric(summary.Counter, "requests"); got.SumText().String() != total.String() || got.Nodes != len(all) {
			t.Errorf("%s: total %s over %d nodes, want %s", data.Name, got.SumText(), got.Nodes, total)
		}
	}
}

func TestSumText(t *testing.T) {
	for _, c := range []struct {
		values []float64
		sum    json.Number
		mean   float64
	}{
		{[]float64{41.7}, "41.7", 41.7},
		{[]float64{1.7e308, 1.7e308}, "3.3999999999999999e+308", 1.7e308},
		{[]float64{-1.7e308, -1.7e308}, "-3.3999999999999999e+308", -1.7e308},
		{[]float64{1e300, 4, -1e300, 0}, "4", 1},
		{[]float64{-1, 1}, "0", 0},
		{[]float64{math.Copysign(0, -1)}, "0", 0},
		{[]float64{5e-324, 5e-324}, "1e-323", 5e-324},
	} {
		var leaves []*summary.Summary
		for i, v := range c.values {
			leaves = append(leaves, leaf(t, ident.ID{Node: uint64(i)}, "n", mainJob(v, 0)))
		}
		if m := (tree{TB: t}).fleet(leaves).Metrics[0]; m.SumText() != c.sum || m.Mean() != c.mean {
			t.Errorf("%v: sum %s, mean %v", c.values, m.SumText(), m.Mean())
		}
	}
}

func TestAssemble(t *testing.T) {
	ranks := sketch.Merge(sketch.One(1), sketch.One(2), sketch.One(6))
	total := new(big.Int).Lsh(big.NewInt(5), 62)
	metrics := []summary.Metric{summary.NewCounter("x", 3, total), summary.NewGauge("x", ranks, 9)}
	s, err := summary.Assemble(summary.Head{Epoch: epoch, Counted: 3}, metrics...)
	if err != nil {
		t.Fatal(err)
	}
	if g := s.Metric(summary.Gauge, "x"); g.Mean() != 3 || g.Quantile(0.5).Value != 2 ||
		s.Metric(summary.Counter, "x").Total().Cmp(total) != 0 {
		t.Errorf("got %+v", s)
	}
	if _, err := summary.Assemble(summary.Head{Counted: 2}, metrics...); err == nil {
		t.Error("a metric covers more nodes than are counted")
	}
	if _, err := summary.Assemble(summary.Head{Counted: 2}, summary.NewGauge("x", sketch.Sketch{}, 0)); err == nil {
		t.Error("a gauge has no readings")
	}
}
