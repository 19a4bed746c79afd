package prom

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"peerstat/api"
	"peerstat/internal/figures/query"
)

const (
	omitted = `peerstat_answer_omitted_epochs`
	ofM     = `peerstat_fleet_total{metric="m"}`
)

func ones(n int) []api.Answer {
	return slices.Repeat([]api.Answer{counting(api.Converged, sumOf(1))}, n)
}

// resume starts a process that has what an earlier one left.
func resume(t *testing.T, s *script, state []byte, ran time.Time) (pages, Totals) {
	p := newPages(t)
	totals := Register(t.Context(), p.mux, s, time.Hour)
	totals.Resume(state, ran)
	return p, totals
}

func TestTotalsHoldEachEpochOnceThroughRestarts(t *testing.T) {
	const path = "/metrics/fleet?by=tenant"
	tenant := func(i int) string { return fmt.Sprintf(`peerstat_fleet_total{metric="m",tenant="%d"}`, i) }
	wrote := func(i int) api.Answer { return counting(api.Converged, map[string]api.Counter{"m": grouped(1, i)}) }
	s := running(wrote(0), wrote(0))
	p, totals := resume(t, s, nil, time.Time{})
	for _, host := range []string{"10.0.0.1", "10.0.0.2"} {
		expect(t, p.scrape(host, path), map[string]float64{tenant(0): 2})
	}
	p.scrape("", "/metrics/fleet")
	s.finish(wrote(0))
	p.scrape("10.0.0.2", path) // The other scraper never sees this epoch from this process.
	s.status.UptimeSeconds = 0
	for restart := 1; restart <= 3; restart++ {
		state := totals.State()
		s.finish(wrote(0), wrote(restart))
		expect(t, p.scrape("", path), map[string]float64{tenant(0): float64(2 + restart)}) // no more than it has passed on
		s.sleptThrough = map[int64]bool{int64(len(s.answers)) - 2: true, int64(len(s.answers)) - 3: true}
		p, totals = resume(t, s, state, time.Now())
		// A zero is known to have arrived when its connection asks again.
		for i, newSeries := range []float64{0, 0, 0, 1, 1} {
			expect(t, p.scrape(fmt.Sprint("10.0.0.", 1+i%2), path), map[string]float64{
				tenant(0): float64(3 + restart), tenant(restart): newSeries, `peerstat_answer_epochs_total`: float64(3 + 2*restart), omitted: 0,
			})
		}
	}
	expect(t, p.scrape("", "/metrics/fleet"), map[string]float64{ofM: 9, omitted: 0})
}

func TestTotalsThatStartAgainCountWhatARestartMayHaveLost(t *testing.T) {
	_, whole := resume(t, running(ones(3)...), nil, time.Time{})
	_, _ = whole.totals.follow(query.Query{}, "", true)
	whole.totals.headline.catchUp(t.Context())
	state := whole.State()
	for name, c := range map[string]struct {
		state   []byte
		ran     time.Time
		earlier int
		omitted float64
	}{
		"a crash":                   {nil, time.Now().Add(-140 * time.Second), 30, 18},
		"a damaged stop checkpoint": {state[:len(state)-2], time.Now().Add(-140 * time.Second), 30, 18},
		"a week away":               {nil, time.Now().Add(-7 * 24 * time.Hour), 400, 358},
		"an empty disk":             {nil, time.Time{}, 30, 6},
		"a new fleet":               {nil, time.Time{}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := running(ones(c.earlier + 2)...)
			s.status.UptimeSeconds = 20
			p, _ := resume(t, s, c.state, c.ran)
			// Prometheus must see the fall, however far the counter has grown again by its first scrape.
			expect(t, p.scrape("", "/metrics/fleet"), map[string]float64{ofM: 2, omitted: c.omitted})
			expect(t, p.scrape("10.0.0.1", "/metrics/fleet"), map[string]float64{ofM: 0})
			expect(t, p.scrape("10.0.0.1", "/metrics/fleet"), map[string]float64{ofM: 2})
		})
	}
}

func TestTotalsOnAnEmptyDiskCountTheLastMinuteAsOmittedThoughNoPeerGivesIt(t *testing.T) {
	s := running(ones(32)...)
	s.status.UptimeSeconds, s.cutOff, s.sleptThrough = 20, true, map[int64]bool{}
	for epoch := range int64(31) {
		s.sleptThrough[epoch] = true
	}
	p, _ := resume(t, s, nil, time.Time{})
	expect(t, p.scrape("", "/metrics/fleet"), map[string]float64{ofM: 2, omitted: 6})
}

func TestTotalsGetTheEpochsOfAPauseOrCountThemAsOmitted(t *testing.T) {
	const slept = 15
	s := running(ones(3)...)
	p := serve(t, s)
	expect(t, p.scrape("", "/metrics/fleet"), map[string]float64{ofM: 3, omitted: 0})
	s.sleptThrough, s.cutOff = map[int64]bool{}, true
	for epoch := range int64(slept) {
		s.sleptThrough[4+epoch] = true
	}
	s.finish(ones(slept + 1)...)
	expect(t, p.scrape("", "/metrics/fleet"), map[string]float64{ofM: 4, omitted: slept})
	s.finish(ones(100)...)
	expect(t, p.scrape("", "/metrics/fleet"), map[string]float64{ofM: 104, omitted: slept})
	s.cutOff = false
	expect(t, p.scrape("", "/metrics/fleet"), map[string]float64{ofM: 104 + slept, omitted: 0})
}

func TestAnEpochThatCannotBeFetchedIsTriedEverMoreRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, tries := running(counting(api.Converged, nil)), 0
		s.fetch = func(a api.Answer, q query.Query) (api.Answer, error) {
			if q.Epoch == nil {
				return a, nil
			}
			if tries++; tries < 8 {
				return none, nil
			}
			a.Counters = sumOf(100)
			return a, nil
		}
		p := serve(t, s)
		for range 30 {
			expect(t, p.scrape("", "/metrics/fleet"), map[string]float64{omitted: 1}, ofM)
			time.Sleep(10 * time.Second)
		}
		time.Sleep(10 * time.Minute)
		p.scrape("", "/metrics/fleet")
		time.Sleep(20 * time.Minute)
		expect(t, p.scrape("", "/metrics/fleet"), map[string]float64{ofM: 100, omitted: 0})
	})
}

// The node drops the answers that then lie in the future, and their numbers come again.
func TestTotalsGoOnAfterTheFleetsClocksGoBack(t *testing.T) {
	for name, c := range map[string]struct{ before, ahead, back int }{
		"to before the start": {400, 4, 360}, "into its own past": {0, 100, 30},
	} {
		t.Run(name, func(t *testing.T) {
			s := running(append(slices.Repeat([]api.Answer{none}, c.before), ones(c.ahead)...)...)
			s.status.UptimeSeconds = float64(10 * c.ahead)
			p := serve(t, s)
			total := samples(p.scrape("", fleetPage))[ofM]
			s.answers = append(s.answers[:len(s.answers)-2-c.back], ones(2)...)
			p.scrape("", fleetPage)
			for range 2 * c.back {
				s.finish(ones(1)...)
				total++
				expect(t, p.scrape("", fleetPage), map[string]float64{ofM: total, omitted: 0})
			}
			s.finish(none)
			expect(t, p.scrape("", fleetPage), map[string]float64{ofM: total, omitted: 1})
		})
	}
}

func TestTotalsDoNotFallAndComeBackWhenAChangeOfFolderIsUndone(t *testing.T) {
	const life = 20 * time.Second
	for _, restarts := range []int{0, 1} { // on the other folder
		synctest.Test(t, func(t *testing.T) {
			s := running(ones(8)...)
			start := func(state []byte) (pages, Totals) {
				p := newPages(t)
				totals := Register(t.Context(), p.mux, s, time.Hour)
				totals.Withhold(life)
				totals.Resume(state, time.Time{})
				return p, totals
			}
			p, first := start(nil)
			expect(t, p.scrape("10.0.0.1", fleetPage), nil, ofM, `peerstat_answer_epochs_total`)
			expect(t, p.scrape("", fleetPage), map[string]float64{ofM: 8})
			time.Sleep(life)
			for _, want := range []float64{0, 8} {
				expect(t, p.scrape("10.0.0.1", fleetPage), map[string]float64{ofM: want})
			}
			state := first.State()
			s.status.UptimeSeconds = 0
			var other []byte
			for range 1 + restarts {
				p, second := start(other)
				s.finish(ones(1)...)
				for range 3 {
					time.Sleep(3 * time.Second)
					expect(t, p.scrape("10.0.0.1", fleetPage), nil, ofM)
				}
				other = second.State()
			}
			p, _ = start(state)
			expect(t, p.scrape("10.0.0.1", fleetPage), map[string]float64{ofM: float64(9 + restarts)})
		})
	}
}
