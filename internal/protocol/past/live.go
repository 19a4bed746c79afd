package past

import (
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/series"
)

// readLive reads a part of a window from its epochs' live answers.
func (p *Reader) readLive(window WindowAsk, in part, done func(Figures, error)) {
	answers, ask := p.answers(in.Span), Ask{Metrics: window.Metrics, Labels: window.Labels, Window: true, ByRegion: window.ByRegion}
	for _, a := range answers {
		ask.Entries = append(ask.Entries, a.Entry)
	}
	if len(answers) == 0 {
		done(Figures{}, ErrNoEpoch)
		return
	}
	lacks := len(p.History.Lacks(in.Span)) > 0
	p.Read(ask, func(found Result, err error) {
		if err != nil {
			done(Figures{}, err)
			return
		}
		had := make([]Answer, len(found.Entries))
		for i, e := range found.Entries {
			had[i] = answers[slices.IndexFunc(answers, func(a Answer) bool { return a.Epoch == e.Epoch })]
			had[i].Entry = e
		}
		f := Figures{Window: windowOf(in.Span, had), Summaries: found.Summaries}
		// A window may yet gain the epochs that are out of reach.
		f.lostEpochs = len(had) < len(answers)
		if f.Owed = in.owed; !window.Live {
			f.Owed += seriesShardsLack(had, p.spanOf(p.wholeMinutes(in.Span)))
		}
		f.Open = window.rising || in.open || lacks || f.lostEpochs || found.substituted || f.Owed > 0
		if window.ByRegion {
			f.ByRegion = found.ByRegion(window.Metrics)
		}
		// Where the epochs expect different numbers, the one with the fewest nodes need not have the lowest coverage.
		if slices.ContainsFunc(had, func(a Answer) bool { return a.Expects != f.MostExpected }) {
			p.Recall.Offload(func() { f.Lowest = lowestCoverage(had) }, func() { done(f, nil) })
		} else {
			done(f, nil)
		}
	})
}

// seriesShardsLack returns the node-epochs of a span that some answers count, and their shortest series shards do not.
func seriesShardsLack(answers []Answer, in recall.Span) (lack int64) {
	for _, a := range answers {
		fewest := a.Counted
		for _, c := range a.Covers {
			if c.Counted > 0 && in.First <= a.Epoch && a.Epoch <= in.Last {
				fewest = min(fewest, c.Counted)
			}
		}
		lack += int64(a.Counted - fewest)
	}
	return lack
}

func windowOf(in recall.Span, answers []Answer) Window {
	w := Window{FirstEpoch: in.First, Epochs: int(in.Last - in.First + 1)}
	w.takeRows(answers, 0)
	w.MissingEpochs = w.Epochs - len(answers)
	w.Partial = w.MissingEpochs > 0
	for i, a := range answers {
		w.MostExpected = max(w.MostExpected, a.Expects)
		short := func(c recall.Cover) bool { return c.Counted > 0 && !total.NearlyAll(c.Counted, a.Expects) }
		w.Partial = w.Partial || a.Partial || slices.ContainsFunc(a.Covers, short)
		differs := func(c recall.Cover) bool { return c.Counted > 0 && c.Fingerprint != a.Fingerprint }
		w.SeriesShardsDiffer = w.SeriesShardsDiffer || slices.ContainsFunc(a.Covers, differs)
		if i == 0 || a.Counted < w.Counted {
			w.Counted, w.Expected = a.Counted, a.Expects
		}
	}
	return w
}

// lowestCoverage returns the lowest coverage of each metric that is in the headline of every answer.
func lowestCoverage(answers []Answer) (lowest map[summary.Key]summary.Coverage) {
	for i, a := range answers {
		metrics, next := a.Summary().Metrics, map[summary.Key]summary.Coverage{}
		for j := range metrics {
			if before, ok := lowest[metrics[j].Key]; ok || i == 0 {
				next[metrics[j].Key] = before.Lower(summary.Coverage{Whole: metrics[j].Whole(), Expected: a.Expects})
			}
		}
		lowest = next
	}
	return lowest
}

// takeRows gives a window the regions' lowest rows in those of the answers that count at least so many nodes.
func (w *Window) takeRows(answers []Answer, least int) {
	var entries []recall.Entry
	for _, a := range answers {
		if a.Counted >= least {
			entries = append(entries, a.Entry)
			o := &w.Others
			o.Regions, o.Missing, o.Short = max(o.Regions, a.Others.Regions), max(o.Missing, a.Others.Missing), max(o.Short, a.Others.Short)
		}
	}
	for _, r := range lowestRows(entries) {
		w.Regions = append(w.Regions, r.Region)
	}
}

// lowestRows returns, in order of name, each region's row in the epoch that counted the fewest of its nodes.
func lowestRows(entries []recall.Entry) (rows []Region) {
	compare := func(a Region, b total.Region) int { return a.Compare(b) }
	for _, e := range entries {
		for _, row := range e.Expecting(e.Least).Regions() {
			at, found := slices.BinarySearchFunc(rows, row, compare)
			if !found {
				rows = slices.Insert(rows, at, Region{Region: row})
			} else if row.Counted <= rows[at].Counted {
				rows[at].Region = row
			}
			rows[at].MostExpected = max(rows[at].MostExpected, row.Expected)
		}
	}
	return rows
}

// ByRegion returns each region's share of a result that was asked for by region, in order of name.
func (r Result) ByRegion(metrics []string) []Region {
	rows := slices.DeleteFunc(lowestRows(r.Entries), func(row Region) bool { return row.Name == total.Rest })
	for i, row := range rows {
		id := ident.RegionOf(row.Name)
		rows[i].Figures, rows[i].Lowest = series.Figures{Summaries: r.Regions[id], Selected: metrics}, r.lowest[id]
	}
	return rows
}
