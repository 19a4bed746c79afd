package ledger

import (
	"cmp"
	"maps"
	"slices"

	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

// By counts alone, a newcomer cannot be told from a silent node that is back. It would take that node's place, and the next
// stop or leave would then take the silent node out of the count. So whoever knows a region's roll notes who has vanished,
// and keeps the count above those present by that many. Only a node that arrives, and was not silent, can raise it so.

// musterOf returns what a total shows of a region. It fails unless keys are that region's whole roll, or no node of it is counted.
func (l *Ledger) musterOf(t *total.Total, regions []total.Region, name string, keys roll.Roll) (m muster, known bool) {
	m = muster{epoch: t.Epoch, row: total.Region{Name: name}, up: t.Counted + t.Idle, old: t.Counted}
	if at, heard := slices.BinarySearchFunc(regions, m.row, total.Region.Compare); heard {
		m.row = regions[at]
	}
	if keys.Counted() != m.row.Counted || keys != nil && keys.Idle() != m.row.Idle {
		return m, false
	}
	m.counted, m.idle = keys.Split()
	for _, r := range regions {
		m.old = max(m.old-r.Starting, 0)
	}
	if !l.IsMajority(t) {
		m.side = max(t.Counted, 1)
	}
	return m, true
}

// follow returns a region's absences as of a later muster.
func (l *Ledger) follow(r *row, a absences, m muster) absences {
	missed := m.epoch > a.epoch+1
	if missed && r.date > l.closeOf(a.epoch) {
		return absences{muster: m} // Nothing says whom the count has fallen by.
	}
	went := r.since(a.muster, m)
	a = l.standing(r, a)
	next, placeless := a.next(m, went, l.leavers.keys())
	// One that reports no start may be a silent node that this account has no name for.
	unnamed := max(r.unexplained(a.epoch, total.Region{Counted: a.row.Counted})-a.silent(), 0)
	placeless = max(min(placeless, went.started), placeless-unnamed)
	// That many are expected beside those counted, before any rise.
	places := r.beside(m.epoch, m.row.Counted)
	_, pending := r.gone(m.epoch)
	gone := len(a.counted) - a.counted.Common(m.counted)
	switch {
	case a.healedBy(m):
		places -= pending
		// The majority may have seen nodes replaced, or forgotten them.
		for i := range next.groups {
			next.groups[i].unsure = false
		}
	case !missed:
		_, stopped := r.gone(a.epoch)
		cancelled := min(went.started, stopped+went.stopped-next.outlived)
		next.newcomers = min(placeless, max(went.started, placeless)-cancelled)
	default:
		// Any node that has gone may have stopped unseen, and have been replaced. Only a ledger that is up to date says how many did.
		places -= min(pending, gone)
		if l.compared >= m.epoch {
			next.newcomers = max(placeless-went.left-min(went.stopped, gone), 0)
		}
	}
	if missed {
		next.outlived = 0
	}
	next = next.anyOf(places + next.newcomers)
	// One whose own stop is pending has its place, though its start was missed.
	next.newcomers = min(next.newcomers, placeless-len(r.pendingAmong(a, m.counted.Minus(a.counted))))
	if pending == 0 {
		next.stoppers = nil
	}
	return next
}

// pendingAmong returns those of some nodes whose stops may be pending: by name if the absences have them all, or else by the filters.
func (r *row) pendingAmong(a absences, keys roll.Roll) roll.Roll {
	if _, pending := r.gone(a.epoch + 1); len(a.stoppers) >= pending {
		return keys.Both(a.stoppers)
	}
	stoppers := 0
	for _, c := range r.changes {
		stoppers |= c.stoppers
	}
	return mayHaveStopped(stoppers, keys)
}

// standing returns the absences without the nodes that have been forgotten, or have aged out, and so are no longer in the count.
func (l *Ledger) standing(r *row, a absences) absences {
	present := a.present()
	if !l.isWriteOff(r.date) {
		present.Idle = 0 // The last fall was by a stop, and they may be its successors.
	}
	if l.closeOf(a.epoch) <= r.date {
		present.Counted -= present.Leaving + present.Stopping // nor are those that went then
	}
	return a.within(r.beside(a.epoch, present.Present()))
}

// beside returns how many nodes a row expects beside some. Those that have stopped are among them,
// since a node whose start was missed must not be taken for two.
func (r *row) beside(epoch int64, nodes int) int {
	left, _ := r.gone(epoch)
	return r.nodes - left - nodes
}

// since returns who has gone from one muster on, and who has started by another. The ledger stands in for the musters between.
func (r *row) since(from, to muster) (went change) {
	went = change{left: from.row.Leaving, stopped: from.row.Stopping, stoppers: from.row.Stoppers, started: to.row.Starting}
	if from.side > 0 {
		went.started = max(went.started-from.row.Starting, 0) // Those are reported until a majority has them.
	}
	for _, c := range r.changes {
		if c.epoch > from.epoch && c.epoch < to.epoch {
			went.left, went.stopped, went.started = went.left+c.left, went.stopped+c.stopped, went.started+c.started
			went.stoppers |= c.stoppers
		}
	}
	return went
}

// cancelOutlived takes back the stops of nodes that another process of their name has outlived, and reports whether there were any.
func (l *Ledger) cancelOutlived(r *row, a absences) bool {
	if _, pending := r.gone(a.epoch); pending == 0 || a.outlived == 0 || l.closeOf(a.epoch) <= r.date {
		return false
	}
	return r.note(change{epoch: a.epoch, started: min(a.row.Starting+a.outlived, summary.MaxNodes)})
}

// keep raises a region's count until it has a place for each silent node, and reports whether it rose.
func (l *Ledger) keep(r *row, a absences) bool {
	// An idle node takes the place of one that has stopped, if there is any.
	_, stopped := r.gone(a.epoch)
	short, idle := a.silent()-r.beside(a.epoch, a.row.Counted), a.present().Idle
	taken := min(short+idle, max(short, 0)+max(idle-stopped, 0))
	// A counted one that has cancelled no stop cannot, since that place is about to go.
	taken = min(max(taken, min(short+stopped, a.newcomers)), summary.MaxNodes-r.nodes)
	if taken <= 0 || a.silent() == 0 || l.closeOf(a.epoch) <= r.date {
		return false
	}
	if a.held {
		r.surplus += min(max(taken-l.room(a.epoch, a.up), 0), taken)
	}
	r.nodes += taken
	l.changed()
	return true
}

// join takes another node's absences for a region if they name more silent nodes.
// It brings the older account up to the other's muster, so that a process which started late learns whose places were taken.
func (l *Ledger) join(r *row, other absences) {
	own := l.standing(r, r.absences)
	other = l.standing(r, other)
	switch {
	case own.epoch < other.epoch:
		own = l.follow(r, own, other.muster)
	case other.epoch < own.epoch:
		other = l.follow(r, other, own.muster)
	case !slices.Equal(own.counted, other.counted):
		return // They are of two sides.
	}
	// Of two with as many, the one with fewer names has fewer among them that have stopped or left.
	if cmp.Or(other.silent()-own.silent(), own.names()-other.names(), cmp.Compare(other.epoch, r.absences.epoch)) > 0 {
		own, other = other, own
	}
	own.stoppers = own.stoppers.Plus(other.stoppers)
	r.absences = own.narrowedBy(other)
}

// leavers are the nodes of the own region that have lately said that they leave, each with the epoch that was open then.
// A total says only how many left, and one that comes back must not pass for a silent node.
type leavers map[roll.Key]int64

func (l leavers) keys() roll.Roll { return roll.Of(slices.Collect(maps.Keys(l))...) }
