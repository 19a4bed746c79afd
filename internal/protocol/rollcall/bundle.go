package rollcall

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/protocol/engine"
)

// With each total a peer is told the roll of every region that it has offered, and that roll's name. Among thousands of regions
// that would be most of what a root sends. But as a rule those rolls are just as they were offered. So news of an abridged
// total confirms a whole offer by its hash, and spells out only the regions whose rolls differ.

// An offer is worth naming if it has leastBundled regions. A round keeps up to maxBundles.
const leastBundled, maxBundles = 3, 1024

// bundle is the rolls of one offer. Its sender and its receivers all keep it.
type bundle struct {
	hash  uint64
	rolls roll.Book
	// names are those of the rolls, in the same order.
	names []roll.Name
}

// confirmation says that a total's rolls are exactly those of a bundle, in all of its regions but some.
type confirmation struct {
	hash uint64
	// except are the places of those regions in the bundle, in rising order.
	except []int
}

// keepBundle notes the rolls of an offer that the node has sent or taken. It returns nil if they are not worth naming.
func (r *round) keepBundle(rolls roll.Book) *bundle {
	if r.lane != engine.Headline || len(rolls) < leastBundled || len(r.bag.bundles) >= maxBundles {
		return nil
	}
	b := &bundle{rolls: rolls}
	var text []byte
	for _, page := range rolls {
		b.names = append(b.names, page.Roll.Name())
		text = b.names[len(b.names)-1].Append(binary.BigEndian.AppendUint32(text, page.Region))
	}
	b.hash = xxhash.Sum64(text)
	if known := r.bag.bundle(b.hash); known != nil {
		return known
	}
	r.bag.bundles = append(r.bag.bundles, b)
	return b
}

func (b *bag) bundle(hash uint64) *bundle {
	if at := slices.IndexFunc(b.bundles, func(o *bundle) bool { return o.hash == hash }); at >= 0 {
		return b.bundles[at]
	}
	return nil
}

// bundlesOf returns those that a peer is taken to have: its own, or all if it is the root's deputy, which has the same children.
func (r *round) bundlesOf(t *tie) []*bundle {
	switch {
	case !r.total.isAbridged():
		return nil
	case t.isMate() && len(r.ladder.parents) == 0 && r.isMaker():
		return r.bag.bundles
	}
	return t.bundles
}

// confirm returns the confirmations of a peer's bundles, and the regions that need not be spelt out. Unless all are due, it leaves out
// those that have no untold node. A deputy that asks who is in the total may lack a bundle, so what it has offered is spelt out too.
func (r *round) confirm(t *tie, allDue bool, untold roll.Book) (all []confirmation, regions map[uint32]bool) {
	asks := t.heard.flags&flagTeach != 0
	for _, b := range r.bundlesOf(t) {
		c, due := confirmation{hash: b.hash}, false
		for i, page := range b.rolls {
			if r.total.names.of(page.Region) != b.names[i] {
				c.except = append(c.except, i)
			} else {
				due = due || allDue || asks || len(untold.Of(page.Region)) > 0
			}
		}
		if !due {
			continue
		}
		if all = append(all, c); regions == nil {
			regions = map[uint32]bool{}
		}
		for i := range c.confirmed(b) {
			region := b.rolls[i].Region
			regions[region] = !asks || !t.isMate() || len(t.offered.Of(region)) == 0
		}
	}
	return all, regions
}

// confirmed yields the places in a bundle that are not excepted.
func (c confirmation) confirmed(b *bundle) iter.Seq[int] {
	return func(yield func(int) bool) {
		except := c.except
		for i := range b.rolls {
			if len(except) > 0 && except[0] == i {
				except = except[1:]
			} else if !yield(i) {
				return
			}
		}
	}
}

// spellOut adds to some news the rolls and the names that its confirmations stand for. It skips those of bundles that the node lacks, and reports whether it had all.
func (r *round) spellOut(n *news) bool {
	if len(n.confirmations) == 0 {
		return true
	}
	in, hadAll := slices.Clone(n.in), true
	for i, page := range n.in {
		n.moreNames.byRegion[page.Region] = unnamed
		if len(n.names) == len(n.in) && n.names[i] != 0 {
			n.moreNames.byRegion[page.Region] = n.names[i]
		}
	}
	for _, c := range n.confirmations {
		b := r.bag.bundle(c.hash)
		if b == nil {
			n.moreNames.all, hadAll = false, false
			continue
		}
		for i := range c.confirmed(b) {
			in, n.moreNames.byRegion[b.rolls[i].Region] = append(in, b.rolls[i]), b.names[i]
		}
	}
	n.in, n.names = roll.BookOf(in), nil
	return hadAll
}

func appendConfirmations(b []byte, all []confirmation) []byte {
	b = wire.AppendInt(b, len(all))
	for _, c := range all {
		b = wire.AppendInt(binary.BigEndian.AppendUint64(b, c.hash), len(c.except))
		next := 0
		for _, at := range c.except {
			b, next = wire.AppendInt(b, at-next), at+1
		}
	}
	return b
}

func readConfirmations(in *wire.Reader) (all []confirmation) {
	for range in.Int(min(maxBundles, in.Len())) {
		c, next := confirmation{hash: in.Uint64()}, 0
		for range in.Int(min(ident.MaxRegions, in.Len())) {
			next += in.Int(ident.MaxRegions) + 1
			c.except = append(c.except, next-1)
		}
		all = append(all, c)
	}
	return all
}
