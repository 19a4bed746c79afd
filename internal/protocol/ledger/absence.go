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
	// epoch is that of the last total whose roll was known. Row and counted are the region's in it.
	epoch   int64
	row     total.Region
	counted roll.Roll
	// side is how many nodes that total counted, if it was a minority's.
	side int
	// groups are oldest first.
	groups []absence
}

// absence is the nodes that went after one epoch. So many of them are silent or have stopped, and the others left.
type absence struct {
	among           roll.Roll
	silent, stopped int
	// unsure is set if this node was not with a majority when they went. They may have been replaced on its side.
	unsure bool
}

// KeepPlaces takes an epoch's final total with the roll of the node's own region, and raises
// that region's count if newcomers have filled the places of silent nodes.
func (s *Sync) KeepPlaces(t *total.Total, region string, keys roll.Roll) {
	if s.keepPlaces(t, region, keys) {
		s.spread() // No total shows this rise to the other regions.
	}
}

func (l *Ledger) keepPlaces(t *total.Total, region string, keys roll.Roll) (raised bool) {
	at, known := l.find(region)
	regions := t.Regions()
	i, heard := slices.BinarySearchFunc(regions, total.Region{Name: region}, total.Region.Compare)
	if !known || !heard || keys.Counted() != regions[i].Counted || keys.Idle() != regions[i].Idle || l.Unsure {
		return false
	}
	r, a, seen := &l.rows[at], &l.absences, regions[i]
	counted, idle := keys.Split()
	// Those that have been forgotten, or have aged out, are no longer in the count.
	before := a.row
	if l.closeOf(a.epoch) <= r.date {
		before.Counted -= before.Leaving + before.Stopping // nor are those that went then
	}
	a.limit(r.unexplained(a.epoch, before))
	majority, old := l.IsMajority(t), t.Counted
	for _, region := range regions {
		old -= region.Starting
	}
	healed := a.take(t.Epoch, counted, seen.Starting, majority) || a.side > 0 && old > a.side
	// A silent node stays so until it is counted. A newcomer reports its start in the next epoch, and so cancels a stop of this one.
	seen.Idle = max(seen.Idle-a.among(idle)-seen.Stopping, 0)
	a.row, a.side = seen, 0
	if !majority {
		a.side = t.Counted
	} else if healed {
		// While this node was away, the majority may have seen nodes replaced, or forgotten them.
		a.limit(r.unexplained(t.Epoch, seen))
		for i := range a.groups {
			a.groups[i].unsure = false
		}
	}
	// Beyond 7/4 of those that are up, answers are partial anyway, and more would cost the majority that ageing needs.
	taken := min(a.silent()-r.unexplained(t.Epoch, seen), (t.Counted+t.Idle)*7/4+l.Stopped(t.Epoch)-l.sum)
	if taken <= 0 || a.silent() == 0 || l.closeOf(t.Epoch) <= r.date {
		return false
	}
	r.nodes += taken
	l.changed()
	return true
}

// take notes who has gone and who is back. It reports whether this node has been away: it has missed an epoch, or sees unsure nodes again.
func (a *absences) take(epoch int64, counted roll.Roll, starts int, majority bool) (away bool) {
	gap := epoch != a.epoch+1
	// A start that brings no new name follows a stop or a leave, and that node has not gone.
	arrived := counted.Minus(a.counted)
	went := max(a.row.Leaving+a.row.Stopping-max(starts-len(arrived), 0), 0)
	for _, g := range a.groups {
		arrived = arrived.Minus(g.among)
	}
	// The starts that the newcomers leave over are of nodes that had stopped.
	starts = max(starts-len(arrived), 0)
	for i, g := range slices.Backward(a.groups) {
		back := g.among.Common(counted)
		restarted := min(back, g.stopped, starts)
		a.groups[i], starts = absence{g.among.Minus(counted), g.silent - back + restarted, g.stopped - restarted, g.unsure}, starts-restarted
		away = away || g.unsure && back > 0
	}
	gone := a.counted.Minus(counted)
	a.groups = append(a.groups, absence{gone, len(gone) - went, min(went, a.row.Stopping), !majority})
	a.groups = slices.DeleteFunc(a.groups, func(g absence) bool { return g.silent <= 0 })
	a.epoch, a.counted = epoch, counted
	return away || gap
}

// among returns how many of some nodes may be silent ones.
func (a *absences) among(keys roll.Roll) (nodes int) {
	for _, g := range a.groups {
		nodes += min(g.among.Common(keys), g.silent)
	}
	return nodes
}

func (a *absences) silent() (nodes int) {
	for _, g := range a.groups {
		nodes += g.silent
	}
	return nodes
}

// limit writes off the nodes that have been silent longest, until only so many are left.
func (a *absences) limit(nodes int) {
	excess := a.silent() - nodes
	for i, g := range a.groups {
		if off := min(excess, g.silent); off > 0 {
			a.groups[i].silent, excess = g.silent-off, excess-off
		}
	}
}
