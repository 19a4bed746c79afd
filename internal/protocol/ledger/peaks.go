package ledger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
)

// maxPeaks bounds a row's peaks. Beyond it the two nearest in time become one, which remembers a stop for a little longer.
const maxPeaks = 12

// peaks are the counts from which a region has lately fallen by clean stops, oldest and highest first. The
// nodes that have departed are the first less the present count, so any rise replaces them. They are never changed in place.
type peaks []peak

type peak struct {
	// epoch is that of the stops.
	epoch int64
	nodes int
}

// with returns the peaks after a fall from a count.
func (p peaks) with(next peak) peaks {
	if p = p.within(math.MinInt64, next.nodes); len(p) > 0 {
		next.epoch = max(next.epoch, p[len(p)-1].epoch) // a clock may have been ahead
	}
	p = slices.Concat(p, peaks{next})
	if len(p) <= maxPeaks {
		return p
	}
	nearest := 1
	for i := 2; i < len(p); i++ {
		if p[i].epoch-p[i-1].epoch < p[nearest].epoch-p[nearest-1].epoch {
			nearest = i
		}
	}
	p[nearest-1].epoch = p[nearest].epoch
	return slices.Delete(p, nearest, nearest+1)
}

// within returns the peaks from an epoch on that are above a count.
func (p peaks) within(first int64, above int) peaks {
	for len(p) > 0 && p[0].epoch < first {
		p = p[1:]
	}
	for len(p) > 0 && p[len(p)-1].nodes <= above {
		p = p[:len(p)-1]
	}
	return p
}

// less returns the peaks without nodes that went in another way than by stopping.
func (p peaks) less(nodes int) peaks {
	p = slices.Clone(p)
	for i := range p {
		p[i].nodes -= nodes
	}
	return p
}

// peaksAt returns a row's peaks once an operator has lowered it to a count. The nodes that had departed still have, unless the
// whole region is given up, and so have those whose stops were yet to be applied.
func (r *row) peaksAt(nodes int, closed int64) peaks {
	if nodes == 0 {
		return nil
	}
	_, stopped := r.gone(closed + 1)
	stopped = min(stopped, r.expected(closed)-nodes)
	p := r.peaks.less(r.nodes - nodes - stopped)
	if stopped > 0 {
		p = p.with(peak{closed, nodes + stopped})
	}
	return p
}

// compare orders two accounts of one count, so that every ledger keeps the same.
func (p peaks) compare(other peaks) int {
	return slices.CompareFunc(p, other, func(a, b peak) int { return cmp.Or(cmp.Compare(a.nodes, b.nodes), cmp.Compare(a.epoch, b.epoch)) })
}

func (p peaks) append(b []byte) []byte {
	b = wire.AppendInt(b, len(p))
	var epoch int64
	for _, at := range p {
		b, epoch = wire.AppendInt(wire.AppendInt(b, int(at.epoch-epoch)), at.nodes), at.epoch
	}
	return b
}

func readPeaks(r *wire.Reader) (p peaks) {
	var epoch int64
	for range r.Int(maxPeaks) {
		epoch += int64(r.Int(int(maxEpoch - epoch)))
		p = p.with(peak{epoch, r.Int(summary.MaxNodes)})
	}
	return p
}

// DepartedFor returns how long after its stop a node counts as departed: an hour, unless epochs are so long that it is still expected then.
func (l *Ledger) DepartedFor() time.Duration { return max(time.Hour, 2*StopEpochs*l.epochs.Length) }

// lately returns the peaks of a row that still stand.
func (l *Ledger) lately(r row) peaks {
	return r.peaks.within(l.closed-int64(l.DepartedFor()/l.epochs.Length), r.nodes)
}

// Departure is how many of a region's nodes have lately stopped cleanly, are no longer expected, and have not been replaced.
type Departure struct {
	Region string
	Nodes  int
	// Whole is set if the region has no node left.
	Whole bool
}

// Departures returns the regions that have any, by name.
func (l *Ledger) Departures() (list []Departure) {
	for i := 0; l.pending && i < len(l.rows); i++ {
		if r := &l.rows[i]; len(r.peaks) > 0 {
			list = append(list, Departure{r.name, r.peaks[0].nodes - r.nodes, r.nodes == 0})
		}
	}
	return list
}
