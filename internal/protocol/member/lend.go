package member

import (
	"math/bits"
	"slices"

	"peerstat/internal/protocol/lot"
)

// Serves reports whether a region has a reachable node that is up, as far as this node knows.
// In a fleet that has never had a guest every region does, whatever the table lacks.
func (t *Table) Serves(region uint32) bool {
	if !t.hasGuests {
		return true
	}
	if region == t.self.Region {
		return !t.unreachable || Live(t.home) > 0
	}
	return !t.keeps(region) || t.hasLive(region)
}

// Lender returns the region whose nodes carry and keep things for a region: that one itself if it Serves, or if none does.
// Otherwise it is drawn from those that do, in proportion to their size, and nodes that know the same regions draw the same.
func (t *Table) Lender(region uint32) uint32 {
	if t.Serves(region) {
		return region
	}
	lender, best := region, lot.Place{}
	consider := func(other uint32) {
		size, _ := t.Size(other)
		if t.wide && len(t.hubs) > 0 && !slices.Contains(t.hubs, other) {
			return
		}
		// Only the size's power of two counts, so that nodes agree while a region grows.
		place := lot.Draw{Epoch: int64(region)}.PlaceOf(other, 1<<bits.Len(uint(size)))
		if lender == region || place.Compare(best) < 0 {
			lender, best = other, place
		}
	}
	if t.Serves(t.self.Region) {
		consider(t.self.Region)
	}
	for _, c := range t.far {
		if !c.Down {
			consider(c.ID.Region)
		}
	}
	return lender
}
