package node

import (
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/past"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/series"
)

// readPast finishes a read that needs more than the figures of the last few epochs: a window, regions, or an old stripe.
func (n *Node) readPast(r *read, last Answer) {
	n.striping.again = true
	span := recall.Span{First: last.Epoch, Last: last.Epoch}
	if r.ask.Window > 0 {
		span.First = n.past.First(last.Total, r.ask.Window)
	}
	n.recall.Refill(span, func() {
		ask := past.Ask{Metrics: r.ask.Metrics, Window: r.ask.Window > 0, ByRegion: r.ask.ByRegion}
		for epoch := span.First; epoch <= span.Last; epoch++ {
			if e, ok := n.entry(epoch); ok {
				ask.Entries = append(ask.Entries, e)
			}
		}
		last = n.answer(last.Epoch)
		if last.Total == nil {
			r.done(Result{Answer: last}, nil)
			return
		}
		lacks := len(n.recall.Lacks(span)) > 0
		n.past.Read(ask, func(found past.Result, err error) {
			switch {
			case err == nil:
				// A window may yet gain the epochs that are out of reach.
				last.Final = last.Final && !lacks && len(found.Entries) == len(ask.Entries)
				n.finishPast(r, n.pastResult(r.ask, last, span, found), found.Entries)
			case ask.Window || ask.ByRegion:
				r.done(Result{}, err)
			default:
				r.done(Result{Answer: Answer{Epoch: last.Epoch, Final: last.Final, Reason: "the labelled metrics of that epoch are not available: " + err.Error()}}, nil)
			}
		})
	})
}

// finishPast ends a read. Where a window's epochs expect different numbers, the one with the fewest
// nodes need not have the lowest coverage, so it first looks for each metric's.
func (n *Node) finishPast(r *read, result Result, entries []recall.Entry) {
	expected := make([]int, len(entries))
	for i, e := range entries {
		expected[i] = n.answerFor(e.Total, e.Caveats).Expected
	}
	if result.Window == nil || slices.Min(expected) == result.Window.MostExpected {
		r.done(result, nil)
		return
	}
	n.offload(func() { result.Window.Lowest = lowestShares(entries, expected) }, func() { r.done(result, nil) })
}

// lowestShares returns the lowest share of each metric that is in the headline of every entry.
func lowestShares(entries []recall.Entry, expected []int) (lowest map[summary.Key]Share) {
	for i, e := range entries {
		metrics, next := e.Summary().Metrics, map[summary.Key]Share{}
		for j := range metrics {
			key, share := metrics[j].Key, Share{metrics[j].Whole(), expected[i]}
			switch before, ok := lowest[key]; {
			case i == 0 || ok && share.Whole*before.Expected < before.Whole*share.Expected:
				next[key] = share
			case ok:
				next[key] = before
			}
		}
		lowest = next
	}
	return lowest
}

// refillFor fetches the total of an epoch that ended before the node took part, and then reads it.
func (n *Node) refillFor(r *read) {
	r.refilled, n.striping.again = true, true
	n.recall.Refill(recall.Span{First: *r.ask.Epoch, Last: *r.ask.Epoch}, func() { n.tryRead(r) })
}

// entry returns what the node answers for an epoch, if anything.
func (n *Node) entry(epoch int64) (recall.Entry, bool) {
	if e, ok := n.archive.Get(epoch); ok && n.serves(e) {
		return e, true
	}
	if d := n.answers.draft(epoch); d != nil && d.shown != nil {
		return n.shownEntry(d), true
	}
	return recall.Entry{}, false
}

func (n *Node) pastResult(ask Ask, last Answer, span recall.Span, found past.Result) Result {
	result := Result{Answer: last, Figures: series.FiguresOf(found.Summaries, ask.Metrics)}
	if ask.Window > 0 {
		result.Window = n.windowOf(span, found.Entries)
	}
	if ask.ByRegion {
		result.Regions = lowestRows(found.Entries)
		for i, row := range result.Regions {
			result.Regions[i].Figures = series.Figures{Summaries: found.Regions[ident.RegionOf(row.Name)], Selected: ask.Metrics}
		}
	}
	return result
}

func (n *Node) windowOf(span recall.Span, entries []recall.Entry) *Window {
	w := &Window{FirstEpoch: span.First, Epochs: int(span.Last - span.First + 1)}
	w.MissingEpochs = w.Epochs - len(entries)
	w.Partial = w.MissingEpochs > 0
	for _, row := range lowestRows(entries) {
		w.Regions = append(w.Regions, row.Region)
	}
	for i, e := range entries {
		a := n.answerFor(e.Total, e.Caveats)
		w.MostExpected = max(w.MostExpected, a.Expected)
		short := func(c recall.Cover) bool { return c.Counted > 0 && !total.NearlyAll(c.Counted, a.Expected) }
		w.Partial = w.Partial || a.Status == Partial || slices.ContainsFunc(e.Covers, short)
		if i == 0 || e.Counted < w.Counted {
			w.Counted, w.Expected = e.Counted, a.Expected
		}
	}
	return w
}

// lowestRows returns, in order of name, each region's row in the epoch that counted the fewest of its nodes.
func lowestRows(entries []recall.Entry) (rows []RegionFigures) {
	compare := func(a RegionFigures, b total.Region) int { return a.Compare(b) }
	for _, e := range entries {
		for _, row := range e.Expecting(e.Least).Regions() {
			at, found := slices.BinarySearchFunc(rows, row, compare)
			if !found {
				rows = slices.Insert(rows, at, RegionFigures{Region: row})
			} else if row.Counted <= rows[at].Counted {
				rows[at].Region = row
			}
			rows[at].MostExpected = max(rows[at].MostExpected, row.Expected)
		}
	}
	return rows
}

// keepStripes has the stripes of the epochs in flight held, so that a stop hands them over.
func (n *Node) keepStripes() {
	for _, d := range n.answers.open {
		n.past.Keep(n.entryOf(d.latest))
	}
}
