package past

import (
	"slices"

	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// Epochs of which no node has said anything may be an outage whose rows have yet to come, or lie before the fleet's first.
// A window that has the fleet's first epoch can tell. One that ends before it has only dated writes, and must look ahead.

// allowForTheFounding closes those of some windows that lie before the fleet's first epoch. They are oldest first. It calls done once.
func (p *Reader) allowForTheFounding(windows []Figures, done func()) {
	for len(windows) > 0 && !windows[0].Open { // These may be too old to grow.
		windows = windows[1:]
	}
	if heard := slices.IndexFunc(windows, func(f Figures) bool { return !f.isUnheard }); heard >= 0 {
		windows = windows[:heard]
	}
	if len(windows) == 0 {
		done()
		return
	}
	_, from := p.wholeMinutes(windows[len(windows)-1].span())
	to := p.Epochs.MinuteOf(p.Epochs.At(p.Now.Wall)) + 1
	p.Settled(settle.Query{Shard: settle.TopShard(0), From: 60 * from, To: 60 * to, Metrics: noMetric}, func(rows []settle.Row, err error) {
		defer done()
		if in := p.spanOf(from, to); err == nil && len(rows) > 0 {
			if b, err := body.Read(rows[0], in.First, in.Last); err == nil {
				c, _ := b.Census()
				for i := range windows {
					windows[i].Open = !c.HasFounding()
				}
			}
		}
	})
}
