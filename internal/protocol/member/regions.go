package member

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/lean"
)

// A wide fleet has too many regions for a node to have contacts in each. It then has them in the few that the roster names,
// and in some at each distance between region ids, as in Kademlia. So any region is O(log R) hops away.

const (
	// allRegions is the most regions of a fleet that is not wide.
	allRegions = 64
	// A hub is spared if each of its nodes would be the contact of over hubShare others.
	hubShare = maxHolders / 2
	// A swap asks for contacts in up to maxWanted regions.
	maxWanted = 8
	// The gap between lookups doubles from firstLookup to slowestLookup, unless they find a region.
	firstLookup, slowestLookup = 500 * time.Millisecond, 2 * time.Minute
	// homeLookups is how many a process makes of its own region in any case, since nodes that start together may form islands.
	homeLookups = 2
)

// IsWide reports whether the table has contacts in only some of the regions.
func (t *Table) IsWide() bool { return t.wide }

// Keep says whether the fleet is wide, and in which regions the node must have contacts. The table keeps both slices.
func (t *Table) Keep(wide bool, hubs, neighbours []uint32) {
	// A fleet's first totals may have only a few of its regions.
	wide = wide || t.wide && !t.widened
	if t.widened = wide && (t.widened || len(neighbours) > 0); wide == t.wide && slices.Equal(hubs, t.hubs) && slices.Equal(neighbours, t.neighbours) {
		return
	}
	if t.wide, t.hubs, t.neighbours, t.rekept = wide, hubs, neighbours, true; wide {
		t.widen()
	}
}

// widen drops the contacts abroad that a wide table has no place for.
func (t *Table) widen() {
	all := t.far
	t.wide, t.far, t.rekept = true, nil, true
	for _, c := range all {
		list, at, _ := t.find(c.ID)
		t.admit(list, at, c)
	}
}

// regions counts the others that have a live contact.
func (t *Table) regions() (n int) {
	last := t.self.Region
	for _, c := range t.far {
		if !c.Down && c.ID.Region != last {
			n, last = n+1, c.ID.Region
		}
	}
	return n
}

// keeps reports whether a region has places of its own in the table.
func (t *Table) keeps(region uint32) bool {
	return !t.wide || region == t.self.Region || slices.Contains(t.neighbours, region) || slices.Contains(t.hubs, region)
}

// spares reports whether a region is so small, and kept by so many, that it must get nothing which can go elsewhere.
func (t *Table) spares(region uint32) bool {
	if !t.wide || !slices.Contains(t.hubs, region) || slices.Contains(t.neighbours, region) {
		return false
	}
	nodes, fleet := t.Size(region)
	return nodes*hubShare < fleet
}

// admitByDistance is admit for a contact in a region that has no places of its own.
func (t *Table) admitByDistance(at int, c Contact) (gap bool) {
	distance := bits.Len32(c.ID.Region ^ t.self.Region)
	stalest, held, inRegion, failed := -1, 0, 0, false
	for i, o := range t.far {
		if bits.Len32(o.ID.Region^t.self.Region) != distance || t.keeps(o.ID.Region) {
			continue
		}
		if failed = failed || o.Down; o.Down != c.Down {
			continue
		}
		if held++; o.ID.Region == c.ID.Region {
			inRegion++
		}
		if stalest < 0 || t.worth(o) < t.worth(t.far[stalest]) {
			stalest = i
		}
	}
	hasRoom := held < t.quota(c) || !c.Down && held < perDistance && inRegion == 0
	if !hasRoom && !c.Down && !t.stranded() && !t.replaces(c, t.far[stalest]) {
		return false
	}
	if !hasRoom {
		if t.far = slices.Delete(t.far, stalest, stalest+1); stalest < at {
			at--
		}
	}
	t.far, t.ungreeted = lean.Insert(t.far, at, c), t.ungreeted || !c.Down
	return held == 0 && !failed
}

func nearer(point, a, b ident.ID) int {
	return cmp.Or(cmp.Compare(a.Region^point.Region, b.Region^point.Region), cmp.Compare(a.Node^point.Node, b.Node^point.Node))
}

// Toward returns the n live contacts that are nearest to a point, by region first.
func (t *Table) Toward(point ident.ID, n int) []Contact {
	best := make([]Contact, 0, n+1)
	for _, list := range [][]Contact{t.home, t.far} {
		for _, c := range list {
			if c.Down || len(best) == n && nearer(point, c.ID, best[n-1].ID) > 0 || c.ID.Region != point.Region && t.spares(c.ID.Region) {
				continue
			}
			at, _ := slices.BinarySearchFunc(best, c.ID, func(o Contact, id ident.ID) int { return nearer(point, o.ID, id) })
			best = slices.Insert(best, at, c)
			best = best[:min(len(best), n)]
		}
	}
	return best
}

// lookup finds contacts in a region, by swaps with ever nearer peers.
type lookup struct {
	region uint32
	// asked is the peer whose reply leads on.
	asked   ident.ID
	at, gap time.Duration
	made    int
}

// wanted returns some of the regions in which the table lacks contacts, starting at a different one for each lookup.
func (g *Gossip) wanted() []uint32 {
	regions := slices.DeleteFunc(slices.Concat(g.neighbours, g.hubs), func(region uint32) bool {
		return region == g.self.Region || g.hasLive(region) || !g.wide && g.In(ident.ID{Region: region}.Prefix(ident.RegionDepth)) != nil
	})
	if nodes, _ := g.Size(g.self.Region); g.wide && (g.lookup.made < homeLookups || Live(g.home)+1 < min(nodes, Neighbours/2)) {
		regions = append(regions, g.self.Region)
	}
	first := g.lookup.made % max(len(regions), 1)
	return slices.Concat(regions[first:], regions[:first])[:min(len(regions), maxWanted)]
}

func (g *Gossip) stepLookups() time.Duration {
	l := &g.lookup
	if !g.wide && (g.hungry() || len(g.hubs) == 0) {
		return clock.Never
	}
	if g.rekept {
		g.rekept, l.gap, l.at = false, firstLookup, g.now.Mono+time.Duration(g.rand.Int64N(int64(firstLookup)))
	}
	if g.now.Mono < l.at {
		return l.at
	}
	l.gap = min(2*l.gap, slowestLookup)
	l.at = g.now.Mono + l.gap + 4*g.link.Queueing()
	wanted := g.wanted()
	if len(wanted) == 0 && !g.wide {
		l.at = clock.Never
	}
	if len(wanted) > 0 && !g.link.Strained() {
		// The nearest peers may be on this node's island.
		from, ok := g.PickFar()
		if !ok && !g.wide {
			from, ok = g.Any()
		}
		if near := g.Toward(ident.ID{Region: wanted[0], Node: g.self.Node}, 1); g.wide && wanted[0] != g.self.Region && len(near) > 0 {
			from, ok = near[0].Peer, true
		}
		if l.region, l.asked = wanted[0], from.ID; ok {
			g.ask(from, wanted)
		}
		l.made++
	}
	return l.at
}

// follow takes the contacts in a peer's reply, which the table has had.
func (g *Gossip) follow(from ident.ID, contacts []Contact) {
	l := &g.lookup
	if from != l.asked || len(contacts) == 0 {
		return
	}
	l.asked = ident.ID{}
	next := slices.MinFunc(contacts, func(a, b Contact) int { return cmp.Compare(a.ID.Region^l.region, b.ID.Region^l.region) })
	switch {
	case g.hasLive(l.region):
		l.at, l.gap = g.now.Mono+quickSwap, l.gap/2
	case g.wide && next.ID.Region != l.region && next.ID.Region^l.region < from.Region^l.region:
		l.asked = next.ID
		g.ask(next.Peer, []uint32{l.region})
	}
}

// hasLive reports whether another region has a live contact.
func (t *Table) hasLive(region uint32) bool {
	at, _ := slices.BinarySearchFunc(t.far, region, func(c Contact, region uint32) int { return cmp.Compare(c.ID.Region, region) })
	for ; at < len(t.far) && t.far[at].ID.Region == region; at++ {
		if !t.far[at].Down {
			return true
		}
	}
	return false
}
