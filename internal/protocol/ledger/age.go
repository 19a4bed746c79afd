package ledger

import (
	"encoding/binary"
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

const (
	// agePeriod divides Unix time into the periods over which silence is judged. A
	// silent node ages out after one to two of them. Longer epochs stretch it to minAgeEpochs.
	agePeriod    = 20 * time.Minute
	minAgeEpochs = 3
)

// watch is a run of epochs in one period, each of which had a majority's final total. The rows' shortfalls are of those epochs.
// A process takes over its peers' watch, since in a fleet that keeps restarting none may see a whole period.
type watch struct{ first, last int64 }

// noWatch has no epochs.
var noWatch = watch{0, -1}

func (w watch) epochs() int64 { return w.last - w.first + 1 }

func (l *Ledger) periodEpochs() int64 { return max(int64(agePeriod/l.epochs.Length), minAgeEpochs) }

// joined returns the watch that two make, if they are in one period and no epoch lies between them.
func (l *Ledger) joined(a, b watch) (both watch, ok bool) {
	both = watch{min(a.first, b.first), max(a.last, b.last)}
	return both, a != noWatch && both.epochs() <= a.epochs()+b.epochs() && both.first/l.periodEpochs() == both.last/l.periodEpochs()
}

// takeWatch joins a watch to the ledger's, or else puts it in its place.
func (l *Ledger) takeWatch(w watch, shortfall func(*row) int) {
	both, joins := l.joined(l.watch, w)
	for i := range l.rows {
		r := &l.rows[i]
		if joins {
			r.shortfall = min(r.shortfall, shortfall(r))
		} else {
			r.shortfall = shortfall(r)
		}
	}
	if l.watch = w; joins {
		l.watch = both
	}
}

// silent returns how many of a row's nodes a total lacks for no known reason, or 0 if it does not reach the region.
func (r *row) silent(epoch int64, regions []total.Region) int {
	at, found := slices.BinarySearchFunc(regions, total.Region{Name: r.name}, total.Region.Compare)
	if !found || regions[at].Present() == 0 {
		return 0
	}
	return max(r.unexplained(epoch, regions[at]), 0)
}

// unexplained returns by how much a row's count exceeds the nodes that a total shows and those known to have gone.
func (r *row) unexplained(epoch int64, seen total.Region) int {
	// A node that has stopped, and whose successor sits out, is both.
	left, stopped := r.gone(epoch)
	return r.nodes - left - seen.Counted - max(stopped, seen.Idle)
}

// Age takes an epoch's final total. At the end of a period it stops expecting the nodes that were silent throughout.
func (l *Ledger) Age(t *total.Total) {
	l.countUnseen(t)
	if !l.IsMajority(t) || l.Unsure {
		return
	}
	regions := t.Regions()
	l.takeWatch(watch{t.Epoch, t.Epoch}, func(r *row) int { return r.silent(t.Epoch, regions) })
	if l.watch.last != t.Epoch || l.watch.epochs() < l.periodEpochs() {
		return
	}
	for i := range l.rows {
		if r := &l.rows[i]; r.shortfall > 0 {
			// The date stays before the changes that are still to be applied.
			r.nodes, r.date = r.nodes-r.shortfall, max(l.closeOf(t.Epoch+1-StopEpochs), r.date)+1
			r.peaks = r.peaks.less(r.shortfall)
		}
	}
	l.watch = noWatch
	l.changed()
}

// lacksWatch reports whether a total has silent nodes, and the ledger does not know since when.
func (l *Ledger) lacksWatch(t *total.Total) bool {
	start := t.Epoch - t.Epoch%l.periodEpochs()
	if t.Epoch == start || l.watch.first == start && l.watch.last >= t.Epoch-2 || !l.IsMajority(t) {
		return false
	}
	regions := t.Regions()
	return slices.ContainsFunc(l.rows, func(r row) bool { return r.silent(t.Epoch, regions) > 0 })
}

// gains reports whether one watch would be the better for another.
func (l *Ledger) gains(own, other watch) bool {
	if both, joins := l.joined(own, other); joins {
		return both != own
	}
	return other.last > own.last
}

func (l *Ledger) appendWatch(b []byte) []byte {
	b = wire.AppendInt(b, int(l.watch.epochs()))
	if l.watch == noWatch {
		return b
	}
	short := slices.DeleteFunc(slices.Clone(l.rows), func(r row) bool { return r.shortfall == 0 })
	b = wire.AppendInt(wire.AppendInt(b, int(l.watch.first)), len(short))
	for _, r := range short {
		b = wire.AppendInt(binary.BigEndian.AppendUint32(b, r.id), r.shortfall)
	}
	return b
}

// readWatch takes in what appendWatch wrote, and reports whether the writer would gain from this ledger's watch.
func (l *Ledger) readWatch(r *wire.Reader) (lacks bool) {
	other, shortfalls := noWatch, map[uint32]int{}
	if epochs := int64(r.Int(int(l.periodEpochs()))); epochs > 0 {
		other.first = int64(r.Int(maxEpoch))
		other.last = other.first + epochs - 1
		for range r.Int(ident.MaxRegions) {
			id := r.Uint32()
			shortfalls[id] = r.Int(summary.MaxNodes)
		}
	}
	if r.Err() == nil && other != noWatch && other.last < l.closed && l.gains(l.watch, other) {
		l.takeWatch(other, func(r *row) int { return shortfalls[r.id] })
	}
	return l.watch != noWatch && l.gains(other, l.watch) && slices.ContainsFunc(l.rows, func(r row) bool { return r.shortfall > 0 })
}
