package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// wantTheMajoritysHistory restarts the six nodes of a cut's larger side one after another, and reads their history after the heal.
func wantTheMajoritysHistory(t *testing.T, o scenario.Options, gap time.Duration, with sim.Options) {
	const inside = 7
	f, majority := startWith(t, inRegions(t, o, 3, 3, 3), with), span(0, 6)
	f.until(f.midway(5))
	heal := f.Cut(scenario.Regions(2))
	f.until(f.midway(10))
	for _, m := range majority {
		f.restart(m, scenario.SameDisk)
		f.until(f.Now() + gap)
	}
	f.until(f.Now() + 3*f.Length)
	heal()
	f.until(f.Now() + 4*f.Length)
	for _, m := range majority {
		counted, _ := f.refilled(m)
		if counted[3] != len(f.all) {
			t.Errorf("#%d has lost an answer from before the cut: %v", m, counted)
		}
		if counted[inside] != len(majority) {
			t.Errorf("#%d has an answer of %d nodes for an epoch of the cut", m, counted[inside])
		}
	}
}

func TestASidesHistoryOutlivesItsRollingRestartInsideACut(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inFleets(t, 4, func(t *testing.T, o scenario.Options) {
		wantTheMajoritysHistory(t, o, 6*time.Second, sim.Options{Configure: withNoSavedHistory})
	})
}

func TestASidesHistoryOutlivesARestartOfAllOfIt(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inFleets(t, 4, func(t *testing.T, o scenario.Options) { wantTheMajoritysHistory(t, o, 0, sim.Options{}) })
}

// Five replicas are in at most five of the ten regions, so most sides must find their own.
func TestACutOffRegionGivesAnOldDiskTheAnswersFromBeforeTheCut(t *testing.T) {
	testtool.Long(t)
	inFleets(t, 10, func(t *testing.T, o scenario.Options) {
		region := int(o.Seed % 10)
		f, back := start(t, inRegions(t, o, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3)), 3*region+2
		f.until(f.midway(6))
		f.Cut(scenario.Regions(region))
		f.until(f.midway(8))
		f.restart(back, scenario.OldDisk)
		f.until(f.midway(9))
		if counted, _ := f.refilled(back); counted[3] != len(f.all) || counted[4] != len(f.all) {
			t.Errorf("it has %v", counted)
		}
	})
}
