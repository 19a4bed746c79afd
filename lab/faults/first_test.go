package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/aim"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

// staged plays one scripted epoch with no loss, so that the script alone sets its times.
func staged(t *testing.T, seed uint64, sizes []int, script func(s stage)) *check.Report {
	t.Helper()
	s := inRegions(t, scenario.Options{Seed: seed, Epochs: 1, Loss: new(0.0)}, sizes...)
	script(stage{s, aim.CastOf(s, s.Warmup)})
	return play(t, s)
}

// wantFirstWithin demands that a script puts the first answer off by no more than some time.
func wantFirstWithin(t *testing.T, extra time.Duration, sizes []int, script func(s stage)) {
	seeds(t, 3, func(seed uint64) {
		calm, struck := staged(t, seed, sizes, func(stage) {}), staged(t, seed, sizes, script)
		if struck.First.Max > calm.First.Max+extra {
			t.Errorf("first: %s; on a calm day: %s", struck.First, calm.First)
		}
	})
}

func TestWaitsForTheDeadDoNotAddUp(t *testing.T) {
	testtool.Long(t)
	wantFirstWithin(t, 200*ms, []int{120, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4}, func(s stage) {
		for _, head := range s.rootless() {
			s.kill(-100*ms, s.bystander(head))
		}
		s.kill(-100*ms, s.Gateways(last(s.rootless()))[0])
	})
}

func TestACellIsCountedSoonThoughItsLastParentDiesWithItsParts(t *testing.T) {
	testtool.Long(t)
	wantFirstWithin(t, 400*ms, fiveRegions, func(s stage) {
		parents := s.Cell(last(s.rootless()))
		s.kill(-100*ms, parents[0])
		s.kill(50*ms, parents[1])
	})
}

func TestRestartedCarriersBringNoLatecomersIn(t *testing.T) {
	testtool.Long(t)
	seeds(t, 5, func(seed uint64) {
		r := staged(t, seed, fiveRegions, func(s stage) {
			region := s.Region(last(s.rootless()))
			s.impair(scenario.Cut(scenario.Nodes(region...), s.span(-time.Second, 9*time.Second)))
			for _, m := range s.Carriers(region) {
				s.Add(scenario.Restart(m, s.span(-50*ms, 0).From, 200*ms, scenario.SameDisk)...)
			}
		})
		if r.LateRevisions > 0 || r.Wait.P99 > firstAfterFailure {
			t.Errorf("wait: %s; %s", r.Wait, r.Oddities)
		}
	})
}

func TestALargeMajoritySharesItsSearch(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	r := staged(t, 100, []int{190, 190, 25}, func(s stage) { s.kill(-time.Second, s.Region(len(s.Nodes)-1)...) })
	if sent := r.Bytes.Kinds["search"]; sent == 0 || sent > 500 {
		t.Errorf("a node sends %.0f bytes of searches in an epoch", sent)
	}
}
