package past

import (
	"slices"
	"time"

	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// A silent node is owed only until the fleet stops expecting it, which by default takes 20 minutes or more. It may still be taking
// writes, and deliver them days later. So while the epochs in which it aged out are owed, later minutes may grow.

// AllowForTheAway marks those of some windows as open that a node which is no longer expected may add to. They are of whole
// minutes, and oldest first, with no minute that has figures between them. It calls done once.
func (p *Reader) AllowForTheAway(windows []Figures, done func()) {
	if !slices.ContainsFunc(windows, func(f Figures) bool { return !f.Open }) {
		done()
		return
	}
	to := p.Epochs.MinuteOf(windows[0].FirstEpoch)
	from := min(int64((p.Now.Wall-settle.OpenFor).Truncate(24*time.Hour)/time.Minute), to)
	p.Settled(settle.Query{Shelf: settle.HistoryShelf(0), From: 60 * from, To: 60 * to, Metrics: noMetric}, func(rows []settle.Row, err error) {
		away, before := false, p.spanOf(from, to)
		if err == nil && len(rows) > 0 {
			var b *body.Body
			if b, err = body.Read(rows[0], before.First, before.Last); err == nil {
				c, _ := b.Census()
				away = c.Lapses > 0
			}
		}
		for i := range windows {
			if w := &windows[i].Window; !p.isOld(w.FirstEpoch + int64(w.Epochs) - 1) {
				away = away || w.lapses
				w.Open = w.Open || err != nil || away
			}
		}
		done()
	})
}
