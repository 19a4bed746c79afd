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
//
// Counts cannot tell those from nodes that were silent in turn, so a region's own nodes spare the ones that they saw in
// the period. Their fall has the same date as the other regions', and so the higher count prevails. Spared says that it must be spread.
func (l *Ledger) Age(t *total.Total) (spared bool) {
	l.countUnseen(t)
	if !l.IsMajority(t) || l.Unsure {
		return false
	}
	regions := t.Regions()
	l.boundSurplus(t.Epoch, regions)
	l.takeWatch(watch{t.Epoch, t.Epoch}, func(r *row) int { return r.silent(t.Epoch, regions) })
	if l.watch.last != t.Epoch || l.watch.epochs() < l.periodEpochs() {
		return false
	}
	// The date stays before the changes that are still to be applied.
	date, surplus := l.closeOf(t.Epoch+1-StopEpochs)+1, l.surplus()
	for i := range l.rows {
		r := &l.rows[i]
		if r.date > date || r.date < date && r.shortfall == 0 {
			continue
		}
		aged, least := r.shortfall, 0
		if r.date == date {
			aged, least = 0, -summary.MaxNodes // A peer was first, and may have taken too many.
		}
		if recent := r.absences.silentSince(l.watch.first); recent > 0 && r.absences.epoch >= t.Epoch {
			most := max(r.silent(t.Epoch, regions)-recent, least)
			aged, spared = min(aged, most), spared || most < aged
		}
		r.nodes, r.date, r.peaks, r.surplus = r.nodes-aged, date, r.peaks.less(aged), max(r.surplus-max(aged, 0), 0)
	}
	l.watch, l.aged.epoch, l.aged.nodes = noWatch, l.closed, surplus-l.surplus()
	l.changed()
	return spared
}

// isWriteOff reports whether a fall with some date was by ageing or by an operator. Those by stops and leaves are dated at a close.
func (l *Ledger) isWriteOff(date int64) bool {
	return date != l.closeOf(l.epochs.At(time.Duration(date+1)*time.Millisecond)-1)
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
