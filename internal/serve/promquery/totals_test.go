package promquery

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

const counter = `peerstat_fleet_total{metric="requests"}`

// steady has 3 requests a second, of which sin's one fails.
func steady(_ int64, region string) []*summary.Batch {
	if region == "sin" {
		return []*summary.Batch{requests(10, "status", "500", "service.name", "web")}
	}
	return []*summary.Batch{requests(20, "status", "200", "service.name", "web")}
}

func TestTotalsHaveAllTheirLabelsAndTheirRegionIfItIsNamed(t *testing.T) {
	s := newScript(t, steady)
	for query, want := range map[string]string{
		`rate(%s[2m])`:                         `{service_name="web", status="200"} 2; {service_name="web", status="500"} 1`,
		`sum(increase(%s[5m]))`:                `900`,
		`sum(irate(%s[1m]))`:                   `3`,
		`sum(rate(%s[1s]))`:                    `3`,
		`sum by (region) (rate(%s[5m]))`:       `{region="fra"} 2; {region="sin"} 1`,
		`sum without (status) (rate(%s[5m]))`:  `{service_name="web"} 3`,
		`sum by (service_name) (rate(%s[5m]))`: `{service_name="web"} 3`,
		`max(rate(%s[5m]))`:                    `2`,
		`count(rate(%s[5m]))`:                  `2`,
		`sum(rate(%s[5m]) > 1.5)`:              `2`,
		`sum(topk(1, rate(%s[5m])))`:           `2`,
		`sum(resets(%s[20m]))`:                 `0`,
		`min_over_time(sum(rate(%s[75s] offset 13s))[10m:7s] offset 3s)`:                `3`,
		`sum(rate(peerstat_fleet_total{status=~"5.."}[5m])) / sum(rate(%s[5m]))`:        `0.33333`,
		`sum(rate(peerstat_fleet_total{region!="fra"}[5m])) / sum(rate(%s[5m]))`:        `0.33333`,
		`sum(rate(peerstat_fleet_total{service_name="web"}[5m])) / sum(rate(%s[5m]))`:   `1`,
		`sum(rate(peerstat_fleet_total{status="404"}[5m])) or -sum(rate(%s[5m]))`:       `-3`,
		`sum(rate(peerstat_fleet_total{metric="requests,"}[5m])) or -sum(rate(%s[5m]))`: `-3`,
	} {
		s.want(now, fmt.Sprintf(query, counter), want)
	}
	s.want(now, fmt.Sprintf(`sum(%s - %[1]s offset 20m)`, counter), `3600`, restarts)
	s.want(now, `rate(peerstat_answer_coverage_total[5m]) / rate(peerstat_answer_epochs_total[5m])`, `1`)
	s.want(now.Add(time.Minute), `sum(increase(`+counter+`[5m]))`, `720`, unfinished)
	s.want(now.Add(5*time.Minute), `rate(`+counter+`[5m])`, ``, unfinished)
}

func TestASteadyRateIsFlatAtAnyStepAndRange(t *testing.T) {
	s := newScript(t, steady)
	for _, step := range []time.Duration{time.Second, 15 * time.Second, 20 * time.Second, time.Minute, 7 * time.Minute} {
		for _, width := range []string{"3s", "75s", "5m"} {
			query := `sum(rate(` + counter + `[` + width + `]))`
			s.wantFlat(query, now.Add(3*time.Second-14*time.Minute), now.Add(3*time.Second), step, "3")
			// That is in an epoch whose predecessor has no answer yet.
			s.want(now.Add(7*time.Second), query, "3")
		}
	}
	s.wantFlat(`sum(rate(`+counter+`[5m] @ end()))`, now.Add(-time.Hour), now, time.Minute, "3")
}

func TestAnIncreaseIsWhatWasWrittenInItsEpochs(t *testing.T) {
	written := func(epoch int64) uint64 { // Most epochs have little, and a few a burst.
		return uint64(math.Pow(rand.New(rand.NewPCG(uint64(epoch), 1)).Float64(), 8) * 10_000)
	}
	s := newScript(t, func(epoch int64, _ string) []*summary.Batch { return []*summary.Batch{requests(written(epoch))} })
	check := func(start time.Time, step, width time.Duration) {
		t.Helper()
		matrix, r := s.graph(fmt.Sprintf(`increase(%s[%v])`, counter, width), start, start.Add(20*step), step)
		for _, p := range matrix[0].Values {
			want := 0.0
			for epoch := p.Timestamp.Add(-width).Unix() / 10; epoch < p.Timestamp.Unix()/10; epoch++ {
				want += 2 * float64(written(epoch))
			}
			if float64(p.Value) != want || len(r.Warnings)+len(r.Infos) > 0 || len(matrix[0].Values) != 21 {
				t.Fatalf("over %v at %v it is %v, want %v: %+q", width, p.Timestamp.Time(), p.Value, want, append(r.Warnings, r.Infos...))
			}
		}
	}
	check(now.Add(-10*time.Minute), 30*time.Second, 10*time.Second)
	check(now.Add(-10*time.Minute), 30*time.Second, 170*time.Second)
	check(now.Add(-2*time.Hour).Truncate(time.Minute), time.Minute, 3*time.Minute)

	s.asks = nil
	check(now.Add(-4*time.Hour).Truncate(time.Minute), 10*time.Minute, 15*time.Minute)
	if !slices.ContainsFunc(s.asks, func(ask agent.Ask) bool { return ask.Step == 5*time.Minute }) {
		t.Errorf("the history replicas were not asked to add minutes up: %+v", s.asks)
	}
}

func TestAHealedCutHasNoDipAndNoSpike(t *testing.T) {
	s := newScript(t, steady)
	s.cut, s.owes = span{ago(8 * time.Minute), ago(4*time.Minute) - 1}, true
	during := now.Add(-5 * time.Minute)
	s.want(during, `sum(rate(`+counter+`[2m]))`, `2`, partial, owed)
	s.want(during, `peerstat_answer_status == 1`, `{status="partial"} 1`)

	s.owes = false
	s.wantFlat(`sum(rate(`+counter+`[1m]))`, now.Add(-10*time.Minute), now, 5*time.Second, "3")
	s.wantFlat(`sum(rate(peerstat_fleet_total{region="sin"}[1m]))`, now.Add(-10*time.Minute), now, 5*time.Second, "1")
	s.want(now, `sum(resets(`+counter+`[10m]))`, `0`)
}

func TestANodeThatHasAgedOutStillOwes(t *testing.T) {
	s := newScript(t, steady)
	s.away = span{ago(30 * time.Minute), newest}
	s.want(now, `sum(rate(`+counter+`[5m]))`, `3`, owed)
	s.want(now, `sum(peerstat_fleet_per_second{__window__="5m"})`, `3`, owed)
}

func TestFiguresThatAreStillArrivingMakeNoDip(t *testing.T) {
	s := newScript(t, steady)
	s.behind = span{ago(time.Minute), newest}
	s.want(now.Truncate(time.Minute), `sum(rate(`+counter+`[1m]))`, `3`)

	s.cut = span{newest, newest}
	s.want(now, `sum(rate(`+counter+`[20s]))`, `2.5`, partial)
	s.early = 5 * time.Second
	s.want(now.Add(-s.early), `sum(rate(`+counter+`[20s]))`, `3`)
}

func TestTheShortCutGivesThePagesTotals(t *testing.T) {
	s := newScript(t, func(epoch int64, region string) []*summary.Batch {
		others := &summary.Batch{Gauges: map[string]float64{"load": 1}, Sets: map[string][]string{"users": {"a"}}, Counters: map[string]uint64{"plain": 3}}
		return slices.Concat(steady(epoch, region), routes(epoch, region), []*summary.Batch{others, requests(uint64(epoch%7), "status", fmt.Sprint(epoch%3))})
	})
	for _, matchers := range []string{``, `region=~".+"`, `status!="200"`, `service_name="web", region="sin"`, `kind="distribution"`} {
		ask := func(names string) string {
			return string(s.get("query", "time", stamp(now), "query", fmt.Sprintf(`{__name__=~"peerstat_(%s)_total", %s}`, names, matchers)).Data)
		}
		// Nothing is incomplete, but only the page's code can tell.
		if got, want := ask("fleet|observations"), ask("fleet|observations|incomplete"); got != want || !strings.Contains(got, "_total") {
			t.Errorf("with %s\n got %s\nwant %s", matchers, got, want)
		}
	}
}

func TestADatedWriteCounts(t *testing.T) {
	s := newScript(t, steady)
	s.dated = map[int64]*summary.Batch{ago(3 * time.Minute): requests(500)}
	matrix, r := s.graph(`sum(increase(`+counter+`[10s]))`, now.Add(-290*time.Second), now, 10*time.Second)
	sum := 0.0
	for _, p := range matrix[0].Values {
		sum += float64(p.Value)
	}
	if math.Abs(sum-1400) > 0.01 || len(r.Infos) != 1 {
		t.Errorf("the epochs add up to %v, with the infos %q", sum, r.Infos)
	}
}

func TestHoursAreSpread(t *testing.T) {
	s := newScript(t, steady)
	lastWeek := now.Add(-7 * 24 * time.Hour)
	s.want(lastWeek, `sum(rate(`+counter+`[5m]))`, `3`, byHour)
	s.want(lastWeek.Truncate(time.Hour), `sum(increase(`+counter+`[2h]))`, `21600`)
	s.want(lastWeek, `sum(peerstat_fleet_sum_in_epoch)`, `30`, byHour)
	s.want(lastWeek, `sum(peerstat_fleet_per_second)`, `3`, byHour)
	s.want(lastWeek, `sum(peerstat_fleet_sum_in_window{__window__="5m"})`, `900`, byHour)
	s.want(lastWeek, `sum(sum_over_time(peerstat_fleet_sum_in_epoch[5m]))`, `900`, byHour)
	s.wantFlat(`sum(rate(`+counter+`[5m]))`, now.Add(-7*time.Hour), now.Add(-5*time.Hour), time.Minute, "3", byHour)
}

func TestAGapIsNoGrowth(t *testing.T) {
	s := newScript(t, func(epoch int64, region string) []*summary.Batch {
		if epoch < ago(20*time.Minute) || epoch >= ago(10*time.Minute) && epoch < ago(4*time.Minute) {
			return nil
		}
		return steady(epoch, region)
	})
	s.want(now, `sum(increase(`+counter+`[7m]))`, `720`, missing, partial)
	s.want(now.Add(-7*time.Minute), `sum(increase(`+counter+`[5m]))`, `360`, missing, partial)
	s.want(now, `sum(increase(`+counter+`[1d]))`, `2520`, missing, partial)
	s.want(now.Add(-5*time.Minute), `sum(increase(`+counter+`[2m]))`, ``, missing)
	s.want(now.Add(-5*time.Minute), `peerstat_answer_status == 1`, `{status="not_converged"} 1`)

	s.lacks = []api.Epochs{{FirstEpoch: ago(7 * time.Minute), LastEpoch: ago(6 * time.Minute)}}
	s.want(now, `sum(increase(`+counter+`[7m]))`, `720`, missing, partial, unfetched)
}

func TestSelectorsShareOneReadOfOnlyTheLabelsThatTheyNeed(t *testing.T) {
	s := newScript(t, steady)
	s.want(now, `sum(rate(peerstat_fleet_total{metric="requests", status="500"}[2m])) / sum(rate(`+counter+`[2m]))`, `0.33333`)
	var read time.Duration
	for _, ask := range s.asks {
		read += ask.Window
	}
	wasteful := func(ask agent.Ask) bool {
		return ask.Step == 0 || !slices.Equal(ask.Labels, []string{"", "status"}) || ask.ByRegion
	}
	if read != 2*time.Minute+lookback || slices.ContainsFunc(s.asks, wasteful) {
		t.Errorf("it read %+v", s.asks)
	}
}

func TestFoldingIsFlaggedWhereItMatters(t *testing.T) {
	testtool.Long(t)
	const tenants = 260_000
	crowded := []*summary.Batch{requests(1_000_000, "tenant", "heavy", "status", "200")}
	for i := range tenants {
		crowded = append(crowded, requests(1, "tenant", fmt.Sprint(i), "status", "500"))
	}
	s := newScript(t, func(epoch int64, region string) []*summary.Batch {
		if epoch == newest && region == "fra" {
			return crowded
		}
		if epoch == newest {
			return []*summary.Batch{}
		}
		return []*summary.Batch{requests(0, "tenant", "light", "status", "500")}
	})
	s.want(now, `sum by (status) (increase(`+counter+`[20s]))`, `{status="200"} 1e+06; {status="500"} 2.6e+05`)
	s.want(now, `sum(sum by (tenant) (increase(`+counter+`[20s])))`, `1.26e+06`, folded)
	s.want(now, `increase(peerstat_folded_total[20s]) > bool 0 and on (tenant) label_replace(vector(1), "tenant", "light", "", "")`,
		`{status="500", tenant="light"} 1`, folded)
}

func TestWithoutTheSettledViewAQueryHasOnlyTheLastHour(t *testing.T) {
	s := newScript(t, steady)
	s.historyGone = true
	s.want(now, `sum(rate(`+counter+`[30m]))`, `3`, unsettled)
	if r := s.get("query", "query", `rate(`+counter+`[2h])`, "time", stamp(now)); r.Code != http.StatusServiceUnavailable {
		t.Errorf("a longer range gives %+v", r)
	}
}

func TestOnlyALiveEngineAddsLateGrowth(t *testing.T) {
	s := newScript(t, func(epoch int64, region string) []*summary.Batch {
		late := requests(100, "status", "404")
		late.Late = true
		return append(steady(epoch, region), late)
	})
	const query = `sum(increase(peerstat_fleet_total{region="sin"}[20s]))`
	s.want(now, query, `20`)
	if v, _, err := NewLive(s.view).Instant(t.Context(), query, now); err != nil || len(v) != 1 || math.Round(v[0].F) != 220 {
		t.Errorf("it gives %v and %v", v, err)
	}
}

func TestALiveEngineSaysWhatItCannotFetch(t *testing.T) {
	s := newScript(t, steady)
	s.historyGone, s.cut, s.replicasGone = true, span{ago(time.Minute), newest}, span{0, ago(time.Minute) - 1}
	e := NewLive(s.view)
	const query = `sum(increase(peerstat_fleet_total{region=~".+"}[%s]))`
	for width, lacks := range map[string]bool{"1m": false, "2m": true} {
		v, notes, err := e.Instant(t.Context(), fmt.Sprintf(query, width), now)
		if err != nil || len(v) != 1 || math.Abs(v[0].F-120) > 0.1 || Unfetched(notes) != lacks {
			t.Errorf("over %s it gives %v, %v and %v", width, v, notes, err)
		}
	}
	if v, _, err := e.Instant(t.Context(), fmt.Sprintf(query, "1m"), now.Add(-2*time.Minute)); !isUnavailable(err) {
		t.Errorf("with no figures it gives %v and %v", v, err)
	}
	if v, _, err := e.Instant(t.Context(), `sum(rate(`+counter+`[1h]))`, now); err != nil || len(v) != 1 {
		t.Errorf("over an hour it gives %v and %v", v, err)
	}
	if v, _, err := e.Instant(t.Context(), fmt.Sprintf(query, "2h"), now); err == nil {
		t.Errorf("over two hours it gives %v", v)
	}
}

func TestARuleReadsTheSettledViewWhereOldEpochsAreNoLongerHeld(t *testing.T) {
	s := newScript(t, steady)
	const query = `sum by (region) (increase(peerstat_fleet_total{region="fra"}[5m]))`
	want, _, err := NewLive(s.view).Instant(t.Context(), query, now)
	testtool.Must(t, err)
	s.replicasGone = span{0, ago(150 * time.Second)}
	if v, notes, err := NewLive(s.view).Instant(t.Context(), query, now); err != nil || len(v) != 1 || math.Abs(v[0].F-want[0].F) > 1e-6 || Short(notes) {
		t.Errorf("it gives %v, %v and %v, want %v", v, notes, err, want)
	}
	if v, notes, err := NewLive(s.view).Instant(t.Context(), query, now.Add(-3*time.Minute)); err != nil || len(v) != 1 || math.Abs(v[0].F-want[0].F) > 1e-6 {
		t.Errorf("with none of its epochs held it gives %v, %v and %v, want %v", v, notes, err, want)
	}
	s.replicasGone, s.behind = span{0, ago(40 * time.Second)}, span{ago(90 * time.Second), newest}
	if v, notes, err := NewLive(s.view).Instant(t.Context(), query, now); err != nil || !Unfetched(notes) {
		t.Errorf("with rows that are behind it gives %v, %v and %v", v, notes, err)
	}
	s.historyGone = true
	if v, notes, err := NewLive(s.view).Instant(t.Context(), query, now); err != nil || !Unfetched(notes) {
		t.Errorf("with neither view it gives %v, %v and %v", v, notes, err)
	}
}

// While any node is away, one that has lost its disk cannot tell that the epochs before the fleet's first had no answers.
func TestTheTimeBeforeTheFleetBeganIsEmptyThoughTheNodeLacksIt(t *testing.T) {
	began := ago(5 * time.Minute)
	s := newScript(t, func(epoch int64, region string) []*summary.Batch {
		if epoch < began {
			return nil
		}
		return steady(epoch, region)
	})
	s.lacks = []api.Epochs{{FirstEpoch: ago(time.Hour), LastEpoch: began - 1}}
	before, query := now.Add(-10*time.Minute), `sum(increase(`+counter+`[1m])) or vector(-1)`
	s.want(before, query, `-1`, missing, unfetched)
	s.historyGone = true
	if r := s.get("query", "query", query, "time", stamp(before)); r.Code != http.StatusServiceUnavailable {
		t.Errorf("without the history replicas it gives %+v", r)
	}
}

func TestAQueryOfTheNewestMinutesWarnsOfDatedWrites(t *testing.T) {
	s, rate := newScript(t, steady), "sum(rate("+counter+"[1m]))"
	for _, s.tookDated = range []int64{newest, ago(90 * time.Second)} {
		s.want(now, rate, "3", dated)
		s.want(now.Add(-90*time.Second), rate, "3")
		s.want(now, "peerstat_answer_counted_nodes", "2")
	}
	s.tookDated--
	s.want(now, rate, "3")
}
