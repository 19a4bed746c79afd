package promquery

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"peerstat/internal/figures/summary"
)

func TestASafePatternMissesAMetricWhoseWritersHaveDied(t *testing.T) {
	for _, c := range []struct {
		died    time.Duration
		refusal string
	}{{0, ""}, {10 * time.Second, `"requests_api" comes whole from 0`}, {4 * time.Minute, `"requests_api" comes whole from 0`}, {10 * time.Minute, ""}} {
		s := newScript(t, func(epoch int64, _ string) []*summary.Batch {
			counters := map[string]uint64{"requests_static": 20, "requests_api": 180}
			if epoch >= ago(c.died) {
				delete(counters, "requests_api")
			}
			if epoch == ago(2*time.Minute) {
				counters["restarts"] = 1
			}
			return []*summary.Batch{{Counters: counters}}
		})
		s.prefix = safePrefix
		for _, query := range []string{
			`sum(rate(peerstat_fleet_total{metric=~"requests_.*"}[30s]))`,
			`sum by (region) (peerstat_fleet_per_second{metric=~"requests_.*"})`,
			`sum(peerstat_fleet_per_second{metric!="restarts", __window__="30s"})`,
		} {
			if r := s.get("query", "query", query, "time", stamp(now)); (r.Code == http.StatusOK) != (c.refusal == "") || !strings.Contains(r.Error, c.refusal) {
				t.Errorf("%v after the writers died, %s gives %d: %s%s", c.died, query, r.Code, r.Error, r.Data)
			}
		}
	}
}

func TestARegionThatIsPartialOrUnknownHasAWarning(t *testing.T) {
	s := newScript(t, steady)
	s.cut, s.owes, s.regions = span{ago(time.Minute), ago(40 * time.Second)}, true, append(strings.Fields("a b c d e f g h i"), s.regions...)
	const growth = `increase(peerstat_fleet_total{metric="requests", region=~"REGIONS"}[2m])`
	of := func(regions string) string { return "sum(" + strings.Replace(growth, "REGIONS", regions, 1) + ")" }
	s.want(now, of("sin"), `90`, short, shortRegion)
	s.want(now, of("fra"), `240`, short)
	s.want(now, of("fra|ams"), `240`, short, absentRegion)
}

func TestAnAggregationOverSeveralUnitsHasAWarning(t *testing.T) {
	s := newScript(t, func(_ int64, region string) []*summary.Batch {
		return []*summary.Batch{requests(10, summary.UnitLabel, map[string]string{"fra": "s", "sin": "ms"}[region])}
	})
	s.want(now, `sum(rate(`+counter+`[1m]))`, `2`, mixedUnits)
	s.want(now, `sum without (otlp_unit) (rate(`+counter+`[1m]))`, `2`, mixedUnits)
	s.want(now, `sum by (otlp_unit) (rate(`+counter+`[1m]))`, `{otlp_unit="ms"} 1; {otlp_unit="s"} 1`)
	s.prefix = safePrefix
	s.want(now, `sum(rate(peerstat_fleet_total{metric="requests", otlp_unit="s"}[1m]))`, `1`)
}

func TestARuleIsToldHowManyNodesItsReadingsComeFrom(t *testing.T) {
	s := newScript(t, func(epoch int64, region string) []*summary.Batch {
		if region == "sin" && epoch >= ago(time.Minute) {
			return []*summary.Batch{}
		}
		return append(routes(epoch, region), requests(1))
	})
	for query, want := range map[string]int{
		`peerstat_fleet_max{metric="ms"}`:                                           1,
		`peerstat_fleet_max{metric="ms"} or peerstat_partial_max`:                   1,
		`max_over_time(peerstat_fleet_max{metric="ms"}[2m])`:                        2,
		`max_over_time(peerstat_fleet_max{metric="ms", region="fra"}[2m])`:          1,
		`rate(` + counter + `[2m]) or peerstat_fleet_per_second{metric="requests"}`: 0,
	} {
		_, notes, err := NewLive(s.view).Instant(t.Context(), query, now)
		if _, _, nodes := WritersIn(notes).Of(labels.EmptyLabels().Get); err != nil || nodes != want {
			t.Errorf("%s has %d writers, want %d (%v)", query, nodes, want, err)
		}
	}
}

func TestASafeRateNeedsOnlyTheHistoryOfItsRange(t *testing.T) {
	s := newScript(t, steady)
	s.prefix, s.standInsBefore = safePrefix, epochs.Open(ago(150*time.Second))
	s.want(now, `sum(rate(`+counter+`[2m]))`, `3`)
	for _, query := range []string{`sum(rate(` + counter + `[3m]))`, `count(rate(` + counter + `[2m]))`, `sum(rate(peerstat_fleet_total{metric=~"req.*"}[2m]))`} {
		if r := s.get("query", "query", query, "time", stamp(now)); r.Code != http.StatusServiceUnavailable {
			t.Errorf("%s gives %s", query, r.Data)
		}
	}
}

func TestASafePatternMissesADeadMetricAfterAPartialEpoch(t *testing.T) {
	s := newScript(t, func(epoch int64, _ string) []*summary.Batch {
		counters := map[string]uint64{"requests_static": 20, "requests_api": 180}
		if epoch >= ago(3*time.Minute) {
			delete(counters, "requests_api")
		}
		return []*summary.Batch{{Counters: counters}}
	})
	s.prefix, s.cut, s.owes = safePrefix, span{ago(2 * time.Minute), ago(2 * time.Minute)}, true
	r := s.get("query", "query", `sum(peerstat_fleet_per_second{metric=~"requests_.*"})`, "time", stamp(now))
	if !strings.Contains(r.Error, `"requests_api" comes whole from 0`) {
		t.Errorf("the reply is %d: %s%s", r.Code, r.Error, r.Data)
	}
}
