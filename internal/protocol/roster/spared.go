package roster

import (
	"slices"

	"peerstat/internal/protocol/lot"
)

// A fleet spares a region once it has over sparingNodes, in at least sparingRegions. In a smaller one a shard's root takes in little.
const sparingNodes, sparingRegions = 1024, 8

// Spared returns the region that is to have no series shard's root in an epoch, if any: that of the headline's root. A region's best node
// is the root of every lane that its region wins, and a shard brings it megabytes just when the headline needs it. A region that
// has half of the fleet is not spared, since the others may be small and remote. See journal/series-beside-the-headline.md.
func (fs *Floors) Spared(epoch int64) lot.Spared {
	if fs.Fleet() <= sparingNodes || len(fs.Sizes()) < sparingRegions {
		return lot.Spared{}
	}
	place := func(r Sized) lot.Place { return lot.Tree{Epoch: epoch}.PlaceOf(r.ID, fs.Expected(r.ID)) }
	best := slices.MinFunc(fs.Sizes(), func(a, b Sized) int { return place(a).Compare(place(b)) })
	return lot.Spared{Region: best.ID, IsSet: 2*best.Nodes < fs.Fleet()}
}
