package ledger

import (
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

// muster is what one total shows of a region, by name.
type muster struct {
	epoch int64
	row   total.Region
	// counted and idle share no node.
	counted, idle roll.Roll
	// up is how many nodes the total shows in all regions, and old how many of them it counts that have not just started.
	up, old int
	// side is how many it counts, if it is a minority's.
	side int
}

// absences is who was in a region at its last muster, and who had vanished from it by then. It is never changed in place.
type absences struct {
	muster
	// groups are oldest first.
	groups []absence
	// held is set if this muster and the one before were both a majority's. It is not shared.
	held bool
	// newcomers is how many nodes this muster is the first to count that have no place, and cancel no stop.
	// Outlived is how many had stopped, and are counted again with no start. Nor are those shared.
	newcomers, outlived int
	// stoppers went as they stopped, and are not back. They are kept only while any stop is pending, and are not shared.
	stoppers roll.Roll
}

// absence is the nodes that went after one epoch. So many of them are silent or have stopped, and the others left.
type absence struct {
	// epoch is the last that is known to have counted them all.
	epoch           int64
	among           roll.Roll
	silent, stopped int
	// stoppers is a filter of those that stopped.
	stoppers int
	// unsure is set if no majority saw them go. They may have been replaced on its side.
	unsure bool
}

// next returns the absences at a later muster. Went is who is known to have come and gone since, and leavers are some of their names.
// Placeless is how many of the nodes that have arrived were not silent.
func (a absences) next(m muster, went change, leavers roll.Roll) (next absences, placeless int) {
	next = absences{muster: m, groups: slices.Clone(a.groups), held: a.side == 0 && m.side == 0}
	arrived, gone := m.counted.Minus(a.counted), a.counted.Minus(m.counted)
	// A start that brings no new name follows a stop or a leave, and that node has not gone.
	stayed := max(went.started-len(arrived), 0)
	for _, g := range a.groups {
		arrived = arrived.Minus(g.among)
	}
	placeless = len(arrived)
	for i, g := range slices.Backward(a.groups) {
		back := g.among.Both(m.counted)
		// The starts that the newcomers leave over may be of nodes that had stopped.
		restarted := min(len(mayHaveStopped(g.stoppers, back)), g.stopped, max(went.started-placeless, 0))
		placeless += restarted
		g.among, g.silent, g.stopped = g.among.Minus(back), g.silent-len(back)+restarted, g.stopped-restarted
		next.groups[i] = g
	}
	left := leavers.Both(gone)
	if len(left) > went.left {
		left = nil // Some have been back since.
	}
	// A node that has left, and is back at once, has no place either.
	rejoined := max(min(leavers.Common(m.counted)-m.row.Leaving, went.left-len(left), stayed), went.left-len(gone), 0)
	g := absence{epoch: a.epoch, among: gone.Minus(left), stoppers: went.stoppers, unsure: m.side > 0}
	stopped := max(went.stopped-max(stayed-rejoined, 0), 0)
	stoppers := mayHaveStopped(g.stoppers, gone)
	g.stopped, next.stoppers = min(stopped, len(stoppers)), a.stoppers.Minus(m.counted).Plus(stoppers)
	next.outlived = stopped - g.stopped
	g.silent = min(len(gone)-went.left+rejoined-g.stopped, len(g.among))
	next.groups = slices.DeleteFunc(append(next.groups, g), func(g absence) bool { return g.silent <= 0 })
	return next, placeless + rejoined
}

// mayHaveStopped returns those of some nodes that a filter of stoppers holds. A key lacks the last bit of its node's hash.
func mayHaveStopped(stoppers int, keys roll.Roll) (held roll.Roll) {
	for _, k := range keys {
		even, odd := summary.FilterOf(ident.ID{Node: uint64(k)}), summary.FilterOf(ident.ID{Node: uint64(k) | 1})
		if stoppers&even == even || stoppers&odd == odd {
			held = append(held, k)
		}
	}
	return held
}

// healedBy reports whether a muster is the first in which a side that had no majority meets one.
func (a absences) healedBy(m muster) bool {
	isBack := func(g absence) bool { return g.unsure && g.among.Common(m.counted) > 0 }
	return m.side == 0 && (a.side > 0 && m.old > a.side || slices.ContainsFunc(a.groups, isBack))
}

// present returns the muster's row with only those idle nodes that add to the region. A silent node stays so
// until it is counted. A newcomer reports its start in the next epoch, and so cancels a stop of this one.
func (a absences) present() total.Region {
	row := a.row
	row.Idle = len(a.idle) - row.Stopping
	for _, g := range a.groups {
		row.Idle -= min(g.among.Common(a.idle), g.silent)
	}
	row.Idle = max(row.Idle, 0)
	return row
}

func (a absences) silent() (nodes int) {
	for _, g := range a.groups {
		nodes += g.silent
	}
	return nodes
}

// silentSince returns how many of the nodes that do not even sit out were counted in an epoch or later.
func (a absences) silentSince(epoch int64) (nodes int) {
	for _, g := range a.groups {
		if g.epoch >= epoch {
			nodes += max(g.silent-g.among.Common(a.idle), 0)
		}
	}
	return nodes
}

// within returns the absences without the nodes that have been silent longest, so that only so many are left.
func (a absences) within(nodes int) absences {
	excess := a.silent() - max(nodes, 0)
	for excess > 0 && excess >= a.groups[0].silent {
		excess, a.groups = excess-a.groups[0].silent, a.groups[1:]
	}
	if excess > 0 {
		a.groups = slices.Clone(a.groups)
		a.groups[0].silent -= excess
	}
	return a
}

// hidesLeavers reports whether any of the names may be of a node that has left.
func (a absences) hidesLeavers() bool {
	return slices.ContainsFunc(a.groups, func(g absence) bool { return len(g.among) > g.silent+g.stopped })
}

// narrowedBy returns the absences without the names that another account of the same nodes knows not to be silent.
func (a absences) narrowedBy(other absences) absences {
	a.groups = slices.Clone(a.groups)
	for i, g := range a.groups {
		at := slices.IndexFunc(other.groups, func(o absence) bool { return o.epoch == g.epoch && o.silent == g.silent })
		if at >= 0 && g.among.Common(other.groups[at].among) >= g.silent {
			a.groups[i].among = g.among.Both(other.groups[at].among)
		}
	}
	return a
}

// anyOf is within for when nothing says which of the nodes are not silent. It keeps all their names.
func (a absences) anyOf(nodes int) absences {
	if nodes <= 0 || a.silent() <= nodes {
		return a.within(nodes)
	}
	all := absence{epoch: a.groups[0].epoch, silent: nodes}
	for _, g := range a.groups {
		all.among, all.stopped, all.stoppers, all.unsure = all.among.Plus(g.among), all.stopped+g.stopped, all.stoppers|g.stoppers, all.unsure || g.unsure
	}
	a.groups = []absence{all}
	return a
}

func (a absences) names() int {
	names := len(a.counted) + len(a.idle)
	for _, g := range a.groups {
		names += len(g.among)
	}
	return names
}

func (a absences) append(b []byte) []byte {
	b = a.idle.Append(a.counted.Append(a.row.Append(b), nil), nil)
	for _, n := range []int{int(a.epoch), a.up, a.old, a.side, len(a.groups)} {
		b = wire.AppendInt(b, n)
	}
	for _, g := range a.groups {
		// Whatever a peer has sent, they stay within what the reader takes.
		b = wire.AppendInt(wire.AppendInt(g.among.Append(b, nil), min(g.silent, len(g.among))), min(g.stopped, len(g.among)))
		b = wire.AppendInt(b, g.stoppers)
		b = wire.AppendInt(wire.AppendBool(b, g.unsure), int(a.epoch-g.epoch))
	}
	return b
}

func readAbsences(r *wire.Reader) (a absences) {
	a.row, a.counted, a.idle = total.ReadRegion(r), readRoll(r), readRoll(r)
	a.epoch, a.up, a.old, a.side = int64(r.Int(maxEpoch)), r.Int(summary.MaxNodes), r.Int(summary.MaxNodes), r.Int(summary.MaxNodes)
	for range r.Int(min(maxNames, r.Len())) {
		g := absence{among: readRoll(r)}
		g.silent, g.stopped, g.stoppers, g.unsure = r.Int(len(g.among)), r.Int(summary.MaxNodes), r.Int(summary.FullFilter), r.Bool()
		g.epoch = a.epoch - int64(r.Int(int(a.epoch)))
		a.groups = append(a.groups, g)
	}
	if a.row.Counted != len(a.counted) {
		r.Fail("a region's roll and its count differ")
	}
	return a
}

func readRoll(r *wire.Reader) roll.Roll {
	keys, err := roll.Read(r, nil)
	if err != nil {
		r.Fail(err.Error())
	}
	return keys
}
