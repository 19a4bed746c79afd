package ident_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
)

func TestRangesAreSets(t *testing.T) {
	var ids []ident.ID
	for _, region := range []uint32{0, 1, 2, 256, math.MaxUint32} {
		for _, node := range []uint64{0, 1 << 24, 2 << 24, 1 << 40, 5 << 40, 1 << 56, 7 << 56, 1 << 63, math.MaxUint64} {
			ids = append(ids, ident.ID{Region: region, Node: node})
		}
	}
	rng := rand.New(rand.NewPCG(1, 2))
	draw := func() (s ident.Ranges, has map[ident.ID]bool) {
		has = map[ident.ID]bool{}
		for range rng.IntN(40) {
			id := ids[rng.IntN(len(ids))]
			s, has[id] = s.Union(id.Range()), true
		}
		return s, has
	}
	for range 300 {
		a, inA := draw()
		b, inB := draw()
		for _, id := range ids {
			if a.Union(b).Has(id) != (inA[id] || inB[id]) || a.Intersect(b).Has(id) != (inA[id] && inB[id]) || a.Minus(b).Has(id) != (inA[id] && !inB[id]) {
				t.Fatalf("%v in %v and %v", id, a, b)
			}
		}
		if rest := (ident.Ranges{{}}).Minus(a); !rest.Union(a).IsAll() || rest.IsAll() != (a == nil) {
			t.Fatalf("%v and the rest, %v", a, rest)
		}
		bounded := a.Union(b).Bounded()
		r := wire.NewReader(bounded.Append(nil))
		if read := ident.ReadRanges(r); r.Err() != nil || !slices.Equal(read, bounded) || bounded.Minus(a).Minus(b) != nil {
			t.Fatalf("%v of %v is read as %v: %v", bounded, a.Union(b), read, r.Err())
		}
	}
	for _, id := range ids {
		for _, depth := range []int{ident.RegionDepth, 1, 8} {
			p := id.Prefix(depth)
			if at := slices.IndexFunc(ids, func(other ident.ID) bool { return p.Range().Has(other) != p.Has(other) }); at >= 0 {
				t.Errorf("%v in the range of %v", ids[at], p)
			}
		}
	}
}
