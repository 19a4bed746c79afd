package past

import (
	"cmp"
	"errors"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// fetched is the rows that history replicas have given for some minutes, of the history and of the groups of regions.
type fetched []settle.Row

func (f fetched) bytes() (n int) {
	for _, row := range f {
		n += len(row.Body)
	}
	return n
}

// fetchSettled fetches the metric shards that a window needs of the minutes from from up to to, in steps of so many minutes or all in one.
func (p *Reader) fetchSettled(ask WindowAsk, from, to, step int64, done func(fetched, error)) {
	var all fetched
	var failure error
	asked, left, bytes := map[settle.Shard]bool{}, 1, 0
	end := func() {
		if left--; left == 0 {
			done(all, failure)
		}
	}
	var fetch func(historyShard settle.Shard)
	fetch = func(historyShard settle.Shard) {
		if asked[historyShard] || failure != nil {
			return
		}
		asked[historyShard], left = true, left+1
		p.Settled(settle.Query{Shard: historyShard, From: 60 * from, To: 60 * to, Step: 60 * step, Metrics: ask.Metrics, Labels: ask.Labels, Cuts: ask.Cuts}, func(rows []settle.Row, err error) {
			defer end()
			if all, bytes = append(all, rows...), bytes+fetched(rows).bytes(); bytes > maxBytes || errors.Is(err, settle.ErrTooLarge) {
				err = ErrTooLarge
			}
			if failure = cmp.Or(failure, err); historyShard == settle.TopShard(0) {
				for _, next := range body.HistoryShards(rows, summary.MetricShardsOf(ask.Metrics), ask.ByRegion) {
					fetch(next)
				}
			}
		})
	}
	// Metric shard 0 says which others there are. Those of named metrics are not worth waiting for that.
	fetch(settle.TopShard(0))
	for _, metricShard := range summary.MetricShardsOf(ask.Metrics) {
		if len(ask.Metrics) > 0 {
			fetch(settle.TopShard(metricShard))
		}
	}
	end()
}

// addPieces adds up a window beside the node.
func (p *Reader) addPieces(ask WindowAsk, pieces []piece, done func(Figures, error)) {
	bytes, known := 0, p.surroundingsOf(ask.Span, p.namesFor(ask))
	for _, c := range pieces {
		bytes += c.rows.bytes()
	}
	p.inTurn(bytes, func(next func()) {
		var f Figures
		var err error
		p.Recall.Offload(func() {
			defer p.Turns.Take(bytes)()
			f, err = figuresOver(ask, pieces, known)
		}, func() {
			done(f, err)
			next()
		})
	})
}

// surroundings are what the node itself knows of a window's epochs.
type surroundings struct {
	answers []Answer
	// oldest is the first epoch that the node may have a live answer for.
	oldest int64
	// old is set if it is too late for any to grow.
	old bool
	// unsettled is the first epoch whose rows may still be on their way on a calm day.
	unsettled int64
	// These are as in Host.
	reachesHistory, isWithMost bool
	// stated is the size of the fleet that the operator has given the node for the epochs from statedFrom on, or 0.
	stated     int
	statedFrom int64
	// names stand in for those that rows lack.
	names map[uint32]string
}

func (p *Reader) surroundingsOf(in recall.Span, names map[uint32]string) surroundings {
	known := surroundings{answers: p.answers(in), old: p.isOld(in.Last), reachesHistory: p.ReachesHistory(), isWithMost: p.IsWithMost(), names: names}
	known.oldest, known.unsettled = p.oldest(), p.Epochs.At(p.Now.Wall-settlesIn)
	known.stated, known.statedFrom = p.Expect, p.statedFrom(known.answers)
	return known
}

func (p *Reader) namesFor(ask WindowAsk) map[uint32]string {
	if !ask.ByRegion {
		return nil
	}
	return p.RegionNames()
}

func figuresOver(ask WindowAsk, pieces []piece, known surroundings) (f Figures, err error) {
	var fleets []*summary.Window
	var debts *summary.Debts
	var amended int64
	var cutting body.Cutting
	regions, names, open := map[uint32][]*summary.Window{}, map[uint32]string{}, ask.rising
	isUnheard, sumIsShort, dropped, lacksShards := !open, false, false, false
	for _, c := range pieces {
		s, err := c.sheet(ask)
		if err != nil {
			return f, err
		}
		if cutting = max(cutting, s.cutting); cutting == body.Indivisible {
			return f, errStoredWhole
		}
		if c.essential && c.mayBeStandIns(s, known) {
			return f, errOutOfReach
		}
		if c.settled && known.stated > 0 && c.Last >= known.statedFrom {
			if c.isStep && c.First < known.statedFrom && s.fleet.MostExpected >= known.stated { // As in fetchStated
				c.stated = new(summary.Window)
			}
			s.fleet = c.expecting(s.fleet, known.stated, c.First >= known.statedFrom && s.proof.Matched && s.proof.Lost == 0)
		}
		if amended += s.proof.Amended; s.fleet.Owed+int64(s.fleet.Lapses) > 0 || s.proof.Lacks > 0 && c.Last < known.unsettled { // Otherwise its rows are only on their way.
			debts = debts.Union(s.fleet.Debts)
		}
		sumIsShort, dropped = sumIsShort || s.sumIsShort, dropped || s.dropped || c.live.Dropped
		lacksShards = lacksShards || !ask.rising && !s.proof.Matched && (s.proof.Lacks > 0 || s.sumIsShort)
		f.lostEpochs, f.lostRows = f.lostEpochs || c.live.lostEpochs, f.lostRows || s.proof.Lost > 0
		fleets, open = append(fleets, s.fleet), open || c.open || c.settled && !s.isClosed(known, 0) || !c.settled && s.fleet.Owed > 0
		isUnheard = isUnheard && c.settled && !c.open && s.fleet.Unheard == s.fleet.Epochs && s.isClosed(known, s.fleet.Epochs)
		for id, w := range s.regions {
			regions[id], names[id] = append(regions[id], w), cmp.Or(names[id], s.names[id], known.names[id])
		}
	}
	if cutting == body.CountersOnly {
		if err := keepCounters(ask.Metrics, fleets, regions); err != nil {
			return f, err
		}
	}
	fleet, err := summary.JoinWindows(ask.First, ask.Last, fleets...)
	if err != nil || !fleet.CountsNodes() && len(fleet.Lowest()) == 0 {
		if err == nil && (dropped || lacksShards) {
			err = ErrDropped
		}
		return f, cmp.Or(err, ErrNoEpoch)
	}
	f.Summaries, f.Window = fleet.Summaries(ident.Fleet), Window{
		FirstEpoch: fleet.First, Epochs: fleet.Epochs, MissingEpochs: fleet.Missing, Partial: fleet.Partial+fleet.Missing > 0,
		Counted: fleet.Counted, Expected: fleet.Expected, MostExpected: fleet.MostExpected, Lowest: fleet.Lowest(),
		Owed: fleet.Owed, lapses: fleet.Lapses > 0, Open: open, isUnheard: open && isUnheard && debts == nil, WrittenOff: fleet.WrittenOff, Amended: amended,
	}
	if f.Dropped = dropped; dropped {
		f.Open, f.Partial, f.isUnheard = true, true, false
	}
	f.CountersOnly = cutting == body.CountersOnly
	f.SeriesShardsDiffer = slices.ContainsFunc(pieces, func(c piece) bool { return c.live.SeriesShardsDiffer })
	f.await(debts, known.old)
	f.takeRows(known.answers, fleet.Counted) // An answer that counts fewer nodes than the window has been healed since.
	f.Partial = f.Partial || anyDoubts(known.answers, fleet)
	if ask.ByRegion {
		err = f.addRegions(ask, fleet.Census, regions, names, known)
	}
	if sumIsShort {
		f.coverOnlyRegions()
	}
	return f, err
}

// anyDoubts reports whether a live answer that has not healed knows of nodes that the window's history replicas do not, or doubts that it has them all.
func anyDoubts(answers []Answer, w *summary.Window) bool {
	return slices.ContainsFunc(answers, func(a Answer) bool {
		return a.Partial && a.Counted >= w.Counted && (a.Counted < a.Expects && a.Expects > w.MostExpected || total.NearlyAll(a.Counted, a.Expects))
	})
}

// Join adds up windows that have been read. They lie in the ask's span, and do not overlap.
// The sum has no summaries if they count no node and have no metric.
func Join(ask WindowAsk, windows ...Figures) (Figures, error) {
	pieces := make([]piece, len(windows))
	for i, w := range windows {
		pieces[i] = piece{part: part{Span: recall.Span{First: w.FirstEpoch, Last: w.FirstEpoch + int64(w.Epochs) - 1}}, live: w}
	}
	f, err := figuresOver(ask, pieces, surroundings{})
	if errors.Is(err, ErrNoEpoch) {
		return Figures{}, nil
	}
	return f, err
}
