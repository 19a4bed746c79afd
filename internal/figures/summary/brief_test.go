package summary_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

func TestBriefsAndCoarseEpochsKeepTheBoundsOfEveryKind(t *testing.T) {
	shortened := 0
	for seed := range uint64(16) {
		r := rand.New(rand.NewPCG(seed, 44))
		if summary.SetBudgets(t, 1000, 4000); seed%2 == 0 {
			summary.SetBudgets(t, 3+r.IntN(40), 10+r.IntN(100))
		}
		all := randomTraffic(t, r, 1)
		var rows []*summary.Period
		for _, leaf := range all.leaves[0] {
			rows = append(rows, summary.Counted(leaf, four))
		}
		whole := addPeriods(t, rows...)
		brief, details := whole.Brief()
		brief, err := summary.DecodePeriod(brief.Append(nil))
		testtool.Must(t, err)
		shortened += len(details)
		fine := settle(t, epoch, epoch, whole, nil).Summaries(ident.Fleet)
		for i, s := range settle(t, epoch, epoch, brief, nil).Summaries(ident.Fleet) {
			for j := range s.Metrics {
				checkCoarse(t, fmt.Sprint("the brief of seed ", seed), &s.Metrics[j], &fine[i].Metrics[j], nil, all)
			}
		}
		for _, cluster := range []ident.Prefix{ident.Fleet, ident.ID{}.Prefix(ident.RegionDepth)} {
			total, err := summary.Merge(epoch, cluster, all.leaves[0], summary.Names{})
			testtool.Must(t, err)
			for _, by := range [][]string{nil, {"tenant"}} {
				coarse := decode(t, total.CoarsenEpoch(by).Append(nil))
				for j := range coarse.Metrics {
					checkTail(t, fmt.Sprint("an epoch of seed ", seed), coarse.Metrics[j].Kind, coarse.Metrics[j].Select(summary.Ask{By: []string{"absent"}, Tail: tailAt(0.9)}),
						func(summary.Labels) string { return "{}" }, map[string][]summary.Observation{"{}": observationsOf(all.events[coarse.Metrics[j].Kind])})
				}
			}
		}
	}
	if shortened < 10 {
		t.Errorf("only %d metrics were shortened", shortened)
	}
}

func observationsOf(events []event) (all []summary.Observation) {
	for _, e := range events {
		all = append(all, e.Observation)
	}
	return all
}
