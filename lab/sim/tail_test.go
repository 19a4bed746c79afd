package sim_test

import (
	"slices"
	"testing"

	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// wantCaught spoils a copy of some figures in a record, and puts them back.
func wantCaught[T any](t *testing.T, rec *check.Record, fault string, figures *T, spoil func(*T)) {
	t.Helper()
	right := *figures
	defer func() { *figures = right }()
	spoil(figures)
	if got := check.Run(rec).Violations; !slices.ContainsFunc(got, func(v check.Violation) bool { return v.Rule == check.Tails }) {
		t.Errorf("%s gives %v", fault, got)
	}
}

func TestWrongTailsAreCaught(t *testing.T) {
	s := build(t, scenario.Options{Seed: 1, Nodes: 8, Layout: scenario.World, SeriesOptions: scenario.SeriesOptions{Routes: 100_000}, Epochs: 3})
	s.Thorough = true
	rec := run(t, s, sim.Options{Engine: shipped(t)})
	if r := check.Run(rec); len(r.Violations) > 0 {
		t.Fatal(r)
	}
	var folded *check.Metric
	var review *check.Review
	for _, p := range rec.Processes {
		for _, r := range p.Reads {
			if len(r.Metrics) > 0 && r.Metrics[0].Other != nil {
				folded = r.Metrics[0]
			}
		}
		for _, r := range p.Reviews {
			if r.WindowByRegion.Failure == "" && r.WindowByRegion.MissingEpochs == 0 {
				review = r
			}
		}
	}
	if folded == nil || review == nil {
		t.Fatalf("the folded metric is %v, and the review %v", folded, review)
	}
	outOfTheTail := func(groups []check.Group) []check.Group {
		return slices.DeleteFunc(slices.Clone(groups), func(g check.Group) bool { return g.TailLow > 0 })
	}
	wantCaught(t, rec, "slow routes that are not listed", folded, func(m *check.Metric) { m.Groups = outOfTheTail(m.Groups) })
	wantCaught(t, rec, "shares of another tail", folded.Tail, func(tail *check.Tail) { tail.From /= 2 })
	for _, view := range []*check.View{review.ByRegion, review.WindowByRegion} {
		nodes := view.Sums[s.Gauges[0]].Nodes
		wantCaught(t, rec, "a slow node that is not named", nodes, func(n *check.Nodes) { n.Groups = outOfTheTail(n.Groups) })
		wantCaught(t, rec, "another node's readings", &nodes.Groups[0], func(g *check.Group) { g.Spread = nodes.Groups[1].Spread })
	}
	wantCaught(t, rec, "too few nodes", review.ByRegion.Sums[s.Gauges[0]].Nodes, func(n *check.Nodes) { n.Groups, n.UnlistedAtMost = n.Groups[1:], 1 })
}

func TestTailsHoldOnABadDay(t *testing.T) {
	testtool.Long(t)
	s := build(t, scenario.Options{Seed: 1, Day: scenario.Bad, Nodes: 50, Layout: scenario.World, Distributions: 1, SeriesOptions: scenario.SeriesOptions{Routes: 26_000}, Epochs: 4})
	s.Thorough = true
	r := check.Run(run(t, s, sim.Options{Engine: shipped(t)}))
	if len(r.Violations) > 0 || r.Series < 4*2000 {
		t.Error(r)
	}
}
