// Package lot picks nodes for a task without anyone having to agree on it. Every
// node works out the same lot. Within a region the best nodes are nearest to a
// random point, so any node can find them through its contacts. Across the fleet,
// regions are ranked first.
package lot

import (
	"cmp"
	"math"

	"peerstat/internal/base/ident"
)

// Draw is the lot for the replicas of one lane of one epoch. They are the nodes nearest to a point
// in regions that are drawn in proportion to their size.
type Draw struct {
	Epoch int64
	Lane  uint8
}

// Place is a region's place in a draw.
type Place struct{ variate float64 }

// Compare orders the better place first.
func (p Place) Compare(q Place) int { return cmp.Compare(p.variate, q.variate) }

// Point returns the node hash that a region's best node is nearest to.
func (d Draw) Point(region uint32) uint64 {
	return ident.Mix(uint64(d.Epoch), 0, uint64(region)<<16|uint64(d.Lane)<<8)
}

// PlaceOf is weighted rendezvous hashing: the least of exponential variates wins, each at its region's rate.
func (d Draw) PlaceOf(region uint32, size int) Place {
	uniform := (float64(ident.Mix(uint64(d.Epoch), uint64(region), uint64(d.Lane))>>11) + 0.5) / (1 << 53)
	return Place{-math.Log(uniform) / float64(max(size, 1))}
}
