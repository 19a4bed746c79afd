package past

import (
	"slices"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// statedFrom returns the first epoch for which the node is known to have had its Expect.
func (p *Reader) statedFrom(answers []Answer) int64 {
	started := p.Epochs.At(p.Now.Wall - (p.Now.Mono - p.Started))
	if at := slices.IndexFunc(answers, func(a Answer) bool { return a.Stated == p.Expect }); at >= 0 {
		return min(started, answers[at].Epoch)
	}
	return started
}

// fetchStated sets a settled piece's stated, if it needs that and it can be had. It calls done once.
func (p *Reader) fetchStated(ask WindowAsk, c *piece, done func()) {
	from := c.from
	if p.Expect > 0 && c.rows != nil {
		if from = p.Epochs.MinuteOf(p.statedFrom(p.answers(ask.Span))); from < p.FirstMinute() {
			from -= from % 60
		}
	}
	if from <= c.from || from >= c.to {
		done()
		return
	}
	p.Settled(settle.Query{Shelf: settle.HistoryShelf(0), From: 60 * from, To: 60 * c.to, Metrics: noMetric}, func(rows []settle.Row, err error) {
		if in := p.spanOf(from, c.to); err == nil && len(rows) > 0 {
			if b, err := body.Read(rows[0], in.First, in.Last); err == nil && b.CountsNodes() {
				c.stated, _ = body.Slices{b}.Window(in.First, in.Last, nil)
			}
		}
		done()
	})
}

// expecting is summary.Window.Expecting for a piece's window. Nodes that the fleet never knew are owed only since the size was stated.
// Counts that are not whole themselves cannot show that.
func (c piece) expecting(w *summary.Window, nodes int, lower bool) *summary.Window {
	expecting := w.Expecting(nodes, lower)
	if s := c.stated; s != nil && s.Owed == 0 && s.Unheard == 0 {
		expecting.Owed = w.Owed + s.Expecting(nodes, lower).Owed
	}
	return expecting
}
