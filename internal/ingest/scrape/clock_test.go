package scrape

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Scrapes that look an epoch apart were 14 s apart.
func TestGrowthAcrossAStepOfTheClockIsFlagged(t *testing.T) {
	r := newRig(t, "", "n")
	script{steps: [][2]string{{"n 1000", "counter n=0 incomplete"}, {"n 2000", "counter n=1000"}}}.run(t, r)
	r.scraper.steps.Offset = func() time.Duration { return -4 * time.Second }
	script{steps: [][2]string{{"n 3400", "counter n=0 incomplete"}, {"n 4400", "counter n=1000"}}}.run(t, r)
}

func TestAStepBackDoesNotPutTheScraperToSleep(t *testing.T) {
	s := newRig(t, "", "n").scraper
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if s.reach(t.Context(), s.now()+time.Hour); time.Since(began) > 2*s.cfg.Epoch {
			t.Errorf("it slept for %v", time.Since(began))
		}
	})
}

// A sleep that began before a step of the clock ends at the wrong moment of its epoch.
func TestGrowthBetweenScrapesThatAreNotAnEpochApartIsFlagged(t *testing.T) {
	for late, steps := range map[time.Duration][][2]string{
		-4 * time.Second:        {{"n 2400", "counter n=1000 incomplete"}, {"n 3400", "counter n=1000; late counter n=400"}},
		1500 * time.Millisecond: {{"n 2400", "counter n=1400 incomplete"}, {"n 3400", "counter n=1000"}},
	} {
		r := newRig(t, "", "n")
		onTime := r.scraper.now
		r.scraper.now = func() time.Duration { return onTime() + late }
		r.step("n 1000")
		r.scraper.now = onTime
		script{steps: steps}.run(t, r)
	}
}

// Both counters grow by 100 a second, and the target reads them when it replies.
func TestGrowthBetweenRepliesThatAreNotAnEpochApartIsFlagged(t *testing.T) {
	r := newRig(t, "", "n,newcomer")
	var waited atomic.Int64
	onTime := r.scraper.now
	r.scraper.now = func() time.Duration { return onTime() + time.Duration(waited.Load())*time.Millisecond }
	for i, step := range []struct {
		millis int64
		want   string
	}{
		{0, "counter n=0"},
		{300, "counter n=1030"},
		{1300, "counter n=1000 incomplete; counter newcomer=1000 incomplete"},
		{1300, "counter n=1000; counter newcomer=1000; late counter n=100; late counter newcomer=100"},
		{0, "counter n=870 incomplete; counter newcomer=870 incomplete"},
		{0, "counter n=1000; counter newcomer=1000"},
	} {
		waited.Store(0)
		got := r.serve(t.Context(), func(w http.ResponseWriter, _ *http.Request) {
			waited.Store(step.millis)
			total := 1000*int64(i) + step.millis/10
			_, _ = fmt.Fprintf(w, "process_start_time_seconds 1\nn %d\n", total)
			if i >= 2 {
				_, _ = fmt.Fprintf(w, "newcomer %d\n", total-1030)
			}
		})
		if got != step.want {
			t.Errorf("scrape %d gave %q, want %q", i+1, got, step.want)
		}
	}
}
