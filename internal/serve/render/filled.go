package render

import "peerstat/internal/figures/summary"

// filledEpochs returns how many of a window's missing epochs each metric speaks for. That is all of them in a window
// that has only dated readings, and for a metric whose backfill began in an earlier step.
func filledEpochs(r reading) map[summary.Key]int {
	w := r.Window
	if w == nil {
		return nil
	}
	filled := map[summary.Key]int{}
	for m := range r.Figures.Metrics() {
		if w.MissingEpochs == w.Epochs || r.backfilled[m.Key] {
			filled[m.Key] = w.MissingEpochs
		} else if m.Filled() > 0 {
			filled[m.Key] = m.Filled()
		}
	}
	return filled
}

// maxBackfills bounds the memory of a history of very many names. The steps of further metrics stand by themselves.
const maxBackfills = 1 << 16

// backfills are the metrics that a history's steps have had since the last step that counted a node.
type backfills map[summary.Key]bool

// carry is given each step in turn. Without it, the step in which a fleet began would crowd its share of a backfill
// into its last few epochs, and have a higher rate than the steps before it.
func (b backfills) carry(r *reading) {
	w := r.Window
	if w == nil {
		return
	}
	if w.MissingEpochs == w.Epochs {
		for m := range r.Figures.Metrics() {
			if len(b) < maxBackfills {
				b[m.Key] = true
			}
		}
		return
	}
	for m := range r.Figures.Metrics() {
		if b[m.Key] && w.MissingEpochs > 0 {
			if r.backfilled == nil {
				r.backfilled = backfills{}
			}
			r.backfilled[m.Key] = true
		}
	}
	clear(b)
}
