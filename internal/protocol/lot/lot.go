// Package lot picks nodes for a task without anyone having to agree on it. Every
// node works out the same lot. Within a region the best nodes are nearest to a
// random point, so any node can find them through its contacts. Across the fleet,
// regions are ranked first.
package lot

import (
	"cmp"

	"peerstat/internal/base/ident"
)

// Lot ranks the members of a cluster.
type Lot struct {
	Point uint64
}

// For returns a cluster's lot for an epoch.
func For(epoch int64, cluster ident.Prefix) Lot {
	first := cluster.First()
	return Lot{ident.Mix(uint64(epoch), first.Node, uint64(first.Region)<<8|uint64(cluster.Depth()+1))}
}

// Compare orders the better node first.
func (l Lot) Compare(a, b ident.ID) int {
	if a.Region != b.Region {
		return cmp.Compare(ident.Mix(l.Point, uint64(a.Region), 0), ident.Mix(l.Point, uint64(b.Region), 0))
	}
	return cmp.Compare(a.Node^l.Point, b.Node^l.Point)
}
