package prom

import (
	"context"
	"fmt"
	"math/big"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"peerstat/api"
	"peerstat/internal/figures/query"
)

func counting(status api.AnswerStatus, counters map[string]api.Counter) api.Answer {
	return api.Answer{Status: status, Counted: 1, Expected: 2, Metrics: api.Metrics{Counters: counters}}
}

func sumOf(n int64) map[string]api.Counter { return map[string]api.Counter{"m": {Sum: big.NewInt(n)}} }

// running has been up for a day, and holds the given final answers.
func running(final ...api.Answer) *script {
	return &script{answers: append(final, none, none), status: api.Status{UptimeSeconds: 86400}}
}

// finish adds final answers.
func (s *script) finish(final ...api.Answer) {
	s.answers = slices.Insert(s.answers, len(s.answers)-2, final...)
}

func TestTotalsHoldEachFinalAnswerOnceAtAnyInterval(t *testing.T) {
	for _, every := range []int{1, 2, 5} {
		s := running()
		p, want, epochs := serve(t, s), 0.0, 0.0
		for i := range 200 {
			a := counting([]api.AnswerStatus{api.Converged, api.Partial, api.NotConverged}[i%3], sumOf(int64(i+1)))
			if s.finish(a); a.Status != api.NotConverged {
				want, epochs = want+float64(i+1), epochs+1
			}
			if i%every == 0 {
				expect(t, p.scrape("", "/metrics/fleet"), map[string]float64{
					`peerstat_fleet_total{metric="m"}`:               want,
					`peerstat_answer_epochs_total`:                   epochs,
					`peerstat_answer_coverage_total`:                 epochs / 2,
					`peerstat_answer_status{status="not_converged"}`: 1,
				})
			}
		}
	}
}

func TestTotalsLeaveOutEpochsThatWereFinalAtTheStartAndThoseNotFinal(t *testing.T) {
	s := &script{status: api.Status{UptimeSeconds: 30}}
	for _, n := range []int64{1, 2, 4, 8, 16, 32} { // closed 53, 43, 33, 23, 13 and 3 s ago
		s.answers = append(s.answers, counting(api.Converged, sumOf(n)))
	}
	expect(t, get(t, s, "/metrics/fleet"), map[string]float64{`peerstat_fleet_total{metric="m"}`: 14, omitted: 1})
}

// The counter is in the headline in some epochs, and must be fetched in others.
func TestTotalsOfACounterThatSometimesHasLabels(t *testing.T) {
	s := running(counting(api.Converged, sumOf(1)), counting(api.Converged, nil))
	var failure error
	s.fetch = func(a api.Answer, q query.Query) (api.Answer, error) {
		if q.Epoch == nil {
			return a, nil
		}
		if a.Counters == nil {
			a.Counters = sumOf(100)
		}
		return a, failure
	}
	p := serve(t, s)
	total := func(want float64) {
		t.Helper()
		expect(t, p.scrape("", "/metrics/fleet?metric=m,other"), map[string]float64{`peerstat_fleet_total{metric="m"}`: want})
	}
	total(101)
	s.finish(counting(api.Converged, sumOf(1)), counting(api.Converged, nil))
	failure = query.ErrBusy
	total(102)
	failure = nil
	total(202)
}

func TestALateFirstScrapeReadsBackToTheStartInAFewWindows(t *testing.T) {
	const epochs, lost = 300, 100 // fifty minutes
	s := running(slices.Repeat([]api.Answer{counting(api.Converged, nil), counting(api.Converged, sumOf(1))}, epochs/2)...)
	s.answers[40] = none
	for _, c := range []struct {
		lost, reads int64
		sum         float64
	}{{0, 25, 149*100 + 150}, {lost + 1, 85, 148*100 + 150}} {
		var reads int64
		s.fetch = func(a api.Answer, q query.Query) (api.Answer, error) {
			reads++
			w, sum := api.Window{Epochs: max(1, int((q.Window+9*time.Second)/(10*time.Second)))}, int64(0)
			for back := range int64(w.Epochs) {
				if epoch := a.Epoch - back; epoch == c.lost {
					w.MissingEpochs++
				} else {
					sum += 1 + 99*(epoch%2) // The odd epochs have labels.
				}
			}
			if a.Counters = sumOf(sum); q.Window > 0 {
				a.Window = &w
			} else if w.MissingEpochs > 0 {
				return none, nil
			}
			return a, nil
		}
		expect(t, get(t, s, "/metrics/fleet"), map[string]float64{
			`peerstat_fleet_total{metric="m"}`: c.sum, omitted: float64(1 + min(c.lost, 1)), // One has no answer at all.
		})
		if reads > c.reads {
			t.Errorf("it took %d reads", reads)
		}
	}
}

func TestPrometheusSeesANewCounterAtZeroFirst(t *testing.T) {
	s := running()
	p := serve(t, s)
	both := func(host string, want float64) {
		t.Helper()
		expect(t, p.scrape(host, "/metrics/fleet"), map[string]float64{`peerstat_fleet_total{metric="m"}`: want})
		expect(t, p.scrape(host, "/metrics"), map[string]float64{`peerstat_drops_total{reason="statsd_late"}`: want})
	}
	for _, host := range []string{"", "10.0.0.1", "10.0.0.2"} {
		p.scrape(host, "/metrics/fleet")
		p.scrape(host, "/metrics")
	}
	s.finish(counting(api.Converged, sumOf(5000)))
	s.status.Drops = map[string]uint64{"statsd_late": 5000}
	both("", 5000)
	both("10.0.0.1", 0)
	both("10.0.0.1", 0) // The other may be the same Prometheus, which must get no zero after a value.
	both("10.0.0.2", 0)
	both("10.0.0.2", 5000) // which shows that its zero has arrived
	both("10.0.0.1", 5000)
	both("10.0.0.3", 5000) // to a new Prometheus it is no news
}

func TestEachPrometheusOnOneHostGetsItsZero(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fast, slow, gone = "10.0.0.1:1001", "10.0.0.1:1002", "10.0.0.1:1003"
		s := running()
		p := serve(t, s)
		gets := func(from string, want float64) {
			t.Helper()
			time.Sleep(time.Second)
			expect(t, p.scrape(from, "/metrics/fleet"), map[string]float64{`peerstat_fleet_total{metric="m"}`: want})
		}
		for _, from := range []string{fast, slow, gone} {
			p.scrape(from, "/metrics/fleet")
		}
		s.finish(counting(api.Converged, sumOf(5000)))
		gets(fast, 0)
		gets(fast, 0)
		gets(slow, 0)
		time.Sleep(longestInterval + 5*time.Second)
		gets(slow, 5000)
		gets(gone, 5000)
	})
}

func TestAPrometheusThatScrapesRarelyGetsItsZero(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := running()
		p := serve(t, s)
		p.scrape("10.0.0.1:1000", "/metrics/fleet")
		s.finish(counting(api.Converged, sumOf(5000)))
		for i, want := range []float64{0, 5000, 5000} {
			time.Sleep(5 * time.Minute)
			expect(t, p.scrape(fmt.Sprint("10.0.0.1:", 1001-i%2), "/metrics/fleet"), map[string]float64{`peerstat_fleet_total{metric="m"}`: want})
		}
	})
}

func TestIncompleteNodesAreAddedUpOverEpochsThatAreReadLate(t *testing.T) {
	const epochs = 16
	short := map[string]api.Counter{"m": {Sum: big.NewInt(1), Incomplete: 1}}
	s := running(slices.Repeat([]api.Answer{counting(api.Converged, short)}, epochs)...)
	s.fetch = func(a api.Answer, q query.Query) (api.Answer, error) {
		if q.Window > 0 {
			a.Window = &api.Window{Epochs: int((q.Window + 9*time.Second) / (10 * time.Second))}
		}
		return a, nil
	}
	expect(t, get(t, s, "/metrics/fleet"), map[string]float64{`peerstat_incomplete_total{metric="m",kind="counter"}`: epochs})
}

func TestTotalsOfTheHeaviestGroupsIncludeTheirLightEpochs(t *testing.T) {
	s := running(counting(api.Converged, map[string]api.Counter{"m": grouped(3, 0)}), counting(api.Converged, map[string]api.Counter{"m": grouped(3, 2)}))
	s.finish(counting(api.Converged, nil)) // a silent epoch takes no series away
	expect(t, get(t, s, "/metrics/fleet?by=tenant&top=1"), map[string]float64{`peerstat_fleet_total{metric="m",tenant="2"}`: 4},
		`peerstat_fleet_total{metric="m",tenant="0"}`, `peerstat_fleet_total{metric="m",tenant="3"}`, `peerstat_fleet_total{metric="m"}`)
}

func TestTotalsOfSlowObservations(t *testing.T) {
	a := api.Answer{Status: api.Partial}
	a.Distributions = map[string]api.Spread{"m": {Count: 1000, CountAtMost: 1003, Shares: []api.Share{{Le: 300, Low: 0.97, High: 0.98}}}}
	expect(t, get(t, running(a, a), "/metrics/fleet?le=300"), map[string]float64{
		`peerstat_observations_total{metric="m",kind="distribution"}`:                      2000,
		`peerstat_folded_total{metric="m",kind="distribution"}`:                            6,
		`peerstat_observations_above_total{metric="m",kind="distribution",le="300"}`:       40,
		`peerstat_observations_maybe_above_total{metric="m",kind="distribution",le="300"}`: 60,
	})
}

func TestEndlessLabelValuesCostBoundedMemoryAndStillAddUp(t *testing.T) {
	const groups, epochs = 20000, 6
	s := running()
	for i := range epochs {
		s.finish(counting(api.Converged, map[string]api.Counter{"m": grouped(groups, i*groups)}))
	}
	series, sum := 0, 0.0
	for line := range strings.Lines(get(t, s, "/metrics/fleet?by=tenant")) {
		if strings.HasPrefix(line, "peerstat_fleet_total") {
			v, _ := strconv.ParseFloat(strings.Fields(line)[1], 64)
			series, sum = series+1, sum+v
		}
	}
	if series > maxGroupBytes/seriesOverhead || sum != epochs*groups*(groups+1)/2 {
		t.Errorf("%d series add up to %v", series, sum)
	}
}

func TestJobsWithEndlessLabelValuesLeaveAnotherItsNewGroups(t *testing.T) {
	const groups, epochs = 20000, 6
	s := running()
	for i := range epochs {
		s.finish(counting(api.Converged, map[string]api.Counter{"m": grouped(groups, i*groups)}))
	}
	p := serve(t, s)
	for _, flood := range []string{"top=20", "top=21", "top=22", "top=23"} {
		p.scrape("", "/metrics/fleet?by=tenant&"+flood)
	}
	s.fetch = func(a api.Answer, _ query.Query) (api.Answer, error) {
		a.Counters = map[string]api.Counter{"m": grouped(1, 0)}
		return a, nil
	}
	expect(t, p.scrape("", "/metrics/fleet?by=tenant"), map[string]float64{`peerstat_fleet_total{metric="m",tenant="0"}`: epochs})
}

func TestOtherQueriesNeverResetAScrapedOne(t *testing.T) {
	s := running(counting(api.Converged, map[string]api.Counter{"m": grouped(1, 0)}))
	p := serve(t, s)
	p.scrape("10.0.0.1", "/metrics/fleet?by=tenant")
	s.finish(slices.Repeat([]api.Answer{none}, 100)...) // past the reach of a new tally
	for i := range 2 * maxTallies {
		p.scrape("", fmt.Sprint("/metrics/fleet?le=", i))
	}
	for i := range maxTallies - 1 {
		p.scrape("10.0.0.1", fmt.Sprint("/metrics/fleet?le=", i))
	}
	if w := p.request("10.0.0.1", "/metrics/fleet?le=-1"); w.Code != http.StatusTooManyRequests {
		t.Errorf("one job too many: status %d", w.Code)
	}
	expect(t, p.scrape("10.0.0.1", "/metrics/fleet?by=tenant"), map[string]float64{`peerstat_fleet_total{metric="m",tenant="0"}`: 1})
}

func TestTheRunningCoverageIsThatOfTheLabelledMetrics(t *testing.T) {
	whole := api.Answer{Status: api.Converged, Counted: 10, Expected: 10}
	s := running(whole, whole)
	s.answers[2] = whole
	s.fetch = func(a api.Answer, _ query.Query) (api.Answer, error) {
		if a.Epoch > 1 {
			a.Status, a.LabelledCounted = api.Partial, 5
		}
		return a, nil
	}
	expect(t, get(t, s, "/metrics/fleet"), map[string]float64{
		`peerstat_answer_epochs_total`: 2, `peerstat_answer_coverage_total`: 1.5, `peerstat_answer_coverage_ratio`: 0.5,
	})
}

func TestTotalsShowLossesInEpochsThatNoScrapeSaw(t *testing.T) {
	a := counting(api.Converged, map[string]api.Counter{"m": {Sum: big.NewInt(1), Incomplete: 3}})
	a.Gauges = map[string]api.Spread{"queue": {Incomplete: 2}}
	expect(t, get(t, running(a, a, counting(api.Converged, sumOf(1))), "/metrics/fleet"), map[string]float64{
		`peerstat_fleet_total{metric="m"}`:                       3,
		`peerstat_incomplete_total{metric="m",kind="counter"}`:   6,
		`peerstat_incomplete_total{metric="queue",kind="gauge"}`: 4,
	})
}

func TestTotalsNameTheBucketThatALimitFallsInside(t *testing.T) {
	a := api.Answer{Status: api.Converged}
	a.Histograms = map[string]api.Spread{"m": {Count: 1000, Shares: []api.Share{
		{Le: 250, Low: 0.5, High: 0.5},
		{Le: 300, Low: 0.5, High: 0.9, Bucket: &api.Bucket{Low: new(250.0), High: new(500.0)}},
		{Le: 600, Low: 0.9, High: 1, Bucket: &api.Bucket{Low: new(500.0)}},
	}}}
	expect(t, get(t, running(a, a), "/metrics/fleet?le=250,300,600"), map[string]float64{
		`peerstat_observations_undecided_total{metric="m",kind="histogram",le="300",bucket_low="250",bucket_high="500"}`:  800,
		`peerstat_observations_undecided_total{metric="m",kind="histogram",le="600",bucket_low="500",bucket_high="+Inf"}`: 200,
	}, `peerstat_observations_undecided_total{metric="m",kind="histogram",le="250"`)
}

func TestAnAgentThatNobodyScrapesSeldomWakesAndLosesNoEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const epochs = 1000 // far past the reach of a first scrape
		s := &counted{script: running()}
		p := newPages(t)
		Register(t.Context(), p.mux, s, 10*time.Second)
		for range epochs {
			time.Sleep(10 * time.Second)
			synctest.Wait()
			s.mu.Lock()
			s.finish(counting(api.Converged, sumOf(1)))
			s.mu.Unlock()
		}
		if s.wakes > epochs/5 {
			t.Errorf("it woke %d times", s.wakes)
		}
		expect(t, p.scrape("", "/metrics/fleet"), map[string]float64{`peerstat_fleet_total{metric="m"}`: epochs})
	})
}

// counted is a script that notes how often its newest answer is asked for.
type counted struct {
	*script
	mu    sync.Mutex
	wakes int
}

func (c *counted) Query(ctx context.Context, q query.Query) (api.Answer, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if q.Epoch == nil {
		c.wakes++
	}
	return c.script.Query(ctx, q)
}
