package ledger

import (
	"slices"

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
	// begun have a process that sits out, whether or not another is counted. It is not shared.
	begun roll.Roll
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
	exits  exits
	// date is that of the last fall of the count that it has been fitted to.
	date int64
	// from is the epoch since which it has followed a majority with no gap, and has not been cut down. Its older groups are less sure.
	from int64

	// The rest is not shared.
	// held is set if this muster and the one before were both a majority's.
	held bool
	// firm is set if the muster is a majority's, and the ledger has had time to learn of every stop that a majority has seen.
	// Until then so many of the silent nodes are doubtful: they may have been replaced, and are given no new place.
	firm     bool
	doubtful int
	// firmIn is the last epoch in which it was firm.
	firmIn int64
	// sureFrom is the first in which it can be so after a gap.
	sureFrom int64
	// whole is set if the account that it follows had a name for every silent node.
	whole bool
	// newcomers is how many nodes this muster is the first to count that have no place, and cancel no stop.
	// Outlived is how many had stopped, and are counted again with no start.
	newcomers, outlived int
	// back were silent, and the last of them was counted again in the epoch backIn.
	back   returners
	backIn int64
}

// returners are nodes that are counted. At most so many have reported a start, and so may have left or stopped before.
type returners struct {
	nodes  roll.Roll
	starts int
}

// absence is the nodes that went after one epoch. So many of them are silent, and so many have stopped or left.
// The others are no longer in the count.
type absence struct {
	// epoch is the last that is known to have counted them all.
	epoch         int64
	among         roll.Roll
	silent, ended int
	// unsure is set if no majority saw them go. They may have been replaced on its side.
	unsure bool
}

// next returns the absences at a later muster. Went is who is known to have come and gone since.
// Placeless is how many of the nodes that have arrived were not silent, and stops is those that have gone by stopping.
func (a absences) next(m muster, went change, said farewells) (next absences, placeless int, stops exit) {
	next = absences{
		muster: m, groups: slices.Clone(a.groups), exits: a.exits, date: a.date, from: a.from, firmIn: a.firmIn, sureFrom: a.sureFrom,
		held: a.side == 0 && m.side == 0,
	}
	if m.epoch < a.backIn+StopEpochs {
		next.back, next.backIn = returners{a.back.nodes.Both(m.counted), a.back.starts}, a.backIn
	}
	arrived, gone := m.counted.Minus(a.counted), a.counted.Minus(m.counted)
	// A start that brings no new name follows a stop or a leave, and that node has not gone.
	stayed := max(went.started-len(arrived), 0)
	for _, g := range a.groups {
		arrived = arrived.Minus(g.among)
	}
	placeless = len(arrived)
	for i, g := range slices.Backward(a.groups) {
		back := g.among.Both(m.counted)
		if len(back) == 0 {
			continue
		}
		// The starts that the newcomers leave over may be of nodes that had stopped or left.
		restarted := min(len(back), g.ended, max(went.started-placeless, 0))
		placeless += restarted
		g.among, g.silent, g.ended = g.among.Minus(back), g.silent-len(back)+restarted, g.ended-restarted
		next.groups[i], next.back.nodes, next.backIn = g, next.back.nodes.Plus(back), m.epoch
	}
	if len(next.back.nodes) > 0 {
		next.back.starts += went.started
	}
	stoppers, leavers := went.stoppersAmong(a.counted), went.leaversAmong(a.counted)
	missed := m.epoch > a.epoch+1
	if len(leavers) < went.left && !missed {
		leavers = a.counted // A leaver of 78fb152 is in no filter.
	}
	if !missed {
		// The goodbye of a node that is still counted may be for another epoch.
		stoppers = narrowed(stoppers, said.stoppers.Both(gone), went.stopped)
		leavers = narrowed(leavers, said.leavers.Both(gone), went.left)
	}
	// goneOf returns how many of some nodes that ended have gone. Starts that nothing else explains show that more have stayed.
	chance := stayed - max(went.stopped-stoppers.Common(gone), 0) - max(went.left-leavers.Common(gone), 0)
	goneOf := func(nodes int, among roll.Roll) int {
		most := min(nodes, among.Common(gone))
		fewer := max(min(chance, most, among.Common(m.counted)-(nodes-most)), 0)
		chance -= fewer
		return most - fewer
	}
	stopped := goneOf(went.stopped, stoppers)
	left := goneOf(went.left, leavers)
	// A node that has left, and is back at once, has no place either.
	rejoined := went.left - left
	next.outlived = max(went.stopped-stopped-max(stayed-rejoined, 0), 0)
	stops = exit{away: stoppers.Both(gone), waiting: stopped}
	if missed {
		// A silent node may have been back, and have gone again.
		next, _, _ = next.ending(m.epoch, went.left-left, went.leaversAmong, returners{m.counted, went.started})
		next, _, _ = next.ending(m.epoch, went.stopped-stopped, went.stoppersAmong, returners{m.counted, went.started})
	}
	ended := stops.away.Plus(leavers.Both(gone))
	next.groups = append(next.groups,
		absence{epoch: a.epoch, among: ended, silent: len(ended) - stopped - left, ended: stopped + left, unsure: m.side > 0},
		absence{epoch: a.epoch, among: gone.Minus(ended), silent: len(gone) - len(ended), unsure: m.side > 0})
	next.groups = slices.DeleteFunc(next.groups, absence.isOver)
	return next, placeless + rejoined, stops
}

// relapsed returns the absences once some nodes, which had started by an epoch, have vanished. Those that had stopped by then are silent now.
func (a absences) relapsed(epoch int64, nodes roll.Roll) absences {
	for _, g := range a.groups {
		nodes = nodes.Minus(g.among)
	}
	g := absence{epoch: epoch}
	for _, e := range a.exits {
		if e.epoch <= epoch {
			g.among = g.among.Plus(e.away.Both(nodes))
		}
	}
	if a.exits, g.silent = a.exits.without(g.among); g.silent > 0 {
		g.silent = min(g.silent, len(g.among))
		a.groups = append(slices.Clip(a.groups), g)
	}
	return a
}

func (g absence) isOver() bool { return g.silent <= 0 }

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

// silentBefore returns how many of the nodes were last counted before an epoch.
func (a absences) silentBefore(epoch int64) (nodes int) {
	for _, g := range a.groups {
		if g.epoch < epoch {
			nodes += g.silent
		}
	}
	return nodes
}

// within returns the absences without the nodes that have been silent longest, so that only so many are left.
func (a absences) within(nodes int) absences {
	excess := a.silent() - max(nodes, 0)
	if excess > 0 {
		a.from = a.epoch
	}
	for excess > 0 && excess >= a.groups[0].silent {
		excess, a.groups = excess-a.groups[0].silent, a.groups[1:]
	}
	if excess > 0 {
		a.groups = slices.Clone(a.groups)
		a.groups[0].silent -= excess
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
		all.among, all.ended, all.unsure = all.among.Plus(g.among), all.ended+g.ended, all.unsure || g.unsure
	}
	a.groups, a.from = []absence{all}, a.epoch
	return a
}

// suspects returns how many names the silent nodes are among.
func (a absences) suspects() (names int) {
	for _, g := range a.groups {
		names += len(g.among)
	}
	return names
}

func (a absences) names() int { return len(a.counted) + len(a.idle) + a.suspects() + a.exits.names() }

func (a absences) append(b []byte) []byte {
	b = a.idle.Append(a.counted.Append(a.row.Append(b), nil), nil)
	for _, n := range []int{int(a.epoch), a.up, a.old, a.side, len(a.groups)} {
		b = wire.AppendInt(b, n)
	}
	for _, g := range a.groups {
		// Whatever a peer has sent, they stay within what the reader takes.
		b = wire.AppendInt(wire.AppendInt(g.among.Append(b, nil), min(g.silent, len(g.among))), min(g.ended, len(g.among)))
		b = wire.AppendInt(wire.AppendBool(wire.AppendInt(b, 0), g.unsure), int(a.epoch-g.epoch))
	}
	return b
}

func readAbsences(r *wire.Reader) (a absences) {
	a.row, a.counted, a.idle = total.ReadRegion(r), readRoll(r), readRoll(r)
	a.epoch, a.up, a.old, a.side = int64(r.Int(maxEpoch)), r.Int(summary.MaxNodes), r.Int(summary.MaxNodes), r.Int(summary.MaxNodes)
	for range r.Int(min(maxNames, r.Len())) {
		g := absence{among: readRoll(r)}
		g.silent, g.ended = r.Int(len(g.among)), r.Int(len(g.among))
		r.Int(summary.FullFilter) // unused. Saved accounts fix the places of the others.
		g.unsure = r.Bool()
		g.epoch = a.epoch - int64(r.Int(int(a.epoch)))
		a.groups = append(a.groups, g)
	}
	a.from = a.epoch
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
