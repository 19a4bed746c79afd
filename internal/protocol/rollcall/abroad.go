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

// This file is the tree over regions. Heads send to gateways in the root's region. In a wide fleet, the regions
// whose ids begin alike form a zone, and two carriers add each zone up for the root. See journal/zones.md.

// route is a way from a head to the root. A head tries each only once those before it have failed, or all heads would probe the same few hubs.
type route uint8

const (
	// viaLead goes to the heads of the zone's lead, which is near the root.
	viaLead route = iota
	// viaZone goes to the zone's best nodes.
	viaZone
	// direct goes to the best regions that the node knows.
	direct
)

// listAbroad fills the last rung with the nodes of better regions, route by route.
func (l *ladder) listAbroad() {
	type drawn struct {
		candidate
		place lot.Place
	}
	var better []drawn
	self, draw, depth := l.h.Self.ID.Region, l.lot(), l.h.Roster.ZoneDepth()
	for _, p := range l.known(l.h.Contacts.Far()) {
		region := p.ID.Region
		d := drawn{candidate{Peer: p, cluster: p.ID.Prefix(ident.RegionDepth), point: draw.Point(region), route: direct}, l.placeOf(region)}
		switch _, isHub := l.sizeOfHub(region); {
		case l.isWorseRegion(region):
			continue
		case l.isLead(region):
			d.route = viaLead
		case !l.isWide():
			d.point = l.shape.GatewayPoint(draw, l.h.Roster.Sizes(), self, region)
		case !isHub && depth > 0 && bits.LeadingZeros32(region^self) >= depth:
			inZone := uint32(math.MaxUint32) >> depth
			d.cluster = ident.ID{Region: self&^inZone | draw.RegionPoint()&inZone}.Prefix(ident.RegionDepth)
			d.route, d.orNear = viaZone, true
		case l.isStarting():
			d.cluster, d.orNear = ident.ID{Region: draw.RegionPoint()}.Prefix(ident.RegionDepth), true
		}
		better = append(better, d)
	}
	slices.SortStableFunc(better, func(a, b drawn) int {
		return cmp.Or(cmp.Compare(a.route, b.route), a.place.Compare(b.place), nearer(a.point, a.Peer, b.Peer))
	})
	top := len(l.rungs) - 1
	for _, d := range better {
		l.rungs[top] = append(l.rungs[top], d.candidate)
	}
	l.listedAbroad = true
}

// isLead reports whether a region carries the node's zone. A hub is better than any lead, and sends to none.
func (l *ladder) isLead(region uint32) bool {
	if l.lane != engine.Headline || !l.lead.IsSet || l.lead.Region != region {
		return false
	}
	_, inHub := l.sizeOfHub(l.h.Self.ID.Region)
	return !inHub
}

// isWorseRegion reports whether the node may have no parent in another region. A lead has them only in hubs, since any other region may send to it.
func (l *ladder) isWorseRegion(region uint32) bool {
	if _, isHub := l.sizeOfHub(region); l.lane == engine.Headline && l.lead.Leading && !isHub {
		return true
	}
	return !l.isLead(region) && l.placeOf(region).Compare(l.placeOf(l.h.Self.ID.Region)) >= 0
}

// climbAbroad finds the parents on the last rung. The better nodes of the region are those that the climb has passed.
// A node with too few better ones in its whole zone carries the zone, and has those for mates.
func (l *ladder) climbAbroad(c *choice, better []*peer, width int) {
	if !l.listedAbroad {
		l.listAbroad()
	}
	unsure := len(c.unsure)
	if c.parents = c.sift(l, l.route(viaLead), l.want, width); len(c.parents) > 0 || len(c.unsure) > unsure {
		return
	}
	inZone := c.sift(l, l.route(viaZone), l.want, width)
	if len(inZone) > 0 && len(inZone)+len(better) >= l.want {
		c.parents = slices.Concat(inZone, better)[:l.want]
		c.mates = slices.DeleteFunc(c.mates, func(p *peer) bool { return slices.Contains(c.parents, p) })
		return
	}
	if len(c.unsure) == unsure {
		c.parents = c.sift(l, l.route(direct), l.want, max(width, l.carrierWidth()))
	}
	if len(c.parents) == 0 {
		c.parents = inZone
	} else {
		c.mates = append(c.mates, inZone...)
	}
}

// carrierWidth returns how many candidates a zone's carrier may probe at once, however strained it is. If the root's region is
// gone, two at a time would take most of an epoch. A head that has only failed to reach the carriers is one of too many for that.
func (l *ladder) carrierWidth() int {
	failed := func(r route) (n int) {
		for _, c := range l.route(r) {
			if p := l.peers[c.Peer]; p != nil && l.health(p) == silent {
				n++
			}
		}
		return n
	}
	if !l.isWide() || l.lane != engine.Headline || failed(viaZone) > l.want {
		return 0
	}
	return probeWidth * (1 + failed(viaLead) + failed(direct))
}

// route returns the candidates abroad that are on one route.
func (l *ladder) route(r route) []candidate {
	abroad := l.rungs[len(l.rungs)-1]
	byRoute := func(c candidate, r route) int { return cmp.Compare(c.route, r) }
	from, _ := slices.BinarySearchFunc(abroad, r, byRoute)
	to, _ := slices.BinarySearchFunc(abroad, r+1, byRoute)
	return abroad[from:to]
}

// isOneOfManyHeads reports whether the node carries only its own region in a wide fleet. It is then to its zone what a leaf is to its cell.
func (l *ladder) isOneOfManyHeads() bool {
	return l.isWide() && l.isHead() && !l.gateway && len(l.parents) > 0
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
