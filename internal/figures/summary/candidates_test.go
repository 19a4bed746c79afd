package summary

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"peerstat/internal/figures/match"
)

func TestCandidatesAreTheSeriesThatMayHaveAValue(t *testing.T) {
	names, values := []string{"a", "b", "bb", "c"}, []string{"", "", "x", "y", "xy", foldedValue, strings.Repeat("z", MaxLabelValue)}
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 7))
		all := []Series{{Labels: collapsed}}
		for range r.IntN(300) {
			var text []byte
			for _, name := range names {
				if value := values[r.IntN(len(values))]; value != "" {
					text = appendLabel(text, name, value)
				}
			}
			all = append(all, Series{Labels: Labels{string(text)}})
		}
		slices.SortFunc(all, func(a, b Series) int { return compareSeries(&a, &b) })
		for _, name := range append(names, "absent") {
			for _, value := range []string{"x", "xy", "w", "yy", values[len(values)-1]} {
				var want []*Series
				for i, s := range all {
					if has := s.Labels.Get(name); has == value || has == foldedValue || s.Labels == collapsed {
						want = append(want, &all[i])
					}
				}
				if got := slices.Collect(candidates(all, match.Set{{Label: name, Op: "=", Value: value}})); !slices.Equal(got, want) {
					t.Fatalf("seed %d: %s=%.8s has %d candidates, and %d may pass", seed, name, value, len(got), len(want))
				}
			}
		}
	}
}

func BenchmarkOneCustomer(b *testing.B) {
	for _, customers := range []int{10, 1000, 10_000} {
		var series []Series
		for i := range 5 * customers {
			series = append(series, Series{Labels{pairOf("customer", fmt.Sprint(i/5)) + pairOf("status", fmt.Sprint(i%5))}, Figures{Nodes: 1, weight: uint128{lo: 1}}})
		}
		slices.SortFunc(series, func(a, b Series) int { return compareSeries(&a, &b) })
		m, one := &Metric{Key: Key{Counter, "requests"}}, match.Set{{Label: "customer", Op: "=", Value: "7"}}
		m.setSeries(series, 1)
		b.Run(fmt.Sprint(customers), func(b *testing.B) {
			for b.Loop() {
				if m.MixedUnits(one) != nil || m.Query(nil, one, 0).Total.weight.lo != 5 {
					b.Fatal("the customer's total is wrong")
				}
			}
		})
	}
}
