package body_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/testtool"
)

// exactFigures spells out all that a reader by one label gets of a row, but for its quantiles.
func exactFigures(encoded []byte, label string) string {
	var text strings.Builder
	b := must(body.Read(settle.Row{Body: encoded}, first, first+5))
	w, proof := body.ShardRows{b}.Window(first, first+5, nil)
	w.Debts = nil
	fmt.Fprintf(&text, "%+v %+v %v\n", w.Census, proof, w.Lowest())
	for _, s := range w.Summaries(ident.Fleet) {
		for i := range s.Metrics {
			m := &s.Metrics[i]
			chosen := m.Query([]string{label}, nil, 0)
			for _, g := range append(chosen.Groups, chosen.Total) {
				fmt.Fprintln(&text, m.Key, m.Nodes, m.Whole(), g.Labels, g.Count(), g.Short(), g.Sum(), g.Min(), g.Max())
			}
		}
	}
	return text.String()
}

func TestBriefsChangeNoFigureOfAMinuteWhicheverViewLacksWhat(t *testing.T) {
	rng, leaves := rand.New(rand.NewPCG(3, 4)), map[int64][]*summary.Summary{}
	for epoch := int64(first); epoch < first+6; epoch++ {
		for node := range 3 {
			leaves[epoch] = append(leaves[epoch], busyLeaf(rng, node, epoch, 3000, 5000, 600))
		}
	}
	without := func(node int) func(int64) []*summary.Summary {
		return func(epoch int64) []*summary.Summary {
			return slices.DeleteFunc(slices.Clone(leaves[epoch]), func(s *summary.Summary) bool { return node >= 0 && s == leaves[epoch][node] })
		}
	}
	// In the last case both views have as many requests, and different ones.
	for _, lacks := range [][2]int{{-1, -1}, {0, -1}, {-1, 0}, {0, 1}} {
		all := busyMinute(minute, without(lacks[0]), without(lacks[1]))
		for metric, labels := range map[string][]string{"requests": {"", "status", "customer"}, "latency": {"", "route"}} {
			metrics, plain := []string{metric}, all[summary.ShardOf(metric, settle.MetricShards)]
			briefed := withBriefs(plain)
			for _, label := range labels {
				loaded := briefly(briefed, metrics, []string{"", label})
				got, want := must(figures.Best(loaded, metrics, "", label)), must(figures.Best(plain, metrics, "", label))
				if got, want := exactFigures(got, label), exactFigures(want, label); got != want || !strings.Contains(got, metric) {
					t.Errorf("%s by %q, where the views lack %v, is\n%.500s\nwant\n%.500s", metric, label, lacks, got, want)
				}
				most := bytesOf(plain) / 10
				if label == labels[len(labels)-1] {
					most += len(plain[0].Body)
				}
				if lacks == [2]int{-1, -1} && bytesOf(loaded) > most {
					t.Errorf("%s by %q loads %d bytes of %d", metric, label, bytesOf(loaded), bytesOf(plain))
				}
			}
		}
	}
}

func bytesOf(rows []settle.Row) (n int) {
	for _, row := range rows {
		n += len(row.Body)
	}
	return n
}

func TestThousandsOfBusyRoutesDoNotFoldInAWindow(t *testing.T) {
	testtool.Long(t)
	const routes = 2000
	rng := rand.New(rand.NewPCG(5, 6))
	var rows []settle.Row
	for i := range int64(4) {
		var r summary.Readings
		for route := range routes {
			times := make([]float64, 650)
			for j := range times {
				times[j] = float64(rng.IntN(1e8)) / 1000
			}
			must(0, r.Add(&summary.Batch{Labels: must(summary.NewLabels(map[string]string{"route": fmt.Sprint(route)})), Distributions: map[string][]float64{"latency": times}}))
		}
		leaf := r.Freeze(summary.Origin{ID: ident.Of("fra", "n"), Name: "n", Epoch: first + 6*i})
		key := settle.Key{Source: settle.Source{Level: settle.Fleet}, Period: settle.Period{Start: start + 60*i, Span: settle.Minute}}
		rows = append(rows, settle.Row{Key: key, Body: body.Counted(leaf, body.Place{Expected: 1}).Bytes()})
	}
	w, _ := body.ShardRows{must(body.Read(settle.Row{Body: must(figures.Over(rows, nil))}, first, first+23))}.Window(first, first+23, nil)
	m := w.Summaries(ident.Fleet)[1].Metric(summary.Distribution, "latency")
	groups := m.Query([]string{"route"}, nil, 0).Groups
	if len(groups) != routes || slices.ContainsFunc(groups, func(g summary.Group) bool { return g.Short() || g.Quantile(0.5).RankError > 0.005 }) {
		t.Errorf("%d of %d routes are listed, or some are short or coarse", len(groups), routes)
	}
}
