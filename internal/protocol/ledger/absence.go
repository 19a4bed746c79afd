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
	// epoch is that of the last majority's total whose roll was known. Row and present are the region's in it.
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
}

// KeepPlaces takes an epoch's final total with the roll of the node's own region, and raises that region's count if newcomers have filled the places of silent nodes.
func (l *Ledger) KeepPlaces(t *total.Total, region string, keys roll.Roll) {
	at, known := l.find(region)
	regions := t.Regions()
	i, heard := slices.BinarySearchFunc(regions, total.Region{Name: region}, total.Region.Compare)
	if !known || !heard || keys.Counted() != regions[i].Counted || keys.Idle() != regions[i].Idle || !l.IsMajority(t) || l.Unsure {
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
	a.limit(r.unexplained(a.epoch, before))
	a.take(t.Epoch, seen, keys.Nodes())
	if taken := a.silent() - r.unexplained(t.Epoch, seen); taken > 0 && len(a.groups) > 0 && l.closeOf(t.Epoch) > r.date {
		r.nodes += taken
		l.changed()
	}
}

func (a *absences) take(epoch int64, row total.Region, present roll.Roll) {
	for i := range a.groups {
		g := &a.groups[i]
		g.silent, g.among = g.silent-g.among.Common(present), g.among.Minus(present)
	}
	// After a gap, nothing says how many stopped in it.
	if gone := a.present.Minus(present); epoch == a.epoch+1 {
		a.groups = append(a.groups, absence{gone, len(gone) - a.row.Leaving - a.row.Stopping})
	}
	a.groups = slices.DeleteFunc(a.groups, func(g absence) bool { return g.silent <= 0 })
	a.epoch, a.row, a.present = epoch, row, present
}

func (a *absences) silent() (nodes int) {
	for _, g := range a.groups {
		nodes += g.silent
	}
	return nodes
}

// limit writes off those that have been silent longest, until only so many are left.
func (a *absences) limit(nodes int) {
	excess := a.silent() - nodes
	for i := 0; i < len(a.groups) && excess > 0; i++ {
		off := min(excess, a.groups[i].silent)
		a.groups[i].silent, excess = a.groups[i].silent-off, excess-off
	}
}
