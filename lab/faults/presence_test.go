package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/lab/scenario"
)

func TestAFleetUnderItsStatedSizeTakesWritesThroughADeploy(t *testing.T) {
	t.Parallel()
	all := span(0, 5)
	s := openShops(t, expecting(6, all...), 5)
	s.until(s.midway(s.first))
	for _, m := range all {
		s.stop(m)
		s.Start(m, scenario.SameDisk)
		s.until(s.Now() + 20*time.Second)
		s.sell(1, false, all...)
	}
}

func TestAForgetLetsAFleetWithAStatedSizeTakeWrites(t *testing.T) {
	t.Parallel()
	all := span(0, 5)
	s := openShops(t, expecting(5, all...), 5)
	s.until(s.midway(s.first))
	for _, m := range all {
		s.stop(m)
	}
	s.until(s.Now() + 100*time.Second)
	for _, m := range all[:4] {
		s.Start(m, scenario.SameDisk)
	}
	s.until(s.Now() + 30*time.Second)
	if err := s.forgetNodes(0, 4); err != nil {
		t.Fatal(err)
	}
	s.until(s.Now() + 30*time.Second)
	s.sell(1, false, all[:4]...)
}

func TestNodesWithANewEpochLengthTakeWrites(t *testing.T) {
	t.Parallel()
	changed := false
	s := openShops(t, func(_ int, cfg *node.Config) {
		if changed {
			cfg.Epoch /= 2
		}
	}, 5)
	s.until(s.midway(s.first))
	changed = true
	for m := range 2 {
		s.stop(m)
		s.Start(m, scenario.SameDisk)
		s.until(s.Now() + 30*time.Second)
	}
	s.sell(1, false, 0, 1)
}

func TestASiteWhoseLastProcessesWereNeverCountedTakesNoWriteInACut(t *testing.T) {
	t.Parallel()
	w, site := startMidMinute(t, inRegions(t, ordinary, 4, 2)), span(4, 6)
	for _, m := range site {
		w.stop(m)
	}
	w.until(w.Open(w.At(w.Now())+3) + time.Second)
	for _, m := range site {
		w.Start(m, scenario.SameDisk)
	}
	w.until(w.Now() + 2*time.Second)
	w.restartIntoCut(site, scenario.SameDisk)
	w.writeFor(time.Minute)
	w.expectWriters(4)
}
