package rollcall

import (
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/roster"
)

// A peer is told who is in the total from its own roster shard, and from each roster shard of which it has offered a node.
// So a roll goes only where its nodes have come from, and is written as pieces of the parts that brought them.

// sharedPart is a part that both ends of a tie hold.
type sharedPart struct {
	region uint32
	roll.Named
	// theirs is set if the peer has offered it.
	theirs bool
}

// around returns the stretches of a region's roll that lie in a peer's own roster shard, or in that of any of some nodes.
func (r *round) around(t *tie, region uint32, of, nodes roll.Roll) []roll.Roll {
	if t.ID.Region == region {
		nodes = nodes.Plus(roll.Roll{roll.KeyOf(t.ID, true)})
	}
	return of.Around(nodes, r.rosterShardDepth(region))
}

func (r *round) rosterShardDepth(region uint32) int {
	return roster.ShardDepth(r.h.Roster.Expected(region))
}

// concerns returns the nodes of a pile that are in the total, and that a peer needs to know of.
func (r *round) concerns(t *tie, p *pile, gives bool) roll.Roll {
	offered, asks := t.offered.Of(p.region), t.heard.flags&flagTeach != 0
	abroad := p.region != t.ID.Region
	switch {
	case r.link().Strained() && abroad && !asks && !t.familiar:
		return p.in.Both(offered)
	case t.isMate() && (t.familiar && t.restartedAt == 0 || asks || r.sharesTheTop(t)), t.isParent() && asks && len(p.held) > 0 && !r.isLargeDeputy(t):
		return p.in
	case t.isParent() && (gives || asks):
		return p.in.Both(offered.Plus(t.belief.holds.Of(p.region)))
	case t.isParent():
		return nil
	case abroad && t.isMate():
		return p.in.Both(offered)
	case len(p.in) > wholeRoll && t.down != lead && !gives && t.givenAt == 0:
		// It gets its totals from another, and with them the roster shards.
		return p.in.Both(offered).Plus(slices.Concat(r.around(t, p.region, p.in, nil)...))
	}
	stretches := r.around(t, p.region, p.in, offered)
	if hasAll := len(stretches) == 1 && len(stretches[0]) == len(p.in); len(offered) > 0 && !hasAll {
		stretches = r.around(t, p.region, p.in, offered.Plus(t.usual.Of(p.region))) // Latecomers go to only one parent.
	}
	if len(stretches) == 1 {
		return stretches[0] // It shares the pile's memory.
	}
	return slices.Concat(stretches...)
}

// sharesTheTop reports whether a peer is the other of a large fleet's root and deputy. Each gives the total to half of the
// gateways, so each needs every roll, and they have the same large parts to write those against.
func (r *round) sharesTheTop(t *tie) bool {
	return t.isMate() && len(r.ladder.parents) == 0 && r.rank.present() > wholeRoll && !r.tree.isWide()
}

// isLargeDeputy reports whether a parent in a large fleet has a better one beside it. It adds to no total, so it needs no whole rolls.
func (r *round) isLargeDeputy(t *tie) bool {
	parents := r.ladder.parents
	return r.rank.present() > wholeRoll && len(parents) > 0 && t.peer != parents[0] && r.tree.health(parents[0]) != silent
}

// has notes nodes that the peer knows to be in the total, and unread rolls that it holds.
func (b *belief) has(in roll.Book, unread []*rosterShardRoll) {
	for _, page := range in {
		b.knows.Add(page.Region, page.Roll)
	}
	for _, rosterShard := range unread {
		if b.unread == nil {
			b.unread = map[*rosterShardRoll]bool{}
		}
		b.unread[rosterShard] = true
	}
}

// tellAgain has a peer told who is in the total, though it has been. Of large rolls it doubts only what it has
// offered, but for a parent's or a deputy's first question about a total. Those may have to add to it, and
// forget all rolls when some other peer gives them a revised total whole.
func (r *round) tellAgain(t *tie) {
	var kept roll.Book
	if nodesIn(t.belief.knows) > wholeRoll && (t.down != none && !r.sharesTheTop(t) || t.toldAgain == r.total) {
		for _, page := range t.belief.knows {
			kept.Set(page.Region, page.Roll.Minus(t.offered.Of(page.Region)))
		}
	}
	t.belief.knows, t.belief.learning, t.toldAgain = kept, 0, r.total
}

// baseline is the lane of a round, and its learning at some time.
type baseline struct {
	lane     engine.Lane
	learning int
}

// base returns the nodes that this one knew to be in the last epoch's total.
func (r *round) base() roll.Book {
	if before := r.before(); r.rolls == nil && before != nil && r.rollsAt != (baseline{before.lane, before.learning}) {
		r.rollsAt = baseline{before.lane, before.learning}
		for _, p := range before.bag.piles {
			r.rolls.Set(p.region, p.in.Nodes())
		}
	}
	return r.rolls
}

// rollWriter appends a roll of some region, and rollReader reads one.
type (
	rollWriter func(b []byte, region uint32, nodes roll.Roll) []byte
	rollReader func(in *wire.Reader, region uint32) (roll.Roll, error)
)

// writerFor writes against the parts that a peer holds too, and the roster shards that the two spoke of in the last epoch.
func (r *round) writerFor(t *tie) rollWriter {
	return func(b []byte, region uint32, nodes roll.Roll) []byte {
		var bases roll.Bases
		if r.tree.shape.WholeRolls || len(nodes) == 1 {
			return nodes.Append(b, bases)
		}
		for _, p := range t.shared {
			if p.region == region {
				bases.Parts = append(bases.Parts, p.Named)
			}
		}
		// On narrow links the last total may have reached only one of the two, and a wrong guess has the figures sent again.
		if t.heard.flags&flagWhole == 0 && !r.tree.mayBeNarrow() {
			bases.Last = r.around(t, region, r.base().Of(region), t.spokeOf.Of(region))
		}
		return nodes.Append(b, bases)
	}
}

func (r *round) readRoll(in *wire.Reader, region uint32) (roll.Roll, error) {
	var parts []roll.Named
	if at, found := r.bag.find(region); found {
		parts = r.bag.piles[at].named
	}
	return roll.Read(in, parts, r.base().Of(region))
}

// share notes parts that a peer has offered or acknowledged.
func (t *tie) share(parts []offered, theirs bool) {
	for _, p := range parts {
		if len(p.roll) > 1 && len(t.shared) < maxParts {
			t.shared = append(t.shared, sharedPart{ident.RegionOf(p.region), roll.Named{Name: p.roll.Name(), Keys: p.roll}, theirs})
		}
	}
}

// doubtShared follows a reset. The peer may have acknowledged offers that it could not read.
// After a second it may lack even the parts that it has offered.
func (t *tie) doubtShared() {
	t.shared = slices.DeleteFunc(t.shared, func(p sharedPart) bool { return !p.theirs || t.heard.reset })
	t.heard.reset = true
}

// spokenOf returns a node of each roster shard whose roll a peer is taken to have by the end of the round.
// A child that has only passed some of it on unread does not.
func (t *tie) spokenOf() (nodes roll.Book) {
	for _, page := range slices.Concat(t.belief.knows, t.belief.holds) {
		nodes.Add(page.Region, page.Roll)
	}
	for unread := range t.belief.unread {
		if region := unread.rosterShard.First().Region; !t.isMate() {
			nodes.Set(region, nodes.Of(region).Minus(nodes.Of(region).Within(unread.rosterShard)))
		}
	}
	return nodes
}
