package past

import (
	"slices"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// A lasting node that is silent is owed only until the fleet stops expecting it. It may still be taking writes, and deliver
// them days later. So while the epochs in which it aged out are owed, later minutes wait for it too.

// await has a window wait for some debts, or if it is too late for those, counts them as written off.
func (w *Window) await(debts *summary.Debts, tooLate bool) {
	switch {
	case debts == nil:
	case tooLate:
		w.WrittenOff += debts.Count()
	default:
		w.Debts, w.Owed, w.Open = w.Debts.Union(debts), max(w.Owed, 1), true
	}
}

// AllowForTheAway has some windows wait for the nodes that aged out before them. They are oldest first, with no minute
// that has figures between them. It calls done once.
func (p *Reader) AllowForTheAway(windows []Figures, done func()) {
	var from, to int64
	if len(windows) > 0 {
		from, to = p.wholeMinutes(windows[0].span())
	}
	if from == to || !slices.ContainsFunc(windows, func(f Figures) bool { return f.Unsettled == "" }) {
		done()
		return
	}
	awaitedFrom := func(at time.Duration) int64 {
		return min(int64((at-settle.OpenFor).Truncate(24*time.Hour)/time.Minute), from)
	}
	apply := func(ever, still *summary.Debts, err error) {
		for i := range windows {
			w := &windows[i].Window
			isOld, own := p.isOld(w.span().Last), w.Debts
			if isOld || still == nil {
				w.await(ever, true)
			} else {
				w.await(still, false)
			}
			if w.Open = w.Open || err != nil && !isOld; w.lapses && !isOld {
				still = still.Union(own.Lasting())
			}
		}
		done()
	}
	p.readLapses(awaitedFrom(time.Duration(from)*time.Minute), from, func(ever *summary.Debts, err error) {
		if ever == nil {
			apply(nil, nil, err)
			return
		}
		p.readLapses(awaitedFrom(p.Now.Wall), from, func(still *summary.Debts, err error) { apply(ever, still, err) })
	})
}

// readLapses gives done the debts of some minutes that keep later ones open.
func (p *Reader) readLapses(from, to int64, done func(*summary.Debts, error)) {
	if from >= to {
		done(nil, nil)
		return
	}
	p.Settled(settle.Query{Shelf: settle.HistoryShelf(0), From: 60 * from, To: 60 * to, Metrics: noMetric}, func(rows []settle.Row, err error) {
		if in := p.spanOf(from, to); err == nil && len(rows) > 0 {
			var b *body.Body
			if b, err = body.Read(rows[0], in.First, in.Last); err == nil {
				if c, _ := b.Census(); c.Lapses > 0 {
					done(c.Debts.Lasting(), nil)
					return
				}
			}
		}
		done(nil, err)
	})
}

func (w *Window) span() recall.Span {
	return recall.Span{First: w.FirstEpoch, Last: w.FirstEpoch + int64(w.Epochs) - 1}
}
