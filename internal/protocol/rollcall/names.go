package rollcall

import (
	"encoding/binary"
	"maps"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
)

// unnamed stands for the name of a roll that a node has not been told. No roll has it, since a name is shorter.
const unnamed = ^roll.Name(0)

// names are those of a total's rolls, as far as a node knows them. The zero value knows none.
type names struct {
	byRegion map[uint32]roll.Name
	// all is set if the total has no node of any other region. An abridged total does not show that.
	all bool
}

func (n names) of(region uint32) roll.Name {
	if name, found := n.byRegion[region]; found || n.all {
		return name
	}
	return unnamed
}

// namesIn returns what a total's rows show: which regions have no node in it.
func namesIn(t *total.Total) names {
	n := names{map[uint32]roll.Name{}, !t.IsAbridged()}
	rows := t.Listed()
	if t.IsAbridged() {
		for _, row := range rows {
			n.byRegion[ident.RegionOf(row.Name)] = 0
		}
	}
	n.forget(rows)
	return n
}

// forget marks the regions of some rows as having nodes, whose roll's name is not known.
func (n names) forget(rows []total.Region) {
	for _, row := range rows {
		if row.Present() > 0 {
			n.byRegion[ident.RegionOf(row.Name)] = unnamed
		}
	}
}

// after returns the names that still hold once a revision has added some shares to a total. Any region that has no row may be in Rest's.
func (n names) after(t *total.Total, shares []total.Region) names {
	next := names{map[uint32]roll.Name{}, false}
	if len(total.WithoutRest(shares)) == len(shares) {
		maps.Copy(next.byRegion, n.byRegion)
		next.all = n.all
	} else {
		for _, row := range t.Listed() {
			region := ident.RegionOf(row.Name)
			next.byRegion[region] = n.of(region)
		}
	}
	next.forget(total.WithoutRest(shares))
	return next
}

// namesFor returns the names of the rolls in some news, with zero for one that is not known.
func (r *round) namesFor(in roll.Book) (told []roll.Name) {
	for _, page := range in {
		name := r.total.names.of(page.Region)
		if name == unnamed {
			name = 0
		}
		told = append(told, name)
	}
	return told
}

// moreNamesFor returns the other names that go with an abridged total, which does not show whether they have changed:
// those of the regions that the peer carries, or all for the root's deputy.
func (r *round) moreNamesFor(t *tie, in roll.Book, confirmed map[uint32]bool) names {
	known, told := r.total.names, names{byRegion: map[uint32]roll.Name{}}
	tell := func(region uint32) {
		if name := known.of(region); name != unnamed && !confirmed[region] && (told.all || in.Of(region) == nil) {
			told.byRegion[region] = name
		}
	}
	told.all = t.isMate() && len(r.ladder.parents) == 0 && known.all && !slices.Contains(slices.Collect(maps.Values(known.byRegion)), unnamed)
	if told.all {
		for region := range known.byRegion {
			tell(region)
		}
		return told
	}
	for _, page := range t.offered {
		tell(page.Region)
	}
	tell(t.ID.Region)
	return told
}

// learnNames takes the names of rolls, which hold for that very total alone.
func (r *round) learnNames(digest uint64, n news) {
	known := &r.total.names
	if digest != r.total.digest || r.lane != engine.Headline {
		return
	}
	learn := func(region uint32, name roll.Name) {
		if known.of(region) == unnamed {
			known.byRegion[region] = name
			r.learning++
		}
	}
	for i, page := range n.in {
		if len(n.names) == len(n.in) && n.names[i] != 0 {
			learn(page.Region, n.names[i])
		}
	}
	for region, name := range n.moreNames.byRegion {
		learn(region, name)
	}
	known.all = known.all || n.moreNames.all
}

// inferEmptyRolls notes that an abridged total has no node of any other region, once the rolls that the node knows have all that it counts.
func (r *round) inferEmptyRolls() {
	known, counted, idle := &r.total.names, 0, 0
	for _, p := range r.bag.piles {
		counted, idle = counted+p.in.Counted(), idle+p.in.Idle()
	}
	if known.all || r.rank.lost || counted != r.total.counted || idle != r.total.idle {
		return
	}
	for _, p := range r.bag.piles {
		if len(p.in) > 0 {
			known.byRegion[p.region] = known.of(p.region)
		}
	}
	known.all = true
	r.learning++
}

// The flags of the further names.
const namesAreAll, namesAreConfirmed = 1, 2

// appendNames appends those of the pages that are in the total, and then any others with their regions, and any confirmations.
func (n news) appendNames(b []byte) []byte {
	more, flags := n.moreNames.byRegion, namesAreConfirmed*min(len(n.confirmations), 1)
	if n.moreNames.all {
		flags |= namesAreAll
	}
	b = wire.AppendInt(b, len(n.names)<<1|min(len(more)+flags, 1))
	for _, name := range n.names {
		b = name.Append(b)
	}
	if len(more)+flags == 0 {
		return b
	}
	b = wire.AppendInt(wire.AppendInt(b, flags), len(more))
	for _, region := range slices.Sorted(maps.Keys(more)) {
		b = more[region].Append(binary.BigEndian.AppendUint32(b, region))
	}
	if len(n.confirmations) > 0 {
		b = appendConfirmations(b, n.confirmations)
	}
	return b
}

func (n *news) readNames(in *wire.Reader) {
	count := in.Int(2*min(ident.MaxRegions, in.Len()) + 1)
	for range count >> 1 {
		n.names = append(n.names, roll.ReadName(in))
	}
	if count&1 == 0 {
		return
	}
	flags := in.Int(namesAreAll | namesAreConfirmed)
	n.moreNames = names{map[uint32]roll.Name{}, flags&namesAreAll != 0}
	for range in.Int(min(2*ident.MaxRegions, in.Len())) {
		region := in.Uint32()
		n.moreNames.byRegion[region] = roll.ReadName(in)
	}
	if flags&namesAreConfirmed != 0 {
		n.confirmations = readConfirmations(in)
	}
}
