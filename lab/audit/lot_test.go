package main

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/lot"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/protocol/roster"
	"peerstat/lab/audit/record"
)

// TestTheLotIsTheProducts keeps the audit's own copy of the draw true, or its faults would miss their roles unnoticed.
func TestTheLotIsTheProducts(t *testing.T) {
	const near, abroad = 5, 800
	plan := &record.Plan{Regions: append([]int{700, 90, 40, 9, 3, 1}, slices.Repeat([]int{4}, 16)...)}
	shape := rollcall.Default
	var ids []ident.ID
	for node := range plan.Size() {
		ids = append(ids, ident.Of(plan.RegionName(node), record.NodeName(node)))
	}
	id := func(node int) ident.ID { return ids[node] }
	var regions []roster.Sized
	for region, size := range plan.Regions {
		regions = append(regions, roster.Sized{ID: id(plan.First(region)).Region, Nodes: size})
	}
	spared := map[int]bool{}
	for epoch := int64(0); epoch < 200*lot.Term; epoch += lot.Term - 3 {
		ours, draw := record.Lot{Plan: plan, Epoch: epoch, Lane: int(epoch % 3)}, lot.Tree{Epoch: epoch, Lane: uint8(epoch % 3)}
		place := func(node int) lot.Place { return draw.PlaceOf(id(node).Region, plan.Regions[plan.Region(node)]) }
		rank := func(cluster ident.Prefix, point func(region uint32) uint64) []int {
			distance := func(node int) uint64 { return id(node).Node ^ point(id(node).Region) }
			nodes := slices.DeleteFunc(rand.Perm(plan.Size()), func(node int) bool { return !cluster.Has(id(node)) })
			slices.SortFunc(nodes, func(a, b int) int { return cmp.Or(place(a).Compare(place(b)), cmp.Compare(distance(a), distance(b))) })
			return nodes
		}
		check := func(role record.Role, near int, want []int) {
			want = want[:min(len(want), shape.Parents+1)]
			if got := ours.Holding(role, near); !slices.Equal(got, want) {
				t.Errorf("epoch %d: the %s are %v, want %v", epoch, role, got, want)
			}
		}
		roots := rank(ident.Fleet, draw.Point)
		check(record.Roots, near, roots)
		check(record.Carriers, near, rank(id(near).Prefix(ident.RegionDepth), draw.Point))
		check(record.Gateways, abroad, rank(id(roots[0]).Prefix(ident.RegionDepth), func(region uint32) uint64 {
			return shape.GatewayPoint(draw, regions, id(abroad).Region, region)
		}))
		depth := shape.CellDepth(plan.Regions[0])
		cell := rank(id(near).Prefix(depth), draw.Point)
		best := cell[0]
		for _, wider := range []int{depth - shape.Stride, ident.RegionDepth} {
			if best == rank(id(near).Prefix(wider), draw.Point)[0] {
				cell, spared[wider] = cell[shape.Parents:], true
			}
		}
		check(record.Cell, near, cell)
		branch := rank(id(near).Prefix(depth-shape.Stride), draw.Point)
		if branch[0] == rank(id(near).Prefix(ident.RegionDepth), draw.Point)[0] {
			branch = branch[shape.Parents:]
		}
		check(record.Branch, near, branch)
	}
	if len(spared) < 2 {
		t.Errorf("the cell's best nodes carried only the clusters of depth %v", spared)
	}
}
