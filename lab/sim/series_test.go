package sim_test

import (
	"slices"
	"strings"
	"testing"

	"peerstat/internal/base/clock"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// Each fault is planted in the last figures that one reader has, and taken out again.
func TestWrongSeriesAreCaught(t *testing.T) {
	s := build(t, scenario.Options{Seed: 1, Nodes: 40, SeriesOptions: scenario.SeriesOptions{CounterSeries: 1000, FirstReads: 10, SeriesShardBytes: 4000}, Epochs: 1})
	rec := run(t, s, sim.Options{Engine: shipped(t)})
	if r := check.Run(rec); len(r.Violations) > 0 || r.Series < 500 || r.FirstRead.Pairs == 0 || r.SeriesFirst.Max == clock.Never {
		t.Fatal(r)
	}
	var read *check.Read
	for i, r := range rec.Processes[0].Reads {
		if r.Epoch == s.Last() {
			read = &rec.Processes[0].Reads[i]
		}
	}
	right := read.Metrics
	for name, c := range map[string]struct {
		metric string
		want   check.Rule
		spoil  func(m *check.Metric)
	}{
		"a count under the wrong labels": {"_total", check.ExactlyOnce, func(m *check.Metric) {
			m.Groups[0].Key, m.Groups[1].Key = m.Groups[1].Key, m.Groups[0].Key
		}},
		"a missing group":  {"_total", check.ExactlyOnce, func(m *check.Metric) { m.Groups = m.Groups[1:] }},
		"needless folding": {"_total", check.Folding, func(m *check.Metric) { m.Other, m.Groups = &m.Groups[0], m.Groups[1:] }},
		"another set":      {"_total", check.ExactlyOnce, func(m *check.Metric) { m.Counted-- }},
		"another group's quantiles": {"_ms", check.RankError, func(m *check.Metric) {
			spread := *m.Groups[0].Spread
			spread.Quantiles = m.Groups[1].Spread.Quantiles
			m.Groups[0].Spread = &spread
		}},
		"a missing metric": {"_ms", check.Convergence, func(m *check.Metric) { m.Name = "" }},
	} {
		at := slices.IndexFunc(right, func(m *check.Metric) bool { return strings.HasSuffix(m.Name, c.metric) })
		spoiled := *right[at]
		spoiled.Groups, read.Metrics = slices.Clone(spoiled.Groups), slices.Clone(right)
		c.spoil(&spoiled)
		read.Metrics[at] = &spoiled
		if got := check.Run(rec).Violations; !slices.ContainsFunc(got, func(v check.Violation) bool { return v.Rule == c.want }) {
			t.Errorf("%s gives %v", name, got)
		}
	}
}
