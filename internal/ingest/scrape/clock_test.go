package scrape

import (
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
	for _, late := range []time.Duration{-4 * time.Second, 1500 * time.Millisecond} {
		r := newRig(t, "", "n")
		onTime := r.scraper.now
		r.scraper.now = func() time.Duration { return onTime() + late }
		r.step("n 1000")
		r.scraper.now = onTime
		script{steps: [][2]string{{"n 2400", "counter n=1400 incomplete"}, {"n 3400", "counter n=1000"}}}.run(t, r)
	}
}
