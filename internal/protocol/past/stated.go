package past

import (
	"slices"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// statedFrom returns the first epoch for which the node is known to have had its Expect.
func (p *Reader) statedFrom(answers []Answer) int64 {
	started := p.startEpoch()
	if at := slices.IndexFunc(answers, func(a Answer) bool { return a.Stated == p.Expect }); at >= 0 {
		return min(started, answers[at].Epoch)
	}
	return started
}

// fetchStated sets a settled piece's stated, if it needs that and it can be had. It calls done once.
//
// Rows do not keep their epochs apart. So if the fleet came to have that size in the minute or the hour in which it was stated,
// nodes are owed only from the next.
func (p *Reader) fetchStated(ask WindowAsk, c *piece, done func()) {
	if p.Expect == 0 || c.rows == nil {
		done()
		return
	}
	from := p.Epochs.MinuteOf(p.statedFrom(p.answers(ask.Span)))
	next := from + 1
	if from < p.FirstMinute() {
		from -= from % 60
		next = from + 60
	}
	if from < c.from || from >= c.to {
		done()
		return
	}
	p.fetchCounts(ask, from, min(next, c.to), func(first *summary.Window) {
		if first != nil && first.MostExpected >= p.Expect {
			if from = next; from >= c.to {
				c.stated = new(summary.Window)
			}
		}
		if from == c.from || from >= c.to {
			done()
			return
		}
		p.fetchCounts(ask, from, c.to, func(counts *summary.Window) {
			c.stated = counts
			done()
		})
	})
}

// fetchCounts gives done whom the history replicas count in some minutes, or nil if that is nobody or cannot be had.
func (p *Reader) fetchCounts(ask WindowAsk, from, to int64, done func(*summary.Window)) {
	p.Settled(settle.Query{Shard: settle.TopShard(0), From: 60 * from, To: 60 * to, Metrics: noMetric, Cuts: ask.Cuts}, func(rows []settle.Row, err error) {
		var counts *summary.Window
		if in := p.spanOf(from, to); err == nil && len(rows) > 0 {
			if b, err := body.Read(rows[0], in.First, in.Last); err == nil && b.CountsNodes() {
				counts, _ = body.ShardRows{b}.Window(in.First, in.Last, nil)
			}
		}
		done(counts)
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
