package prom

import (
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"peerstat/api"
	"peerstat/internal/figures/query"
)

// labelled has been up for so long, and its counter m must be fetched. That grows by 1 in each epoch.
func labelled(uptime time.Duration) *script {
	s := running(slices.Repeat([]api.Answer{counting(api.Converged, nil)}, 2)...)
	s.status.UptimeSeconds = uptime.Seconds()
	s.fetch = func(a api.Answer, q query.Query) (api.Answer, error) {
		epochs := max(1, int((q.Window+9*time.Second)/(10*time.Second)))
		a.Counters = sumOf(int64(epochs))
		if q.Window > 0 {
			a.Window = &api.Window{Epochs: epochs}
		}
		return a, nil
	}
	return s
}

// Prometheus opens a new connection when its job's params change, and keeps the series.
func TestAnEditOfAJobsParamsMakesNoTotalFall(t *testing.T) {
	const before = fleetPage + "?metric=m"
	for name, c := range map[string]struct {
		uptime time.Duration
		epochs int
	}{"after a start": {20 * time.Second, 0}, "after over an hour": {24 * time.Hour, 500}} {
		for _, edit := range []string{",other", "&q=0.75", "&le=5"} {
			synctest.Test(t, func(t *testing.T) {
				s := labelled(c.uptime)
				p := serve(t, s)
				total := samples(p.scrape("", before))[ofM]
				grow := func() {
					time.Sleep(time.Second)
					s.finish(counting(api.Converged, nil))
					total++
				}
				for range c.epochs + 3 {
					grow()
					p.scrape("10.0.0.1:1000", before)
				}
				p.scrape("", before+edit) // The operator tries it first.
				for i, path := range []string{before + edit, before, before + edit} {
					grow()
					if got := samples(p.scrape(fmt.Sprint("10.0.0.1:", 1001+i), path))[ofM]; got != total {
						t.Errorf("%s, %s gives %v for %v", name, path, got, total)
					}
				}
			})
		}
	}
}

// samples returns a page's running totals of counters.
func samples(page string) map[string]float64 {
	found := map[string]float64{}
	for line := range strings.Lines(page) {
		if words := strings.Fields(line); strings.HasPrefix(line, "peerstat_fleet_total") {
			found[words[0]], _ = strconv.ParseFloat(words[1], 64)
		}
	}
	return found
}

// Three servers scrape three pages, while new tenants come. Replies are lost, connections change, and the agent restarts.
func TestEachServerSeesEverySeriesRiseFromZeroToItsTotal(t *testing.T) {
	paths := []string{"?by=tenant", "?by=tenant&le=1", "?by=tenant&metric=m"}
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			random, s := rand.New(rand.NewPCG(seed, 0)), running(counting(api.Converged, nil))
			p, totals := resume(t, s, nil, time.Time{})
			want, ports := map[string]float64{}, 0
			type server struct {
				path, from string
				every      int
				last       map[string]float64
			}
			servers := make([]server, 3)
			for i := range servers {
				servers[i] = server{path: fleetPage + paths[random.IntN(3)], every: 1 + random.IntN(3), last: map[string]float64{}}
			}
			for step := range 100 {
				for i := range servers {
					sv := &servers[i]
					time.Sleep(time.Second)
					if step%sv.every != 0 {
						continue
					}
					if sv.from == "" {
						ports++
						sv.from = fmt.Sprintf("10.0.0.%d:%d", 1+i, ports)
					}
					page := samples(p.scrape(sv.from, sv.path))
					if step < 70 && random.IntN(8) == 0 {
						p.hangUp(sv.from)
						sv.from = ""
						continue
					}
					for name, value := range page {
						if last, seen := sv.last[name]; value < last || !seen && value > 0 {
							t.Fatalf("seed %d: %s goes from %v to %v", seed, name, last, value)
						}
						sv.last[name] = value
					}
				}
				if step >= 70 {
					continue
				}
				tenant := random.IntN(step + 1)
				want[fmt.Sprintf(`peerstat_fleet_total{metric="m",tenant="%d"}`, tenant)]++
				s.finish(counting(api.Converged, map[string]api.Counter{"m": grouped(1, tenant)}))
				if random.IntN(20) == 0 {
					p, totals = resume(t, s, totals.State(), time.Now())
					for i := range servers {
						servers[i].from = ""
					}
				}
			}
			for _, sv := range servers {
				if fmt.Sprint(sv.last) != fmt.Sprint(want) {
					t.Fatalf("seed %d: a server ends on %v for %v", seed, sv.last, want)
				}
			}
		})
	}
}

func TestAPageWithoutTopListsNoGroupOnOneWithIt(t *testing.T) {
	s := running(counting(api.Converged, map[string]api.Counter{"m": grouped(3, 0)}))
	p, totals := resume(t, s, nil, time.Time{})
	for round := range 9 {
		if round%3 == 2 {
			p, totals = resume(t, s, totals.State(), time.Now())
		}
		p.scrape("10.0.0.1", fleetPage+"?by=tenant")
		if shown := samples(p.scrape(fmt.Sprint("10.0.0.1:", round), fleetPage+"?by=tenant&top=1")); len(shown) != 1 {
			t.Errorf("the page has %v", shown)
		}
	}
}

func TestAGroupThatABurstListsStaysUntilItsGrowthIsSeen(t *testing.T) {
	const path, light = fleetPage + "?by=tenant&top=1", `peerstat_fleet_total{metric="m",tenant="1"}`
	usual := counting(api.Converged, map[string]api.Counter{"m": grouped(2, 0)})
	burst := grouped(1, 1)
	burst.Groups[0].Sum = big.NewInt(5000)
	s := running(usual)
	p := serve(t, s)
	for round := range 2 {
		for range 3 {
			p.scrape("10.0.0.1", path)
		}
		expect(t, p.scrape("10.0.0.1", path), nil, light)
		before := float64(1 + 5001*round)
		s.finish(counting(api.Converged, map[string]api.Counter{"m": burst}))
		expect(t, p.scrape("10.0.0.1", path), map[string]float64{light: before})
		s.finish(usual)
		expect(t, p.scrape("", path), nil, light)
		expect(t, p.scrape("10.0.0.1", path), map[string]float64{light: before + 5001})
	}
}

func TestAJobThatIsEditedOrAddedJustAfterARestartGetsNoOldTotalAsGrowth(t *testing.T) {
	both := sumOf(1000)
	both["other"] = both["m"]
	s := running(slices.Repeat([]api.Answer{counting(api.Converged, both)}, 20)...)
	p, totals := resume(t, s, nil, time.Time{})
	p.scrape("10.0.0.1", fleetPage+"?metric=other")
	s.status.UptimeSeconds = 0
	p, _ = resume(t, s, totals.State(), time.Now())
	for _, params := range []string{"?metric=m,other", "?by=tenant"} {
		expect(t, p.scrape("10.0.0.1", fleetPage+params), map[string]float64{ofM: 20_000})
	}
}

func TestAnEditAtARestartMakesNoTotalFall(t *testing.T) {
	s := labelled(24 * time.Hour)
	p, totals := resume(t, s, nil, time.Time{})
	var total float64
	for range 500 {
		s.finish(counting(api.Converged, nil))
		total = samples(p.scrape("10.0.0.1", fleetPage+"?metric=m"))[ofM]
	}
	p, _ = resume(t, s, totals.State(), time.Now())
	expect(t, p.scrape("10.0.0.1", fleetPage+"?metric=m,other"), map[string]float64{ofM: total})
}

func TestAnEditedJobAddsTheEpochsThatItsOldPageLacks(t *testing.T) {
	s := labelled(24 * time.Hour)
	p := serve(t, s)
	total := samples(p.scrape("10.0.0.1", fleetPage+"?metric=m,large"))[ofM]
	whole := s.fetch
	s.fetch = func(a api.Answer, q query.Query) (api.Answer, error) {
		if selects(q.Metrics, "large") {
			return a, query.ErrBusy
		}
		return whole(a, q)
	}
	s.finish(slices.Repeat([]api.Answer{counting(api.Converged, nil)}, 3)...)
	expect(t, p.scrape("10.0.0.1", fleetPage+"?metric=m"), map[string]float64{ofM: total + 3, omitted: 0})
}

func TestAJobThatGainsAnotherJobsMetricsKeepsItsOwnTotals(t *testing.T) {
	s := labelled(24 * time.Hour)
	counts := s.fetch
	s.fetch = func(a api.Answer, q query.Query) (api.Answer, error) {
		a, err := counts(a, q)
		a.Counters["x"], a.Counters["y"] = a.Counters["m"], a.Counters["m"]
		maps.DeleteFunc(a.Counters, func(name string, _ api.Counter) bool { return !selects(q.Metrics, name) })
		return a, err
	}
	p := serve(t, s)
	var total float64
	for range 500 {
		s.finish(counting(api.Converged, nil))
		total = samples(p.scrape("10.0.0.1", fleetPage+"?metric=m"))[ofM]
		p.scrape("10.0.0.1", fleetPage+"?metric=x,y")
	}
	s.finish(counting(api.Converged, nil))
	expect(t, p.scrape("10.0.0.1", fleetPage+"?metric=m,x,y"), map[string]float64{ofM: total + 1, `peerstat_fleet_total{metric="x"}`: total + 1})
}

func TestAnEditedJobKeepsTheLimitsThatAnotherJobLacks(t *testing.T) {
	const above = `peerstat_observations_above_total{metric="m",kind="distribution",le="2"}`
	s := labelled(24 * time.Hour)
	counts := s.fetch
	s.fetch = func(a api.Answer, q query.Query) (api.Answer, error) {
		a, err := counts(a, q)
		spread := api.Spread{Count: 10 * a.Counters["m"].Sum.Uint64()}
		for _, le := range q.Limits {
			spread.Shares = append(spread.Shares, api.Share{Le: le, Low: 0.9, High: 0.9})
		}
		a.Counters, a.Distributions = nil, map[string]api.Spread{"m": spread}
		return a, err
	}
	p := serve(t, s)
	var page string
	for range 500 {
		s.finish(counting(api.Converged, nil))
		page = p.scrape("10.0.0.1", fleetPage+"?metric=m&le=2")
		p.scrape("10.0.0.1", fleetPage+"?metric=m&le=1")
	}
	var total float64
	_, rest, _ := strings.Cut(page, above)
	if _, err := fmt.Sscan(rest, &total); err != nil || total < 500 {
		t.Fatalf("the page has %v: %v", total, err)
	}
	s.finish(counting(api.Converged, nil))
	expect(t, p.scrape("10.0.0.1", fleetPage+"?metric=m,x&le=2"), map[string]float64{above: total + 1})
}
