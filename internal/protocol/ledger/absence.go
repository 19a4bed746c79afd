package ledger

import (
	"slices"

	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/total"
)

// By counts alone, a newcomer cannot be told from a silent node that is back. It would take that node's place, and the next
// stop or leave would then take the silent node out of the count. So a region's own nodes go by its rolls, and keep those places.

// absences is who has vanished from a node's own region.
type absences struct {
	// epoch is that of the last total whose roll was known. Row and present are the region's in it.
	epoch   int64
	row     total.Region
	present roll.Roll
	// groups are oldest first.
	groups []absence
}

// absence is the nodes that went after one epoch. So many of them are silent, and the others stopped or left.
type absence struct {
	among  roll.Roll
	silent int
	// unsure is set if this node was not with a majority when they went. They may have been replaced on its side.
	unsure bool
}

// KeepPlaces takes an epoch's final total with the roll of the node's own region, and raises
// that region's count if newcomers have filled the places of silent nodes.
func (l *Ledger) KeepPlaces(t *total.Total, region string, keys roll.Roll) {
	at, known := l.find(region)
	regions := t.Regions()
	i, heard := slices.BinarySearchFunc(regions, total.Region{Name: region}, total.Region.Compare)
	if !known || !heard || keys.Counted() != regions[i].Counted || keys.Idle() != regions[i].Idle || l.Unsure {
		return
	}
	r, a, seen := &l.rows[at], &l.absences, regions[i]
	// A newcomer reports its start in the next epoch, and so cancels a stop of this one.
	seen.Idle = max(seen.Idle-seen.Stopping, 0)
	// Those that have been forgotten, or have aged out, are no longer in the count.
	before := a.row
	if l.closeOf(a.epoch) <= r.date {
		before.Counted -= before.Leaving + before.Stopping // nor are those that went then
	}
	a.limit(r.unexplained(a.epoch, before), false)
	if a.take(t.Epoch, seen, keys.Nodes(), l.IsMajority(t)) {
		a.limit(r.unexplained(t.Epoch, seen), true)
	}
	if taken := a.silent() - r.unexplained(t.Epoch, seen); taken > 0 && a.silent() > 0 && l.closeOf(t.Epoch) > r.date {
		r.nodes += taken
		l.changed()
	}
}

// take notes who has gone and who is back. It reports whether the node has rejoined a majority, whose count then settles the unsure groups.
func (a *absences) take(epoch int64, row total.Region, present roll.Roll, majority bool) (rejoined bool) {
	gap := epoch != a.epoch+1
	for i, g := range a.groups {
		back := g.among.Common(present)
		a.groups[i].silent, a.groups[i].among = g.silent-back, g.among.Minus(present)
		rejoined = rejoined || g.unsure && back > 0
	}
	gone := a.present.Minus(present)
	a.groups = append(a.groups, absence{gone, len(gone) - a.row.Leaving - a.row.Stopping, gap || !majority})
	a.groups = slices.DeleteFunc(a.groups, func(g absence) bool { return g.silent <= 0 })
	a.epoch, a.row, a.present = epoch, row, present
	return majority && (rejoined || gap)
}

func (a *absences) silent() (nodes int) {
	for _, g := range a.groups {
		nodes += g.silent
	}
	return nodes
}

// limit writes off the nodes that have been silent longest, until only so many are left. To settle, it takes only the unsure, and is sure of the rest.
func (a *absences) limit(nodes int, settle bool) {
	excess := a.silent() - nodes
	for i, g := range a.groups {
		if off := min(excess, g.silent); off > 0 && (g.unsure || !settle) {
			a.groups[i].silent, excess = g.silent-off, excess-off
		}
		a.groups[i].unsure = g.unsure && !settle
	}
}
