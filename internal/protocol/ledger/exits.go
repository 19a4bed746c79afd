package ledger

import (
	"cmp"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
)

// An account keeps its own record of a row's changes. So it can tell a leave or a stop that it has missed, which explains a silent
// node, from one that it has seen, which does not. And it knows which starts are of nodes that have a place, or had one.

// maxExits leaves room for as many epochs of departures as of changes.
const maxExits = 2 * maxChanges

// exits are by epoch, and are never changed in place.
type exits []exit

// exit is what an account has made of the nodes that left or stopped in one epoch.
type exit struct {
	epoch int64
	// left and stopped are how many it has accounted for, and filter holds them.
	left, stopped, filter int
	// away may have stopped, and are not back. So many of them have stopped, and have not been replaced either.
	away    roll.Roll
	waiting int
}

func (x exits) find(epoch int64) (at int, found bool) {
	return slices.BinarySearchFunc(x, epoch, func(e exit, epoch int64) int { return cmp.Compare(e.epoch, epoch) })
}

// of returns an epoch's exit, or an empty one.
func (x exits) of(epoch int64) (e exit, found bool) {
	if at, found := x.find(epoch); found {
		return x[at], true
	}
	return exit{}, false
}

// with returns the exits with one added or replaced.
func (x exits) with(e exit) exits {
	at, found := x.find(e.epoch)
	after := x[at:]
	if found {
		after = after[1:]
	}
	all := slices.Concat(x[:at], exits{e}, after)
	return all[max(len(all)-maxExits, 0):]
}

// without returns the exits once some nodes are counted, and how many of those were waited for.
func (x exits) without(counted roll.Roll) (rest exits, back int) {
	rest = slices.Clone(x)
	for i, e := range x {
		n := min(e.away.Common(counted), e.waiting)
		rest[i].away, rest[i].waiting, back = e.away.Minus(counted), e.waiting-n, back+n
	}
	return rest, back
}

func (x exits) names() (names int) {
	for _, e := range x {
		names += len(e.away)
	}
	return names
}

func (x exits) append(b []byte, last int64) []byte {
	b = wire.AppendInt(b, len(x))
	for _, e := range x {
		b = wire.AppendInt(wire.AppendInt(wire.AppendInt(b, int(last-e.epoch)), min(e.left, summary.MaxNodes)), min(e.stopped, summary.MaxNodes))
		b = wire.AppendInt(e.away.Append(wire.AppendInt(b, e.filter), nil), min(e.waiting, len(e.away)))
	}
	return b
}

func readExits(r *wire.Reader, last int64) (x exits) {
	for range r.Int(maxExits) {
		e := exit{epoch: last - int64(r.Int(int(last))), left: r.Int(summary.MaxNodes), stopped: r.Int(summary.MaxNodes)}
		e.filter, e.away = r.Int(summary.FullFilter), readRoll(r)
		e.waiting = r.Int(len(e.away))
		x = x.with(e)
	}
	return x
}

// stoppersAmong returns those of some nodes that may have stopped. A key lacks the last bit of its node's hash.
func (c change) stoppersAmong(keys roll.Roll) roll.Roll {
	return c.among(keys, c.stopped, func(id ident.ID) bool {
		return c.holds(summary.FilterOf(id)) || c.holds(summary.FilterOf(ident.ID{Node: id.Node | 1}))
	})
}

// leaversAmong returns those of some nodes that may have left.
func (c change) leaversAmong(keys roll.Roll) roll.Roll {
	return c.among(keys, c.left, func(id ident.ID) bool { return c.stoppers == 0 || c.holds(summary.LeaverFilterOf(id)) })
}

func (c change) holds(filter int) bool { return c.stoppers&filter == filter }

func (change) among(keys roll.Roll, nodes int, may func(ident.ID) bool) roll.Roll {
	if nodes == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(keys), func(k roll.Key) bool { return !may(ident.ID{Node: uint64(k)}) })
}

// explained returns the absences without the silent nodes that left or stopped where their musters did not show it.
func (r *row) explained(a absences) absences {
	for _, c := range r.changes {
		if c.epoch >= a.epoch {
			break
		}
		e, known := a.exits.of(c.epoch)
		if c.stopped > 0 && !c.holds(e.filter) {
			e = exit{left: e.left} // Its stops were those of another side.
		}
		if known && c.left <= e.left && c.stopped <= e.stopped {
			continue
		}
		var stoppers roll.Roll
		var stopped int
		a, _, _ = a.ending(c.epoch, c.left-e.left, c.leaversAmong, a.back)
		a, stoppers, stopped = a.ending(c.epoch, c.stopped-e.stopped, c.stoppersAmong, a.back)
		a.exits = a.exits.with(exit{c.epoch, max(c.left, e.left), max(c.stopped, e.stopped), c.stoppers, e.away.Plus(stoppers), e.waiting + stopped})
	}
	return a
}

// ending returns the absences once so many nodes are known to have ended in an epoch. They are among those that a filter holds,
// and only those that are not back were silent. It also returns which of the silent nodes they may be, and how many they are.
func (a absences) ending(epoch int64, nodes int, among func(roll.Roll) roll.Roll, back returners) (rest absences, maybe roll.Roll, ended int) {
	if nodes -= min(len(among(back.nodes)), back.starts); nodes <= 0 {
		return a, nil, 0
	}
	for _, g := range a.groups {
		if g.epoch <= epoch {
			maybe = maybe.Plus(among(g.among))
		}
	}
	var groups []absence
	for _, g := range slices.Backward(a.groups) {
		held := g.among.Both(maybe)
		n := min(len(held), len(g.among)-g.ended, nodes-ended)
		switch {
		case len(maybe) <= nodes:
			g.among = g.among.Minus(held)
		case g.silent == len(g.among):
			groups = append(groups, absence{g.epoch, held, len(held) - n, n, g.unsure})
			g.among = g.among.Minus(held)
		default:
			g.ended += n
		}
		g.silent = min(g.silent, len(g.among)-g.ended)
		groups, ended = append(groups, g), ended+n
	}
	slices.Reverse(groups)
	a.groups = slices.DeleteFunc(groups, absence.isOver)
	return a, maybe, ended
}

// exitsAt returns an account's exits at a later muster, which has shown some stops.
// Each of so many starts that is not of a node that was waited for replaces the oldest whose stop is pending.
func (l *Ledger) exitsAt(r *row, a absences, m muster, stops exit, starts int) exits {
	x := a.exits
	if own := a.row; own.Leaving+own.Stopping > 0 {
		x = x.with(exit{a.epoch, own.Leaving, own.Stopping, own.Stoppers, stops.away, min(stops.waiting, own.Stopping)})
	}
	for _, c := range r.changes {
		if c.epoch > a.epoch && c.epoch < m.epoch {
			x = x.with(exit{epoch: c.epoch, left: c.left, stopped: c.stopped, filter: c.stoppers})
		}
	}
	x, back := x.without(m.counted)
	starts, room := starts-back, maxNames/2
	for i, e := range x {
		if n := min(e.waiting, starts); n > 0 && l.closeOf(e.epoch) > r.date {
			x[i].waiting, starts = e.waiting-n, starts-n
		}
	}
	for i, e := range slices.Backward(x) {
		room -= len(e.away)
		if room < len(m.counted)/2 || e.waiting == 0 || l.epochs.Close(m.epoch)-l.epochs.Close(e.epoch) > l.DepartedFor() {
			x[i].away, x[i].waiting = nil, 0
		}
	}
	return slices.DeleteFunc(x, func(e exit) bool { return e.waiting == 0 && l.closeOf(e.epoch) <= r.date })
}

// waiting returns how many of a row's pending stops an account knows to be of nodes that are neither back nor replaced.
func (r *row) waiting(a absences) (nodes int) {
	for _, c := range r.changes {
		e, _ := a.exits.of(c.epoch)
		nodes += min(e.waiting, c.stopped)
	}
	return nodes
}

// knowsFall reports whether a row's last fall is one that an account was fitted to, or was by a change that it has a record of.
// That change must be from before it was last firm, or else earlier ones may have been applied without its knowing.
func (l *Ledger) knowsFall(r *row, a absences) bool {
	return r.date == a.date || slices.ContainsFunc(a.exits, func(e exit) bool { return e.epoch <= a.firmIn && l.closeOf(e.epoch) == r.date })
}

// restoreStops takes back what starts have cancelled, if they were of nodes that were silent or had departed. It reports whether there were any.
func (r *row) restoreStops(a absences) bool {
	before, waiting := r.returned, r.waiting(a)
	for _, pending := r.gone(a.epoch); a.firm && a.whole && pending < waiting && r.returned < maxReturned; _, pending = r.gone(a.epoch) {
		r.returned = min(r.returned+waiting-pending, maxReturned)
	}
	return r.returned > before
}

// cancelStops takes back the stops of nodes that are counted though they have reported no start, and reports whether there were any.
func (l *Ledger) cancelStops(r *row, a absences) bool {
	_, pending := r.gone(a.epoch)
	if pending == 0 || l.closeOf(a.epoch) <= r.date {
		return false
	}
	started := 0
	if a.outlived > 0 {
		started = a.row.Starting + a.outlived
	}
	if short := a.silent() + pending - r.beside(a.epoch, a.row.Counted); a.firm && short > 0 {
		started = max(started, r.changeOf(a.epoch).started+min(short, pending))
	}
	return r.note(change{epoch: a.epoch, started: min(started, summary.MaxNodes)})
}
