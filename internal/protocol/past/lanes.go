package past

import (
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/recall"
)

// An epoch's lanes may count different nodes. Its headline decides which metrics it has, and has the last word on those that it holds.

// countsOthers reports whether a lane of an epoch counts other nodes than its headline.
func countsOthers(e recall.Entry, lane engine.Lane) bool { return e.Version(lane) != e.Fingerprint }

// sums returns a segment's figures in a lane, for the fleet and for each of some regions.
// A window takes a metric from its series shard in all epochs if it must in any, so for a window the shard is given the headline's figures.
func (s *segment) sums(lane engine.Lane, regions map[ident.Prefix]int, keep func(summary.Key) bool, window bool) ([]*summary.Summary, error) {
	e := s.entry
	sums, err := s.own(lane, within(e, lane, keep))
	if err != nil {
		return nil, err
	}
	sums = withAbsent(sums, e.Epoch, regions)
	if !window || !countsOthers(e, lane) {
		return sums, nil
	}
	held := within(e, engine.Headline, keep)
	headlines, err := s.own(engine.Headline, held)
	headlines = append(headlines, e.Summary().Select(keep))
	for i, sum := range sums {
		sums[i] = withFrom(sum.Select(func(k summary.Key) bool { return !held(k) }), headlines)
	}
	return sums, err
}

// own returns what has been fetched of a lane. With viaSeriesShards, the headline's shares are those of each series shard that counts the same nodes.
func (s *segment) own(lane engine.Lane, keep func(summary.Key) bool) ([]*summary.Summary, error) {
	sums, err := recall.Sums(slices.Concat(s.figures[lane], s.regions[lane]), keep)
	if err != nil || lane != engine.Headline || !s.viaSeriesShards {
		return sums, err
	}
	for _, shard := range lanesOf(s.entry) {
		if countsOthers(s.entry, shard) {
			continue
		}
		shares, err := recall.Sums(s.regions[shard], keep)
		if err != nil {
			return nil, err
		}
		for i, sum := range sums {
			sums[i] = withFrom(sum, shares)
		}
	}
	return sums, nil
}

// withFrom returns a sum with the metrics that one of some others has for its cluster.
func withFrom(sum *summary.Summary, others []*summary.Summary) *summary.Summary {
	if at := slices.IndexFunc(others, func(o *summary.Summary) bool { return o.Prefix == sum.Prefix }); at >= 0 {
		return sum.With(others[at])
	}
	return sum
}

// within narrows keep, for one epoch, to the metrics that its answer's own nodes may have reported. A series shard may count others too.
// Of a headline's shares it keeps those that the fleet's holds, or adding up a region's pieces could push one of them out.
func within(e recall.Entry, lane engine.Lane, keep func(summary.Key) bool) func(summary.Key) bool {
	if lane != engine.Headline && !countsOthers(e, lane) {
		return keep
	}
	headline := e.Summary()
	if lane == engine.Headline {
		return func(k summary.Key) bool { return keep(k) && headline.Locate(k) == summary.Held }
	}
	return func(k summary.Key) bool { return keep(k) && headline.MayHave(k) }
}
