package summary_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/sketch"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

var allKinds = []summary.Kind{summary.Gauge, summary.Counter, summary.Distribution}

func report(b *summary.Batch, key summary.Key) {
	switch key.Kind {
	case summary.Gauge:
		b.Gauges[key.Name] = 1
	case summary.Counter:
		b.Counters[key.Name] = 1
	default:
		b.Distributions[key.Name] = []float64{1}
	}
}

// crowd returns nodes that together report too many names, each with the value 1,
// and how many report each. Clusters differ in which names they favour.
func crowd(t *testing.T, r *rand.Rand) (leaves []*summary.Summary, reporters map[summary.Key]int) {
	reporters = map[summary.Key]int{}
	spread := 1 + r.IntN(6)
	for range 1 + r.IntN(250) {
		id, b := ident.ID{Region: r.Uint32N(3), Node: r.Uint64() >> (4 * r.IntN(3))}, newBatch()
		for _, kind := range allKinds {
			offset := int(id.Region+uint32(id.Node>>60)) * kind.HeadlineLimit() / 16
			pool := r.Perm(spread * kind.HeadlineLimit() / 2)
			for _, i := range pool[:min(r.IntN(1+(kind.HeadlineLimit()*3/4)>>r.IntN(4)), len(pool))] {
				key := summary.Key{Kind: kind, Name: fmt.Sprint("m", offset+i)}
				report(b, key)
				reporters[key]++
			}
		}
		leaves = append(leaves, leaf(t, id, "n", b).Headline(summary.Names{}))
	}
	return leaves, reporters
}

// someNames returns a random set that an earlier answer could have held.
func someNames(t *testing.T, r *rand.Rand) summary.Names {
	var leaves []*summary.Summary
	for _, kind := range allKinds {
		for _, i := range r.Perm(3 * kind.HeadlineLimit())[:r.IntN(kind.HeadlineLimit()+1)] {
			b := newBatch()
			report(b, summary.Key{Kind: kind, Name: fmt.Sprint("m", i)})
			leaves = append(leaves, leaf(t, ident.ID{Node: r.Uint64()}, "n", b))
		}
	}
	return tree{TB: t}.merge(ident.Fleet, leaves).Names()
}

func checkWholeOrInSeriesShard(t *testing.T, total *summary.Summary, reporters map[summary.Key]int) {
	t.Helper()
	held := map[summary.Kind]int{}
	for _, m := range total.Metrics {
		if held[m.Kind]++; held[m.Kind] > m.Kind.HeadlineLimit() {
			t.Fatalf("too many of kind %s", m.Kind)
		}
		if m.Nodes != reporters[m.Key] || m.Sum() != float64(m.Nodes) {
			t.Fatalf("%s is short: %d nodes of %d, sum %v", m.Key, m.Nodes, reporters[m.Key], m.Sum())
		}
	}
	for key := range reporters {
		if place := total.Locate(key); place != summary.Held && (place != summary.InSeriesShard || total.SeriesShards == 0) {
			t.Fatalf("%s is in place %d, with %d series shards", key, place, total.SeriesShards)
		}
	}
	if len(total.Dropped) > 0 || total.MoreDropped || (total.SeriesShards > 0) != (len(total.Metrics) < len(reporters)) {
		t.Fatalf("%d of %d metrics, %d series shards, dropped %v", len(total.Metrics), len(reporters), total.SeriesShards, total.Dropped)
	}
}

func TestNeverShortWhateverIsEstablished(t *testing.T) {
	t.Parallel()
	overflows := 0
	for seed := range uint64(120) {
		r := rand.New(rand.NewPCG(seed, 7))
		leaves, reporters := crowd(t, r)
		views := []summary.Names{{}, someNames(t, r), someNames(t, r)}
		total := tree{TB: t, established: func() summary.Names { return views[r.IntN(3)] }}.fleet(leaves)
		checkWholeOrInSeriesShard(t, total, reporters)
		overflows += total.SeriesShards
	}
	if overflows < 60 {
		t.Errorf("only %d runs passed a limit", overflows)
	}
}

// When all agree on what is established, the tree gives what one flat merge would.
func TestEstablishedFirstThenLowestHash(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for seed := range uint64(120) {
		r := rand.New(rand.NewPCG(seed, 8))
		leaves, reporters := crowd(t, r)
		established := someNames(t, r)
		total := tree{TB: t, established: func() summary.Names { return established }}.fleet(leaves)
		checkWholeOrInSeriesShard(t, total, reporters)

		claims := map[summary.Kind][]summary.Key{}
		for key := range reporters {
			claims[key.Kind] = append(claims[key.Kind], key)
		}
		rank := func(key summary.Key) uint64 {
			if established.Has(key) {
				return 0
			}
			return xxhash.Sum64String(key.Name)
		}
		for kind, keys := range claims {
			slices.SortFunc(keys, func(a, b summary.Key) int { return cmp.Compare(rank(a), rank(b)) })
			for _, key := range keys[:min(len(keys), kind.HeadlineLimit())] {
				if total.Metric(kind, key.Name) == nil {
					t.Fatalf("seed %d: %s (established: %v) was dropped", seed, key, established.Has(key))
				}
			}
		}
	}
}

// A sketch in which every cell is already as wide as allowed cannot be pruned.
func TestSketchesThatCannotFitLeaveTheHeadline(t *testing.T) {
	r := rand.New(rand.NewPCG(9, 9))
	const n = 14_000
	bounds := make([]sketch.Bound, n)
	for i := range bounds {
		bounds[i] = sketch.Bound{Value: float64(i) + r.Float64(), Below: uint64(min(i+n/2, n)), AtOrBelow: uint64(i + 1)}
	}
	bounds[0].Below = 0
	ranks, err := sketch.FromBounds(bounds)
	if err != nil {
		t.Fatal(err)
	}
	var parts []*summary.Summary
	for i := range 3 {
		head := summary.Head{Epoch: epoch, Prefix: ident.ID{Region: uint32(i)}.Prefix(ident.RegionDepth), Counted: n}
		part, err := summary.Assemble(head, summary.NewGauge(fmt.Sprint("g", i), ranks, 1))
		if err != nil {
			t.Fatal(err)
		}
		parts = append(parts, part.Headline(summary.Names{}))
	}
	total := tree{TB: t, established: parts[1].Names}.merge(ident.Fleet, parts)
	if total.Locate(summary.Key{Name: "g0"}) != summary.InSeriesShard || total.SeriesShards != 1 || total.Metric(summary.Gauge, "g1") == nil {
		t.Errorf("kept %d metrics, with %d series shards", len(total.Metrics), total.SeriesShards)
	}
}
