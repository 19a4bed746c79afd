package summary_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"peerstat/internal/figures/summary"
)

func condense(t *testing.T, batches ...*summary.Batch) *summary.Batch {
	t.Helper()
	condensed, err := summary.Condense(new(summary.Roster), batches)
	if err != nil {
		t.Fatal(err)
	}
	return condensed
}

func TestFoldingBoundsHoldAmongCondensedAndPlainWrites(t *testing.T) {
	short := 0
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 33))
		summary.SetBudgets(t, 3+r.IntN(40), 200)
		tenants, users := rand.NewZipf(r, 1.1+r.Float64(), 1, 500), 1+r.IntN(1<<r.IntN(10))
		var readings summary.Readings
		var events []event
		for range 1 + r.IntN(8) {
			var batches []*summary.Batch
			for range 1 + r.IntN(1<<r.IntN(10)) {
				e := event{
					labels(t, "tenant", fmt.Sprint(tenants.Uint64()), "user", fmt.Sprint(r.IntN(users))),
					summary.Observation{Value: r.Float64() * 100, Weight: 1 + r.Uint64N(1<<r.IntN(12))},
				}
				events, batches = append(events, e), append(batches, &summary.Batch{
					Labels: e.labels, Counters: map[string]uint64{"c": e.Weight}, Weighted: map[string][]summary.Observation{"d": {e.Observation}},
				})
			}
			if r.IntN(2) == 0 {
				batches = []*summary.Batch{condense(t, batches...)}
			}
			if err := readings.Add(batches...); err != nil {
				t.Fatal(err)
			}
		}
		own := decode(t, readings.Freeze(summary.Origin{}).Append(nil))
		for i := range own.Metrics {
			for _, by := range []string{"", "tenant", "user tenant"} {
				for _, text := range []string{"", `tenant="1"`, `tenant="40"`, `user=~"1.*"`} {
					short += checkSelection(t, &own.Metrics[i], events, strings.Fields(by), matchers(t, text), 0)
				}
			}
		}
	}
	if short < 1000 {
		t.Errorf("only %d groups were short", short)
	}
}

func TestCondensingWhatFitsChangesNothing(t *testing.T) {
	a, b := labels(t, "disk", "a"), labels(t, "disk", "b")
	earlier := []*summary.Batch{gauge(a, "g", 1), gauge(b, "g", 2), gauge(a, "half", 1), count(a, "c", 1)}
	later := []*summary.Batch{
		gauge(a, "g", 3), gauge(b, "half", 4), count(a, "c", 5), count(plain, "plain", 6), buckets(t, a, 7, 1, 2, 3),
		{Labels: a, Incomplete: []summary.Key{{Kind: summary.Gauge, Name: "half"}}},
		{Missing: []summary.Key{{Kind: summary.Counter, Name: "c"}}, Lost: true},
	}
	want := node(t, 0, append(earlier, later...)...)
	if got := node(t, 0, append(earlier, condense(t, later...))...); !bytes.Equal(got.Append(nil), want.Append(nil)) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAGaugeThatFoldsInPartsKeepsItsBounds(t *testing.T) {
	r := rand.New(rand.NewPCG(34, 0))
	summary.SetBudgets(t, 500, 2000)
	tenants := rand.NewZipf(r, 1.2, 1, 5000)
	var readings summary.Readings
	var events []event
	for i := range 60_000 {
		e := event{
			labels(t, "status", fmt.Sprint(200+i%3), "tenant", fmt.Sprint(tenants.Uint64()), "user", fmt.Sprint(i)),
			summary.Observation{Value: float64(r.IntN(100)), Weight: 1},
		}
		events = append(events, e)
		add(t, &readings, gauge(e.labels, "g", e.Value))
	}
	m := &decode(t, readings.Freeze(summary.Origin{}).Append(nil)).Metrics[0]
	if len(m.Series) > 501 || m.Whole() != 1 || checkSelection(t, m, events, []string{"status"}, nil, 0) > 0 {
		t.Errorf("%d series, whole on %d nodes, or a status is short", len(m.Series), m.Whole())
	}
	checkSelection(t, m, events, []string{"tenant"}, nil, 0)
	checkSelection(t, m, events, nil, matchers(t, `tenant="900"`), 0)
}
