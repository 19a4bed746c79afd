package summary_test

import (
	"math"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

func TestAgesOfLateGrowthAddUpAcrossNodes(t *testing.T) {
	var leaves []*summary.Summary
	for name, b := range map[string]*summary.Batch{
		"gap":     {Counters: map[string]uint64{"n": 3200}, Age: summary.Age{Least: 0, Most: 31}},
		"burst":   {Counters: map[string]uint64{"n": 1000}, Age: summary.Age{Least: 2, Most: 2}},
		"ancient": {Counters: map[string]uint64{"n": 7}, Age: summary.Age{Least: 9000, Most: math.MaxInt}},
	} {
		var readings summary.Readings
		b.Late = true
		testtool.Must(t, b.Prepare())
		testtool.Must(t, readings.Add(b))
		leaves = append(leaves, decode(t, readings.Freeze(summary.Origin{ID: ident.Of("r", name), Epoch: 6}).Append(nil)))
	}
	fleet, err := summary.Merge(6, ident.Fleet, leaves, summary.Names{})
	testtool.Must(t, err)
	m := decode(t, fleet.Append(nil)).Metric(summary.LateCounter, "n")
	for age := range int64(40) {
		want := 7 + 100*float64(max(31-age, 0))
		if age < 2 {
			want += 1000
		}
		if got := m.Ages().OlderThan(age, m.Sum()); got != want {
			t.Errorf("%v is over %d epochs old, want %v", got, age, want)
		}
	}
}
