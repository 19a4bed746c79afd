package lot

import (
	"math/bits"

	"peerstat/internal/base/ident"
)

// Term is how many epochs the tree's lot lasts. Each region draws anew in an epoch of its own.
const Term = 64

// Tree is the lot for the tree of one lane in one epoch. All lanes have the same tree inside a region.
type Tree struct {
	Epoch int64
	Lane  uint8
	// Spared is the last of the hubs in any lane but the headline's.
	Spared Spared
}

// Spared is a region that is to have no series shard's root. The zero value is none.
type Spared struct {
	Region uint32
	IsSet  bool
}

// beyondAnyDraw is a worse place than any region can draw.
const beyondAnyDraw = 1 << 10

// Point returns the node hash that a region's best node is nearest to.
func (t Tree) Point(region uint32) uint64 {
	return ident.Mix(uint64((t.Epoch+int64(region%Term))/Term), uint64(region), 0)
}

// RegionPoint returns the id that the best of the regions which are no hubs is nearest to.
func (t Tree) RegionPoint() uint32 { return uint32(ident.Mix(uint64(t.Epoch/Term), uint64(t.Lane), 1)) }

// PlaceAfterHubs returns the place of a region that only some nodes know. It goes by the id, so contacts lead to ever better ones.
func (t Tree) PlaceAfterHubs(region uint32) Place {
	return Place{beyondAnyDraw + float64(region^t.RegionPoint())}
}

// The headline's odds go by this power of a region's size. A large region has nodes to spare
// for gateways, and a root that fails there is replaced without a trip abroad.
const headlineBias = 3

// PlaceOf returns a region's place in the draw for the root. Larger regions are likelier to win.
// Only the size's power of two counts, so that nodes agree while a region grows.
func (t Tree) PlaceOf(region uint32, size int) Place {
	scale := bits.Len(uint(size))
	if t.Lane == 0 {
		scale *= headlineBias
	} else if t.Spared == (Spared{region, true}) {
		return Place{beyondAnyDraw - 1}
	}
	return Draw{Epoch: t.Epoch / Term, Lane: t.Lane}.PlaceOf(region, 1<<min(scale, 62))
}
