package past

import (
	"errors"
	"maps"
	"math/big"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/series"
)

var errRegionsDiffer = errors.New("the regions' figures that peers hold do not add up to the answer")

// regionsOf returns the regions that any of the entries lists.
func regionsOf(entries []recall.Entry) map[ident.Prefix]bool {
	listed := map[ident.Prefix]bool{}
	for _, e := range entries {
		for _, row := range e.Listed() {
			listed[recall.RegionPrefix(row.Name)] = true
		}
	}
	return listed
}

// withAbsent adds to the sums of one epoch and lane an empty one for each region that has none.
// So a region has a share of every lane, and in a window its lowest epoch may be one of no node.
func withAbsent(sums []*summary.Summary, epoch int64, regions map[ident.Prefix]bool) []*summary.Summary {
	absent := maps.Clone(regions)
	for _, s := range sums {
		delete(absent, s.Prefix)
	}
	for region := range absent {
		sums = append(sums, &summary.Summary{Head: summary.Head{Epoch: epoch, Prefix: region}})
	}
	return sums
}

// settleRegions leaves each region its share of the fleet's figures and nothing else, or says that they do not add up.
func (r Result) settleRegions(listed map[ident.Prefix]bool) error {
	inHeadline := func(k summary.Key) bool { return r.Summaries[0].Metric(k.Kind, k.Name) != nil }
	inShard := func(k summary.Key) bool { return !inHeadline(k) }
	for region, shares := range r.Regions {
		switch {
		case !listed[ident.ID{Region: region}.Prefix(ident.RegionDepth)]:
			delete(r.Regions, region) // only a series shard counts it, so its name is not known
		case !slices.ContainsFunc(shares, isHeard):
			delete(r.Regions, region)
		case len(shares) > 1:
			// Lanes may count different nodes, so a region's share of a metric comes from the same lane as the fleet's figure.
			shares[0] = shares[0].Select(inHeadline)
			for i := 1; i < len(shares); i++ {
				shares[i] = shares[i].Select(inShard)
			}
		}
	}
	for whole := range (series.Figures{Summaries: r.Summaries}).Metrics() {
		rest := amountOf(whole)
		for _, shares := range r.Regions {
			if share, _ := (series.Figures{Summaries: shares}).Metric(whole.Kind, whole.Name); share != nil {
				rest.Sub(rest, amountOf(share))
			}
		}
		if rest.Sign() != 0 {
			return errRegionsDiffer
		}
	}
	return nil
}

func isHeard(s *summary.Summary) bool { return s.Counted > 0 || len(s.Metrics) > 0 }

// amountOf returns the figure of a metric that always adds up exactly: a counter's total, or else the number of readings.
func amountOf(m *summary.Metric) *big.Int {
	if m.Kind.Plain() == summary.Counter {
		return new(big.Int).Set(m.Total())
	}
	return new(big.Int).SetUint64(m.Count())
}
