package rollcall

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/lot"
	"peerstat/internal/protocol/roster"
)

// This file is the tree over regions. Heads send to gateways in the root's region. A wide fleet has too many heads for one
// region's hosts, so regions whose ids begin alike form a group, whose best region carries it to the root.

// listAbroad fills the last rung with the nodes of better regions, those of the node's group first.
func (l *ladder) listAbroad() {
	type drawn struct {
		candidate
		outside int
		place   lot.Place
	}
	var better []drawn
	self, draw, depth := l.h.Self.ID.Region, l.lot(), l.groupDepth()
	home := l.placeOf(self)
	for _, p := range l.known(l.h.Contacts.Far()) {
		region := p.ID.Region
		d := drawn{candidate{Peer: p, cluster: p.ID.Prefix(ident.RegionDepth), point: draw.Point(region)}, 1, l.placeOf(region)}
		switch _, isHub := l.sizeOfHub(region); {
		case d.place.Compare(home) >= 0:
			continue
		case !l.isWide():
			d.point = l.shape.GatewayPoint(draw, l.h.Roster.Sizes(), self, region)
		case !isHub && depth > 0 && bits.LeadingZeros32(region^self) >= depth:
			inGroup := uint32(math.MaxUint32) >> depth
			d.cluster = ident.ID{Region: self&^inGroup | draw.RegionPoint()&inGroup}.Prefix(ident.RegionDepth)
			d.outside, d.orNear = 0, true
		case l.isStarting():
			d.cluster, d.orNear = ident.ID{Region: draw.RegionPoint()}.Prefix(ident.RegionDepth), true
		}
		better = append(better, d)
	}
	slices.SortStableFunc(better, func(a, b drawn) int {
		return cmp.Or(cmp.Compare(a.outside, b.outside), a.place.Compare(b.place), nearer(a.point, a.Peer, b.Peer))
	})
	top := len(l.rungs) - 1
	for _, d := range better {
		l.rungs[top] = append(l.rungs[top], d.candidate)
	}
	l.listedAbroad = true
}

// climbAbroad returns the parents on the last rung.
func (l *ladder) climbAbroad(c *choice, width int) []*peer {
	if !l.listedAbroad {
		l.listAbroad()
	}
	return c.sift(l, l.want, width)
}

// isWide reports whether the fleet has too many regions for a node to know them all.
func (t *tree) isWide() bool { return t.h.Contacts.IsWide() }

// isStarting reports whether a wide fleet has had no total, and so has no hubs. Its groups then find the best region by hints.
func (t *tree) isStarting() bool { return len(t.h.Roster.Sizes()) == 0 }

// sizeOfHub returns a region's size, and whether all nodes know that region. In a fleet that is not wide they know each.
func (t *tree) sizeOfHub(region uint32) (size int, isHub bool) {
	size, _ = t.h.Roster.Size(region)
	return size, !t.isWide() || slices.ContainsFunc(t.h.Roster.Sizes(), func(s roster.Sized) bool { return s.ID == region })
}

// linksInTurn returns the node's links for a pass that a whole fleet may be making. All nodes of a wide one have links
// to the same few hubs, so those are drawn only as often as makes their nodes no busier than others.
func (t *tree) linksInTurn() []link.Peer {
	links := t.h.Contacts.Links()
	if !t.isWide() {
		return links
	}
	each := len(links)
	return slices.DeleteFunc(links, func(p link.Peer) bool {
		size, isHub := t.sizeOfHub(p.ID.Region)
		return isHub && p.ID.Region != t.h.Self.ID.Region && 4*t.h.Rand.IntN(t.h.Roster.Fleet()+1) > size*each
	})
}

func (l *ladder) placeOf(region uint32) lot.Place {
	if size, isHub := l.sizeOfHub(region); isHub {
		return l.lot().PlaceOf(region, size)
	}
	return l.lot().PlaceAfterHubs(region)
}

// GatewayPoint returns the point in a better region to which another region sends. The regions
// are dealt into groups, whose points are spread evenly and pick the nodes that are least likely to carry a cell.
func (Shape) GatewayPoint(draw lot.Tree, regions []roster.Sized, from, to uint32) uint64 {
	groups := len(regions) / regionsPerGateway
	if groups < 2 || draw.Lane != uint8(engine.Headline) {
		return draw.Point(to)
	}
	place := 0
	for _, r := range regions {
		if r.ID < from {
			place++
		}
	}
	return ^draw.Point(to) ^ bits.Reverse64(uint64(place%groups))
}

// groupDepth returns how many leading id bits the regions of a group share, or 0 if the fleet has no groups.
// Among thousands of regions, a group has about as many as the root has groups.
func (t *tree) groupDepth() int {
	regions := t.h.Roster.RegionCount()
	switch {
	case !t.isWide():
		return 0
	case regions == 0:
		return startingDepth
	}
	return depthFor(regions, max(regionsPerGroup, int(math.Sqrt(float64(regions)))))
}
