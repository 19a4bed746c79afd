package promquery

// These tests put random queries to a scripted fleet, and to Prometheus's engine over plain samples of the same writes.
// The reference differs from a Prometheus that scrapes only as docs/promql.md says: a sample stands for three epochs, rate and
// increase do not extrapolate, and series have a region only if the query names it.

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"peerstat/internal/figures/summary"
	"peerstat/internal/serve/prom"
)

var randomQueries = flag.Uint64("queries", 200, "how many random queries each test makes")

// traffic says how many requests a series has in an epoch.
type traffic func(epoch int64, region, route, status string) uint64

func uneven(epoch int64, region, route, status string) uint64 {
	return 1 + uint64(epoch*epoch+int64(7*region[0]+3*route[1]+status[0])*epoch)%23
}

func even(_ int64, region, route, status string) uint64 { return uneven(1, region, route, status) }

func eachSeries(visit func(route, status string)) {
	for _, route := range []string{"/a", "/b"} {
		for _, status := range []string{"200", "500"} {
			visit(route, status)
		}
	}
}

func (amount traffic) writes(epoch int64, region string) (all []*summary.Batch) {
	eachSeries(func(route, status string) {
		all = append(all, requests(amount(epoch, region, route, status), "route", route, "status", status))
	})
	return all
}

// samples returns the traffic as a Prometheus would have it, with a sample at each close up to an epoch's.
func (amount traffic) samples(byRegion bool, last int64) (all []promql.Series) {
	groups := map[string][]string{"": regions}
	if byRegion {
		groups = map[string][]string{"fra": {"fra"}, "sin": {"sin"}}
	}
	for name, members := range groups {
		eachSeries(func(route, status string) {
			named := func(pairs ...string) promql.Series {
				return promql.Series{Metric: labels.FromStrings(append(pairs, "metric", "requests", "region", name, "route", route, "status", status)...).WithoutEmpty()}
			}
			totals, sums, total := named("__name__", prom.FleetTotal), named("__name__", inEpoch, "kind", "counter"), 0.0
			for epoch := ago(time.Hour); epoch <= last; epoch++ {
				sum, at := 0.0, epochs.Close(epoch).Milliseconds()
				for _, region := range members {
					sum += float64(amount(epoch, region, route, status))
				}
				total += sum
				totals.Floats, sums.Floats = append(totals.Floats, promql.FPoint{T: at, F: total}), append(sums.Floats, promql.FPoint{T: at, F: sum})
			}
			all = append(all, totals, sums)
		})
	}
	return all
}

const inEpoch = "peerstat_fleet_sum_in_epoch"

// plainStorage has fixed series, and notes up to when each selector reads.
type plainStorage struct {
	storage.Querier
	series []promql.Series
	ends   []int64
}

func (p *plainStorage) Select(_ context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	p.ends = append(p.ends, hints.End)
	set := &seriesSet{querier: &querier{load: func() error { return nil }}, selections: []*selection{{}}}
	for _, series := range p.series {
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(series.Metric.Get(m.Name)) }) {
			set.selections[0].sampled = append(set.selections[0].sampled, promql.NewStorageSeries(series))
		}
	}
	return set
}

// An expression has a text for the agent, and one that means the same to the reference.
type expression struct{ asked, plain string }

func expressionOf(format string, parts ...expression) expression {
	var asked, plain []any
	for _, part := range parts {
		asked, plain = append(asked, part.asked), append(plain, part.plain)
	}
	return expression{fmt.Sprintf(format, asked...), fmt.Sprintf(format, plain...)}
}

// A composer makes random queries. With byRegion every part of them keeps the regions apart.
type composer struct {
	*rand.Rand
	byRegion bool
}

func pick[T any](c composer, choices ...T) T { return choices[c.IntN(len(choices))] }

func (c composer) pin() string {
	return pick(c, "", "", "", "", " @ end()", " @ start()", fmt.Sprint(" @ ", now.Unix()+int64(c.IntN(120)-80)))
}

func offset(seconds int) string {
	if seconds == 0 {
		return ""
	}
	return fmt.Sprintf(" offset %ds", seconds)
}

func (c composer) leaf(matchers string) expression {
	of := `{metric="requests"` + matchers + pick(c, "", "", `,status="500"`, `,route=~"/a|/c"`) + "}"
	pin, back, width := c.pin(), pick(c, 0, 0, 0, 20, 65, -30), pick(c, 10, 30, 60, 120)
	over := func(name string, seconds, back int) string {
		return fmt.Sprintf("%s%s[%ds]%s%s", name, of, seconds, pin, offset(back))
	}
	switch c.IntN(4) {
	case 0:
		return expressionOf("abs(" + inEpoch + of + pin + offset(back) + ")")
	case 1:
		return expressionOf(pick(c, "sum", "max", "avg", "count") + "_over_time(" + over(inEpoch, width, back) + ")")
	}
	growth := fmt.Sprintf("(last_over_time(%s) - last_over_time(%s) and count_over_time(%s))",
		over(prom.FleetTotal, 1800, back), over(prom.FleetTotal, 1800, back+width), over(prom.FleetTotal, width, back))
	if c.IntN(2) == 0 {
		return expression{"increase(" + over(prom.FleetTotal, width, back) + ")", growth}
	}
	return expression{"rate(" + over(prom.FleetTotal, width, back) + ")", fmt.Sprintf("(%s / %d)", growth, width)}
}

func (c composer) aggregation(inner expression, mustName bool) expression {
	grouping := pick(c, "route", "status", "route, status", "")
	if mustName || c.IntN(2) == 0 {
		if c.byRegion {
			grouping = "region, " + grouping
		}
		return expressionOf(pick(c, "sum", "sum", "max", "avg", "count")+" by ("+grouping+") (%s)", inner)
	}
	return expressionOf(pick(c, "sum", "sum", "min")+" without (kind, "+grouping+") (%s)", inner)
}

func (c composer) vector(depth int) expression {
	if depth == 0 {
		return c.leaf("")
	}
	switch c.IntN(5) {
	case 0, 1:
		return c.aggregation(c.vector(depth-1), false)
	case 2:
		return expressionOf(pick(c, "min", "sum", "max")+"_over_time((%s)["+pick(c, "30s:", "1m:20s", "84s:7s")+"]"+c.pin()+offset(pick(c, 0, 0, 30))+")", c.vector(depth-1))
	case 3:
		return expressionOf("(%s "+pick(c, "+", "/", "or", "and", "unless")+" ignoring (kind) %s)", c.vector(depth-1), c.vector(depth-1))
	}
	return expressionOf(`label_replace(%s, "page", "$1", "route", "/(.*)")`, c.vector(depth-1))
}

// query names region, if at all, in one of the places from which it must reach every selector.
func (c composer) query() expression {
	inner := c.vector(c.IntN(4))
	if !c.byRegion {
		return inner
	}
	switch c.IntN(4) {
	case 0:
		return expressionOf(`label_replace(%s, "site", "$1", "region", "(.*)")`, inner)
	case 1:
		return expressionOf("%s "+pick(c, "/ ignoring (kind)", "and ignoring (kind, route, status, page, metric)")+" %s", inner, c.leaf(pick(c, `,region="sin"`, `,region=~".+"`)))
	case 2:
		return expressionOf("%s / on (region) group_left sum by (region) (%s)", inner, c.leaf(""))
	}
	return c.aggregation(inner, true)
}

// A trial is one query at some times.
type trial struct {
	expression
	byRegion   bool
	start, end time.Time
	step       time.Duration
}

func trialOf(seed uint64) trial {
	c := composer{rand.New(rand.NewPCG(seed, 1)), seed%2 == 0}
	end := now.Add(time.Duration(pick(c, 0, 0, -95, -26, 7, 15, 40, 100)) * time.Second)
	t := trial{c.query(), c.byRegion, end, end, 0}
	if c.IntN(3) == 0 {
		t.start, t.step = end.Add(-90*time.Second), pick(c, 10*time.Second, 15*time.Second, 45*time.Second)
	}
	return t
}

// points are the values of a result, by their times and then their series.
type points map[int64]map[string]float64

func (p points) add(at int64, series string, v float64) {
	if p[at] == nil {
		p[at] = map[string]float64{}
	}
	p[at][series] = v
}

func (r trial) ask(t *testing.T, s *script) (points, response) {
	t.Helper()
	got, route, when := points{}, "query", []string{"time", stamp(r.end)}
	if r.step > 0 {
		route, when = "query_range", []string{"start", stamp(r.start), "end", stamp(r.end), "step", fmt.Sprint(r.step.Seconds())}
	}
	reply := s.get(route, append(when, "query", r.asked)...)
	switch {
	case reply.Code != http.StatusOK:
	case r.step == 0:
		for _, sample := range resultOf[model.Vector](t, reply) {
			got.add(int64(sample.Timestamp), sample.Metric.String(), float64(sample.Value))
		}
	default:
		for _, series := range resultOf[model.Matrix](t, reply) {
			for _, p := range series.Values {
				got.add(int64(p.Timestamp), series.Metric.String(), float64(p.Value))
			}
		}
	}
	return got, reply
}

// reference evaluates the trial over plain samples. A graph lacks the points at which a selector looks at an epoch that is pending.
func (r trial) reference(ctx context.Context, series []promql.Series, got points) (points, error) {
	source, want := &plainStorage{Querier: storage.NoopQuerier(), series: series}, points{}
	engine := promql.NewEngine(promql.EngineOpts{
		MaxSamples: maxSamples, Timeout: time.Minute, LookbackDelta: (freshEpochs + 1) * epochs.Length, EnableAtModifier: true, EnableNegativeOffset: true,
		NoStepSubqueryIntervalFn: func(int64) int64 { return epochs.Length.Milliseconds() },
	})
	queryable := storage.QueryableFunc(func(int64, int64) (storage.Querier, error) { return source, nil })
	result := must(engine.NewRangeQuery(ctx, queryable, nil, r.plain, r.start, r.end, max(r.step, time.Second))).Exec(ctx)
	matrix, err := result.Matrix()
	for _, one := range matrix {
		metric, c := model.Metric{}, calendar{epochs, newest}
		one.Metric.Range(func(l labels.Label) { metric[model.LabelName(l.Name)] = model.LabelValue(l.Value) })
		for _, p := range one.Floats {
			isPending := slices.ContainsFunc(source.ends, func(end int64) bool { return c.isPending(c.ended(p.T + end - r.end.UnixMilli())) })
			if r.step == 0 || !isPending || got[p.T] != nil {
				want.add(p.T, metric.String(), p.F)
			}
		}
	}
	return want, err
}

func (p points) equal(other points) bool {
	for _, pair := range [][2]points{{p, other}, {other, p}} {
		for at, values := range pair[0] {
			for series, v := range values {
				if w, has := pair[1][at][series]; !has || v != w && math.IsNaN(v) != math.IsNaN(w) || math.Abs(v-w) > 1e-9*math.Abs(v) {
					return false
				}
			}
		}
	}
	return true
}

// compare makes random trials of some traffic, which the reference has up to an epoch. It passes over the replies that are excused.
func compare(t *testing.T, amount traffic, prefix string, last int64, isExcused func(trial, response) bool) {
	t.Helper()
	s, compared := newScript(t, amount.writes), uint64(0)
	s.prefix = prefix
	samples := map[bool][]promql.Series{false: amount.samples(false, last), true: amount.samples(true, last)}
	for seed := range *randomQueries {
		r := trialOf(seed)
		got, reply := r.ask(t, s)
		if isExcused(r, reply) || strings.Contains(reply.Error, "would read a wrong time") {
			continue
		}
		want, err := r.reference(t.Context(), samples[r.byRegion], got)
		if (err == nil) != (reply.Code == http.StatusOK) || !got.equal(want) {
			t.Errorf("seed %d: %s from %s to %s every %v\n got %.600s %s %q\nwant %.600s %v",
				seed, r.asked, stamp(r.start), stamp(r.end), r.step, fmt.Sprint(got), reply.Error, reply.Warnings, fmt.Sprint(want), err)
		}
		if len(want) > 0 {
			compared++
		}
	}
	if compared < *randomQueries/4 {
		t.Errorf("only %d of %d queries had a result to compare", compared, *randomQueries)
	}
}

func TestRandomQueriesGiveWhatPrometheusDoes(t *testing.T) {
	t.Parallel()
	compare(t, uneven, "", newest, func(_ trial, reply response) bool {
		return slices.ContainsFunc(reply.Infos, func(info string) bool { return strings.HasPrefix(info, string(awaited)) })
	})
}

// The reference has the epochs that are yet to come too, so it knows what is whole.
func TestRandomSafeQueriesAreWholeOrRefused(t *testing.T) {
	t.Parallel()
	compare(t, even, safePrefix, ago(-time.Hour), func(_ trial, reply response) bool {
		return reply.Code == http.StatusServiceUnavailable && strings.Contains(reply.Error, string(unfinished))
	})
}
