package ledger

import (
	"cmp"
	"slices"

	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

// By counts alone, a newcomer cannot be told from a silent node that is back. It would take that node's place, and the next
// stop or leave would then take the silent node out of the count. So whoever knows a region's roll notes who has vanished,
// and keeps the count above those present by that many. Only a node that arrives, and was not silent, can raise it so.

// doubtEpochs is for how long after a gap an account gives no new place to the nodes that it has worked out to be silent. It asks peers meanwhile.
const doubtEpochs = 3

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
	m.begun = keys.SittingOut()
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
		return l.fitted(r, absences{muster: m, from: m.epoch}) // Nothing says whom the count has fallen by.
	}
	went := r.since(a.muster, m)
	a = l.standing(r, a)
	next, placeless, stops := a.next(m, went, l.goodbyes.of(a.epoch))
	// One that reports no start may be a silent node that this account has no name for.
	unnamed := max(r.unexplained(a.epoch, total.Region{Counted: a.row.Counted})-a.silent(), 0)
	placeless = max(min(placeless, went.started), placeless-unnamed)
	next.exits, next.whole = l.exitsAt(r, a, m, stops, min(placeless, went.started)), unnamed <= len(a.idle)
	if next.held && !missed {
		next = next.relapsed(a.epoch, a.begun.Minus(m.counted).Minus(m.idle))
	}
	next = l.withRelapses(r, r.explained(next))
	// That many are expected beside those counted, before any rise.
	places := r.beside(m.epoch, m.row.Counted)
	_, pending := r.gone(m.epoch)
	gone := len(a.counted) - a.counted.Common(m.counted)
	healed := a.healedBy(m)
	switch {
	case healed:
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
		next.outlived, next.sureFrom = 0, m.epoch+doubtEpochs
	}
	if missed || healed || !next.held {
		next.from = m.epoch
	}
	// Only a majority's side can have replaced nodes, which this ledger may not know yet.
	// The total may lack the nodes of this side.
	behind := healed && total.Majority(m.old-max(a.old-gone, 0), l.sum-l.surplus()-l.Stopped(m.epoch))
	switch {
	case next.date != r.date:
		next = l.fitted(r, next.anyOf(places+next.newcomers))
	case m.side == 0 && !behind && m.epoch >= next.sureFrom:
		next.firm, next.firmIn = true, m.epoch
	}
	next.doubtful = max(next.silent()-max(places+next.newcomers, 0), 0)
	// One whose own stop is pending has its place, though its start was missed.
	next.newcomers = min(next.newcomers, placeless-len(r.pendingAmong(m.counted.Minus(a.counted))))
	return next
}

// pendingAmong returns those of some nodes whose stops may be pending.
func (r *row) pendingAmong(keys roll.Roll) (stoppers roll.Roll) {
	for _, c := range r.changes {
		stoppers = stoppers.Plus(c.stoppersAmong(keys))
	}
	return stoppers
}

// standing returns the absences without the nodes that are no longer in the count. They lose none to a fall that they know the
// cause of. So if the count is too low, because two sides have each added a place or a start was missed, it is raised again.
func (l *Ledger) standing(r *row, a absences) absences {
	if l.knowsFall(r, a) {
		a.date = r.date
		return r.explained(a)
	}
	a = r.explained(a)
	a.firm, a.doubtful = false, 0
	present := a.present()
	if !l.isWriteOff(r.date) {
		present.Idle = 0 // The last fall was by a stop, and they may be its successors.
	}
	if l.closeOf(a.epoch) <= r.date {
		present.Counted -= present.Leaving + present.Stopping // nor are those that went then
	}
	return l.fitted(r, a.within(r.beside(a.epoch, present.Counted+max(present.Idle, r.waiting(a)))))
}

// fitted takes absences that have been cut down to a row's count. That makes up for a fall only if a majority's muster has followed it.
func (l *Ledger) fitted(r *row, a absences) absences {
	if a.side == 0 && l.closeOf(a.epoch) > r.date {
		a.date = r.date
	}
	return a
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

// settle makes a row agree with an account that has just followed a muster, and reports whether that changed it.
func (l *Ledger) settle(r *row, a absences) bool {
	restored := r.restoreStops(a)
	rose := l.keep(r, a)
	if !l.cancelStops(r, a) && !restored {
		return rose
	}
	l.changed()
	return true
}

// keep raises a region's count until it has a place for each silent node, and reports whether it rose.
func (l *Ledger) keep(r *row, a absences) bool {
	// An idle node takes the place of one that has stopped, if there is any.
	_, stopped := r.gone(a.epoch)
	if !a.firm {
		a = a.anyOf(a.silent() - a.doubtful)
	}
	short, idle := a.silent()-r.beside(a.epoch, a.row.Counted), a.present().Idle
	taken := min(short+idle, max(short, 0)+max(idle-stopped, 0))
	// A counted one that has cancelled no stop cannot, since that place is about to go. A firm account knows by name which stops stand.
	if !a.firm {
		taken = max(taken, min(short+stopped, a.newcomers))
	}
	if a.silent() == 0 {
		taken = 0
	}
	if a.firm {
		taken = max(taken, short+min(stopped, r.waiting(a)))
	}
	taken = min(taken, summary.MaxNodes-r.nodes)
	if taken <= 0 || l.closeOf(a.epoch) <= r.date {
		return false
	}
	if a.held {
		r.surplus += min(max(taken-l.room(a.epoch, a.up), 0), taken)
	}
	r.nodes += taken
	l.changed()
	return true
}

// join takes another node's absences for a region if they are the better.
// It brings the older account up to the other's muster, so that a process which started late learns whose places were taken.
func (l *Ledger) join(r *row, other absences) {
	own := l.standing(r, r.absences)
	other = l.standing(r, other)
	other.doubtful = max(other.silent()-max(r.beside(other.epoch, other.row.Counted), 0), 0)
	switch {
	case own.epoch < other.epoch:
		own = l.follow(r, own, other.muster)
	case other.epoch < own.epoch:
		other = l.follow(r, other, own.muster)
	case !slices.Equal(own.counted, other.counted):
		return // They are of two sides.
	}
	// What an account has followed with no gap is surer than what the other has worked out. Of earlier nodes, more are safer.
	// Of two with as many, the one with fewer names has fewer among them that have stopped or left.
	sure := min(own.from, other.from)
	if cmp.Or(
		other.silentBefore(sure)-own.silentBefore(sure), cmp.Compare(own.from, other.from), other.silent()-own.silent(),
		own.suspects()-other.suspects(), other.exits.names()-own.exits.names(), cmp.Compare(other.epoch, r.absences.epoch),
	) > 0 {
		own = other
	}
	r.absences = own
}
