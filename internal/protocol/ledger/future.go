package ledger

import "slices"

// aheadEpochs is how far beyond the last closed epoch a right clock may date anything.
const aheadEpochs = 2

// dropFuture takes out of a row what a clock that was ahead has put there, or a shorter epoch length.
// Until its time came, it would outweigh every total and every fall.
//
// The count stands without its date. A new date would let an old disk outweigh the fleet.
func (l *Ledger) dropFuture(r *row, closed int64) {
	last := closed + aheadEpochs
	if r.date > l.closeOf(last) {
		r.date = 0
	}
	if at := slices.IndexFunc(r.changes, func(c change) bool { return c.epoch > last }); at >= 0 {
		// Those that left are gone. Those that stopped may be back, and otherwise age out.
		for _, c := range r.changes[at:] {
			r.nodes, r.peaks = max(r.nodes-c.left, 0), r.peaks.less(c.left)
		}
		if r.changes = r.changes[:at]; at == 0 {
			r.returned = 0
		}
	}
	if len(r.peaks) > 0 && r.peaks[len(r.peaks)-1].epoch > last {
		r.peaks = slices.Clone(r.peaks)
		for i := range r.peaks {
			r.peaks[i].epoch = min(r.peaks[i].epoch, max(closed, 0))
		}
	}
	if r.seen.epoch > closed+1 {
		r.seen = sighting{}
	}
	if r.absences.epoch > closed+1 {
		r.absences = absences{}
	}
}
