package alert

// This file runs rules on the real engine, for one sender in a fleet whose writes a test gives.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/storage"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/internal/serve/alert/state"
	"peerstat/internal/serve/render"
	"peerstat/internal/testtool"
)

const stageNodes = 4

type stage struct {
	*agent.Agent
	t       *testing.T
	m       *machine
	results []agent.Result
}

// writes returns what a node writes in an epoch, or nil if it is not counted.
type writes func(node int) []*summary.Batch

func newStage(t *testing.T, group string) *stage {
	t.Helper()
	config, err := Load(Flags{Rules: []string{testtool.File(t, "groups: [{name: g, "+group+"}]")}})
	testtool.Must(t, err)
	s := &stage{t: t, m: &machine{}}
	s.m.sender = newSender(Host{Node: s.m, Epoch: epochLength, Engine: Live(render.NewView(s))})
	s.m.use(config)
	return s
}

func (s *stage) run(epochs int, of writes) {
	s.t.Helper()
	for range epochs {
		epoch := firstEpoch + int64(len(s.results))
		var parts []*summary.Summary
		for i := range stageNodes {
			if batches := of(i); batches != nil {
				var readings summary.Readings
				testtool.Must(s.t, readings.Add(batches...))
				parts = append(parts, readings.Freeze(summary.Origin{ID: ident.Of("fra", fmt.Sprint(i)), Name: fmt.Sprint(i), Epoch: epoch}))
			}
		}
		rows := []total.Region{{Name: "fra", Counted: len(parts), Expected: stageNodes}}
		fleet, err := summary.Merge(epoch, ident.Fleet, parts, summary.Names{})
		testtool.Must(s.t, err)
		fleet.Lots = s.m.entered
		var r agent.Result
		r.Epoch, r.Length, r.Age, r.Final, r.Expected, r.Status = epoch, epochLength, epochLength*6/10, true, stageNodes, node.Converged
		if r.Total, r.Figures.Summaries = total.New(fleet, rows), []*summary.Summary{fleet}; len(parts) < stageNodes {
			r.Status = node.Partial
		}
		s.results, s.m.answers = append(s.results, r), append(s.m.answers, r.Answer)
		s.m.step(s.t.Context())
	}
}

// want checks the annotation "v" of each firing alert, and that no rule fails.
func (s *stage) want(values ...string) {
	s.t.Helper()
	var got []string
	for _, a := range s.m.alerts.Open {
		if a.Firing() {
			got = append(got, a.Annotations["v"])
		}
	}
	if slices.Sort(got); !slices.Equal(got, values) || s.m.broken != nil {
		s.t.Fatalf("after %d epochs of %s the alerts are %q, want %q: %q", len(s.results), s.m.config.alerts[0].Expr, got, values, s.m.broken)
	}
}

func (s *stage) Answer(epoch int64) (a agent.Answer) {
	if i := int(epoch - firstEpoch); i >= 0 && i < len(s.results) {
		return s.results[i].Answer
	}
	a.Epoch, a.Length, a.Final = epoch, epochLength, true
	return a
}

func (s *stage) Latest() agent.Answer   { return s.m.Latest() }
func (*stage) Lacks(int64) []api.Epochs { return nil }

func (s *stage) Read(_ context.Context, ask agent.Ask) (agent.Result, error) {
	r := s.results[*ask.Epoch-firstEpoch]
	r.Figures.Selected = ask.Metrics
	return r, nil
}

func labelled(b summary.Batch, name, value string) *summary.Batch {
	b.Labels, _ = summary.NewLabels(map[string]string{name: value})
	return &b
}

func errorsOf(n uint64, route string) *summary.Batch {
	return labelled(summary.Batch{Counters: map[string]uint64{"errors": n}}, "route", route)
}

func latency(ms float64, route string) *summary.Batch {
	return labelled(summary.Batch{Distributions: map[string][]float64{"ms": {ms}}}, "route", route)
}

func everyNode(batches ...*summary.Batch) writes {
	return func(int) []*summary.Batch { return batches }
}

// but gives the first node other writes. With none it is not counted.
func (w writes) but(batches ...*summary.Batch) writes {
	return func(node int) []*summary.Batch {
		if node == 0 {
			return batches
		}
		return w(node)
	}
}

func TestWithheldFiguresResolveNothing(t *testing.T) {
	for _, expr := range []string{`peerstat_fleet_max{__window__="1m"}`, `{__name__=~"peerstat_fleet_ma.", __window__="1m"}`, `peerstat_fleet_max offset 30s`} {
		s, slow := newStage(t, `rules: [{alert: A, expr: '`+expr+` > 500'}]`), everyNode(latency(900, "/"))
		s.run(8, slow)
		s.run(1, slow.but())
		for range 8 {
			s.run(1, slow)
			s.want("")
		}
		s.run(6, everyNode(latency(20, "/")))
		s.want()
	}
}

func TestARateThatFadesAfterACrashResolvesNothing(t *testing.T) {
	s, well := newStage(t, `rules: [{alert: A, expr: 'sum(increase(peerstat_fleet_total[1m])) > 250'}]`), everyNode(errorsOf(0, "/"))
	s.run(8, well.but(errorsOf(100, "/")))
	s.run(20, well.but())
	s.want("")
	s.m.answers = nil // as on a sender that has just started
	s.run(2, well.but())
	s.want("")
	s.run(1, well.but(errorsOf(100, "/"))) // It is back, and most of the range still lacks it.
	s.want("")
	s.run(6, well)
	s.want()
}

func TestANodeThatWasAwayAllAlongHoldsNoAlert(t *testing.T) {
	s := newStage(t, `rules: [{alert: A, expr: 'sum(increase(peerstat_fleet_total[1m])) > 0'}, {alert: B, expr: '(peerstat_fleet_max or peerstat_partial_max) > 500'}]`)
	s.run(10, everyNode(errorsOf(1, "/"), latency(900, "/")).but())
	s.want("", "")
	s.run(6, everyNode(errorsOf(0, "/"), latency(20, "/")).but())
	s.want()
}

func TestALostFeederResolvesNothingUnlessOneWasLostAllAlong(t *testing.T) {
	lost := &summary.Batch{Incomplete: []summary.Key{{Kind: summary.Distribution, Name: "ms"}}}
	s, well := newStage(t, `rules: [{alert: A, expr: 'peerstat_fleet_max{__window__="1m"} > 500'}]`), everyNode(latency(20, "/"))
	s.run(8, well.but(latency(900, "/")))
	s.run(20, well.but(lost))
	s.want("")
	s.run(6, well)
	s.want()

	s.run(8, everyNode(latency(900, "/")).but(lost))
	s.want("")
	s.run(6, well.but(lost))
	s.want()
}

func TestFoldedFiguresResolveNothing(t *testing.T) {
	s, few := newStage(t, `rules: [{alert: A, expr: 'increase(peerstat_observations_total{route="/bad"}[10s]) > 0'}]`), everyNode(latency(1, "/"))
	many := []*summary.Batch{latency(1, "/bad")}
	s.run(2, few.but(many...))
	for i := range 20_000 {
		many = append(many, latency(1, fmt.Sprint(i/2)))
	}
	s.run(1, few.but(many...))
	s.want("")
	s.run(1, few)
	s.want()
}

func TestARecordedSeriesMayComeFromSeveralInTurn(t *testing.T) {
	s := newStage(t, `rules: [{record: worst, expr: peerstat_fleet_max or peerstat_partial_max}, {alert: A, expr: 'count_over_time(worst[5m])', annotations: {v: "{{ $value }}"}}]`)
	s.run(2, everyNode(latency(1, "/")))
	s.run(1, everyNode(latency(1, "/")).but())
	s.run(2, everyNode(latency(1, "/")))
	s.want("5")
}

func TestARecordedTotalGrowsAsItsExpressionDoes(t *testing.T) {
	s := newStage(t, `rules: [{record: all, expr: sum by (route) (peerstat_fleet_total)}, {alert: A, expr: 'sum(all - all offset 1m)', annotations: {v: "{{ $value }}"}},
    {alert: B, expr: 'sum(peerstat_fleet_total - peerstat_fleet_total offset 1m)', annotations: {v: "{{ $value }}"}}]`)
	s.run(45, everyNode(errorsOf(1, "/")))
	s.want("24", "24")
	s.run(1, everyNode(errorsOf(1, "/"), errorsOf(10, "/new")))
	s.want("64", "64")
}

func TestARecordingRuleIsEvaluatedAndLimitedInEachEpoch(t *testing.T) {
	for _, at := range []string{"", " @ end()"} {
		s := newStage(t, `limit: 1, rules: [{record: worst, expr: max by (route) (peerstat_fleet_max`+at+`)},
    {alert: A, expr: 'sum(sum_over_time(worst[1m]))', annotations: {v: "{{ $value }}"}}]`)
		for i := range 4 {
			s.run(1, everyNode(latency(float64(i), fmt.Sprint(i))))
		}
		s.want("6")
		if s.run(1, everyNode(latency(1, "a"), latency(1, "b"))); !strings.Contains(fmt.Sprint(s.m.broken), "it gives 2 series") {
			t.Errorf("the errors are %q", s.m.broken)
		}
	}
}

func TestKeepFiringForRunsFromTheFirstEvaluationThatDoesNotHold(t *testing.T) {
	s := newStage(t, `interval: 1m, rules: [{alert: A, expr: peerstat_fleet_max > 500, keep_firing_for: 50s}]`)
	s.run(6, everyNode(latency(900, "/")))
	s.run(6, everyNode(latency(20, "/")))
	s.want("")
	s.run(1, everyNode(latency(20, "/")))
	s.want()
}

func TestRulesOfOneNameEachWaitTheirOwnTime(t *testing.T) {
	s := newStage(t, `rules: [{alert: A, expr: peerstat_fleet_max > 100, for: 10m}, {alert: A, expr: peerstat_fleet_max > 500, for: 30s}]`)
	s.run(10, everyNode(latency(200, "/")))
	s.run(3, everyNode(latency(900, "/")))
	s.want()
	s.run(1, everyNode(latency(900, "/")))
	s.want("")
}

func TestAPanicInARuleIsItsError(t *testing.T) {
	s := newStage(t, `rules: [{alert: A, expr: "1"}]`)
	s.m.Engine = func(storage.Queryable) Engine { return nil }
	if s.run(1, everyNode(latency(1, "/"))); !strings.Contains(s.m.problems["rules_failed"], "nil pointer") {
		t.Errorf("the problems are %q", s.m.problems)
	}
}

func TestARestartResolvesNoRuleThatReadsItLater(t *testing.T) {
	const highest = `max(peerstat_fleet_max%[1]s or peerstat_partial_max%[1]s)`
	plain := fmt.Sprintf(highest, "")
	for _, group := range []string{
		`rules: [{alert: A, expr: '` + fmt.Sprintf(highest, " offset 1m") + ` > 500'}]`,
		`query_offset: 1m, rules: [{alert: A, expr: '` + plain + ` > 500'}]`,
		`rules: [{alert: A, expr: 'max_over_time(` + plain + `[10s:] offset 1m) > 500'}]`,
		`rules: [{alert: A, expr: 'last_over_time(` + plain + `[1m:1m]) > 500'}]`,
		`rules: [{record: r, expr: '` + fmt.Sprintf(highest, " offset 30s") + `'}, {alert: A, expr: 'r offset 30s > 500'}]`,
	} {
		for before := range 6 {
			s, well := newStage(t, group), everyNode(latency(20, "/"))
			s.run(14+before, well.but(latency(900, "/")))
			s.run(2, well.but())
			for range 14 {
				s.run(1, well.but(latency(900, "/")))
				s.want("")
			}
			s.run(14, well)
			s.want()
		}
	}
}

// Each node counts 10 an epoch. The first one's growth of three minutes comes at their end.
func TestLateGrowthRaisesNoRateAboveTheTruth(t *testing.T) {
	const rules = `rules: [
		{alert: High, expr: 'sum(rate(peerstat_fleet_total[1m])) > 4 or sum(rate(peerstat_fleet_total[4m])) > 4', annotations: {v: high}},
		{alert: Whole, expr: 'sum(rate(peerstat_fleet_total[4m])) == 4', annotations: {v: whole}}]`
	s, steady := newStage(t, rules), everyNode(errorsOf(10, "/"))
	lost, late := &summary.Batch{Incomplete: []summary.Key{{Kind: summary.Counter, Name: "errors"}}}, errorsOf(180, "/")
	late.Late, late.Age = true, summary.Age{Least: 1, Most: 18}
	s.run(30, steady)
	s.run(18, steady.but(lost))
	s.run(1, steady.but(errorsOf(10, "/"), late, lost))
	holds := func(v string) bool {
		return slices.ContainsFunc(s.m.alerts.All(), func(a *state.Alert) bool { return a.Annotations["v"] == v && a.Seen == s.m.alerts.Epoch })
	}
	if !holds("whole") {
		t.Error("a range that has all of the gap lacks its growth")
	}
	for range 30 {
		if holds("high") {
			t.Fatalf("after %d epochs a rate is too high", len(s.results))
		}
		s.run(1, steady)
	}
}

// The sender was cut off from the failing node for longer than the range. Senders that were not have seen the rule hold since the heal.
func TestASenderWhoseRangeHasACutResolvesNothing(t *testing.T) {
	s, well := newStage(t, `rules: [{alert: A, expr: 'sum(increase(peerstat_fleet_total[1m])) > 550'}]`), everyNode(errorsOf(0, "/"))
	s.run(8, well.but(errorsOf(100, "/")))
	s.run(12, well.but())
	for range 8 {
		s.run(1, well.but(errorsOf(100, "/")))
		s.want("")
		for _, a := range s.m.alerts.Open {
			a.Seen, a.Lapsed = s.m.alerts.Epoch, 0
		}
	}
	s.run(1, well)
	s.want()
}

func TestANodeThatIsShortAllAlongTakesNothingFromLateGrowth(t *testing.T) {
	lost, late := &summary.Batch{Incomplete: []summary.Key{{Kind: summary.Counter, Name: "errors"}}}, errorsOf(1000, "/")
	late.Late, late.Age = true, summary.Age{Least: 1, Most: 2}
	for _, always := range [][]*summary.Batch{nil, {lost}} { // It is dead, or flagged.
		second := func(batches ...*summary.Batch) writes {
			return func(node int) []*summary.Batch {
				return [stageNodes][]*summary.Batch{always, batches, {errorsOf(0, "/")}, {errorsOf(0, "/")}}[node]
			}
		}
		s := newStage(t, `rules: [{alert: A, expr: 'sum(increase(peerstat_fleet_total[2m])) > 0', annotations: {v: '{{$value}}'}}]`)
		s.run(15, second(errorsOf(0, "/")))
		s.run(2, second(lost))
		s.run(1, second(late, lost))
		s.want("1000")
	}
}

// Each node has a sender of one error a second. The first one's reports are held up for three minutes.
func TestLateGrowthRaisesNoRateWhoeverElseIsFlagged(t *testing.T) {
	lost, late := &summary.Batch{Incomplete: []summary.Key{{Kind: summary.Counter, Name: "errors"}}}, errorsOf(180, "/")
	late.Late, late.Age = true, summary.Age{Least: 1, Most: 18}
	steady := everyNode(errorsOf(10, "/"))
	for name, lastMinute := range map[string][]writes{
		"the flag has lapsed": slices.Repeat([]writes{steady.but(errorsOf(0, "/"))}, 6),
		"a second node is flagged at the end": append(slices.Repeat([]writes{steady.but(lost)}, 5), func(node int) []*summary.Batch {
			return []writes{everyNode(lost), steady}[node/2](node)
		}),
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, `rules: [{alert: High, expr: 'sum(rate(peerstat_fleet_total[1m])) > 4', annotations: {v: '{{printf "%.1f" $value}}'}}]`)
			s.run(30, steady)
			s.run(12, steady.but(lost))
			for _, one := range lastMinute {
				s.run(1, one)
			}
			s.run(1, steady.but(errorsOf(10, "/"), late, lost))
			s.want()
		})
	}
}

// One sender is back from a gap of five minutes, just as another's burst comes an epoch late.
func TestALongGapTakesNothingFromALateBurst(t *testing.T) {
	gap, burst := errorsOf(300, "/"), errorsOf(1000, "/")
	gap.Late, gap.Age = true, summary.Age{Least: 1, Most: 30}
	burst.Late, burst.Age = true, summary.Age{Least: 1, Most: 1}
	s := newStage(t, `rules: [{alert: A, expr: 'sum(increase(peerstat_fleet_total[1m])) > 0', annotations: {v: '{{$value}}'}}]`)
	s.run(30, everyNode(errorsOf(0, "/")))
	s.run(1, func(node int) []*summary.Batch { return [stageNodes][]*summary.Batch{{gap}, {burst}, {}, {}}[node] })
	s.want("1050")
}

func TestTheShippedLatencyRuleBridgesEpochsWithNoReading(t *testing.T) {
	config, err := Load(Flags{Rules: []string{"../../../deploy/prometheus/agent-rules.yml"}})
	testtool.Must(t, err)
	latency := func(ms float64) writes {
		return everyNode(&summary.Batch{Distributions: map[string][]float64{"latency_ms": {ms}}})
	}
	s, silence := newStage(t, "rules: []"), everyNode(new(summary.Batch))
	s.m.use(config)
	s.run(5, latency(40))
	s.run(1, latency(900)) // One slow epoch is no page, however long the silence after it.
	for range 20 {
		s.run(1, silence)
		s.want()
	}
	for range 3 {
		s.run(1, latency(900))
		s.run(5, silence)
	}
	s.want("")
}
