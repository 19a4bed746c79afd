package summary_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/sketch/sketchtest"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

const epoch = 179908320

func leaf(tb testing.TB, id ident.ID, name string, b *summary.Batch) *summary.Summary {
	tb.Helper()
	var r summary.Readings
	if err := r.Add(b); err != nil {
		tb.Fatal(err)
	}
	return r.Freeze(summary.Origin{ID: id, Name: name, Boot: 1, Epoch: epoch})
}

// tree merges leaves as the protocol does: cells of up to 64, fan-in 16 above
// them, then all regions at once. Every summary passes through its encoding.
type tree struct {
	testing.TB
	established func() summary.Names // nil for none
	visit       func(s *summary.Summary, size int)
}

func (t tree) merge(into ident.Prefix, parts []*summary.Summary) *summary.Summary {
	var established summary.Names
	if t.established != nil {
		established = t.established()
	}
	s, err := summary.Merge(epoch, into, parts, established)
	if err != nil {
		t.Fatal(err)
	}
	encoded := s.Append(nil)
	if s, err = summary.Decode(encoded); err != nil {
		t.Fatal(err)
	}
	if t.visit != nil {
		t.visit(s, len(encoded))
	}
	return s
}

func (t tree) fleet(leaves []*summary.Summary) *summary.Summary {
	return t.merge(ident.Fleet, t.children(sorted(leaves), ident.RegionDepth))
}

func sorted(leaves []*summary.Summary) []*summary.Summary {
	slices.SortFunc(leaves, func(a, b *summary.Summary) int { return a.Prefix.Compare(b.Prefix) })
	return leaves
}

func (t tree) children(leaves []*summary.Summary, depth int) (merged []*summary.Summary) {
	for len(leaves) > 0 {
		prefix := leaves[0].Prefix.First().Prefix(depth)
		end := 1
		for end < len(leaves) && prefix.Holds(leaves[end].Prefix) {
			end++
		}
		parts := leaves[:end]
		if end > 64 {
			parts = t.children(parts, depth+4)
		}
		merged, leaves = append(merged, t.merge(prefix, parts)), leaves[end:]
	}
	return merged
}

// fleetOf returns the leaves of n nodes in uneven regions, with ids in order.
func fleetOf(tb testing.TB, r *rand.Rand, n int, batch func(at float64) *summary.Batch) (leaves []*summary.Summary) {
	for region, size := range sketchtest.Regions(n) {
		ids := make([]uint64, size)
		for i := range ids {
			ids[i] = r.Uint64()
		}
		slices.Sort(ids)
		for _, node := range ids {
			id := ident.ID{Region: uint32(region), Node: node}
			name := fmt.Sprintf("edge-%02d-%06d", region, len(leaves))
			leaves = append(leaves, leaf(tb, id, name, batch(float64(len(leaves))/float64(n))))
		}
	}
	return leaves
}

func mainJob(latency float64, requests uint64) *summary.Batch {
	return &summary.Batch{
		Gauges:   map[string]float64{"latency_ms": latency},
		Counters: map[string]uint64{"requests": requests},
	}
}

// checkQuantiles tests a thousand quantiles against the readings, and returns the
// worst stated errors from p45 to p55 and from p98.9 to p99.1.
func checkQuantiles(t *testing.T, m *summary.Metric, all []summary.Observation) (p50, p99 float64) {
	t.Helper()
	truth := sketchtest.NewTruth(all)
	if m.Count() != truth.Count() {
		t.Fatalf("count is %d, want %d", m.Count(), truth.Count())
	}
	for i := range 1001 {
		q := float64(i) / 1000
		got := m.Quantile(q)
		if err := truth.Check(q, got.Quantile); err != nil {
			t.Fatal(err)
		}
		if i >= 450 && i <= 550 {
			p50 = max(p50, got.RankError)
		}
		if i >= 989 && i <= 991 {
			p99 = max(p99, got.RankError)
		}
	}
	return p50, p99
}

func TestTargetsAtFullSize(t *testing.T) {
	testtool.Long(t)
	turns := make(chan struct{}, 4) // each run holds about 200 MB
	for i, data := range sketchtest.All() {
		t.Run(data.Name, func(t *testing.T) {
			t.Parallel()
			turns <- struct{}{}
			defer func() { <-turns }()
			r := rand.New(rand.NewPCG(1, uint64(i)))
			var all []summary.Observation
			leaves := fleetOf(t, r, 200_000, func(at float64) *summary.Batch {
				v := data.Draw(r, at)
				all = append(all, summary.Observation{Value: v, Weight: 1})
				return mainJob(v, r.Uint64N(3000))
			})
			var largest, fleet int
			total := tree{TB: t, visit: func(_ *summary.Summary, size int) {
				largest, fleet = max(largest, size), size
			}}.fleet(leaves)
			p50, p99 := checkQuantiles(t, total.Metric(summary.Gauge, "latency_ms"), all)
			t.Logf("%-16s stated %.3f%% near p50, %.3f%% near p99; largest cluster %d B, fleet %d B",
				data.Name, 100*p50, 100*p99, largest, fleet)
			if p50 > 0.005 || p99 > 0.001 {
				t.Error("a stated error misses its target")
			}
			if i < len(sketchtest.Ordinary()) && (largest > 1080 || fleet > 800) {
				t.Error("ordinary data needs a second datagram")
			}
		})
	}
}

// Nodes report from one observation to a million million, weights included.
func TestDistributionsOfUnevenNodes(t *testing.T) {
	testtool.Long(t)
	for i, data := range sketchtest.All() {
		t.Run(data.Name, func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(2, uint64(i)))
			var all []summary.Observation
			leaves := fleetOf(t, r, 2000, func(at float64) *summary.Batch {
				obs := make([]summary.Observation, 1+r.IntN(1<<r.IntN(10)))
				scale := r.IntN(32)
				for j := range obs {
					obs[j] = summary.Observation{Value: data.Draw(r, at), Weight: 1 + r.Uint64N(1<<scale)}
				}
				all = append(all, obs...)
				return &summary.Batch{Weighted: map[string][]summary.Observation{"request_ms": obs}}
			})
			m := tree{TB: t}.fleet(leaves).Metric(summary.Distribution, "request_ms")
			if _, p99 := checkQuantiles(t, m, all); p99 > 0.001 || m.Nodes != 2000 {
				t.Errorf("stated %v near p99, over %d nodes", p99, m.Nodes)
			}
			checkSum(t, m, all)
		})
	}
}

// The heaviest summary found: every limit reached, the longest names, sums that
// span every exponent, ties at arbitrary bit patterns and weights of 37 bits.
func TestSizeAtTheLimits(t *testing.T) {
	testtool.Long(t)
	for _, ties := range []uint64{90, 400, 1 << 20} {
		t.Run(fmt.Sprint(ties), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(3, ties))
			draw := func() float64 {
				tie := rand.New(rand.NewPCG(r.Uint64N(ties), 0))
				return math.Ldexp(tie.NormFloat64(), tie.IntN(2090)-1074)
			}
			names := func(kind summary.Kind) (names []string) {
				for _, i := range r.Perm(kind.HeadlineLimit())[:kind.HeadlineLimit()*3/4] {
					names = append(names, fmt.Sprintf("%0128d", i))
				}
				return names
			}
			var leaves []*summary.Summary
			for i := range 1500 {
				b := newBatch()
				for _, name := range names(summary.Gauge) {
					b.Gauges[name] = draw()
				}
				for _, name := range names(summary.Counter) {
					b.Counters[name] = math.MaxInt64
				}
				for _, name := range names(summary.Distribution) {
					for range 8 {
						b.Weighted[name] = append(b.Weighted[name], summary.Observation{Value: draw(), Weight: 1 + r.Uint64N(1<<37)})
					}
				}
				leaves = append(leaves, leaf(t, ident.ID{Node: r.Uint64()}, fmt.Sprintf("%0128d", i), b).Headline(summary.Names{}))
			}
			largest := 0
			total := tree{TB: t, visit: func(_ *summary.Summary, size int) { largest = max(largest, size) }}.fleet(leaves)
			t.Logf("largest summary: %d B", largest)
			if largest > summary.MaxHeadlineSize || total.SeriesShards > 0 {
				t.Errorf("only %d metrics fit", len(total.Metrics))
			}
		})
	}
}

func newBatch() *summary.Batch {
	return &summary.Batch{
		Gauges:        map[string]float64{},
		Counters:      map[string]uint64{},
		Distributions: map[string][]float64{},
		Weighted:      map[string][]summary.Observation{},
	}
}
