package roll_test

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
)

// universe returns some keys, among them the extremes and both keys of some nodes.
func universe(r *rand.Rand, nodes int) []roll.Key {
	keys := []roll.Key{0, 1, math.MaxUint64 - 1, math.MaxUint64}
	for range nodes {
		id := ident.ID{Node: r.Uint64()}
		keys = append(keys, roll.KeyOf(id, true))
		if r.IntN(4) == 0 {
			keys = append(keys, roll.KeyOf(id, false))
		}
	}
	return keys
}

// someOf returns from none to all of some keys.
func someOf(r *rand.Rand, keys []roll.Key) roll.Roll {
	share := []float64{0, 0.02, 0.5, 0.95, 1}[r.IntN(5)]
	return where(keys, func(roll.Key) bool { return r.Float64() < share })
}

func where(keys []roll.Key, wanted func(roll.Key) bool) roll.Roll {
	set := map[roll.Key]bool{}
	for _, k := range keys {
		if wanted(k) {
			set[k] = true
		}
	}
	return slices.Sorted(maps.Keys(set))
}

func setOf(r roll.Roll) map[roll.Key]bool {
	set := map[roll.Key]bool{}
	for _, k := range r {
		set[k] = true
	}
	return set
}

func TestSetOperationsAgreeWithAMapAndChangeNoOperand(t *testing.T) {
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 1))
		keys := universe(r, 1<<r.IntN(8))
		// b is often a stretch of a in memory, which has room to be appended to.
		a, b := someOf(r, keys), someOf(r, keys)
		if r.IntN(3) == 0 {
			b = a[:r.IntN(len(a)+1)]
			b = b[r.IntN(2)*r.IntN(len(b)+1):]
		}
		inA, inB, wasA, wasB := setOf(a), setOf(b), slices.Clone(a), slices.Clone(b)
		both, either := where(keys, func(k roll.Key) bool { return inA[k] && inB[k] }), where(keys, func(k roll.Key) bool { return inA[k] || inB[k] })
		for name, c := range map[string][2]roll.Roll{
			"Of":     {roll.Of(slices.Concat(b, a)...), either},
			"a + b":  {a.Plus(b), either},
			"b + a":  {b.Plus(a), either},
			"Both":   {a.Both(b), both},
			"Minus":  {a.Minus(b), where(keys, func(k roll.Key) bool { return inA[k] && !inB[k] })},
			"a":      {a, wasA},
			"b":      {b, wasB},
			"Has":    {where(keys, a.Has), a},
			"b + a0": {b.Plus(a[:min(len(a), 1)]), roll.Of(slices.Concat(b, a[:min(len(a), 1)])...)},
		} {
			if !slices.Equal(c[0], c[1]) {
				t.Fatalf("seed %d, %s: got %x, want %x", seed, name, c[0], c[1])
			}
		}
		if a.Common(b) != len(both) || b.Common(a) != len(both) || a.Holds(b) != (len(both) == len(b)) {
			t.Fatalf("seed %d: %d keys are common, not %d; holds %t", seed, a.Common(b), len(both), a.Holds(b))
		}
	}
}

func TestANodeIsCountedOrIdleAndNeverBoth(t *testing.T) {
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 2))
		var keys []roll.Key
		counted, idle := 0, 0
		for range r.IntN(20) {
			id := ident.ID{Node: r.Uint64()}
			switch r.IntN(3) {
			case 0:
				keys, counted = append(keys, roll.KeyOf(id, true)), counted+1
			case 1:
				keys, idle = append(keys, roll.KeyOf(id, false)), idle+1
			default:
				keys, counted = append(keys, roll.KeyOf(id, false), roll.KeyOf(id, true)), counted+1
			}
		}
		if all := roll.Of(keys...); all.Counted() != counted || all.Idle() != idle {
			t.Fatalf("seed %d: %d counted and %d idle, want %d and %d", seed, all.Counted(), all.Idle(), counted, idle)
		}
	}
}

func TestWithinKeepsAClustersKeys(t *testing.T) {
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 3))
		keys := universe(r, 100)
		cluster := ident.ID{Node: uint64(keys[r.IntN(len(keys))])}.Prefix([]int{0, 1, 3, 6, 63, 64}[r.IntN(6)])
		want := where(keys, func(k roll.Key) bool { return cluster.Has(ident.ID{Node: uint64(k)}) })
		if got := roll.Of(keys...).Within(cluster); !slices.Equal(got, want) {
			t.Fatalf("seed %d, %s: got %x, want %x", seed, cluster, got, want)
		}
	}
}

func TestEveryRollOfSomeNodesHasItsOwnName(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 4))
	var keys []roll.Key
	for range 8 {
		id := ident.ID{Node: r.Uint64()}
		keys = append(keys, roll.KeyOf(id, true), roll.KeyOf(id, false))
	}
	named := map[roll.Name]int{}
	for subset := range 1 << len(keys) {
		name := where(keys, func(k roll.Key) bool { return subset>>slices.Index(keys, k)&1 == 1 }).Name()
		if other, taken := named[name]; taken || (name == 0) != (subset == 0) || name>>(8*roll.NameSize) != 0 {
			t.Fatalf("subset %b has the name %x, as has %b", subset, name, other)
		}
		named[name] = subset
	}
}

func TestANameAdmitsOnlyNodesThatItsOwnRollLacks(t *testing.T) {
	admitted := 0
	for seed := range uint64(5000) {
		r := rand.New(rand.NewPCG(seed, 5))
		keys := universe(r, 4)
		named, known, more := someOf(r, keys), someOf(r, keys), someOf(r, keys)
		if r.IntN(2) == 0 {
			known = named[:len(named)-r.IntN(min(len(named), 1)+1)]
		}
		want := slices.Equal(known, named) && !slices.ContainsFunc(more, named.Has)
		if named.Name().Admits(known, more) != want {
			t.Fatalf("seed %d: the name of %x, known as %x, and %x: want %t", seed, named, known, more, want)
		}
		if want && len(named) > 0 && len(more) > 0 {
			admitted++
		}
	}
	if admitted < 20 {
		t.Errorf("only %d were admitted", admitted)
	}
}

func TestABookAgreesWithAMap(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 6))
	keys := universe(r, 10)
	var book roll.Book
	want := map[uint32]roll.Roll{}
	for range 2000 {
		region, some := r.Uint32N(40), someOf(r, keys)
		if r.IntN(2) == 0 {
			book.Set(region, some)
			want[region] = some
		} else {
			book.Add(region, some)
			want[region] = roll.Of(slices.Concat(want[region], some)...)
		}
		for region := range uint32(40) {
			if !slices.Equal(book.Of(region), want[region]) {
				t.Fatalf("region %d has %x, want %x", region, book.Of(region), want[region])
			}
		}
	}
}

func TestAroundGivesTheClustersOfSomeKeysInTheFewestStretches(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 12))
		keys, depth := universe(r, 1<<r.IntN(8)), r.IntN(8)
		all, some, clusters := someOf(r, keys), someOf(r, keys), map[roll.Key]bool{}
		for _, k := range some {
			clusters[k>>(64-depth)] = true
		}
		// first returns the first of the unbroken line of clusters that a key is in.
		first := func(k roll.Key) roll.Key {
			for k >>= 64 - depth; clusters[k-1]; {
				k--
			}
			return k
		}
		stretches := all.Around(some, depth)
		if want := where(all, func(k roll.Key) bool { return clusters[k>>(64-depth)] }); !slices.Equal(slices.Concat(stretches...), want) {
			t.Fatalf("seed %d: got %x, want %x", seed, stretches, want)
		}
		for i, s := range stretches {
			if first(s[0]) != first(s[len(s)-1]) || i > 0 && first(s[0]) == first(stretches[i-1][0]) {
				t.Fatalf("seed %d: at depth %d around %x, the stretches are %x", seed, depth, some, stretches)
			}
		}
	}
}

func TestAPoolHandsOutEachKeyOnce(t *testing.T) {
	for seed := range uint64(1000) {
		r := rand.New(rand.NewPCG(seed, 13))
		keys := universe(r, 1<<r.IntN(8))
		left := someOf(r, keys)
		pool := left.Pool()
		for range 10 {
			asked := someOf(r, keys)
			has := left.Holds(asked)
			if has {
				left = left.Minus(asked)
			}
			if pool.Take(asked) != has || !slices.Equal(pool.Left(), left) {
				t.Fatalf("seed %d: after %x the pool has %x, want %x", seed, asked, pool.Left(), left)
			}
		}
	}
}

func TestPlusWithinIsPlusWhateverTheThirdRoll(t *testing.T) {
	r := rand.New(rand.NewPCG(7, 7))
	for range 2000 {
		keys := universe(r, 3)
		a, b, all := someOf(r, keys), someOf(r, keys), someOf(r, keys)
		if got := a.PlusWithin(b, all); !slices.Equal(got, a.Plus(b)) {
			t.Fatalf("%v and %v within %v make %v", a, b, all, got)
		}
	}
}
