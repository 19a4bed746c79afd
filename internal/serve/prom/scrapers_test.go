package prom

import (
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

func TestAScrapeThatTimesOutKeepsItsZeroAndHoldsUpNoValue(t *testing.T) {
	// An agent that was held up may see the next connection before the end of those that timed out.
	for _, seenLate := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p, _, _ := scrapedBeforeABurst(t, "10.0.0.1:1001", "10.0.0.1:1001")
			failed := []string{"10.0.0.1:1001", "10.0.0.1:1002"}
			for _, from := range failed {
				p.gets(from, 0)
				p.closed[from].Store(!seenLate)
			}
			p.gets("10.0.0.1:1003", 0)
			for _, from := range failed {
				p.hangUp(from)
			}
			p.gets("10.0.0.1:1003", 5000)
		})
	}
}

func TestAZeroThatIsLostOnItsWayIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _, _ := scrapedBeforeABurst(t, "10.0.0.1:1001", "10.0.0.2")
		p.gets("10.0.0.1:1001", 0) // It never arrives.
		p.gets("10.0.0.2", 0)
		p.gets("10.0.0.2", 0)
		p.gets("10.0.0.1:1002", 0)
	})
}

func TestAfterACrashTheSlowerPrometheusGetsItsZeroToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, s, crashed := scrapedBeforeABurst(t, "10.0.0.1", "10.0.0.2")
		s.status.UptimeSeconds = 20
		p, totals := resume(t, s, nil, time.Now())
		totals.Recall(<-crashed.Checkpoints())
		for range 60 {
			p.gets("10.0.0.1", 0)
		}
		p.gets("10.0.0.2", 0)
		p.gets("10.0.0.2", 5000) // Nobody else is waited for.
	})
}

// A stop waits for the end of the checkpoints before it hands over any reading.
func TestTheCheckpointsEndWithTheStateThoughNobodyScraped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, s, _ := scrapedBeforeABurst(t)
		_, totals := resume(t, s, nil, time.Now())
		checkpoints := totals.Checkpoints()
		if state := totals.State(); state != nil {
			t.Fatalf("it has a state of %d bytes", len(state))
		}
		select {
		case <-checkpoints:
		default:
			t.Error("the checkpoints have not ended")
		}
	})
}

// It may be the same server on a new connection, and would then count the total twice.
func TestASecondPrometheusOfAHostGetsNoZeroAfterAValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := running(counting(api.Converged, sumOf(5000)))
		s.status.UptimeSeconds = 20
		p := serve(t, s)
		p.gets("10.0.0.1:1001", 0)
		p.gets("10.0.0.1:1001", 5000)
		p.gets("10.0.0.1:1002", 5000)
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
		for range 2 { // It is waited for too.
			p.scrape("10.0.0.2:1000", "/metrics/fleet?metric=m")
		}
		p.gets(from, 5000)
	})
}

// Its scrape at two minutes fails, since the agent is restarting.
func TestAPrometheusThatARestartTurnedAwayStillGetsItsZero(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow, quick = "10.0.0.1", "10.0.0.2"
		p, s, totals := scrapedBeforeABurst(t, slow, quick)
		p.gets(quick, 0)
		time.Sleep(longestInterval - 2*time.Second)
		state := totals.State()
		time.Sleep(2 * time.Second)
		p, _ = resume(t, s, state, time.Now())
		time.Sleep(longestInterval - 2*time.Second)
		p.gets(slow, 0)
	})
}

func TestARestartDoesNotProlongAFirstSample(t *testing.T) {
	known.Bug(t, "A restart can keep a new series at 0 for two more minutes", "want 5000", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			p, s, totals := scrapedBeforeABurst(t, "10.0.0.1:1")
			p.gets("10.0.0.1:1", 0)
			time.Sleep(time.Minute)
			p, _ = resume(t, s, totals.State(), time.Now())
			time.Sleep(goneAfter - time.Minute)
			p.gets("10.0.0.1:2", 5000)
		})
	})
}
