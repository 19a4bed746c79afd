package lot

import (
	"cmp"
	"math"

	"peerstat/internal/base/ident"
)

// Draw is the lot for the carriers of one lane of one epoch. A cluster's carriers are its members nearest
// to a point. The fleet's are the best carriers of regions that are drawn in proportion to their size.
type Draw struct {
	Epoch int64
	Lane  uint8
}

// Place is a node's place in a draw for one cluster.
type Place struct {
	region   float64
	distance uint64
}

// Compare orders the better place first.
func (p Place) Compare(q Place) int {
	return cmp.Or(cmp.Compare(p.region, q.region), cmp.Compare(p.distance, q.distance))
}

// Point returns the node hash that a cluster's best carrier is nearest to. The cluster must not be the fleet.
func (d Draw) Point(cluster ident.Prefix) uint64 {
	first := cluster.First()
	random := ident.Mix(uint64(d.Epoch), first.Node, uint64(first.Region)<<16|uint64(d.Lane)<<8|uint64(cluster.Depth()))
	return first.Node | random>>cluster.Depth()
}

// PlaceOf returns a node's place for a cluster. Members come before the rest of their region, and
// that before everyone else. Only the fleet's draw needs the size of the node's region.
func (d Draw) PlaceOf(id ident.ID, cluster ident.Prefix, regionSize int) Place {
	if cluster == ident.Fleet {
		return Place{d.regionPlace(id.Region, regionSize).region, id.Node ^ d.Point(id.Prefix(ident.RegionDepth))}
	}
	if id.Region != cluster.First().Region {
		return Place{1, id.Node}
	}
	return Place{0, id.Node ^ d.Point(cluster)}
}

// regionPlace is weighted rendezvous hashing: the least of exponential variates, each at its region's rate.
func (d Draw) regionPlace(region uint32, size int) Place {
	uniform := (float64(ident.Mix(uint64(d.Epoch), uint64(region), uint64(d.Lane))>>11) + 0.5) / (1 << 53)
	return Place{region: -math.Log(uniform) / float64(max(size, 1))}
}
