package summary_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/histogram"
	"peerstat/internal/figures/sketch/sketchtest"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

func tailAt(q float64) func(*summary.Group) *summary.Tail {
	return func(all *summary.Group) *summary.Tail { return all.Tail(q) }
}

// checkTail holds all that a selection says of its groups, and of those that it leaves out, against each group's readings.
func checkTail(t *testing.T, what string, kind summary.Kind, got summary.Selection, key func(summary.Labels) string, truth map[string][]summary.Observation) {
	t.Helper()
	if got.Tail == nil {
		return
	}
	inTail, all := map[string]uint64{}, uint64(0)
	for group, obs := range truth {
		for _, o := range obs {
			if o.Value > got.Tail.From || o.Value == got.Tail.From && kind != summary.Histogram {
				inTail[group], all = inTail[group]+o.Weight, all+o.Weight
			}
		}
	}
	if all < got.Tail.Least || all > got.Tail.Most {
		t.Fatalf("%s: the tail %+v has %d readings", what, got.Tail, all)
	}
	for i := range got.Groups {
		g, name := &got.Groups[i], key(got.Groups[i].Labels)
		if share, want := got.Tail.ShareOf(g), float64(inTail[name])/float64(all); want < share.Low || want > share.High {
			t.Fatalf("%s: %s has %v of the tail, not %+v", what, name, want, share)
		}
		want := sketchtest.NewTruth(truth[name])
		if want.Count() < g.Count() || want.Count() > g.CountAtMost() {
			t.Fatalf("%s: %s has %d readings, not %d to %d", what, name, want.Count(), g.Count(), g.CountAtMost())
		}
		checkWidened(t, g, truth[name], want, kind)
		delete(inTail, name)
	}
	for name, n := range inTail {
		if n > got.Unlisted {
			t.Fatalf("%s: %s is not listed and has %d readings in the tail, where %d is said to be the most", what, name, n, got.Unlisted)
		}
	}
}

// sumAtRandom adds parts up in a random tree, which keeps their order.
func sumAtRandom[T any](r *rand.Rand, parts []T, sum func(parts []T) T) T {
	for parts = slices.Clone(parts); len(parts) > 1; {
		from := r.IntN(len(parts) - 1)
		to := min(from+2+r.IntN(8), len(parts))
		parts = slices.Replace(parts, from, to, sum(parts[from:to]))
	}
	return sum(parts)
}

// traffic is what some nodes of one region took in a run of epochs: a distribution d, a histogram h of the same readings, and a gauge g.
type traffic struct {
	leaves [][]*summary.Summary // by epoch, then node
	// events have the labels epoch and node too. They are by kind.
	events map[summary.Kind][]event
}

func randomTraffic(t *testing.T, r *rand.Rand, epochs int) traffic {
	all := traffic{make([][]*summary.Summary, epochs), map[summary.Kind][]event{}}
	nodes, tenants, labelled := 1+r.IntN(30), rand.NewZipf(r, 1.1+r.Float64(), 1, 300), r.IntN(4) > 0
	bounds, step := []float64{10, 20, 40, 50, 80, 160, 320}, math.Pow(10, float64(r.IntN(4)-2))
	for e := range epochs {
		for n := range nodes {
			var readings summary.Readings
			slowness, gauges := 1+float64(r.IntN(8)/7*r.IntN(9)), map[summary.Labels]float64{}
			where := labels(t, "epoch", fmt.Sprint(e), "node", fmt.Sprint("n", n))
			for range r.IntN(1 << r.IntN(9)) {
				var l summary.Labels
				tenant := tenants.Uint64()
				if labelled {
					l = labels(t, "tenant", fmt.Sprint(tenant), "user", fmt.Sprint(r.IntN(1+nodes)))
				}
				o := summary.Observation{Value: math.Round(r.ExpFloat64()*slowness*float64(20+tenant%17/16*200)/step) * step, Weight: 1 + r.Uint64N(1<<r.IntN(6))}
				counts := make([]uint64, len(bounds)+1)
				bucket, _ := slices.BinarySearch(bounds, o.Value)
				counts[bucket] = o.Weight
				h, err := histogram.Explicit(bounds, counts)
				testtool.Must(t, err)
				add(t, &readings, &summary.Batch{
					Labels: l, Gauges: map[string]float64{"g": o.Value}, Weighted: map[string][]summary.Observation{"d": {o}},
					Histograms: map[string]summary.Bucketed{"h": {Histogram: h}},
				})
				all.events[summary.Distribution], gauges[l] = append(all.events[summary.Distribution], event{l.With(where), o}), o.Value
			}
			for l, v := range gauges {
				all.events[summary.Gauge] = append(all.events[summary.Gauge], event{l.With(where), summary.Observation{Value: v, Weight: 1}})
			}
			origin := summary.Origin{ID: ident.ID{Node: uint64(n) * 0x0840_0000_0000_0000}, Name: where.Get("node"), Epoch: epoch + int64(e)}
			all.leaves[e] = append(all.leaves[e], decode(t, readings.Freeze(origin).Append(nil)))
		}
	}
	all.events[summary.Histogram] = all.events[summary.Distribution]
	return all
}

// check holds the sum of the first so many epochs against them. It returns how many selections bound the unlisted groups below the whole tail, but not to nothing.
func (all traffic) check(t *testing.T, r *rand.Rand, what string, epochs int, sums ...*summary.Summary) (telling int) {
	t.Helper()
	for _, s := range sums {
		for i := range s.Metrics {
			m := &s.Metrics[i]
			for _, query := range []string{"node|", "tenant|", "user tenant|", `user|tenant="16"`, `tenant|user=~"1.*"`} {
				by, text, _ := strings.Cut(query, "|")
				key := func(l summary.Labels) string { return l.Only(strings.Fields(by)...).String() }
				ask := summary.Ask{Match: matchers(t, text), Top: r.IntN(2) * 3, Sort: new(0.99), SortByTail: r.IntN(2) == 0, Tail: tailAt([]float64{0.5, 0.9, 0.99, 1}[r.IntN(4)])}
				truth := map[string][]summary.Observation{}
				for _, e := range all.events[m.Kind] {
					if e.labels.Get("epoch") < fmt.Sprint(epochs) && ask.Match.Matches(e.labels.Get) {
						truth[key(e.labels)] = append(truth[key(e.labels)], e.Observation)
					}
				}
				got := m.SelectNodes(ask, map[string]*summary.Metric{"r": m})
				if by != "node" {
					ask.By = strings.Fields(by)
					got = m.Select(ask)
				}
				checkTail(t, fmt.Sprintf("%s, %s, %s", what, m.Key, query), m.Kind, got, key, truth)
				if got.Unlisted > 0 && got.Unlisted < got.Tail.Least {
					telling++
				}
			}
		}
	}
	return telling
}

func TestTailsAndNodesHoldInEverySum(t *testing.T) {
	const epochs, last = 6, epoch + 5
	telling := 0
	for seed := range uint64(12) {
		r := rand.New(rand.NewPCG(seed, 41))
		summary.SetBudgets(t, 3+r.IntN(40), 10+r.IntN(100))
		all := randomTraffic(t, r, epochs)

		totals := make([]*summary.Summary, epochs)
		for e, leaves := range all.leaves {
			totals[e] = regionOf(t, r, leaves)
		}
		telling += all.check(t, r, fmt.Sprint("one epoch of seed ", seed), 1, totals[0])
		live := sumAtRandom(r, totals, func(parts []*summary.Summary) *summary.Summary {
			w, err := summary.Over(parts...)
			if testtool.Must(t, err); r.IntN(2) == 0 {
				w = w.Compact()
			}
			return decode(t, w.Append(nil))
		})
		telling += all.check(t, r, fmt.Sprint("the live window of seed ", seed), epochs, live)

		// Two epochs stand for a minute. The first two minutes are joined as periods, and the third as a window.
		var minutes []*summary.Period
		for e := 0; e < epochs; e += 2 {
			var rows []*summary.Period
			for n := range all.leaves[e] {
				rows = append(rows, addPeriods(t, summary.Counted(all.leaves[e][n], four), summary.Counted(all.leaves[e+1][n], four)))
			}
			minutes = append(minutes, sumAtRandom(r, rows, func(parts []*summary.Period) *summary.Period {
				if r.IntN(4) == 0 {
					return addPeriods(t, parts...)
				}
				sum, err := summary.AddClusters(parts...)
				testtool.Must(t, err)
				return addPeriods(t, sum)
			}))
		}
		hour, err := summary.JoinPeriods(minutes[:2]...)
		testtool.Must(t, err)
		settled := join(t, epoch, last, settle(t, epoch, epoch+3, addPeriods(t, hour), nil), settle(t, epoch+4, last, minutes[2], nil))
		telling += all.check(t, r, fmt.Sprint("the settled window of seed ", seed), epochs, kept(t, settled.Compact(), nil).Summaries(ident.Fleet)...)
	}
	if telling < 100 {
		t.Errorf("only %d bounds said anything", telling)
	}
}

// regionOf adds up one epoch's leaves in a random tree, with every step encoded.
func regionOf(t *testing.T, r *rand.Rand, leaves []*summary.Summary) *summary.Summary {
	for depth := 5; ; depth = max(depth-1-r.IntN(3), 0) {
		clusters := map[ident.Prefix][]*summary.Summary{}
		for _, l := range leaves {
			clusters[l.Prefix.First().Prefix(depth)] = append(clusters[l.Prefix.First().Prefix(depth)], l)
		}
		leaves = nil
		for prefix, parts := range clusters {
			s, err := summary.Merge(parts[0].Epoch, prefix, parts, summary.Names{})
			testtool.Must(t, err)
			leaves = append(leaves, decode(t, s.Append(nil)))
		}
		if depth == 0 {
			return leaves[0]
		}
	}
}

func TestALightSlowCustomerAndASlowNodeAreFoundInTheirFirstEpoch(t *testing.T) {
	r := rand.New(rand.NewPCG(42, 0))
	var leaves []*summary.Summary
	for n := range 12 {
		var readings summary.Readings
		for i := range 15_000 {
			customer, ms := int(math.Pow(1e6, r.Float64())), math.Exp(3+r.NormFloat64()/2)
			if i == 7000 && n%2 == 0 {
				customer, ms = -1, ms+900
			} else if n == 7 {
				ms += 20
			}
			add(t, &readings, &summary.Batch{Labels: labels(t, "customer", fmt.Sprint(customer)), Distributions: map[string][]float64{"ms": {ms}}})
		}
		leaves = append(leaves, readings.Freeze(summary.Origin{ID: ident.ID{Node: uint64(n) << 60}, Name: fmt.Sprint("n", n), Epoch: epoch}))
	}
	m := &regionOf(t, r, leaves).Metrics[0]
	got := m.Select(summary.Ask{By: []string{"customer"}, Sort: new(0.99), Tail: tailAt(0.99)})
	if g := got.Groups[0]; g.Labels.Get("customer") != "-1" || g.Count() != 6 || !g.Quantile(0.99).HasValue || g.Quantile(0.99).Low < 900 {
		t.Errorf("the slowest is %s, with %d readings and a p99 of %+v", g.Labels, g.Count(), g.Quantile(0.99))
	}
	share := got.Tail.AtMost(got.Unlisted)
	if t.Logf("no unlisted customer has over %.2f%% of the tail", 100*share); share == 0 || share > 0.005 {
		t.Errorf("a customer with %v of the tail may be missing", share)
	}
	if g := m.Query([]string{"customer"}, nil, 1).Groups[0]; g.Labels.Get("customer") != "1" || g.Short() {
		t.Errorf("the heaviest is %s, with %d to %d readings", g.Labels, g.Count(), g.CountAtMost())
	}
	nodes := m.SelectNodes(summary.Ask{SortByTail: true, Tail: tailAt(0.99)}, map[string]*summary.Metric{"r": m})
	if g := nodes.Groups[0]; g.Labels.Get("node") != "n7" || g.Count() != 15_000 || g.Short() || !g.Quantile(0.5).HasValue || !g.Quantile(0.99).HasValue {
		t.Errorf("the slowest node is %s, with %d readings and a p99 of %+v", g.Labels, g.Count(), g.Quantile(0.99))
	}
}

func TestAGroupWithOneKnownOutlierDoesNotSortFirst(t *testing.T) {
	summary.SetBudgets(t, 4, 100)
	timed := func(customer string, ms float64, n uint64) *summary.Batch {
		return &summary.Batch{Labels: labels(t, "customer", customer), Weighted: map[string][]summary.Observation{"ms": {{Value: ms, Weight: n}}}}
	}
	crowded := []*summary.Batch{timed("usual", 1, 500), timed("slow", 300, 50)}
	for i := range 6 {
		crowded = append(crowded, timed(fmt.Sprint(i), 10, 1000))
	}
	m := &tree{TB: t}.fleet([]*summary.Summary{node(t, 0, timed("usual", 9000, 1)), node(t, 1, crowded...)}).Metrics[0]
	groups := m.Select(summary.Ask{By: []string{"customer"}, Sort: new(0.99)}).Groups
	if first, last := groups[0], groups[len(groups)-1]; first.Labels.Get("customer") != "slow" || last.Labels.Get("customer") != "usual" || last.Quantile(0.99).HasValue {
		t.Errorf("the first is %s, and the last %s with a p99 of %+v", first.Labels, last.Labels, last.Quantile(0.99))
	}
}

// A million customers, by Zipf's law, write one reading at a time.
func BenchmarkADistributionThatFolds(b *testing.B) {
	r := rand.New(rand.NewPCG(43, 0))
	batches := make([]*summary.Batch, 100_000)
	for i := range batches {
		batches[i] = &summary.Batch{
			Labels:        labels(b, "customer", fmt.Sprint(int(math.Pow(1e6, r.Float64())))),
			Distributions: map[string][]float64{"ms": {math.Round(10*math.Exp(3+r.NormFloat64()/2)) / 10}},
		}
	}
	for b.Loop() {
		var readings summary.Readings
		for _, batch := range batches {
			testtool.Must(b, readings.Add(batch))
		}
		b.ReportMetric(float64(len(readings.Freeze(summary.Origin{Name: "n"}).Append(nil))), "bytes")
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(batches)), "ns/write")
}

// Of 200,000 nodes with 100 readings each, one is 900 ms slower, and one only 30 ms, which hides among the others' p99.
func BenchmarkTheSlowestNodesOfAFullFleet(b *testing.B) {
	r, n := rand.New(rand.NewPCG(44, 0)), 0
	leaves := fleetOf(b, r, 200_000, func(float64) *summary.Batch {
		values, slower := make([]float64, 100), map[int]float64{1234: 900, 4321: 30}[n]
		for i := range values {
			values[i] = math.Round(10*math.Exp(3+r.NormFloat64()/2))/10 + slower
		}
		n++
		return &summary.Batch{Distributions: map[string][]float64{"ms": values}}
	})
	for b.Loop() {
		regions, shares := tree{TB: b}.children(sorted(leaves), ident.RegionDepth), map[string]*summary.Metric{}
		for i, s := range regions {
			shares[fmt.Sprint(i)] = &s.Metrics[0]
		}
		got := tree{TB: b}.merge(ident.Fleet, regions).Metrics[0].SelectNodes(summary.Ask{Top: 2, SortByTail: true, Tail: tailAt(0.99)}, shares)
		if !strings.HasSuffix(got.Groups[0].Labels.Get("node"), "001234") || !strings.HasSuffix(got.Groups[1].Labels.Get("node"), "004321") {
			b.Errorf("the slowest are %s and %s", got.Groups[0].Labels, got.Groups[1].Labels)
		}
		b.ReportMetric(100*got.Tail.AtMost(got.Unlisted), "%-unlisted")
		b.ReportMetric(float64(len(regions[0].Append(nil))), "region-bytes")
	}
}

// Whatever ranking a peer sends, a sum of it can be sent on, and read.
func FuzzRankings(f *testing.F) {
	var leaves []*summary.Summary
	for n := range 12 {
		b := &summary.Batch{Gauges: map[string]float64{"g": float64(n)}, Distributions: map[string][]float64{"d": nil}}
		for i := range 2 * n {
			b.Distributions["d"] = append(b.Distributions["d"], float64(n*i%23))
		}
		leaves = append(leaves, node(f, n, b))
	}
	s := tree{TB: f}.merge(leaves[0].Prefix.First().Prefix(ident.RegionDepth), leaves)
	window, err := summary.Over(s)
	testtool.Must(f, err)
	f.Add(s.Append(nil))
	f.Add(window.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		s, err := summary.Decode(b)
		if err != nil {
			return
		}
		later := *s
		later.Epoch, later.FirstEpoch = s.Epoch+1, s.FirstEpoch+1
		if both, err := summary.Over(s, &later); err == nil {
			s = decode(t, both.Compact().Append(nil))
		}
		for i := range s.Metrics {
			m := &s.Metrics[i]
			for _, g := range m.SelectNodes(summary.Ask{Sort: new(0.99), Tail: tailAt(0.99)}, map[string]*summary.Metric{"r": m}).Groups {
				if g.Quantile(0.5); g.Count() > g.CountAtMost() {
					t.Fatalf("%s has the node %+v", m.Key, g)
				}
			}
		}
	})
}
