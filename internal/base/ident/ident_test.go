package ident

import (
	"math/rand/v2"
	"testing"

	"peerstat/internal/base/wire"
)

// Nodes of different releases must agree on ids. A mark is only made by its own process, and is part of the manual.
func TestIDsAndMarksAreFixed(t *testing.T) {
	id := Of("fra", "edge-17")
	if got := id.String(); got != "2d2cd74c/d1cf89aa79002271" {
		t.Errorf("the id is %s", got)
	}
	if got := id.Mark(7, 179908320); got != 0x7f965880229b9d06 {
		t.Errorf("the mark is %#x", got)
	}
}

func TestAMarkDependsOnNodeRegionBootAndEpoch(t *testing.T) {
	marks := map[uint64]bool{}
	for _, id := range []ID{Of("a", "bc"), Of("ab", "c"), Of("a", "c")} {
		for boot := range uint32(10) {
			for epoch := range int64(10) {
				marks[id.Mark(boot, epoch)] = true
			}
		}
	}
	if len(marks) != 300 {
		t.Errorf("300 processes and epochs have %d marks", len(marks))
	}
}

func TestFingerprintsOfDifferentEpochsShowTheSameProcesses(t *testing.T) {
	a, b, c := Of("fra", "a"), Of("fra", "b"), Of("fra", "c")
	before := a.Mark(1, 7) + b.Mark(1, 7)
	for after, want := range map[uint64]bool{a.Mark(1, 8) + b.Mark(1, 8): true, a.Mark(1, 8) + c.Mark(1, 8): false, a.Mark(1, 8) + b.Mark(2, 8): false} {
		if got := SameProcesses(before, 7, after, 8); got != want {
			t.Errorf("it says %v of %#x", got, after)
		}
	}
}

// Exactly-once counting rests on Holds and Disjoint, so they are compared with sets of members.
func TestClustersAreNestedOrDisjoint(t *testing.T) {
	var nodes []ID
	for i := range uint64(32) {
		nodes = append(nodes, ID{Region: uint32(i % 2), Node: i / 2 << 60})
	}
	clusters := map[Prefix]uint32{}
	for i, id := range nodes {
		for depth := FleetDepth; depth <= 4; depth++ {
			clusters[id.Prefix(depth)] |= 1 << i
		}
	}
	for p, inP := range clusters {
		for i, id := range nodes {
			if p.Has(id) != (inP>>i&1 == 1) {
				t.Fatalf("%v is wrong about %v", p, id)
			}
		}
		for q, inQ := range clusters {
			if p.Holds(q) != (inP&inQ == inQ) || p.Disjoint(q) != (inP&inQ == 0) {
				t.Fatalf("%v and %v: holds %t, disjoint %t", p, q, p.Holds(q), p.Disjoint(q))
			}
			if order := p.Compare(q); order != -q.Compare(p) || (order == 0) != (p == q) || p.Holds(q) && order > 0 {
				t.Fatalf("%v and %v compare as %d", p, q, order)
			}
		}
	}
}

func TestPrefixesOfEveryDepthRoundTrip(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		id := ID{Region: rng.Uint32(), Node: rng.Uint64()}
		for depth := FleetDepth; depth <= LeafDepth; depth++ {
			p := id.Prefix(depth)
			r := wire.NewReader(id.Append(p.Append(nil)))
			if got := ReadPrefix(r); got != p || ReadID(r) != id || p.Depth() != depth || !p.Has(id) {
				t.Fatalf("%v came back as %v", p, got)
			}
			if depth > RegionDepth && p.Has(ID{Region: id.Region, Node: id.Node ^ 1<<(64-depth)}) {
				t.Fatalf("%v ignores its last bit", p)
			}
		}
	}
}

func FuzzReadPrefix(f *testing.F) {
	f.Add(Of("fra", "edge-17").Prefix(13).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		p := ReadPrefix(wire.NewReader(b))
		if p.Depth() > LeafDepth || p != p.First().Prefix(p.Depth()) || ReadPrefix(wire.NewReader(p.Append(nil))) != p {
			t.Errorf("%v is not a cluster", p)
		}
	})
}
