package rollcall

import (
	"bytes"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
)

// A node that stands in for a carrier lacks the last epoch's rolls, and the keys of nodes that took another way would cost it fifty
// times as much as their places there. But only the roster shards below it need them. So in a large fleet it passes them on unread.

// rosterShardRoll is nodes of one roster shard that are in the total, written against the last epoch's roll.
type rosterShardRoll struct {
	rosterShard ident.Prefix
	encoded     []byte
}

// packRosterShards takes out of some nodes those that a peer could be told only key by key, and returns them by roster shard.
func (r *round) packRosterShards(t *tie, region uint32, nodes roll.Roll) (packed roll.Roll, rosterShards []*rosterShardRoll) {
	if r.rank.present() <= wholeRoll || t.isParent() || r.tree.shape.WholeRolls || r.tree.mayBeNarrow() {
		return nil, nil
	}
	base := r.base().Of(region)
	nodes = nodes.Minus(t.offered.Of(region))
	nodes = nodes[min(len(nodes), 1):] // One stays, and brings the name of its region's roll.
	switch {
	case t.isMate() && 2*base.Common(nodes) < len(nodes):
		return r.packParts(t, r.bag.pile(region), nodes, leastPacked)
	case r.sharesTheTop(t) && 2*len(t.spokeOf.Of(region)) < len(base):
		return r.packParts(t, r.bag.pile(region), nodes, fewNodes) // Smaller parts may have come to this node alone.
	}
	for len(nodes) > 0 {
		rosterShard := ident.ID{Region: region, Node: uint64(nodes[0])}.Prefix(r.rosterShardDepth(region))
		keys, last := nodes.Within(rosterShard), base.Within(rosterShard)
		nodes = nodes[len(keys):]
		// A peer that carries the shard is told its few other keys, or it would lack the next epoch's base too.
		carries := rosterShard.Has(t.ID) || 2*len(t.offered.Of(region).Within(rosterShard)) >= len(last)
		if len(keys) >= leastPacked && !carries && len(t.spokeOf.Of(region).Within(rosterShard)) == 0 {
			packed, rosterShards = append(packed, keys...), append(rosterShards, &rosterShardRoll{rosterShard, keys.Append(nil, roll.Bases{Last: []roll.Roll{last}})})
		}
	}
	return packed, rosterShards
}

// packParts is packRosterShards where either end lacks the last epoch's roll. A mate has the same children, and so most of the same parts.
// Each roll is addressed to one of its nodes, so a mate that lacks the part passes it to the child that made it.
func (r *round) packParts(t *tie, p *pile, nodes roll.Roll, least int) (packed roll.Roll, rosterShards []*rosterShardRoll) {
	nodes = nodes.Minus(slices.Concat(r.around(t, p.region, nodes, nil)...))
	left := nodes
	for _, part := range p.parts {
		if part.summands != nil {
			continue
		}
		if keys := left.Both(part.roll); len(keys) >= least {
			encoded := keys.Append(nil, roll.Bases{Parts: []roll.Named{{Name: part.roll.Name(), Keys: part.roll}}})
			left, rosterShards = left.Minus(keys), append(rosterShards, &rosterShardRoll{ident.ID{Region: p.region, Node: uint64(keys[0])}.Prefix(ident.LeafDepth), encoded})
		}
	}
	return nodes.Minus(left), rosterShards
}

// unreadFor returns those of a pile's unread rolls that concern a peer, and that it has not been given.
func (r *round) unreadFor(t *tie, p *pile) []*rosterShardRoll {
	return slices.DeleteFunc(slices.Clone(p.unread), func(b *rosterShardRoll) bool {
		return t.isParent() || t.belief.unread[b] || !b.rosterShard.Has(t.ID) && len(t.offered.Of(p.region).Within(b.rosterShard)) == 0
	})
}

// learnRosterShards learns the nodes of the rolls that it can read, and keeps the other rolls.
func (r *round) learnRosterShards(from *tie, rosterShards []*rosterShardRoll) {
	var in roll.Book
	for _, b := range rosterShards {
		region := b.rosterShard.First().Region
		nodes, err := r.readRoll(wire.NewReader(b.encoded), region)
		same := func(o *rosterShardRoll) bool { return bytes.Equal(o.encoded, b.encoded) }
		if p := r.bag.pile(region); err == nil {
			in.Add(region, nodes)
		} else if p != nil && !r.rank.lost && len(p.unread) < maxUnread && !slices.ContainsFunc(p.unread, same) {
			b.encoded, p.unread = bytes.Clone(b.encoded), append(p.unread, b)
			r.bag.hasUnread = true
			from.belief.has(nil, []*rosterShardRoll{b})
			r.learning++
		}
	}
	if len(in) > 0 {
		from.belief.has(in, nil)
		r.learn(in)
	}
}

func appendRosterShards(b []byte, rosterShards []*rosterShardRoll) []byte {
	b = wire.AppendInt(b, len(rosterShards))
	for _, o := range rosterShards {
		b = wire.AppendBytes(o.rosterShard.Append(b), o.encoded)
	}
	return b
}

func readRosterShards(in *wire.Reader) (rosterShards []*rosterShardRoll) {
	for range in.Int(in.Len()) {
		rosterShards = append(rosterShards, &rosterShardRoll{ident.ReadPrefix(in), in.Bytes(maxRosterShardRoll)})
	}
	return rosterShards
}
