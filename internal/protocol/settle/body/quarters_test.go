package body_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

var theHour = settle.Period{Start: start, Span: settle.Hour}

// fleetMinute returns the fleet's row of one minute of the hour, with all metric shards in it.
func fleetMinute(nth int64, leaves func(epoch int64) []*summary.Summary) settle.Row {
	var parts []*body.Body
	for epoch := first + 6*nth; epoch < first+6*nth+6; epoch++ {
		all := leaves(epoch)
		for _, leaf := range all {
			parts = append(parts, body.Counted(leaf, body.Place{Region: "fra", Expected: len(all), ExpectedHere: len(all)}))
		}
	}
	key := settle.Key{Source: settle.Source{Level: settle.Fleet}, Period: settle.Period{Start: start + 60*nth, Span: settle.Minute}}
	return settle.Row{Key: key, Body: must(body.Sum(parts...)).Bytes()}
}

// hoursOf adds up some minutes as replicas do, through subtotals: into the fleet's hour, and into the history's.
func hoursOf(minutes []settle.Row) (fleet, history settle.Row) {
	var sixths []settle.Row
	var bests [][]settle.Row
	for ten := range slices.Chunk(minutes, 10) {
		key := settle.Key{Source: ten[0].Source, Period: ten[0].Period, Booked: 1}
		sixths, key.Level = append(sixths, settle.Row{Key: key, Body: must(figures.Join(ten))}), settle.History
		bests = append(bests, []settle.Row{{Key: key, Body: figures.Brief(must(figures.JoinBest(slices.Collect(slices.Chunk(ten, 1)))))}})
	}
	fleet = settle.Row{Key: settle.Key{Source: minutes[0].Source, Period: theHour}, Body: figures.Brief(must(figures.Join(sixths)))}
	history = settle.Row{Key: settle.Key{Source: settle.Source{Level: settle.History}, Period: theHour}, Body: figures.Brief(must(figures.JoinBest(bests)))}
	return fleet, history
}

// readCut reads some quarters of an hour's rows as a replica and a reader do.
func readCut(rows []settle.Row, cut settle.Cut, labels ...string) (*summary.Window, body.Cutting) {
	rows = slices.Clone(rows)
	for i := range rows {
		rows[i].Cut = cut
	}
	from, to := first+90*int64(cut.From), first+90*int64(cut.To)-1
	result := settle.Row{Key: settle.Key{Source: settle.Source{Level: settle.History}}, Body: must(figures.BestOver([][]settle.Row{briefly(rows, nil, labels)}, nil, labels...))}
	b := must(body.Read(result, from, to))
	w, _ := body.ShardRows{b}.Window(from, to, nil)
	return w, b.Cutting()
}

func metricsOf(w *summary.Window) (all []summary.Metric) {
	for _, s := range w.Summaries(ident.Fleet) {
		all = append(all, s.Metrics...)
	}
	return all
}

func allCuts() (cuts []settle.Cut) {
	for from := range uint8(summary.Quarters) {
		for to := from + 1; to <= summary.Quarters; to++ {
			cuts = append(cuts, settle.Cut{From: from, To: to})
		}
	}
	return cuts
}

// The hour has two nodes in its second quarter and otherwise one, but none in the last ten minutes.
func TestAnyQuartersOfAnHourHaveTheirOwnCountersAndCensus(t *testing.T) {
	for _, customers := range []int{300, 300_000} { // which fold
		rng, ledger := rand.New(rand.NewPCG(1, 2)), [summary.Quarters]map[string]float64{{}, {}, {}, {}}
		leaves := func(epoch int64) (all []*summary.Summary) {
			quarter := (epoch - first) / 90
			for node := range 1 + int(quarter%2) - int(quarter/3) {
				requests := 20
				if epoch < first+6 {
					requests += customers / 20
				} else if epoch < first+60 {
					requests += customers / 500
				}
				all = append(all, busyLeaf(rng, node, epoch, requests, customers, 3))
				for _, s := range all[node].Metric(summary.Counter, "requests").Series {
					for _, group := range []string{"", "customer" + s.Labels.Get("customer"), "status" + s.Labels.Get("status")} {
						ledger[quarter][group] += s.Sum()
					}
				}
			}
			return all
		}
		var minutes []settle.Row
		for nth := range int64(50) {
			minutes = append(minutes, fleetMinute(nth, leaves))
		}
		// With short epochs a minute folds early. Its sums then fold again, and with their quarters.
		minutes[0].Body = must(body.Decode(minutes[0].Body)).Resent(time.Second).Bytes()
		fleet, history := hoursOf(minutes)
		for _, cut := range allCuts() {
			want := func(group string) (sum float64) {
				for _, sums := range ledger[cut.From:cut.To] {
					sum += sums[group]
				}
				return sum
			}
			views := [][]settle.Row{{fleet}, {history}, {fleet, history}}
			if customers > 1000 {
				views = views[cut.To%3:][:1]
			}
			for _, rows := range views {
				for _, label := range []string{"status", "customer"} {
					w, cutting := readCut(rows, cut, "", label)
					all, name := metricsOf(w), fmt.Sprintf("%d customers, quarters %v of %d rows by %s", customers, cut, len(rows), label)
					if cutting != body.CountersOnly || len(all) != 1 || all[0].Sum() != want("") {
						t.Fatalf("%s: %d metrics, cutting %d; want only %v requests", name, len(all), cutting, want(""))
					}
					if missing, most := 60*int(cut.To/4), 1+min(int(cut.To/2), int(1-cut.From/2)); w.Missing != missing || w.MostExpected != most {
						t.Errorf("%s: %+v; want %d missing epochs, and at most %d nodes", name, w.Census, missing, most)
					}
					folded := false
					for _, g := range all[0].Query([]string{label}, nil, 0).Groups {
						truth := want(label + g.Labels.Get(label))
						if folded = folded || g.Short(); g.Total().Int64() > int64(truth) || g.TotalAtMost().Int64() < int64(truth) || truth == 0 {
							t.Fatalf("%s: %v has from %v to %v; want %v", name, g.Labels, g.Total(), g.TotalAtMost(), truth)
						}
					}
					if folded != (customers > 1000 && label == "customer" && cut.From == 0) {
						t.Errorf("%s: folded is %v", name, folded)
					}
				}
			}
		}
	}
}

func TestCountersThatCameWithoutQuartersAreNotCut(t *testing.T) {
	leaves := func(epoch int64) []*summary.Summary { return []*summary.Summary{leaf(1, epoch)} }
	minutes := []settle.Row{fleetMinute(14, leaves), fleetMinute(15, leaves)}
	fleet, history := hoursOf(minutes)
	plain, plainBest, mixed := fleet, history, fleet
	plain.Body = must(body.Sum(must(body.Decode(minutes[0].Body)), must(body.Decode(minutes[1].Body)))).Bytes()
	plainBest.Body = must(figures.BestOver([][]settle.Row{minutes[:1], minutes[1:]}, nil))
	mixed.Body = must(figures.Combine([]settle.Row{fleet, plain}))
	for i, rows := range [][]settle.Row{{plain}, {plainBest}, {mixed}, {fleet, plainBest}, {plain, history}} {
		if _, cutting := readCut(rows, settle.Cut{From: 1, To: 4}); cutting != body.Indivisible {
			t.Errorf("case %d has the cutting %d", i, cutting)
		}
	}
}

// BenchmarkABusyHour adds up an hour of a CDN's, in which twelve nodes take 36,000 requests a second, and reports the bytes that its quarters take.
func BenchmarkABusyHour(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 2))
	var sample []*summary.Summary
	for range 24 {
		sample = append(sample, busyLeaf(rng, 0, first, 360_000, 20_000, 2000))
	}
	var minutes []settle.Row
	for nth := range int64(60) {
		minutes = append(minutes, fleetMinute(nth, func(epoch int64) []*summary.Summary {
			leaf := *sample[rng.IntN(len(sample))]
			leaf.Epoch = epoch
			return []*summary.Summary{&leaf}
		}))
	}
	for b.Loop() {
		_, history := hoursOf(minutes)
		for _, metrics := range [][]string{{"requests"}, {"requests", "latency"}} {
			whole := must(body.Decode(history.Body, metrics...)).Bytes()
			plain := must(figures.BestOver([][]settle.Row{{history}}, metrics))
			b.ReportMetric(float64(len(plain)), fmt.Sprint("bytes-of-", len(metrics), "-metrics"))
			b.ReportMetric(float64(len(whole)-len(plain)), "quarters-bytes")
		}
	}
}
