package promquery

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"peerstat/internal/figures/summary"
)

func observed(values []float64, pairs ...string) *summary.Batch {
	return labelled(summary.Batch{Distributions: map[string][]float64{"ms": values}}, pairs...)
}

// routes has a quick route, and a slow one that is slower still in sin.
func routes(_ int64, region string) []*summary.Batch {
	slow := map[string]float64{"fra": 100, "sin": 900}[region]
	return []*summary.Batch{observed([]float64{10, 10, 10, 10}, "route", "/"), observed([]float64{slow}, "route", "/cart")}
}

func TestAQuantileIsMergedOverTheLabelsThatAreNotNamed(t *testing.T) {
	s := newScript(t, routes)
	for query, want := range map[string]string{
		`peerstat_fleet_quantile{metric="ms"}`:                       `{q="0.5"} 10; {q="0.9"} 900; {q="0.99"} 900`,
		`peerstat_fleet_quantile{q=~"0\\.85|0.999"}`:                 `{q="0.85"} 100; {q="0.999"} 900`,
		`max(peerstat_fleet_quantile{q="0.5"})`:                      `10`,
		`max(peerstat_fleet_quantile{q="0.5", route=~".+"})`:         `100`,
		`max by (route) (peerstat_fleet_quantile{q="0.5"})`:          `{route="/"} 10; {route="/cart"} 100`,
		`max by (region) (peerstat_fleet_quantile{q="0.99"})`:        `{region="fra"} 100; {region="sin"} 900`,
		`peerstat_fleet_mean{region="fra"}`:                          `{region="fra"} 28`,
		`peerstat_fleet_mean{route=~"/.*", __merge__="route"}`:       `108`,
		`peerstat_fleet_mean{region!="fra", __merge__="region"}`:     `188`,
		`peerstat_fleet_quantile_high{route="/none"}`:                ``,
		`peerstat_fleet_share_ratio{le="300"}`:                       `{le="300"} 0.9`,
		`sum(rate(peerstat_observations_above_total{le="300"}[5m]))`: `0.1`,
		`sum(rate(peerstat_observations_total[5m]))`:                 `1`,
		`peerstat_fleet_coverage_ratio`:                              `1`,
		`peerstat_fleet_minute_coverage_ratio`:                       `1`,
		`max by (route) (peerstat_fleet_worst_p99)`:                  `{route="/"} 10; {route="/cart"} 900`,
		`max by (region) (peerstat_recent_p99)`:                      `{region="fra"} 100; {region="sin"} 900`,
		`peerstat_answer_region_counted_nodes`:                       `{region="fra"} 1; {region="sin"} 1`,
		`peerstat_answer_region_counted_nodes offset 2h`:             `{region="fra"} 1; {region="sin"} 1`,
		`count_over_time(peerstat_fleet_max[90m])`:                   `540`,

		`peerstat_fleet_mean{region!="fra", __merge__="region", __window__="5m"}`:      `188`,
		`topk(1, max by (route, region) (peerstat_fleet_max or peerstat_partial_max))`: `{region="sin", route="/cart"} 900`,
	} {
		s.want(now, query, want)
	}
}

func TestAQuantileOverAWindowKeepsItsBound(t *testing.T) {
	readings := func(epoch int64, region, route string) []float64 {
		rng, values := rand.New(rand.NewPCG(uint64(epoch), uint64(region[0])+uint64(len(route)))), make([]float64, 30)
		for i := range values {
			values[i] = rng.ExpFloat64() * float64(len(route)) * float64(1+epoch%50)
		}
		return values
	}
	s := newScript(t, func(epoch int64, region string) []*summary.Batch {
		return []*summary.Batch{observed(readings(epoch, region, "/"), "route", "/"), observed(readings(epoch, region, "/cart"), "route", "/cart")}
	})
	var all []float64
	for epoch := ago(20 * time.Minute); epoch <= newest; epoch++ {
		all = slices.Concat(all, readings(epoch, "fra", "/cart"), readings(epoch, "sin", "/cart"))
	}
	slices.Sort(all)
	for _, q := range []float64{0.5, 0.99} {
		get := func(name string) float64 {
			query := fmt.Sprintf(`peerstat_fleet_%s{q="%v", route="/cart", __window__="20m"}`, name, q)
			return float64(resultOf[model.Vector](t, s.get("query", "query", query, "time", stamp(now)))[0].Value)
		}
		below, _ := slices.BinarySearch(all, get("quantile"))
		n := float64(len(all))
		if off, bound := max(float64(below)/n-q, q-float64(below+1)/n), get("rank_error_ratio"); off > bound+1e-12 || bound > 0.01 {
			t.Errorf("quantile %v is off by %v in rank, and its bound is %v", q, off, bound)
		}
	}
}

func TestASeriesEndsWithItsLastEpoch(t *testing.T) {
	s := newScript(t, func(epoch int64, _ string) []*summary.Batch {
		if epoch == ago(2*time.Minute) {
			return []*summary.Batch{observed([]float64{700})}
		}
		return []*summary.Batch{}
	})
	if matrix, _ := s.graph(`peerstat_fleet_max`, now.Add(-5*time.Minute), now, 5*time.Second); len(matrix) != 1 || len(matrix[0].Values) != 2 {
		t.Errorf("the graph is %v", matrix)
	}
	s.want(now, `peerstat_fleet_max`, ``)
	s.want(now, `count_over_time(peerstat_fleet_max[5m])`, `1`)
	s.want(now, `count_over_time(peerstat_fleet_worst_p99[5m])`, `6`)
	s.want(now, `peerstat_recent_p99`, `700`)
}

func TestPartialFiguresHaveTheirOwnNames(t *testing.T) {
	s := newScript(t, routes)
	s.cut, s.owes = span{ago(30 * time.Second), newest}, true
	s.want(now, `peerstat_fleet_max`, ``, partial)
	s.want(now, `peerstat_partial_max`, `100`, partial)
	s.want(now, `peerstat_partial_worst_p99`, `100`, partial)
	s.want(now, `peerstat_fleet_max{__window__="5m"}`, ``, partial, owed)
	s.want(now, `peerstat_partial_max{__window__="5m"}`, `900`, partial, owed)
	s.want(now, `peerstat_fleet_max offset 1m`, `900`)
}

func TestASetIsCountedOnlyOverTheSpanThatWasAskedFor(t *testing.T) {
	s := newScript(t, func(epoch int64, _ string) []*summary.Batch {
		return []*summary.Batch{{Sets: map[string][]string{"users": {"always", fmt.Sprint(epoch)}}}}
	})
	s.want(now, `peerstat_fleet_distinct`, `2`)
	s.want(now, `peerstat_fleet_distinct{__window__="2m"}`, `13`)
	earlier := now.Add(-2 * time.Hour).Truncate(time.Minute)
	s.want(earlier, `peerstat_fleet_distinct`, ``)
	s.want(earlier, `peerstat_fleet_distinct{__window__="1m"}`, `7`)
}

func TestUnitsAreNeverMerged(t *testing.T) {
	s := newScript(t, func(int64, string) []*summary.Batch {
		return []*summary.Batch{observed([]float64{2}, "otlp_unit", "s"), observed([]float64{30}, "otlp_unit", "ms")}
	})
	s.want(now, `peerstat_fleet_max`, `{otlp_unit="ms"} 30; {otlp_unit="s"} 2`)
}

func TestUsersTextStaysText(t *testing.T) {
	const odd = "é\"}\\n\n{{.}},<b>\x00\r\ufffd"
	s := newScript(t, func(int64, string) []*summary.Batch {
		return []*summary.Batch{requests(5, "route", odd, "9.lives", "x", "by", "y")}
	})
	s.want(now, fmt.Sprintf(`rate(peerstat_fleet_total{route=%+q}[2m])`, odd), fmt.Sprintf(`{by="y", exported_9_lives="x", route=%q} 1`, odd))
	s.want(now, `peerstat_fleet_per_second`, fmt.Sprintf(`{by="y", exported_9_lives="x", route=%q} 1`, odd))
}

func TestNumbersMatchByValue(t *testing.T) {
	s := newScript(t, routes)
	for query, want := range map[string]string{
		`peerstat_fleet_share_ratio{le="1000000"}`:       `{le="1e+06"} 1`,
		`peerstat_fleet_share_ratio{le="1e+06"}`:         `{le="1e+06"} 1`,
		`peerstat_fleet_share_ratio{le=~"1.0|1000000"}`:  `{le="1"} 0; {le="1e+06"} 1`,
		`peerstat_fleet_share_ratio{le=~"(3|5)00\\.0"}`:  `{le="300"} 0.9; {le="500"} 0.9`,
		`peerstat_fleet_quantile{q="0.90"}`:              `{q="0.9"} 900`,
		`peerstat_fleet_quantile{q!="0.90", q!~".50|x"}`: `{q="0.99"} 900`,
	} {
		s.want(now, query, want)
	}
}

func TestAGaugesShareHasADenominator(t *testing.T) {
	s := newScript(t, func(_ int64, region string) []*summary.Batch {
		return []*summary.Batch{{Gauges: map[string]float64{"ms": map[string]float64{"fra": 100, "sin": 900}[region]}}}
	})
	for _, more := range []string{``, `__merge__="route"`} {
		s.want(now, `sum(rate(peerstat_observations_above_total{le="300"}[1m])) / sum(rate(peerstat_observations_total{`+more+`}[1m]))`, `0.5`)
	}
}
