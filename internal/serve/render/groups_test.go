package render

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"peerstat/api"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/histogram"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
)

// on gives a batch labels, as name, value, name, value.
func on(t *testing.T, b summary.Batch, pairs ...string) *summary.Batch {
	values := map[string]string{}
	for pair := range slices.Chunk(pairs, 2) {
		values[pair[0]] = pair[1]
	}
	var err error
	b.Labels, err = summary.NewLabels(values)
	testtool.Must(t, err)
	return &b
}

// timed is so many observations of ms, and as many requests.
func timed(count int, ms float64) summary.Batch {
	return summary.Batch{
		Distributions: map[string][]float64{"ms": slices.Repeat([]float64{ms}, count)},
		Counters:      map[string]uint64{"requests": uint64(count)},
	}
}

// bucketed is a histogram with so many observations up to 100, 250 and 500, and above.
func bucketed(t *testing.T, counts ...uint64) summary.Batch {
	h, err := histogram.Explicit([]float64{100, 250, 500}, counts)
	testtool.Must(t, err)
	return summary.Batch{Histograms: map[string]summary.Bucketed{"ms": {Histogram: h, Sum: math.NaN()}}}
}

func ask(t *testing.T, r reading, parameters string) api.Answer {
	t.Helper()
	q, err := query.Parse(parameters, "min_coverage")
	testtool.Must(t, err)
	q.SetQuantiles([]float64{0.5})
	var a api.Answer
	// The clock stands still meanwhile, so that a busy machine does not use up matchLimit.
	synctest.Test(t, func(t *testing.T) { a, _, err = build(t.Context(), r, q) })
	testtool.Must(t, err)
	return a
}

func routesOf(s api.Spread) string {
	var routes []string
	for _, g := range s.Groups {
		routes = append(routes, g.Labels["route"])
	}
	return strings.Join(routes, " ")
}

func TestSortPutsTheSlowestGroupsFirst(t *testing.T) {
	r := readingOf(fleetOf(t, 1, 2,
		on(t, timed(1000, 5), "route", "busy"), on(t, timed(3, 900), "route", "slow"),
		on(t, timed(90, 1), "route", "tail", "host", "a"), on(t, timed(10, 400), "route", "tail", "host", "b")))
	for parameters, want := range map[string]string{
		"by=route":                          "busy tail slow",
		"by=route&sort=p99":                 "slow tail busy",
		"by=route&sort=0.5":                 "slow busy tail",
		"by=route&sort=P99&top=2":           "slow tail",
		`by=route&sort=p99&match=host!="b"`: "slow busy tail",
	} {
		if got := routesOf(ask(t, r, parameters).Distributions["ms"]); got != want {
			t.Errorf("%s gives %s, want %s", parameters, got, want)
		}
	}
	a := ask(t, r, "by=route&sort=p99&top=1")
	ms := a.Distributions["ms"]
	if shown := ms.Groups[0].Quantiles; len(shown) != 2 || shown[1].Value != 900 || ms.Other.Count != 2200 || ms.Other.Folded != 0 || a.Warnings != nil {
		t.Errorf("the first group is %+v, the rest are %+v, and it warns %q", ms.Groups[0], ms.Other, a.Warnings)
	}
	if first := a.Counters["requests"].Groups[0]; first.Labels["route"] != "busy" {
		t.Errorf("a counter's first group is %+v", first)
	}
}

func TestSortGoesByTheBracketOfAHistogram(t *testing.T) {
	r := readingOf(fleetOf(t, 1, 1,
		on(t, bucketed(t, 1000, 0, 0, 0), "route", "fast"), on(t, bucketed(t, 50, 0, 50, 0), "route", "middle"), on(t, bucketed(t, 0, 0, 0, 2), "route", "open")))
	if got := routesOf(ask(t, r, "by=route&sort=p90").Histograms["ms"]); got != "open middle fast" {
		t.Errorf("the order is %s", got)
	}
}

func TestSortPutsTheSlowestRegionsFirst(t *testing.T) {
	r := readingOf(fleetOf(t, 1, 1, on(t, timed(1, 1))))
	for _, region := range []struct {
		name string
		ms   float64
	}{{"ams", -5}, {"cut", 0}, {"fra", 900}, {"sin", 40}} {
		part := node.RegionFigures{Region: total.Region{Name: region.name}}
		if region.name != "cut" {
			part.Figures = readingOf(fleetOf(t, 1, 1, on(t, timed(1, region.ms)))).Figures
		}
		r.Regions = append(r.Regions, part)
	}
	var names []string
	for _, region := range ask(t, r, "by=region&sort=p99").Regions {
		names = append(names, region.Name)
	}
	if got := strings.Join(names, " "); got != "fra sin ams cut" {
		t.Errorf("the order is %s", got)
	}
}

func TestASortedAnswerSaysThatFoldingMayHideASlowGroup(t *testing.T) {
	batches := []*summary.Batch{on(t, timed(1, 9000), "route", "slow")}
	for i := range 21_000 {
		batches = append(batches, on(t, timed(2+i%7, 5), "route", fmt.Sprint(i)))
	}
	r := readingOf(fleetOf(t, 1, 1, batches...))
	if a := ask(t, r, `metric=ms&by=route&sort=p99&match=route=~"s.*"`); len(a.Warnings) != 1 {
		t.Errorf("with a pattern that the folded series may pass, it warns %q", a.Warnings)
	}
	a := ask(t, r, "metric=ms&by=route&sort=p99&top=3")
	other := a.Distributions["ms"].Other
	if first := a.Distributions["ms"].Groups[0]; first.Labels["route"] != "slow" || first.Max != 9000 {
		t.Errorf("the first group is %+v", first)
	}
	if other.Folded == 0 || other.Folded >= other.Count || other.Max != 5 || len(a.Warnings) != 1 || !strings.Contains(a.Warnings[0], "folded") {
		t.Errorf("the rest are %+v, and it warns %q", other, a.Warnings)
	}
}

func TestAnAnswerSaysThatNoSeriesHasALabel(t *testing.T) {
	r := readingOf(fleetOf(t, 1, 1, on(t, timed(1, 5), "status", "503"), on(t, summary.Batch{Gauges: map[string]float64{"load": 1}})))
	for parameters, want := range map[string]string{
		`metric=requests&match=status=~"5.."`: "",
		`metric=requests&match=status="404"`:  "",
		`by=status`:                           "",
		`metric=requests&match=stauts=~"5.."`: `no series has the label "stauts"; the labels are "status"`,
		`match=stauts!="200"&by=stauts`:       `no series has the label "stauts"; the labels are "status"`,
		`metric=load&by=status`:               `no series has the label "status", or any other`,
		`match=status="503"`:                  `no series of "load" has the label "status"`,
	} {
		if got := strings.Join(ask(t, r, parameters).Warnings, "\n"); got != want {
			t.Errorf("%s warns %q, want %q", parameters, got, want)
		}
	}
	if a := ask(t, r, "by=status"); !slices.Equal(a.Gauges["load"].AbsentLabels, []string{"status"}) || a.Counters["requests"].AbsentLabels != nil {
		t.Errorf("the metrics are %+v", a.Metrics)
	}
}

func TestAShareInsideABucketNamesTheNearestBounds(t *testing.T) {
	shares := ask(t, readingOf(fleetOf(t, 1, 2, on(t, bucketed(t, 50, 0, 50, 1)))), "le=200,250,300,600").Histograms["ms"].Shares
	if shares[0].Bucket != nil || shares[1].Bucket != nil {
		t.Errorf("exact shares are %+v", shares[:2])
	}
	if inside, above := shares[2].Bucket, shares[3].Bucket; *inside.Low != 250 || *inside.High != 500 || *above.Low != 500 || above.High != nil {
		t.Errorf("the buckets are %+v and %+v", inside, above)
	}
}

func TestAMetricInTwoUnitsIsNotWhole(t *testing.T) {
	r := readingOf(fleetOf(t, 1, 2,
		on(t, timed(1, 0.2), summary.UnitLabel, "s", "service", "a"), on(t, timed(1, 200), summary.UnitLabel, "ms", "service", "b"), on(t, timed(1, 200))))
	a := ask(t, r, "metric=ms")
	if ms := a.Distributions["ms"]; ms.Coverage != 0 || ms.Incomplete != 2 || len(a.Warnings) != 1 || !strings.Contains(a.Warnings[0], `"ms", "s"`) {
		t.Errorf("the metric is %+v, and it warns %q", ms, a.Warnings)
	}
	if a := ask(t, r, "metric=ms&min_coverage=0.5"); a.Status != api.NotConverged || a.Distributions != nil {
		t.Errorf("with min_coverage it gives %+v", a)
	}
	if a := ask(t, r, `metric=ms&min_coverage=1&match=service!="a"`); a.Distributions["ms"].Coverage != 1 || a.Warnings != nil {
		t.Errorf("one unit gives %+v", a)
	}
}

func TestAFoldedGroupHasNoFigureThatMayBeWrong(t *testing.T) {
	for _, lost := range []float64{1000, -1000} {
		// acme keeps 100 readings on one node. On the other, busier customers fold its three away.
		var crowded []*summary.Batch
		for i := range 1000 { // Slower ones take the room that is kept for the tail.
			crowded = append(crowded, on(t, timed(1, 2000), "customer", fmt.Sprint("s", i)), on(t, timed(3, 1000), "customer", fmt.Sprint("s", i)))
		}
		for i := range 20_000 {
			crowded = append(crowded, on(t, timed(5, 10), "customer", fmt.Sprint("c", i)))
		}
		var leaves []*summary.Summary
		for i, batches := range [][]*summary.Batch{{on(t, timed(100, 10), "customer", "acme")}, append([]*summary.Batch{on(t, timed(3, lost), "customer", "acme")}, crowded...)} {
			var readings summary.Readings
			testtool.Must(t, readings.Add(batches...))
			leaves = append(leaves, readings.Freeze(summary.Origin{ID: ident.Of("r", fmt.Sprint(i)), Epoch: 1}))
		}
		fleet, err := summary.Merge(1, ident.Fleet, leaves, summary.Names{})
		testtool.Must(t, err)
		r, sum := readingOf(fleet), 1000+3*lost
		for _, got := range []api.Spread{
			ask(t, r, `match=customer="acme"&le=20`).Distributions["ms"], ask(t, r, `by=customer&le=20`).Distributions["ms"].Groups[0],
		} {
			if got.Count != 100 || got.CountAtMost < 103 || !math.IsNaN(got.Mean) || !math.IsNaN(got.Min) || !math.IsNaN(got.Max) {
				t.Errorf("got %+v, want 100 of 103 readings and no mean, min or max", got)
			}
			if (got.Sum == nil) != (lost < 0) || got.Sum != nil && *got.Sum > sum || *got.SumAtMost < sum {
				t.Errorf("the sum is %v, and %+v does not bound it", sum, got)
			}
		}
		if other := ask(t, r, `by=customer&top=1&match=customer=~"c.*"`).Distributions["ms"].Other; other.CountAtMost < 5*19_999 || !math.IsNaN(other.Mean) {
			t.Errorf("the rest of a match has 99,995 readings, but is %+v", other)
		}
		if whole := ask(t, r, "").Distributions["ms"]; whole.Mean != (6_000_000+sum)/104_103 {
			t.Errorf("the whole metric has the mean %v", whole.Mean)
		}
	}
}
