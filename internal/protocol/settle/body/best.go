package body

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/settle"
)

// Best chooses among a top shard's rows of one period. Given labels, it may leave out the others.
func (f Figures) Best(rows []settle.Row, metrics []string, labels ...string) ([]byte, error) {
	defer f.Turns.Take(bytesOf(rows))()
	return encode(f.best(rows, metrics, labels))
}

func (f Figures) best(rows []settle.Row, metrics, labels []string) (*Body, error) {
	if len(rows) == 0 {
		return nil, errNoRows
	}
	own, answers, wanted := new(Body), map[int64][]settle.Row{}, selectionFor(rows, metrics, labels)
	var kept *Body
	var bookings []settle.Row
	var err error
	for _, row := range rows {
		switch {
		case err != nil:
		case row.Level == settle.Live:
			answers[row.Start] = append(answers[row.Start], row)
		case row.Level == settle.History:
			kept, err = f.closed([]settle.Row{row}, wanted)
		default:
			bookings = append(bookings, row)
		}
	}
	if err == nil && bookings != nil {
		own, err = f.addBookings(bookings, wanted)
	}
	if err != nil {
		return nil, err
	}
	if kept != nil && len(rows) == 1 {
		return kept, nil
	}
	live, err := f.liveView(answers, wanted, summary.SidesBeside(own.period))
	if err != nil {
		return nil, err
	}
	first, last := f.wantedSpan(rows[0])
	best := own
	if own.window == nil {
		best, err = choose(first, last, own, live)
	}
	if err == nil && kept != nil {
		best, err = larger(first, last, kept, best)
	}
	return best, err
}

// larger chooses between what was rolled up of a period, and what the tree has of it since.
func larger(first, last int64, kept, since *Body) (*Body, error) {
	best, err := join(first, last, []*Body{kept})
	if err == nil {
		since, err = join(first, last, []*Body{since})
	}
	if err != nil {
		return nil, err
	}
	w, err := summary.Larger(best.window, since.window)
	if err != nil {
		return nil, err
	}
	if cmp.Or(cmp.Compare(since.own.total(), best.own.total()), cmp.Compare(best.own.owed, since.own.owed)) > 0 {
		best.own = since.own // Every metric shard must choose alike, or their accounts would never match.
	}
	best.window, best.groups, best.cutting = w, best.groups|since.groups, max(best.cutting, since.cutting)
	return best, nil
}

// liveView adds up the live rows of some epochs, as far as they may stand in for the processes'.
func (f Figures) liveView(epochs map[int64][]settle.Row, wanted selection, sides *summary.Sides) (*Body, error) {
	var parts []*Body
	given := 0
	for _, start := range slices.Sorted(maps.Keys(epochs)) {
		if given >= sweepBytes && len(parts) > 1 {
			sum, err := Sum(parts...)
			if err != nil {
				return nil, err
			}
			parts, given = []*Body{sum}, 0
		}
		if part := f.liveEpoch(epochs[start], wanted, sides); part != nil {
			parts, given = append(parts, part), given+part.period.Memory()
		}
	}
	if parts == nil {
		return new(Body), nil
	}
	sum, err := Sum(parts...)
	if err == nil {
		sum.period = sides.Trim(sum.period)
	}
	return sum, err
}

// liveEpoch returns the best of one epoch's live rows, which are of any lanes and any sides of a cut. It is nil if none is sound.
func (f Figures) liveEpoch(rows []settle.Row, wanted selection, sides *summary.Sides) *Body {
	lanes := map[engine.Lane]*Body{}
	var periods []*summary.Period
	for _, row := range rows {
		b, err := f.decode(row, wanted)
		if err != nil { // Live answers only stand in for the processes' rows, which are owed until they come.
			continue
		}
		if first, last := b.period.Span(); b.period.NodeEpochs() == 0 || first != last || settle.EpochOf(f.Epochs, first) != row.Period {
			continue
		}
		if rival := lanes[engine.Lane(row.Boot)]; rival == nil || b.period.NodeEpochs() > rival.period.NodeEpochs() {
			lanes[engine.Lane(row.Boot)] = b
		}
		periods = append(periods, b.period)
	}
	if periods == nil {
		return nil
	}
	sides.Note(periods...)
	best := new(Body)
	// Sides may have split their series into different numbers of series shards, which have the same metrics.
	var splits [8]account
	for lane, b := range lanes {
		splits[bits.Len8(uint8(lane))%8].add(b.live)
	}
	for i := range best.live.held {
		best.live.held[i] = splits[0].held[i] + slices.MaxFunc(splits[1:], func(a, b account) int { return cmp.Compare(a.held[i], b.held[i]) }).held[i]
	}
	leader := periods[0]
	if headline := lanes[engine.Headline]; headline != nil {
		leader, best.live.sent = headline.period, headline.sentWith(lanes)
	} else if rows[0].MetricShard == 0 { // Nothing says which series shards there were.
		for i := range best.live.sent {
			best.live.sent[i] = best.live.held[i] + leader.NodeEpochs()
		}
	}
	var err error
	if best.period, err = summary.Largest(leader, periods...); err != nil {
		return nil
	}
	return best
}

// sentWith returns what each metric shard holds if a headline and all its series shards count the same nodes. A series shard that is not here may have anything.
func (b *Body) sentWith(lanes map[engine.Lane]*Body) [settle.MetricShards]int64 {
	sent := b.live.sent
	for seriesShard := range b.seriesShards {
		known := lanes[engine.SeriesShard(seriesShard, b.seriesShards)]
		for i := range sent {
			if shared := min(b.seriesShards, settle.MetricShards); i%shared == seriesShard%shared && (known == nil || known.live.sent[i] > 0) {
				sent[i] += b.period.NodeEpochs()
			}
		}
	}
	return sent
}
