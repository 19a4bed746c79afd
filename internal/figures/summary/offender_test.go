package summary_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

// keysOf returns writes of 1 to so many series of a counter, from some number on.
func keysOf(tb testing.TB, name string, from, n int) (batches []*summary.Batch) {
	for i := range n {
		batches = append(batches, count(labels(tb, "key", fmt.Sprint(from+i)), name, 1))
	}
	return batches
}

// everySum returns what an epoch's total, and a window of the same nodes, have of a counter. Each sum has been encoded on its way.
func everySum(t *testing.T, leaves []*summary.Summary, name string) map[string]*summary.Metric {
	var periods []*summary.Period
	for _, leaf := range leaves {
		p, err := summary.DecodePeriod(summary.Counted(leaf, summary.Expectation{Nodes: len(leaves)}).Append(nil))
		testtool.Must(t, err)
		periods = append(periods, p)
	}
	w := settle(t, epoch, epoch, addPeriods(t, periods...), nil)
	w, err := summary.DecodeWindow(w.Append(nil))
	testtool.Must(t, err)
	w, err = summary.JoinWindows(epoch, epoch+1, w)
	testtool.Must(t, err)
	return map[string]*summary.Metric{"total": (tree{TB: t}).fleet(leaves).Metric(summary.Counter, name), "window": metricOf(t, w, summary.Counter, name)}
}

func isFolded(m *summary.Metric) bool {
	return slices.ContainsFunc(m.Series, func(s summary.Series) bool { return s.Folded() })
}

func TestAMetricThatFitsStaysExactBesideAnyOffenders(t *testing.T) {
	const limit, nodes = 24_000, 3
	summary.SetSeriesLimit(t, summary.Counter, limit)
	// All four are in one metric shard. One is too large for a node, one only for the fleet, and one fits too.
	var names []string
	for i := 0; len(names) < 4; i++ {
		if name := fmt.Sprint("m", i); summary.ShardOf(name, summary.MetricShards) == 0 {
			names = append(names, name)
		}
	}
	var leaves []*summary.Summary
	for n := range nodes {
		leaves = append(leaves, node(t, n, slices.Concat(
			keysOf(t, names[0], 0, limit), keysOf(t, names[1], n*limit*2, limit*3/2), keysOf(t, names[2], n*limit, limit*3/4), keysOf(t, names[3], 0, limit/2))...))
	}
	for i, want := range []struct {
		total  int64
		folded bool
	}{{nodes * limit, false}, {nodes * limit * 3 / 2, true}, {nodes * limit * 3 / 4, true}, {nodes * limit / 2, false}} {
		for where, m := range everySum(t, leaves, names[i]) {
			if m.Total().Int64() != want.total || isFolded(m) != want.folded {
				t.Errorf("the %s has %v of metric %d, in %d series", where, m.Total(), i, len(m.Series))
			}
		}
	}
}

func TestAMetricThatOneNodeSaysNeverFoldsKeepsEverySeries(t *testing.T) {
	const limit = 6000
	summary.SetSeriesLimit(t, summary.Counter, limit)
	write := append([]*summary.Batch{{NeverFold: []summary.Key{counter("bill")}}}, keysOf(t, "bill", 0, 5*limit)...)
	logged, err := summary.AppendBatches(nil, write)
	testtool.Must(t, err)
	condensed, err := summary.Condense(nil, write)
	testtool.Must(t, err)
	for how, batches := range map[string][]*summary.Batch{"written": write, "replayed": summary.ReadBatches(wire.NewReader(logged)), "condensed": {condensed}} {
		leaves := []*summary.Summary{node(t, 0, keysOf(t, "bill", 5*limit, limit)...), node(t, 1, batches...)}
		for where, m := range everySum(t, leaves, "bill") {
			if len(m.Series) != 6*limit || isFolded(m) {
				t.Errorf("%s: the %s has %d series", how, where, len(m.Series))
			}
		}
	}
}

func TestASmallRegionAndAShortEpochKeepTheirShareOfTheLimit(t *testing.T) {
	const limit = 150_000
	summary.SetSeriesLimit(t, summary.Counter, limit)
	leaf := node(t, 0, slices.Concat(keysOf(t, "wide", 0, limit/3), keysOf(t, "narrow", 0, limit/5))...)
	for fleet, folds := range map[int]bool{8: false, 24: false, 25: true, 10_000: true} {
		part := leaf.Select(summary.Named(nil))
		part.FitRegion(1, fleet)
		if wide := part.Metric(summary.Counter, "wide"); isFolded(wide) != folds || wide.Total().Int64() != limit/3 || isFolded(part.Metric(summary.Counter, "narrow")) {
			t.Errorf("one node of %d keeps %d series", fleet, len(wide.Series))
		}
	}
	minute := summary.Counted(leaf, summary.Expectation{Nodes: 1})
	for _, length := range []time.Duration{time.Second, 2 * time.Second, 10 * time.Second} {
		// A window keeps 250,000 series, so its fifth is just what the wide metric has.
		more := addPeriods(t, minute, summary.Uncounted(node(t, 0, keysOf(t, "wide", limit, 2)...))).Resent(length)
		w := settle(t, epoch, epoch, more, nil)
		if wide := metricOf(t, w, summary.Counter, "wide"); isFolded(wide) != (length < 10*time.Second) || isFolded(metricOf(t, w, summary.Counter, "narrow")) {
			t.Errorf("with epochs of %v a minute keeps %d series", length, len(wide.Series))
		}
	}
}

func TestANodeKeepsOnlyAsManyLabelsAsItsEpochHasTimeFor(t *testing.T) {
	batches := keysOf(t, "narrow", 0, 15_000)
	for i := range 20_000 {
		var flat []string
		for label := range 15 {
			flat = append(flat, fmt.Sprint("l", label), fmt.Sprint(i%(1+2000*label)))
		}
		batches = append(batches, count(labels(t, flat...), "wide", 1))
	}
	for length, folds := range map[time.Duration]bool{time.Second: true, 3 * time.Second: false} {
		s := nodeAt(t, 0, epoch, &summary.Roster{Epoch: length}, batches...)
		if wide := s.Metric(summary.Counter, "wide"); isFolded(wide) != folds || wide.Total().Int64() != 20_000 || isFolded(s.Metric(summary.Counter, "narrow")) {
			t.Errorf("an epoch of %v keeps %d series", length, len(wide.Series))
		}
	}
}

func TestTheLimitsHoldAtTheirFullSize(t *testing.T) {
	testtool.Long(t)
	const customers, routes, nodes = 250_000, 20_000, 4
	var leaves []*summary.Summary
	for n := range nodes {
		batches := keysOf(t, "requests", n*customers/8, customers*5/8)
		for route := range routes {
			values := make([]float64, 60)
			for i := range values {
				values[i] = float64((route+n*977+i*7919)%10_007) / 7
			}
			batches = append(batches, &summary.Batch{Labels: labels(t, "route", fmt.Sprint(route)), Distributions: map[string][]float64{"ms": values}})
		}
		leaves = append(leaves, node(t, n, batches...))
	}
	for where, m := range everySum(t, leaves, "requests") {
		if len(m.Series) != customers || isFolded(m) {
			t.Errorf("the %s has %d series", where, len(m.Series))
		}
	}
	var periods []*summary.Period
	for _, leaf := range leaves {
		periods = append(periods, summary.Counted(leaf, summary.Expectation{Nodes: nodes}))
	}
	sum := addPeriods(t, periods...)
	w, err := summary.JoinWindows(epoch, epoch+1, settle(t, epoch, epoch, sum, nil))
	testtool.Must(t, err)
	t.Logf("the row has %d bytes", len(sum.Append(nil)))
	if m := metricOf(t, w, summary.Distribution, "ms"); len(m.Series) != routes || isFolded(m) {
		t.Errorf("the window has %d routes", len(m.Series))
	}
}
