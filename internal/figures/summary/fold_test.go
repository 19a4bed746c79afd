package summary_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/match"
	"peerstat/internal/figures/sketch/sketchtest"
	"peerstat/internal/figures/summary"
)

// event is one weighted observation, which is also added to a counter.
type event struct {
	labels summary.Labels
	summary.Observation
}

// randomTree merges summaries of one region's nodes in random groups, with every step encoded.
func randomTree(t *testing.T, r *rand.Rand, leaves []*summary.Summary, depth int) *summary.Summary {
	if len(leaves) == 1 {
		return leaves[0]
	}
	next := depth + 1 + r.IntN(3)
	children := map[ident.Prefix][]*summary.Summary{}
	var order []ident.Prefix
	for _, l := range leaves {
		p := l.Prefix.First().Prefix(next)
		if children[p] = append(children[p], l); len(children[p]) == 1 {
			order = append(order, p)
		}
	}
	var parts []*summary.Summary
	for _, p := range order {
		parts = append(parts, randomTree(t, r, children[p], next))
	}
	return tree{TB: t}.merge(leaves[0].Prefix.First().Prefix(depth), parts)
}

// checkSelection holds a query's result against the events, and returns how many groups are short.
func checkSelection(t *testing.T, m *summary.Metric, events []event, by []string, set match.Set, top int) (short int) {
	t.Helper()
	truth := map[summary.Labels][]summary.Observation{}
	var all []summary.Observation
	for _, e := range events {
		if set.Matches(e.labels.Get) {
			group := e.labels.Only(by...)
			truth[group], all = append(truth[group], e.Observation), append(all, e.Observation)
		}
	}
	weigh := func(g *summary.Group) (least, most uint64) {
		if m.Kind == summary.Counter {
			return g.Total().Uint64(), g.TotalAtMost().Uint64()
		}
		return g.Count(), g.CountAtMost()
	}
	check := func(g *summary.Group, obs []summary.Observation) {
		want := sketchtest.NewTruth(obs)
		if least, most := weigh(g); want.Count() < least || want.Count() > most || !g.Short() && least != most {
			t.Fatalf("%s by %v match %s, group %s: %d is not from %d to %d", m.Key, by, set, g.Labels, want.Count(), least, most)
		}
		if m.Kind != summary.Counter && len(obs) > 0 {
			checkWidened(t, g, obs, want, m.Kind)
		}
	}
	got := m.Query(by, set, top)
	check(&got.Total, all)
	var parts uint64
	for i := range got.Groups {
		g := &got.Groups[i]
		check(g, truth[g.Labels])
		least, _ := weigh(g)
		if parts += least; g.Short() {
			short++
		}
	}
	if got.Other != nil {
		least, _ := weigh(got.Other)
		parts += least
	}
	if whole, _ := weigh(&got.Total); len(by) > 0 && parts != whole {
		t.Fatalf("%s by %v match %s: the groups add up to %d of %d", m.Key, by, set, parts, whole)
	}
	return short
}

func checkWidened(t *testing.T, g *summary.Group, obs []summary.Observation, truth sketchtest.Truth, kind summary.Kind) {
	t.Helper()
	n := float64(truth.Count())
	atOrBelow := func(v float64) (weight float64) {
		for _, o := range obs {
			if o.Value <= v {
				weight += float64(o.Weight)
			}
		}
		return weight
	}
	for _, q := range []float64{0, 0.02, 0.5, 0.99, 1} {
		got := g.Quantile(q)
		if got.HasValue && kind != summary.Histogram { // A boundary may be near no reading.
			if err := truth.Check(q, got.Quantile); err != nil {
				t.Fatalf("group %s: %v", g.Labels, err)
			}
		}
		if rank := max(math.Ceil(q*n), 1); atOrBelow(math.Nextafter(got.Low, math.Inf(-1))) >= rank || atOrBelow(got.High) < rank {
			t.Fatalf("group %s: q%v is not from %v to %v", g.Labels, q, got.Low, got.High)
		}
	}
	if got, want := g.Share(50), atOrBelow(50)/n; want < got.Low || want > got.High {
		t.Fatalf("group %s: the share %v is not in %v", g.Labels, want, got)
	}
}

func TestFoldingBoundsHoldOverRandomTrees(t *testing.T) {
	short := 0
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 30))
		summary.SetBudgets(t, 3+r.IntN(40), 10+r.IntN(100))
		tenants, users, invented := rand.NewZipf(r, 1.1+r.Float64(), 1, 500), 1+r.IntN(1<<r.IntN(10)), r.IntN(3) == 0
		var leaves []*summary.Summary
		var events []event
		for range 1 + r.IntN(30) {
			var readings summary.Readings
			shift := r.Uint64N(3) // nodes disagree on which tenants are heavy
			for range r.IntN(1 << r.IntN(11)) {
				tenant := tenants.Uint64() + shift
				flat := []string{"status", []string{"", "200", "500"}[r.IntN(3)], "tenant", fmt.Sprint(tenant), "user", fmt.Sprint(r.IntN(users))}
				if invented && r.IntN(4) == 0 {
					flat = append(flat[:2*r.IntN(4)], fmt.Sprint("x", r.IntN(200)), "1")
				}
				e := event{labels(t, flat...), summary.Observation{Value: r.Float64() * float64(40+tenant*9), Weight: 1 + r.Uint64N(1<<r.IntN(12))}}
				events = append(events, e)
				add(t, &readings, &summary.Batch{
					Labels: e.labels, Counters: map[string]uint64{"c": e.Weight}, Weighted: map[string][]summary.Observation{"d": {e.Observation}},
				})
			}
			leaves = append(leaves, decode(t, readings.Freeze(summary.Origin{ID: ident.ID{Node: r.Uint64()}, Epoch: epoch}).Append(nil)))
		}
		total := tree{TB: t}.merge(ident.Fleet, []*summary.Summary{randomTree(t, r, leaves, 0)})
		for i := range total.Metrics {
			m := &total.Metrics[i]
			if len(m.Series) > m.Kind.NetworkLimit()+1 {
				t.Fatalf("seed %d: %d series", seed, len(m.Series))
			}
			for _, by := range []string{"", "tenant", "status", "user tenant", "x7"} {
				for _, text := range []string{"", `tenant="1"`, `tenant!="0",status="500"`, `user=~"1.*"`, `tenant="2",user="0"`, `user=""`, `tenant=~".+"`} {
					short += checkSelection(t, m, events, strings.Fields(by), matchers(t, text), r.IntN(2)*5)
				}
			}
		}
	}
	if short < 1000 {
		t.Errorf("only %d groups were short", short)
	}
}

func TestTheTopTenantsAreFoundAndOtherLabelsStayExact(t *testing.T) {
	const tenants, nodes, draws = 50_000, 16, 40_000
	r := rand.New(rand.NewPCG(31, 0))
	var leaves []*summary.Summary
	truth := map[summary.Labels]uint64{}
	for i := range nodes {
		var readings summary.Readings
		for range draws {
			rank := int(math.Pow(tenants+1, r.Float64())) // Zipf's law with exponent 1
			l := labels(t, "tenant", fmt.Sprint("t", rank), "status", []string{"200", "200", "404", "500"}[r.IntN(4)])
			add(t, &readings, count(l, "requests", 1))
			truth[l.Only("tenant")]++
			truth[l.Only("status")]++
		}
		leaves = append(leaves, readings.Freeze(summary.Origin{ID: ident.ID{Node: uint64(i) << 60}, Epoch: epoch}))
	}
	m := &tree{TB: t}.merge(ident.Fleet, []*summary.Summary{randomTree(t, r, leaves, 0)}).Metrics[0]
	for _, g := range m.Query([]string{"status"}, nil, 0).Groups {
		if g.Short() || g.Total().Uint64() != truth[g.Labels] {
			t.Errorf("%s is %v, want exactly %d", g.Labels, g.Total(), truth[g.Labels])
		}
	}
	groups, worst := m.Query([]string{"tenant"}, nil, 0).Groups, 0.0
	for rank := 1; rank <= 100; rank++ {
		l := labels(t, "tenant", fmt.Sprint("t", rank))
		at := slices.IndexFunc(groups[:130], func(g summary.Group) bool { return g.Labels == l })
		if at < 0 || groups[at].Total().Uint64() > truth[l] || groups[at].TotalAtMost().Uint64() < truth[l] {
			t.Fatalf("%s is in place %d", l, at)
		}
		worst = max(worst, float64(groups[at].TotalAtMost().Uint64())/groups[at].Sum()-1)
	}
	if t.Logf("%d series of %d tenants are kept; the top 100 are within %.3f%%", len(m.Series), len(groups), 100*worst); worst > 0.01 {
		t.Error("a heavy tenant's bound is loose")
	}
}

func TestCapacityIsExact(t *testing.T) {
	var leaves []*summary.Summary
	for n := range 5 {
		var batches []*summary.Batch
		for i := range 5000 {
			l := labels(t, "id", fmt.Sprint(n%4, "-", i))
			batches = append(batches, count(l, fmt.Sprint("c", i%(1+n%4)), 1), gauge(l, "g", 1))
			if i < 200 {
				batches = append(batches, &summary.Batch{Labels: labels(t, "id", fmt.Sprint(n, "-", i)), Distributions: map[string][]float64{"d": {1}}})
			}
		}
		leaves = append(leaves, node(t, n, batches...))
	}
	series := map[summary.Kind]int{}
	for _, m := range (tree{TB: t}).fleet(leaves).Metrics {
		if series[m.Kind] += len(m.Series); slices.ContainsFunc(m.Series, func(s summary.Series) bool { return s.Folded() }) {
			t.Errorf("%s is folded", m.Key)
		}
	}
	if got := fmt.Sprint(series); got != "map[gauge:20000 counter:20000 distribution:1000]" {
		t.Errorf("got %s", got)
	}
}

func TestFloodsAreBoundedAndSpoilNothing(t *testing.T) {
	id := func(i int) summary.Labels { return labels(t, "id", fmt.Sprint(i)) }
	for name, flood := range map[string]func(i int) *summary.Batch{
		"values":       func(i int) *summary.Batch { return count(id(i), "flood", 1) },
		"gauge values": func(i int) *summary.Batch { return gauge(id(i), "flood", 1) },
		"timed values": func(i int) *summary.Batch {
			return &summary.Batch{Labels: id(i), Distributions: map[string][]float64{"flood": {float64(i)}}}
		},
		"label names":  func(i int) *summary.Batch { return count(labels(t, fmt.Sprint("l", i), "v"), "flood", 1) },
		"metric names": func(i int) *summary.Batch { return count(id(i), fmt.Sprint("flood", i/3), 1) },
	} {
		var roster summary.Roster
		usual := func(i int) *summary.Batch {
			b := &summary.Batch{Labels: id(i), Counters: map[string]uint64{"usual": 2}, Gauges: map[string]float64{"usual": 2}}
			if i < 190 {
				b.Distributions = map[string][]float64{"usual": {2}}
			}
			return b
		}
		nodeAt(t, 0, epoch-1, &roster, usual(0))
		const writes = 300_000
		readings, before := summary.Readings{Roster: &roster}, heap()
		for i := range writes {
			if add(t, &readings, flood(i)); i >= writes-60_000 && i%15 == 0 {
				add(t, &readings, usual((i-writes+60_000)/15))
			}
		}
		held, s := heap()-before, readings.Freeze(summary.Origin{})
		size := len(s.Append(nil))
		if t.Logf("%s: %d KB in memory, %d KB encoded", name, held>>10, size>>10); held > 10<<20 || size > 250_000 {
			t.Errorf("%s: too large", name)
		}
		for kind, want := range []int{4000, 4000, 190} {
			m := s.Metric(summary.Kind(kind), "usual")
			if got := m.Query([]string{"id"}, nil, 0); len(got.Groups) != want || got.Other != nil || m.Whole() != 1 {
				t.Errorf("%s: %s has %d groups", name, m.Key, len(got.Groups))
			}
		}
		for _, m := range s.Metrics {
			if m.Name == "flood" && m.Incomplete == 0 && max(m.Count(), m.Total().Uint64()) != writes {
				t.Errorf("%s: the flood's own total is short", name)
			}
		}
		if refused := name == "metric names"; refused != (len(s.Dropped) > 0 && s.MoreDropped && s.Incomplete == 1) {
			t.Errorf("%s: dropped %v", name, s.Dropped)
		}
	}
}

func TestALargeSummaryFoldsToItsCeiling(t *testing.T) {
	r := rand.New(rand.NewPCG(32, 0))
	var leaves []*summary.Summary
	for n := range 32 {
		var readings summary.Readings
		for range 2400 {
			add(t, &readings, count(labels(t, "a", fmt.Sprintf("%016x%0230d", r.Uint64(), 0), "b", fmt.Sprintf("%016x%0230d", r.Uint64(), 0)), "c", 1))
		}
		leaves = append(leaves, readings.Freeze(summary.Origin{ID: ident.ID{Node: uint64(n)}, Epoch: epoch}))
	}
	if m := (tree{TB: t}).merge(region, leaves).Metric(summary.Counter, "c"); m.Sum() != 32*2400 || len(m.Series) > 40_000 {
		t.Errorf("sum %v in %d series", m.Sum(), len(m.Series))
	}
}
