package summary_test

import (
	"math/rand/v2"
	"testing"

	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

// Node 0 has a p99 of 200 throughout. Five others stall in one epoch each, the only one to name them, and have a p99 of 20.
func TestAStallInOneEpochDoesNotOutrankAWindowsWorstNode(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	var epochs []*summary.Summary
	for e := range 5 {
		var leaves []*summary.Summary
		for n := range 16 {
			ms := []summary.Observation{{Value: 21, Weight: 1000}}
			switch {
			case n == 0:
				ms = append(ms, summary.Observation{Value: 200, Weight: 30})
			case n == 11+e:
				ms = []summary.Observation{{Value: 20, Weight: 970}, {Value: 1000, Weight: 30}}
			case n > 10:
				ms[0].Value = 20
			}
			leaves = append(leaves, nodeAt(t, n, epoch+int64(e), nil, &summary.Batch{Weighted: map[string][]summary.Observation{"ms": ms}}))
		}
		epochs = append(epochs, regionOf(t, r, leaves))
	}
	worst := func(s *summary.Summary) summary.Selection {
		return s.Metrics[0].SelectNodes(summary.Ask{Sort: new(0.99), Top: 5}, map[string]*summary.Metric{"r": &s.Metrics[0]})
	}
	window, err := summary.Over(epochs...)
	testtool.Must(t, err)
	if got := worst(window); got.Groups[0].Labels.Get("node") != "n0" || !got.Underrated {
		t.Errorf("the worst is %s, and the order is doubted: %v", got.Groups[0].Labels, got.Underrated)
	}
	if got := worst(epochs[0]); got.Groups[0].Labels.Get("node") != "n11" || got.Underrated {
		t.Errorf("the worst of one epoch is %s, and the order is doubted: %v", got.Groups[0].Labels, got.Underrated)
	}
}
