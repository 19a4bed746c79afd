package summary_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/histogram"
	"peerstat/internal/figures/match"
	"peerstat/internal/figures/sketch/sketchtest"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

// node freezes what the i-th node is given.
func node(tb testing.TB, i int, batches ...*summary.Batch) *summary.Summary {
	tb.Helper()
	return nodeAt(tb, i, epoch, nil, batches...)
}

func nodeAt(tb testing.TB, i int, at int64, roster *summary.Roster, batches ...*summary.Batch) *summary.Summary {
	tb.Helper()
	r := summary.Readings{Roster: roster}
	for _, b := range batches {
		add(tb, &r, b)
	}
	name := fmt.Sprint("n", i)
	return decode(tb, r.Freeze(summary.Origin{ID: ident.Of("r", name), Name: name, Epoch: at}).Append(nil))
}

func count(l summary.Labels, name string, n uint64) *summary.Batch {
	return &summary.Batch{Labels: l, Counters: map[string]uint64{name: n}, BestEffort: true}
}

func gauge(l summary.Labels, name string, v float64) *summary.Batch {
	return &summary.Batch{Labels: l, Gauges: map[string]float64{name: v}}
}

func matchers(tb testing.TB, text string) match.Set {
	if text == "" {
		return nil
	}
	set, err := match.Parse(text)
	if err != nil {
		tb.Fatal(err)
	}
	return set
}

// describe writes each group as labels=sum/nodes, with a + where that is a lower bound.
func describe(s summary.Selection) string {
	groups := append([]summary.Group{s.Total}, s.Groups...)
	if s.Other != nil {
		groups = append(groups, *s.Other)
	}
	var words []string
	for _, g := range groups {
		words = append(words, fmt.Sprint(g.Labels, "=", g.Sum(), "/", g.Nodes, map[bool]string{false: "+"}[g.NodesKnown]))
	}
	return strings.ReplaceAll(strings.Join(words, " "), `"`, "")
}

func TestGroupsAndMatches(t *testing.T) {
	of := func(route, status string) summary.Labels { return labels(t, "route", route, "status", status) }
	m := tree{TB: t}.fleet([]*summary.Summary{
		node(t, 0, count(of("/", "200"), "r", 100), count(of("/", "503"), "r", 1), count(of("/cart", "200"), "r", 20)),
		node(t, 1, count(of("/", "200"), "r", 200), count(of("/cart", "500"), "r", 2)),
		node(t, 2, count(summary.Labels{}, "r", 7)),
	}).Metric(summary.Counter, "r")
	for _, c := range []struct {
		by, match string
		top       int
		want      string
	}{
		{"", "", 0, "{}=330/3"},
		{"route", "", 0, "{}=330/3 {route=/}=301/2+ {route=/cart}=22/1+ {}=7/1"},
		{"status", "", 1, "{}=330/3 {status=200}=320/2+ {}=10/1+"},
		{"status route", `status="200"`, 0, "{}=320/2+ {route=/,status=200}=300/2 {route=/cart,status=200}=20/1"},
		{"", `status=~"5..",route!="/"`, 0, "{}=2/1"},
		{"route", `status="404"`, 0, "{}=0/0"},
		{"none", "", 0, "{}=330/3 {}=330/3"},
	} {
		if got := describe(m.Query(strings.Fields(c.by), matchers(t, c.match), c.top)); got != c.want {
			t.Errorf("by %q, match %q: got %s, want %s", c.by, c.match, got, c.want)
		}
	}
}

func TestAGaugeIsOverItsSeries(t *testing.T) {
	a, b := labels(t, "disk", "a"), labels(t, "disk", "b")
	m := tree{TB: t}.merge(ident.Of("r", "").Prefix(ident.RegionDepth), []*summary.Summary{
		node(t, 0, gauge(a, "g", 99), gauge(a, "g", 1), gauge(b, "g", 2)), node(t, 1, gauge(a, "g", 9)),
	}).Metric(summary.Gauge, "g")
	if got := fmt.Sprint(m.Nodes, m.Count(), m.Sum(), m.Quantile(0.5).Value, m.Top()); got != "2 3 12 2 [{n1 9} {n0 2}]" {
		t.Errorf("got %s", got)
	}
}

func TestIncompleteNodesShow(t *testing.T) {
	none, a, b := summary.Labels{}, labels(t, "disk", "a"), labels(t, "disk", "b")
	doubt := func(l summary.Labels, kind summary.Kind, name string) *summary.Batch {
		return &summary.Batch{Labels: l, Incomplete: []summary.Key{{Kind: kind, Name: name}}}
	}
	stopping := summary.Readings{Roster: new(summary.Roster)}
	nodeAt(t, 3, epoch-1, stopping.Roster, count(none, "unwritten", 1))
	add(t, &stopping, &summary.Batch{Gauges: map[string]float64{"kept": 1}, Counters: map[string]uint64{"c": 4}})
	s := tree{TB: t}.fleet([]*summary.Summary{
		node(t, 0, count(none, "c", 1), gauge(none, "gone", 1), doubt(none, summary.Gauge, "gone"),
			doubt(none, summary.Gauge, "back"), gauge(none, "back", 5)),
		node(t, 1, count(a, "c", 2), doubt(none, summary.Counter, "c"),
			gauge(a, "half", 1), gauge(b, "half", 2), doubt(a, summary.Gauge, "half")),
		node(t, 2, doubt(none, summary.Counter, "c"), doubt(a, summary.Distribution, "d"), &summary.Batch{Lost: true}),
		stopping.Freeze(summary.Origin{Epoch: epoch, Stopping: true}),
	})
	got := fmt.Sprint(s.Feeding, s.Incomplete, s.Stopping)
	for _, m := range s.Metrics {
		got += fmt.Sprintf("; %s=%v, %d nodes, %d whole, %d incomplete", m.Name, m.Sum(), m.Nodes, m.Whole(), m.Incomplete)
	}
	want := "3 1 1; back=5, 1 nodes, 1 whole, 0 incomplete; gone=0, 0 nodes, 0 whole, 1 incomplete; " +
		"half=2, 1 nodes, 0 whole, 1 incomplete; " +
		"kept=1, 1 nodes, 1 whole, 0 incomplete; c=7, 3 nodes, 1 whole, 3 incomplete; " +
		"unwritten=0, 0 nodes, 0 whole, 1 incomplete; d=0, 0 nodes, 0 whole, 1 incomplete"
	if got != want {
		t.Errorf("got %s", got)
	}
}

func buckets(tb testing.TB, l summary.Labels, sum float64, counts ...uint64) *summary.Batch {
	h, err := histogram.Explicit([]float64{10, 100}, counts)
	if err != nil {
		tb.Fatal(err)
	}
	return &summary.Batch{Labels: l, Histograms: map[string]summary.Bucketed{"h": {Histogram: h, Sum: sum}}}
}

func TestHistogramsAddUp(t *testing.T) {
	a, b := labels(t, "route", "a"), labels(t, "route", "b")
	m := tree{TB: t}.fleet([]*summary.Summary{
		node(t, 0, buckets(t, a, 50, 3, 1, 0), buckets(t, a, 1000, 0, 1, 1)),
		node(t, 1, buckets(t, b, math.NaN(), 2, 0, 0)),
		node(t, 2, buckets(t, a, 0, 0, 0, 0)),
	}).Metric(summary.Histogram, "h")
	g, p99 := m.Query([]string{"route"}, nil, 0).Groups[0], m.Quantile(0.99)
	got := fmt.Sprint(m.Nodes, m.Count(), m.Sum(), m.Share(10), p99.Low, p99.High, p99.HasValue, g.Labels, g.Nodes, g.Count(), g.Mean())
	if got != `3 8 NaN {0.625 0.625 0.625} 100 +Inf false {route="a"} 2 6 175` {
		t.Errorf("got %s", got)
	}
}

func TestWindowsAddEpochs(t *testing.T) {
	r := rand.New(rand.NewPCG(20, 0))
	var layers []*summary.Summary
	var all []summary.Observation
	for at := range int64(12) {
		for i := range 2 + at%3 {
			values := make([]float64, 500)
			for j := range values {
				values[j] = latency.Draw(r, 0) * float64(1+at)
				all = append(all, summary.Observation{Value: values[j], Weight: 1})
			}
			b := &summary.Batch{
				Labels: labels(t, "n", fmt.Sprint(i)), Gauges: map[string]float64{"g": float64(at)},
				Distributions: map[string][]float64{"d": values},
			}
			if at == 5 {
				b.Counters = map[string]uint64{"errors": 3}
			}
			layer, err := summary.Merge(at, ident.Fleet, []*summary.Summary{nodeAt(t, int(i), at, nil, b)}, summary.Names{})
			if err != nil {
				t.Fatal(err)
			}
			layers = append(layers, layer)
		}
	}
	over := func(parts ...*summary.Summary) *summary.Summary {
		s, err := summary.Over(parts...)
		if err != nil {
			t.Fatal(err)
		}
		return decode(t, s.Append(nil))
	}
	early := over(layers[:18]...).Compact()
	for _, s := range []*summary.Summary{over(layers...), over(over(layers[18:]...), decode(t, early.Append(nil)))} {
		g, c := s.Metric(summary.Gauge, "g"), s.Metric(summary.Counter, "errors")
		got := fmt.Sprint(s.FirstEpoch, s.Epoch, s.Epochs, s.Counted, s.Fingerprint, g.Count(), g.Whole(), c.Sum(), c.Whole())
		if got != "0 11 12 2 0 36 2 12 0" {
			t.Errorf("got %s", got)
		}
		d := s.Metric(summary.Distribution, "d")
		if p50, p99 := checkQuantiles(t, d, all); p50 > 0.005 || p99 > 0.001 {
			t.Errorf("stated errors are %v and %v", p50, p99)
		}
		checkSum(t, d, all)
	}
	for _, parts := range [][]*summary.Summary{nil, {layers[0], layers[0]}, {early, layers[3]}, {early, layers[17]}} {
		if _, err := summary.Over(parts...); err == nil {
			t.Errorf("%d summaries that overlap were added", len(parts))
		}
	}
	if _, err := summary.Merge(early.Epoch, ident.Fleet, []*summary.Summary{early}, summary.Names{}); err == nil {
		t.Error("a window was merged as an epoch")
	}
}

// Each series and the total meet the error targets, whatever the data.
func TestLabelledQuantilesMeetTheTargets(t *testing.T) {
	testtool.Long(t)
	for i, data := range sketchtest.All() {
		t.Run(data.Name, func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(21, uint64(i)))
			var leaves []*summary.Summary
			truth := map[string][]summary.Observation{}
			for n := range 400 {
				var readings summary.Readings
				for _, route := range []string{"a", "b", "c"}[:1+r.IntN(3)] {
					obs := make([]summary.Observation, 1+r.IntN(300))
					for j := range obs {
						obs[j] = summary.Observation{Value: data.Draw(r, float64(n)/400), Weight: 1}
					}
					truth[route], truth[""] = append(truth[route], obs...), append(truth[""], obs...)
					add(t, &readings, &summary.Batch{Labels: labels(t, "route", route), Weighted: map[string][]summary.Observation{"d": obs}})
				}
				leaves = append(leaves, readings.Freeze(summary.Origin{ID: ident.ID{Region: r.Uint32N(3), Node: r.Uint64()}, Epoch: epoch}))
			}
			selection := tree{TB: t}.fleet(leaves).Metrics[0].Query([]string{"route"}, nil, 0)
			for _, g := range append(selection.Groups, selection.Total) {
				if p50, p99 := checkQuantiles(t, &summary.Metric{Figures: g.Figures}, truth[g.Labels.Get("route")]); p50 > 0.005 || p99 > 0.001 {
					t.Errorf("%s: stated errors are %v and %v", g.Labels, p50, p99)
				}
			}
		})
	}
}
