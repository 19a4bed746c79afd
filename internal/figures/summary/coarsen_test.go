package summary_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

func TestACoarseWindowHasTheSameGroupsInFewerBytes(t *testing.T) {
	const epochs, last = 2, epoch + 1
	fineBytes, totalBytes := 0, 0
	for seed := range uint64(24) {
		r := rand.New(rand.NewPCG(seed, 43))
		if summary.SetBudgets(t, 1000, 4000); seed%2 == 0 {
			summary.SetBudgets(t, 3+r.IntN(40), 10+r.IntN(100))
		}
		all := randomTraffic(t, r, epochs)
		var windows []*summary.Window
		for e, leaves := range all.leaves {
			var rows []*summary.Period
			for _, leaf := range leaves {
				rows = append(rows, summary.Counted(leaf, four))
			}
			windows = append(windows, settle(t, epoch+int64(e), epoch+int64(e), addPeriods(t, rows...), nil))
		}
		fine := join(t, epoch, last, windows...)
		fineBytes, totalBytes = fineBytes+len(fine.Append(nil)), totalBytes+len(fine.Coarsen(nil).Append(nil))
		for _, by := range [][]string{nil, {"tenant"}, {"user"}, {"absent"}} {
			first, err := summary.DecodeWindow(windows[0].Coarsen(by).Append(nil))
			testtool.Must(t, err)
			for i, s := range join(t, epoch, last, first, windows[1].Coarsen(by)).Summaries(ident.Fleet) {
				for j := range s.Metrics {
					checkCoarse(t, fmt.Sprint("seed ", seed, " by ", by), &s.Metrics[j], &fine.Summaries(ident.Fleet)[i].Metrics[j], by, all)
				}
			}
		}
	}
	if totalBytes > fineBytes/2 {
		t.Errorf("the totals take %d bytes, and all the series %d", totalBytes, fineBytes)
	}
}

func checkCoarse(t *testing.T, what string, coarse, fine *summary.Metric, by []string, all traffic) {
	t.Helper()
	key := func(l summary.Labels) string { return l.Only(by...).String() }
	truth := map[string][]summary.Observation{}
	for _, e := range all.events[fine.Kind] {
		truth[key(e.labels)] = append(truth[key(e.labels)], e.Observation)
	}
	counts := func(m *summary.Metric) (text string) {
		got := m.Query(by, nil, 0)
		for _, g := range append(got.Groups, got.Total) {
			text += fmt.Sprintln(g.Labels, g.Count(), g.CountAtMost())
		}
		return fmt.Sprint(text, m.Nodes, m.Whole(), got.Folded)
	}
	if got, want := counts(coarse), counts(fine); got != want && fine.Query(by, nil, 0).Folded == 0 {
		t.Fatalf("%s: %s has\n%s\nwant\n%s", what, fine.Key, got, want)
	}
	if by == nil {
		by = []string{"absent"}
	}
	checkTail(t, what, fine.Kind, coarse.Select(summary.Ask{By: by, Sort: new(0.99), Tail: tailAt(0.9)}), key, truth)
}
