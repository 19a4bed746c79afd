package faults

import (
	"cmp"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestSilentNodesAgeOutOnlyInReachableRegions(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]scenario.Options{"10 s epochs": lossy, "1 min epochs": minutes}, func(t *testing.T, o scenario.Options) {
		f := start(t, inRegions(t, o, 8, 4, 2))
		f.until(f.midway(3))
		gone := []int{6, 7, 12, 13}
		for _, m := range gone {
			f.Kill(m)
		}
		live := without(f.all, gone...)
		f.want(3+f.At(5*time.Minute), live, 10, 14)
		a := f.want(3+f.At(time.Hour), live, 10, 12)
		f.wantRegion(a, 0, 6, 6)
		f.wantRegion(a, 2, 0, 2)

		// An old disk does not bring them back; they do that themselves.
		now := f.At(f.Now())
		f.restart(4, scenario.OldDisk)
		f.want(now+2, live, 10, 12)
		for _, m := range gone {
			f.Start(m, scenario.SameDisk)
		}
		f.wantWhole(now+6, f.all)
		f.check()
	})
}

func TestNothingAgesOutWithoutAMajority(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := start(t, inRegions(t, minutes, 12))
	f.until(f.midway(3))
	for _, m := range span(6, 12) {
		f.Kill(m)
	}
	f.want(125, span(0, 6), 6, 12)
	f.check()
}

func TestLeavingTakesEffectAtOnce(t *testing.T) {
	each(t, map[string][]int{
		"one node":          {9},
		"a whole region":    span(30, 35),
		"most of the fleet": span(8, 35),
	}, func(t *testing.T, leavers []int) {
		f := start(t, inRegions(t, lossy, 20, 10, 5))
		rest := without(f.all, leavers...)
		f.until(f.midway(3))
		for _, m := range leavers {
			f.Leave(m)
		}
		f.want(3, rest, 35, 35)
		for _, m := range leavers {
			if f.Running(m) {
				t.Errorf("#%d is still running", m)
			}
		}
		f.wantWhole(4, rest)
		f.restart(5, scenario.OldDisk)
		f.wantWhole(7, rest)
		f.check()
	})
}

func TestLeavingInSuccessiveEpochs(t *testing.T) {
	t.Parallel()
	f := start(t, inRegions(t, lossy, 20, 10))
	for i := range 6 {
		f.until(f.midway(3 + int64(i)))
		f.Leave(19 - i)
	}
	f.wantWhole(9, without(f.all, span(14, 20)...))
	f.check()
}

func TestForgettingARegion(t *testing.T) {
	t.Parallel()
	f := start(t, inRegions(t, lossy, 20, 10, 8))
	forget := func(region string) (err error) {
		f.With(4, func(n *node.Node, now clock.Time) { err = n.Forget(now, region, 0) })
		return err
	}
	rest := span(0, 30)
	f.until(f.midway(3))
	for _, m := range span(30, 38) {
		f.Kill(m)
	}
	f.want(3, rest, 30, 38)
	if forget(f.s.Regions[1]) == nil || forget("atlantis") == nil {
		t.Error("a counted region, or an unknown one, was forgotten")
	}
	if err := forget(f.s.Regions[2]); err != nil {
		t.Fatal(err)
	}
	f.wantWhole(6, rest)
	f.restart(25, scenario.OldDisk)
	if a := f.wantWhole(10, rest); len(a.Total.Regions()) != 2 {
		t.Errorf("the answer still names it: %+v", a.Total.Regions())
	}
	for _, m := range span(30, 38) {
		f.Start(m, scenario.SameDisk)
	}
	f.wantWhole(14, f.all)
	f.checkBut(check.Expectation) // the checker does not know of forget
}

func TestExpectReplacesWhatTheFleetBelieves(t *testing.T) {
	each(t, map[string]int{"more than there are": 40, "fewer": 10}, func(t *testing.T, expect int) {
		f := startWith(t, inRegions(t, ordinary, 20), sim.Options{Configure: func(_ int, cfg *node.Config) { cfg.Expect = expect }})
		f.want(3, f.all, 20, max(expect, 20))
		for _, m := range span(12, 20) {
			f.Kill(m)
		}
		f.want(6, span(0, 12), 12, max(expect, 12))
		f.checkBut(check.Expectation) // the checker does not know of --expect
	})
}

func TestStopHandsOverTheClosedEpochAndStaysExpected(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"at the close": 15 * ms, "while totals spread": 150 * ms, "at rest": 3 * time.Second},
		func(t *testing.T, after time.Duration) {
			f := start(t, inRegions(t, lossy, 30, 10, 3, 1))
			// A quarter of the fleet, so that carriers are among them.
			stopped := []int{4, 8, 12, 16, 20, 24, 28, 32, 36, 40, 43}
			rest := without(f.all, stopped...)
			f.until(f.Close(3) + after)
			for _, m := range stopped {
				f.Stop(m)
			}
			f.until(f.Now() + 2500*ms)
			for _, m := range stopped {
				if f.Running(m) {
					t.Errorf("#%d is still running after 2.5 s", m)
				}
			}
			f.want(3, rest, 44, 44)
			f.want(4, rest, 44, 44)
			f.want(5, rest, 33, 44)
			f.check()
		})
}

// The checker would call these answers a disagreement, so they are checked here alone.
func TestExpectIsNotLearnedByPeers(t *testing.T) {
	expect := map[int]int{1: 40, 2: 10}
	f := startWith(t, inRegions(t, ordinary, 20), sim.Options{Configure: func(m int, cfg *node.Config) { cfg.Expect = expect[m] }})
	wantAll := func(epoch int64, machines []int) {
		f.until(f.midway(epoch))
		for _, m := range machines {
			expected, status := max(cmp.Or(expect[m], 20), len(machines)), node.Partial
			if expected == len(machines) {
				status = node.Converged
			}
			if a := f.latest(m); a.Total == nil || a.Total.Counted != len(machines) || a.Expected != expected || a.Status != status {
				t.Errorf("#%d says %+v; want %v, %d of %d", m, a, status, len(machines), expected)
			}
		}
	}
	wantAll(5, f.all)
	for _, m := range span(12, 20) {
		f.Kill(m)
	}
	wantAll(8, span(0, 12))
}

// With short epochs a node is still handing over at the next close, and has already begun that epoch.
func TestLeavingWithShortEpochsIsNotUndone(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := start(t, inRegions(t, scenario.Options{Day: scenario.Lossy, Epoch: time.Second, Warmup: 6}, 10, 10, 10))
	for i := range 20 {
		epoch := int64(8 + 6*i)
		f.until(f.midway(epoch))
		f.Leave(29 - i)
		f.wantWhole(epoch+3, span(0, 29-i))
	}
}
