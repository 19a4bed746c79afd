package prom

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"peerstat/api"
	"peerstat/internal/testtool/known"
)

const fleetPage = "/metrics/fleet"

// gets expects one total of a scrape that comes a second from now.
func (p pages) gets(from string, want float64) {
	p.Helper()
	time.Sleep(time.Second)
	expect(p.TB.(*testing.T), p.scrape(from, fleetPage), map[string]float64{ofM: want})
}

// scrapedBeforeABurst serves an agent that some have scraped, and then has a burst.
func scrapedBeforeABurst(t *testing.T, scrapers ...string) (pages, *script, Totals) {
	s := running()
	p, totals := resume(t, s, nil, time.Time{})
	for _, from := range scrapers {
		p.scrape(from, fleetPage)
	}
	s.finish(counting(api.Converged, sumOf(5000)))
	return p, s, totals
}

func TestAPrometheusThatReturnsToAnAddressGetsNoZeroAfterAValue(t *testing.T) {
	for _, restart := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p, s, totals := scrapedBeforeABurst(t, "10.0.0.1")
			p.gets("10.0.0.2", 0)
			time.Sleep(goneAfter)
			p.gets("10.0.0.2", 5000)
			if restart {
				p, _ = resume(t, s, totals.State(), time.Now())
			}
			p.gets("10.0.0.1", 5000)
		})
	}
}

func TestAPrometheusOnANewAddressAfterAStartGetsNoZeroAfterAValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := running(counting(api.Converged, sumOf(5000)))
		s.status.UptimeSeconds = 20
		p := serve(t, s)
		p.gets("10.0.0.1", 0)
		p.gets("10.0.0.1", 5000)
		p.gets("10.0.0.2", 5000)
	})
}

// tooLate takes a page whose reader gives up while it is written.
type tooLate struct {
	http.ResponseWriter
	giveUp func()
}

func (w tooLate) Write(text []byte) (int, error) {
	w.giveUp()
	return len(text), nil
}

func TestAScrapeThatTimesOutKeepsItsZeroAndHoldsUpNoValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _, _ := scrapedBeforeABurst(t, "10.0.0.1:1001")
		for _, from := range []string{"10.0.0.1:1001", "10.0.0.1:1002"} {
			time.Sleep(time.Second)
			ctx, cancel := context.WithCancel(t.Context())
			r := httptest.NewRequestWithContext(ctx, http.MethodGet, fleetPage, nil)
			r.RemoteAddr = from
			r.Header.Set("X-Prometheus-Scrape-Timeout-Seconds", "10")
			p.mux.ServeHTTP(tooLate{httptest.NewRecorder(), cancel}, r)
		}
		p.gets("10.0.0.1:1003", 0)
		p.gets("10.0.0.1:1003", 5000)
	})
}

func TestEveryPrometheusGetsAFirstZero(t *testing.T) {
	const symptom = "the first sample is 5000"
	first := func(t *testing.T, p pages, from string) {
		t.Helper()
		time.Sleep(time.Second)
		if strings.Contains(p.scrape(from, fleetPage), ofM+" 5000\n") {
			t.Error(symptom)
		}
	}
	for name, body := range map[string]func(*testing.T){
		"late_after_a_start": func(t *testing.T) {
			s := running(counting(api.Converged, sumOf(5000)))
			s.status.UptimeSeconds = 20
			p := serve(t, s)
			p.gets("10.0.0.1:1001", 0)
			p.gets("10.0.0.1:1001", 5000)
			first(t, p, "10.0.0.1:1002")
		},
		"rare_beside_another": func(t *testing.T) {
			p, _, _ := scrapedBeforeABurst(t, "10.0.0.1", "10.0.0.2")
			p.gets("10.0.0.1", 0)
			time.Sleep(5 * time.Minute)
			p.gets("10.0.0.1", 5000)
			first(t, p, "10.0.0.2")
		},
		"reply_lost": func(t *testing.T) {
			p, _, _ := scrapedBeforeABurst(t, "10.0.0.1:1001")
			p.gets("10.0.0.1:1001", 0) // It never arrives.
			first(t, p, "10.0.0.1:1002")
		},
	} {
		t.Run(name, func(t *testing.T) {
			known.Bug(t, "A Prometheus can miss a new series' first burst", symptom, func(t *testing.T) { synctest.Test(t, body) })
		})
	}
}

func TestABurstThatListsAGroupShowsAsGrowth(t *testing.T) {
	known.Bug(t, "With `top`, `increase()` misses the burst that lists a group", "the first sample has the burst", func(t *testing.T) {
		const path, light = fleetPage + "?by=tenant&top=1", `peerstat_fleet_total{metric="m",tenant="1"} `
		s := running(counting(api.Converged, map[string]api.Counter{"m": grouped(2, 0)}))
		p := serve(t, s)
		before := p.scrape("10.0.0.1", path) + p.scrape("10.0.0.1", path)
		s.finish(counting(api.Converged, map[string]api.Counter{"m": grouped(5000, 1)}))
		if !strings.Contains(before, light) && strings.Contains(p.scrape("10.0.0.1", path), light+"5001\n") {
			t.Error("the first sample has the burst")
		}
	})
}

func TestASlowStopShowsNoValueThatTheNextProcessHoldsAtZero(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const from = "10.0.0.1:1000"
		p, s, totals := scrapedBeforeABurst(t, from)
		time.Sleep(time.Second)
		p.scrape("10.0.0.2:1000", "/metrics/fleet?metric=m") // which adds the burst up
		state := totals.State()
		p.gets(from, 0)
		p.gets(from, 0)
		p, _ = resume(t, s, state, time.Now())
		p.gets(from, 0)
		p.gets(from, 5000)
	})
}
