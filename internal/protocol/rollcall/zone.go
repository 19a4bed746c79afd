package rollcall

import (
	"cmp"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/roster"
)

// In a wide fleet, a node that carries many regions to a hub adds their parts up. The result is a zone sum: one summary, with
// a page for each region that has its roll. It is never split, and is added only into a total. Wherever only some of its nodes are
// wanted, those are asked for apart, as those of any part are. No rule rests on which regions a zone has, or on who carries it.

// leastSummed is the bytes of parts from which a root is late without zone sums. Below that, a breakdown is better off as one record.
const leastSummed = 256 << 10

// zone is what a zone sum has in place of a roll.
type zone struct {
	// pages are in order of region. Each has a roll and the counts of its head, but no figures.
	pages []offered
	// carrier has made the sum, and keeps the summands for the breakdown.
	carrier link.Peer
}

// rolls returns the nodes of a part or of a zone sum.
func (p *part) rolls() roll.Book {
	if p.zone != nil {
		return rollsOf(p.zone.pages)
	}
	return roll.Book{{Region: p.head.Prefix.First().Region, Roll: p.roll}}
}

// piece returns what stands for a part or a zone sum in a breakdown.
func (p *part) piece() []byte {
	if p.zone == nil {
		return p.encoded
	}
	return engine.ZoneRef{Fingerprint: p.head.Fingerprint, Counted: p.head.Counted, Carrier: p.zone.carrier}.Append(nil)
}

// addZoneSum keeps a zone sum, unless it has one of the same nodes. It reports whether there is room.
func (b *bag) addZoneSum(more *part) bool {
	pages, size := more.zone.pages, len(more.encoded)+8*nodesOf(more)
	samePage := func(a, b offered) bool { return a.id() == b.id() && slices.Equal(a.roll, b.roll) }
	if slices.ContainsFunc(b.zoneSums, func(o *part) bool { return slices.EqualFunc(o.zone.pages, pages, samePage) }) {
		return true
	}
	if b.parts >= maxParts || b.bytes+size > maxPartBytes || slices.ContainsFunc(pages, func(o offered) bool { return b.pile(o.id()) == nil }) {
		return false
	}
	at, _ := slices.BinarySearchFunc(b.zoneSums, nodesOf(more)-1, func(o *part, nodes int) int { return cmp.Compare(nodes, nodesOf(o)) })
	b.zoneSums = slices.Insert(b.zoneSums, at, more)
	for _, page := range pages {
		p := b.pile(page.id())
		p.pages = append(p.pages, page.part)
		b.hold(p, page.region, page.roll)
	}
	b.counted += min(more.head.Counted, 1)
	b.parts, b.bytes = b.parts+1, b.bytes+size
	return true
}

func nodesOf(p *part) int { return p.head.Counted + p.head.Idle }

// zoneCover is zone sums that share no node, and their nodes by region.
type zoneCover struct {
	sums  []*part
	nodes map[uint32]roll.Roll
}

func (c *zoneCover) add(region uint32, nodes roll.Roll) {
	if c.nodes == nil {
		c.nodes = map[uint32]roll.Roll{}
	}
	c.nodes[region] = c.nodes[region].Plus(nodes)
}

// extend takes the bag's zone sums that have only wanted nodes, the largest first. It takes the node's own only if
// asked, since the summands serve a total, a flood and a peer that wants nodes apart better.
func (c *zoneCover) extend(b *bag, withOwn bool, wanted func(*pile) roll.Roll) {
	isUnwanted := func(page offered) bool {
		return c.nodes[page.id()].Common(page.roll) > 0 || !wanted(b.pile(page.id())).Holds(page.roll)
	}
	for _, z := range b.zoneSums {
		if z.summands != nil && !withOwn || slices.ContainsFunc(z.zone.pages, isUnwanted) {
			continue
		}
		c.sums = append(c.sums, z)
		for _, page := range z.zone.pages {
			c.add(page.id(), page.roll)
		}
	}
}

// zoneSumsFor returns those that a peer should be offered now. Nodes that it has asked for apart go with no others.
func (r *round) zoneSumsFor(t *tie) (c zoneCover) {
	if len(t.apart) > 0 {
		c.extend(&r.bag, false, func(p *pile) roll.Roll { return r.takes(t, p).Both(t.apart.Of(p.region)) })
	}
	c.extend(&r.bag, !r.floods(t), func(p *pile) roll.Roll { return r.takes(t, p).Minus(t.apart.Of(p.region)) })
	return c
}

// carriesZoneTo reports whether a peer is a parent in a hub. Any other would pass the sum on beside other regions, and could add up none of them.
func (r *round) carriesZoneTo(t *tie) bool {
	if r.lane != engine.Headline || !t.isParent() || !r.tree.isWide() && !r.tree.shape.AlwaysSums || r.floods(t) {
		return false
	}
	_, isHub := r.tree.sizeOfHub(t.ID.Region)
	return !r.tree.isWide() || isHub && (t.ID.Region != r.h.Self.ID.Region || r.ladder.gateway)
}

// planZoneSums returns the parts that are to go to a peer as new zone sums, and adds their nodes to the cover.
// One page that overlaps makes a whole sum useless to the root. So a sum has the regions of only one zone, since a region that came by
// a detour may be in its own zone's too. And it never has the node's own region, which the other carrier may lack.
func (r *round) planZoneSums(t *tie, c *zoneCover) (plans []zonePlan) {
	if !r.carriesZoneTo(t) {
		return nil
	}
	depth := 0
	if r.tree.isWide() {
		depth = r.h.Roster.ZoneDepth()
	}
	for _, p := range r.bag.piles {
		_, parts, _ := r.batches(t, p, c.nodes[p.region])
		if len(parts) == 0 || p.region == r.h.Self.ID.Region {
			continue
		}
		if len(plans) == 0 || roster.ZoneOf(plans[len(plans)-1].pages[0].id(), depth) != roster.ZoneOf(p.region, depth) {
			plans = append(plans, zonePlan{})
		}
		plans[len(plans)-1].take(p.name, parts)
	}
	plans = slices.DeleteFunc(plans, func(plan zonePlan) bool { return !r.paysToSum(plan) })
	for _, plan := range plans {
		for _, page := range plan.pages {
			c.add(page.id(), page.roll)
		}
	}
	return plans
}

// paysToSum reports whether a plan's parts would hold the root up, if each carrier of every zone sent as much.
func (r *round) paysToSum(plan zonePlan) bool {
	if len(plan.pages) < leastBundled || r.offering.count > 0 && areFew(plan.parts) {
		return false
	}
	return r.tree.shape.AlwaysSums || r.ladder.want*plan.size<<r.h.Roster.ZoneDepth() >= leastSummed
}

// zonePlan is a zone sum in the making.
type zonePlan struct {
	parts  []*part
	pages  []offered
	size   int
	result *part
}

// take adds the parts of the next region, and their page.
func (z *zonePlan) take(region string, parts []*part) {
	page := &part{roll: rollOf(parts), head: summary.Head{Prefix: parts[0].head.Prefix}}
	for _, next := range parts {
		h, more := &page.head, next.head
		h.Counted, h.Idle, h.Leaving, h.Stopping, h.Clones = h.Counted+more.Counted, h.Idle+more.Idle, h.Leaving+more.Leaving, h.Stopping+more.Stopping, h.Clones+more.Clones
		z.size += len(next.encoded)
	}
	z.parts, z.pages = append(z.parts, parts...), append(z.pages, offered{region, page})
}

// add may run beside the node.
func (z *zonePlan) add(epoch int64, established summary.Names, carrier link.Peer) {
	adder := summary.Adder{Epoch: epoch, Into: ident.Fleet, Established: established}
	if addAll(&adder, z.parts) != nil {
		return
	}
	if whole, err := adder.Subtotal(); err == nil {
		far := slices.ContainsFunc(z.parts, func(p *part) bool { return p.far })
		z.result = &part{head: whole.Head, encoded: whole.Append(nil), far: far, summands: z.parts, zone: &zone{z.pages, carrier}}
		z.result.latecomers = !slices.ContainsFunc(z.parts, (*part).hasPrompt)
	}
}

// keepZoneSum also hands the host the summands, which are the regions' shares of any total that has the sum.
func (r *round) keepZoneSum(z zonePlan) {
	if z.result == nil {
		for _, page := range z.pages {
			r.dropUnreadable(r.bag.pile(page.id()))
		}
		return
	}
	r.trace(z.result.head.Fingerprint, 0, z.parts)
	b := engine.Breakdown{Epoch: r.Epoch, Fingerprint: z.result.head.Fingerprint, OfZone: true, Made: true}
	for _, share := range z.parts {
		if share.head.Counted > 0 {
			b.Shares = append(b.Shares, share.encoded)
		}
	}
	if r.bag.addZoneSum(z.result) && len(b.Shares) > 0 {
		r.h.Rooted(b)
	}
}

// dropIfUnreadable is dropUnreadable for a zone sum.
func (r *round) dropIfUnreadable(z *part) {
	if _, err := summary.Decode(z.encoded); err == nil {
		return
	}
	r.bag.zoneSums = slices.DeleteFunc(r.bag.zoneSums, func(o *part) bool { return o == z })
	for _, page := range z.zone.pages {
		p := r.bag.pile(page.id())
		p.pages = slices.DeleteFunc(p.pages, func(o *part) bool { return o == page.part })
		r.recountHeld(p)
	}
}

// pagesOf returns those of some zone sums.
func pagesOf(sums []*part) (pages []offered) {
	for _, z := range sums {
		pages = append(pages, z.zone.pages...)
	}
	return pages
}

func appendZoneSums(b []byte, sums []*part, appendRoll rollWriter) []byte {
	b = wire.AppendInt(b, len(sums))
	for _, z := range sums {
		b = wire.AppendInt(z.zone.carrier.Append(b), len(z.zone.pages))
		for _, page := range z.zone.pages {
			row := total.RowOf(page.region, page.head)
			b = appendRoll(row.Append(b), page.id(), page.roll)
		}
		b = wire.AppendBytes(b, z.encoded)
	}
	return b
}

func readZoneSums(in *wire.Reader, epoch int64, readRoll rollReader) (sums []*part, err error) {
	for range in.Int(min(maxOffered, in.Len())) {
		z := &part{zone: &zone{carrier: link.ReadPeer(in)}}
		for range in.Int(min(ident.MaxRegions, in.Len())) {
			row := total.ReadRegion(in)
			region := ident.ID{Region: ident.RegionOf(row.Name)}.Prefix(ident.RegionDepth)
			page := &part{head: summary.Head{Prefix: region, Counted: row.Counted, Idle: row.Idle, Leaving: row.Leaving, Stopping: row.Stopping, Clones: row.Clones}}
			if page.roll, err = readRoll(in, region.First().Region); err != nil {
				return nil, err
			}
			z.zone.pages = append(z.zone.pages, offered{row.Name, page})
		}
		z.encoded = append(z.encoded, in.Bytes(summary.MaxSize)...)
		z.head, err = summary.DecodeHead(z.encoded)
		if err != nil || z.head.Epoch != epoch || z.head.Epochs > 0 || !pagesFit(z.zone.pages, z.head) {
			return nil, wire.ErrMalformed
		}
		sums = append(sums, z)
	}
	return sums, in.Err()
}

// pagesFit reports whether pages are in order, each fits its roll, and together they have a head's counts.
func pagesFit(pages []offered, h summary.Head) bool {
	leaving, stopping := 0, 0
	for i, page := range pages {
		nodes := len(page.roll)
		if nodes == 0 || i > 0 && page.id() <= pages[i-1].id() || !page.head.Covers(page.id(), page.roll) || max(page.head.Leaving, page.head.Stopping) > nodes {
			return false
		}
		leaving, stopping = leaving+page.head.Leaving, stopping+page.head.Stopping
	}
	return h.CoversAll(rollsOf(pages)) && h.Leaving == leaving && h.Stopping == stopping
}
