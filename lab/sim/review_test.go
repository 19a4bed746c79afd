package sim_test

import (
	"math/big"
	"slices"
	"testing"

	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// Each fault is planted in a fresh record of one calm run.
func TestWrongViewsOfThePastAreCaught(t *testing.T) {
	testtool.Long(t)
	const metric = "edge_00_total"
	addOne := func(sums check.Sums) {
		sum := sums[metric]
		sum.Amount = new(big.Int).Add(sum.Amount, big.NewInt(1))
		sums[metric] = sum
	}
	for name, c := range map[string]struct {
		want  check.Rule
		spoil func(rec *check.Record, r *check.Review)
	}{
		"nothing":                    {"", func(*check.Record, *check.Review) {}},
		"a past epoch that is wrong": {check.ExactlyOnce, func(_ *check.Record, r *check.Review) { addOne(r.Epochs[len(r.Epochs)-1].Sums) }},
		"a window that is wrong":     {check.Views, func(_ *check.Record, r *check.Review) { addOne(r.Window.Sums) }},
		"a window that hides a gap":  {check.Views, func(_ *check.Record, r *check.Review) { r.Window.MissingEpochs = 1 }},
		"a window that hides a part": {check.Views, func(_ *check.Record, r *check.Review) { r.Epochs[0].Status = check.Partial }},
		"a region that is left out": {check.Views, func(rec *check.Record, r *check.Review) {
			delete(r.WindowByRegion.Regions, rec.Scenario.Regions[0])
		}},
		"regions that are swapped": {check.Views, func(rec *check.Record, r *check.Review) {
			shares, names := r.ByRegion.Regions, rec.Scenario.Regions
			shares[names[0]], shares[names[1]] = shares[names[1]], shares[names[0]]
		}},
		"a final answer that changes": {check.Finality, func(_ *check.Record, r *check.Review) {
			r.ByRegion.Sums[metric] = check.Sum{Amount: new(big.Int)}
		}},
		"an outline that counts twice": {check.ExactlyOnce, func(rec *check.Record, r *check.Review) { rec.Outlines[r.Last][0].Counted *= 2 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := build(t, scenario.Options{Seed: 2, Nodes: 20, SeriesOptions: scenario.SeriesOptions{CounterSeries: 500, SeriesShardBytes: 4000}, Epochs: 3})
			s.Thorough = true
			rec := run(t, s, sim.Options{Engine: shipped(t)})
			c.spoil(rec, wholeReview(t, rec))
			got := check.Run(rec).Violations
			if caught := slices.ContainsFunc(got, func(v check.Violation) bool { return v.Rule == c.want }); c.want == "" && len(got) > 0 || c.want != "" && !caught {
				t.Errorf("the violations are %v, want %q", got, c.want)
			}
		})
	}
}

// wholeReview returns one of several epochs in which every read gave converged figures.
func wholeReview(t *testing.T, rec *check.Record) *check.Review {
	t.Helper()
	for _, p := range rec.Processes {
		for _, r := range p.Reviews {
			views := append([]*check.View{r.ByRegion, r.Window, r.WindowByRegion}, r.Epochs...)
			if len(r.Epochs) > 1 && !slices.ContainsFunc(views, func(v *check.View) bool { return v.Status != check.Converged }) {
				return r
			}
		}
	}
	t.Fatal("no review is whole")
	return nil
}
