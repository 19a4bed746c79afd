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

// expectedIn returns how many nodes an epoch expects in each of some regions. Those that it does not list are left out only if it lacks no node.
func expectedIn(e recall.Entry, regions map[ident.Prefix]bool) map[ident.Prefix]int {
	expected, shown := map[ident.Prefix]int{}, e.Expecting(e.Least)
	for region := range regions {
		if e.Counted < shown.Expected {
			expected[region] = 0
		}
	}
	for _, row := range shown.Listed() {
		if region := recall.RegionPrefix(row.Name); regions[region] && row.Expected+row.Counted > 0 {
			expected[region] = max(row.Expected, row.Counted)
		}
	}
	return expected
}

// resizedIn returns an empty map for each region of which the entries expect different numbers.
func resizedIn(entries []recall.Entry) map[uint32]map[summary.Key]summary.Coverage {
	resized := map[uint32]map[summary.Key]summary.Coverage{}
	for _, row := range lowestRows(entries) {
		if row.Expected < row.MostExpected {
			resized[ident.RegionOf(row.Name)] = map[summary.Key]summary.Coverage{}
		}
	}
	return resized
}

// noteCoverage is told of each sum of one epoch and lane.
func (r Result) noteCoverage(sum *summary.Summary, expected int) {
	lowest := r.lowest[sum.Prefix.First().Region]
	for i := 0; lowest != nil && sum.Prefix != ident.Fleet && i < len(sum.Metrics); i++ {
		m := &sum.Metrics[i]
		lowest[m.Key] = lowest[m.Key].Lower(summary.Coverage{Whole: m.Whole(), Expected: max(expected, m.Whole(), 1)})
	}
}

// withAbsent adds to the sums of one epoch and lane an empty one for each region that has none.
// So a region has a share of every lane, and in a window its lowest epoch may be one of no node.
func withAbsent(sums []*summary.Summary, epoch int64, regions map[ident.Prefix]int) []*summary.Summary {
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
	for region, lowest := range r.lowest {
		maps.DeleteFunc(lowest, func(k summary.Key, _ summary.Coverage) bool { // Some epoch may lack the metric.
			m, _ := (series.Figures{Summaries: r.Regions[region]}).Metric(k.Kind, k.Name)
			return m == nil || m.Whole() == 0
		})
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
