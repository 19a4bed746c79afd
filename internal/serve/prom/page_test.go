package prom

import (
	"math"
	"math/big"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"peerstat/api"
	"peerstat/internal/figures/query"
)

// expect checks the values of some series, and that no series starts with any of absent.
func expect(t *testing.T, text string, want map[string]float64, absent ...string) {
	t.Helper()
	parser := expfmt.NewTextParser(model.LegacyValidation)
	if _, err := parser.TextToMetricFamilies(strings.NewReader(text)); err != nil {
		t.Errorf("Prometheus's parser: %v", err)
	}
	got := map[string]float64{}
	for line := range strings.Lines(text) {
		if line[0] == '#' {
			continue
		}
		cut := strings.LastIndexByte(line, ' ')
		value, err := strconv.ParseFloat(strings.TrimSpace(line[cut:]), 64)
		if err != nil {
			t.Fatalf("line %q: %v", line, err)
		}
		if _, twice := got[line[:cut]]; twice {
			t.Errorf("%s appears twice", line[:cut])
		}
		got[line[:cut]] = value
		if slices.ContainsFunc(absent, func(prefix string) bool { return strings.HasPrefix(line, prefix) }) {
			t.Errorf("unwanted series %s", line)
		}
	}
	for series, value := range want {
		if v, ok := got[series]; !ok || v != value {
			t.Errorf("%s = %v (present: %t), want %v", series, v, ok, value)
		}
	}
}

func TestConvergedFigures(t *testing.T) {
	s := &script{answers: []api.Answer{answer(api.Converged, "m", 300)}}
	expect(t, get(t, s, "/metrics/fleet"), map[string]float64{
		`peerstat_answer_status{status="converged"}`:                                           1,
		`peerstat_answer_status{status="partial"}`:                                             0,
		`peerstat_answer_status{status="not_converged"}`:                                       0,
		`peerstat_answer_age_seconds`:                                                          3,
		`peerstat_answer_coverage_ratio`:                                                       0.95,
		`peerstat_answer_region_counted_nodes{region="fra"}`:                                   60,
		`peerstat_fleet_quantile{metric="m",kind="gauge",over="nodes",q="0.99"}`:               300,
		`peerstat_fleet_quantile{metric="m",kind="distribution",over="observations",q="0.99"}`: 600,
		`peerstat_fleet_rank_error_ratio{metric="m",kind="gauge",over="nodes",q="0.5"}`:        0.004,
		`peerstat_fleet_sum_in_epoch{metric="m",kind="counter"}`:                               1290,
		`peerstat_fleet_per_second{metric="m",kind="counter"}`:                                 129,
		`peerstat_fleet_per_second{metric="m",kind="distribution"}`:                            700,
		`peerstat_fleet_coverage_ratio{metric="m",kind="counter"}`:                             0.4,
	}, "peerstat_partial_", `peerstat_fleet_per_second{metric="m",kind="gauge"}`)
}

func TestPartialFiguresHaveTheirOwnNames(t *testing.T) {
	s := &script{answers: []api.Answer{answer(api.Converged, "m", 900), answer(api.Partial, "m", 80)}}
	expect(t, get(t, s, "/metrics/fleet"), map[string]float64{
		`peerstat_answer_status{status="converged"}`:                               0,
		`peerstat_answer_status{status="partial"}`:                                 1,
		`peerstat_answer_coverage_ratio`:                                           0.6,
		`peerstat_partial_quantile{metric="m",kind="gauge",over="nodes",q="0.99"}`: 80,
		`peerstat_partial_worst_p99{metric="m",kind="gauge",over="nodes"}`:         80,
	}, "peerstat_fleet_")
}

func TestNoFiguresWithoutAFreshAnswer(t *testing.T) {
	good := answer(api.Converged, "m", 300)
	for name, c := range map[string]struct {
		answers       []api.Answer
		age, expected float64
	}{
		"never answered":  {[]api.Answer{none}, math.Inf(1), 0},
		"stale but held":  {[]api.Answer{good, none, none}, 23, 100},
		"in history only": {append([]api.Answer{good, good}, slices.Repeat([]api.Answer{none}, 100)...), 1003, 100},
	} {
		t.Run(name, func(t *testing.T) {
			s := &script{answers: c.answers}
			expect(t, get(t, s, "/metrics/fleet"), map[string]float64{
				`peerstat_answer_status{status="converged"}`:     0,
				`peerstat_answer_status{status="not_converged"}`: 1,
				`peerstat_answer_coverage_ratio`:                 0,
				`peerstat_answer_age_seconds`:                    c.age,
				`peerstat_answer_expected_nodes`:                 c.expected,
			}, "peerstat_fleet_", "peerstat_partial_")
			expect(t, get(t, s, "/metrics"), map[string]float64{"peerstat_problems": 0}, "peerstat_wait")
		})
	}
}

func TestWorstP99SeesEveryEpochOfTheMinute(t *testing.T) {
	for back := range 8 {
		for _, status := range []api.AnswerStatus{api.Converged, api.Partial} {
			s := &script{answers: slices.Repeat([]api.Answer{answer(api.Converged, "m", 300)}, 10)}
			s.answers[9-back] = answer(status, "m", 900)
			if back == 0 && status == api.Partial {
				continue
			}
			want := 300.0
			if back < 6 && status == api.Converged {
				want = 900
			}
			t.Run(string(status)+strconv.Itoa(back), func(t *testing.T) {
				expect(t, get(t, s, "/metrics/fleet"), map[string]float64{`peerstat_fleet_worst_p99{metric="m",kind="gauge",over="nodes"}`: want})
			})
		}
	}
}

var troubled = api.Status{
	Name: awkward, Region: "fra", Ready: true, Contacts: 31, ClockOffsetSeconds: -0.25,
	Problems: []api.Problem{{Code: "clock", Message: "the clock is off"}},
	Drops:    map[string]uint64{"wrong_key": 7},
	Traffic:  api.Traffic{SentBytes: 5000, ReceivedDatagrams: 12},
}

func TestHealth(t *testing.T) {
	s := &script{status: troubled, answers: []api.Answer{answer(api.Converged, "m", 900), answer(api.Converged, "m", 300)}}
	expect(t, get(t, s, "/metrics"), map[string]float64{
		`peerstat_ready`:                                        1,
		`peerstat_contacts`:                                     31,
		`peerstat_clock_offset_seconds`:                         -0.25,
		`peerstat_problem{code="clock"}`:                        1,
		`peerstat_drops_total{reason="wrong_key"}`:              7,
		`peerstat_gossip_bytes_total{direction="sent"}`:         5000,
		`peerstat_gossip_datagrams_total{direction="received"}`: 12,
		`peerstat_wait_seconds`:                                 0.3,
		`peerstat_worst_wait_seconds`:                           0.9,
	}, "peerstat_fleet_", "peerstat_answer_", "peerstat_forged")
}

func TestANetworkNameThatIsNotUTF8LeavesThePageValid(t *testing.T) {
	s := &script{status: api.Status{Network: "caf\xe9"}, answers: []api.Answer{none}}
	expect(t, get(t, s, "/metrics"), map[string]float64{"peerstat_info{name=\"\",region=\"\",network=\"caf\ufffd\",version=\"\"}": 1})
}

func TestWhatIsIncomplete(t *testing.T) {
	a := answer(api.Partial, "m", 1)
	a.Feeding, a.Incomplete, a.LabelledCounted, a.UnreachedSeeds = new(0), 3, 58, []string{"a:1", "b:1"}
	a.Counters["m"] = api.Counter{Sum: big.NewInt(1), Incomplete: 4, Counted: 59, Fingerprint: "f"}
	expect(t, get(t, &script{answers: []api.Answer{a}}, "/metrics/fleet"), map[string]float64{
		`peerstat_answer_feeding_nodes`:                                0,
		`peerstat_answer_incomplete_nodes`:                             3,
		`peerstat_answer_labelled_counted_nodes`:                       58,
		`peerstat_answer_unreached_seeds`:                              2,
		`peerstat_partial_incomplete_nodes{metric="m",kind="counter"}`: 4,
		`peerstat_partial_counted_nodes{metric="m",kind="counter"}`:    59,
	}, `peerstat_partial_counted_nodes{metric="m",kind="gauge"}`)
}

func TestGroupsAddUpAndTheirLabelsStayText(t *testing.T) {
	a := api.Answer{Status: api.Converged, Metrics: api.Metrics{Counters: map[string]api.Counter{"m": {
		Sum: big.NewInt(15), Coverage: 1, Other: &api.Counter{Sum: big.NewInt(1)},
		Groups: []api.Counter{
			{Labels: map[string]string{"a.b": awkward, "a_b": "2", "地域": "3", "5xx": "4", "peerstat_group": "other"}, Sum: big.NewInt(8), SumAtMost: big.NewInt(9)},
			{Labels: map[string]string{"a.b": ""}, Sum: big.NewInt(6)},
		},
	}}}}
	const group = `{metric="m",kind="counter",a_b="é\\\"} 1\npeerstat_forged{a=\"{{.}}",exported_a_b="2",exported___="3",exported_5xx="4",exported_peerstat_group="other"}`
	expect(t, get(t, &script{answers: []api.Answer{a}}, "/metrics/fleet?by="+url.QueryEscape("a.b,a_b,地域,5xx,peerstat_group")), map[string]float64{
		`peerstat_fleet_sum_in_epoch` + group:                                           8,
		`peerstat_fleet_sum_at_most` + group:                                            9,
		`peerstat_fleet_sum_in_epoch{metric="m",kind="counter"}`:                        6,
		`peerstat_fleet_sum_in_epoch{metric="m",kind="counter",peerstat_group="other"}`: 1,
		`peerstat_fleet_coverage_ratio{metric="m",kind="counter"}`:                      1,
	}, "peerstat_forged")
}

func TestAHistogramOverAWindow(t *testing.T) {
	nan := math.NaN()
	a := api.Answer{Status: api.Partial, Window: &api.Window{Epochs: 30, MissingEpochs: 5}}
	a.Histograms = map[string]api.Spread{"m": {
		Count: 500, Sum: new(80.0), Mean: 0.16, Min: nan, Max: nan,
		Quantiles: []api.Quantile{{Q: 0.99, Value: nan, Low: 1, High: math.Inf(1)}},
		Shares:    []api.Share{{Le: 0.3, Share: 0.94, Low: 0.9, High: 0.98}},
	}}
	expect(t, get(t, &script{answers: []api.Answer{a}}, "/metrics/fleet?window=5m&le=0.3,0.30"), map[string]float64{
		`peerstat_partial_quantile_low{metric="m",kind="histogram",over="observations",q="0.99"}`:  1,
		`peerstat_partial_quantile_high{metric="m",kind="histogram",over="observations",q="0.99"}`: math.Inf(1),
		`peerstat_partial_share_low_ratio{metric="m",kind="histogram",le="0.3"}`:                   0.9,
		`peerstat_partial_sum_in_window{metric="m",kind="histogram"}`:                              80,
		`peerstat_partial_per_second{metric="m",kind="histogram"}`:                                 2,
		`peerstat_answer_window_missing_epochs`:                                                    5,
	}, "peerstat_partial_quantile{", "peerstat_partial_rank_error", "peerstat_partial_min", "peerstat_partial_sum_in_epoch")
}

func TestRecentP99IsOfAWindow(t *testing.T) {
	s := &script{answers: []api.Answer{answer(api.Converged, "m", 900)}, fetch: func(a api.Answer, q query.Query) (api.Answer, error) {
		if q.Window == RecentWindow {
			a = answer(api.Partial, "m", 200)
		}
		return a, nil
	}}
	expect(t, get(t, s, "/metrics/fleet"), map[string]float64{`peerstat_recent_p99{metric="m",kind="gauge",over="nodes"}`: 200})
}

func TestAMetricThatTheNewestAnswerLacksKeepsItsP99s(t *testing.T) {
	idle := api.Answer{Status: api.Converged, Counted: 95, Expected: 100}
	s := &script{answers: []api.Answer{idle, idle, answer(api.Converged, "m", 800), idle, idle}, status: api.Status{UptimeSeconds: 60}}
	s.fetch = func(a api.Answer, q query.Query) (api.Answer, error) {
		if q.Window == RecentWindow && slices.Contains(q.Metrics, "m") {
			a = answer(api.Converged, "m", 700)
		}
		return a, nil
	}
	p := serve(t, s)
	p.scrape("", "/metrics/fleet")
	expect(t, p.scrape("", "/metrics/fleet"), map[string]float64{
		`peerstat_fleet_worst_p99{metric="m",kind="gauge",over="nodes"}`: 800,
		`peerstat_recent_p99{metric="m",kind="gauge",over="nodes"}`:      700,
		`peerstat_fleet_minute_coverage_ratio{metric="m",kind="gauge"}`:  0.5 / 6,
	})
	s.answers = append(s.answers, slices.Repeat([]api.Answer{idle}, 30)...)
	expect(t, p.scrape("", "/metrics/fleet"), map[string]float64{"peerstat_answer_counted_nodes": 95}, "peerstat_fleet_worst_p99", "peerstat_recent_p99")
}

func TestRefusals(t *testing.T) {
	for path, c := range map[string]struct {
		err    error
		status int
	}{
		"?bye=route": {nil, http.StatusBadRequest},
		"?by=tenant": {query.ErrTooLarge, http.StatusBadRequest},
		"":           {query.ErrBusy, http.StatusTooManyRequests},
	} {
		s := &script{answers: []api.Answer{answer(api.Converged, "m", 1)}, fetch: func(a api.Answer, _ query.Query) (api.Answer, error) { return a, c.err }}
		if w := serve(t, s).request("", "/metrics/fleet"+path); w.Code != c.status {
			t.Errorf("%s: status %d: %s", path, w.Code, w.Body)
		}
	}
}

func TestDepartedNodesAndAbsentLabels(t *testing.T) {
	a := answer(api.Converged, "m", 1)
	a.Departed, a.Replaced, a.DepartedRegions = 8, 2, []string{"syd"}
	a.Counters["m"] = api.Counter{Sum: new(big.Int), AbsentLabels: []string{"stauts"}}
	expect(t, get(t, &script{answers: []api.Answer{a}}, "/metrics/fleet"), map[string]float64{
		`peerstat_answer_departed_nodes`:                                        6,
		`peerstat_answer_replaced_nodes`:                                        2,
		`peerstat_answer_departed_region{region="syd"}`:                         1,
		`peerstat_fleet_absent_label{metric="m",kind="counter",label="stauts"}`: 1,
	})
}
