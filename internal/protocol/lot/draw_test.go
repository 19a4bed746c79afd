package lot

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"

	"peerstat/internal/base/ident"
)

// first returns the index of the best of some nodes.
func first(ids []ident.ID, place func(i int) Place) int {
	best := 0
	for i := range ids {
		if place(i).Compare(place(best)) < 0 {
			best = i
		}
	}
	return best
}

func TestReplicasAreDrawnInProportionToTheirRegions(t *testing.T) {
	const draws, nodes = 40_000, 1000
	sizes := []int{600, 250, 100, 40, 9, 1}
	var ids []ident.ID
	for i := range sizes {
		ids = append(ids, ident.Of(fmt.Sprint("r", i), "n"))
	}
	wins := make([]int, len(sizes))
	for i := range draws {
		d := Draw{Epoch: 180_000_000 + int64(i/4), Lane: uint8(i % 4)}
		wins[first(ids, func(i int) Place { return d.PlaceOf(ids[i].Region, sizes[i]) })]++
	}
	for i, size := range sizes {
		share := float64(size) / nodes
		if want := draws * share; math.Abs(float64(wins[i])-want) > 4*math.Sqrt(want*(1-share)) {
			t.Errorf("a region of %d nodes in %d came first in %d draws of %d", size, nodes, wins[i], draws)
		}
	}
}

func TestEveryNodeOfARegionHoldsInTurn(t *testing.T) {
	var ids []ident.ID
	for i := range 20 {
		ids = append(ids, ident.Of("fra", fmt.Sprint("n", i)))
	}
	served := map[ident.ID]bool{}
	for epoch := range int64(2000) {
		point := Draw{Epoch: epoch}.Point(ids[0].Region)
		served[slices.MinFunc(ids, func(a, b ident.ID) int { return cmp.Compare(a.Node^point, b.Node^point) })] = true
	}
	if len(served) < len(ids) {
		t.Errorf("only %d nodes were ever drawn", len(served))
	}
}

func TestTheTreeIsDrawnOnceATerm(t *testing.T) {
	const terms, region = 10, 12345
	points, places := 0, 0
	for epoch := range int64(terms * Term) {
		now, next := Tree{Epoch: epoch}, Tree{Epoch: epoch + 1}
		if now.Point(region) != next.Point(region) {
			points++
		}
		if now.PlaceOf(region, 64) != next.PlaceOf(region, 127) {
			places++
		}
	}
	if points != terms || places != terms {
		t.Errorf("in %d terms a region had %d new points and %d new places", terms, points, places)
	}
}
