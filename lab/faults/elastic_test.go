package faults

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestScaleInTakesEffectAfterSixEpochs(t *testing.T) {
	testtool.Long(t)
	each(t, map[string][]int{
		"30%": span(10, 22), "half": span(10, 30), "a whole region": span(30, 40), "nine tenths": span(4, 40),
	}, func(t *testing.T, stopped []int) {
		f := start(t, inRegions(t, lossy, 30, 10))
		rest := without(f.all, stopped...)
		f.until(f.midway(3))
		f.stop(stopped...)
		// A crash meanwhile is not taken for the return of a node that stopped.
		f.until(f.midway(8) - 3*time.Second)
		f.restart(3, scenario.SameDisk)
		f.want(7, rest, len(rest), 40)
		f.want(8, rest, len(rest)-1, 40)
		a := f.wantWhole(9, rest)
		for _, r := range a.Total.Regions() {
			if r.Counted == 0 {
				t.Errorf("the answer still has %+v", r)
			}
		}
		f.restart(2, scenario.OldDisk)
		f.wantWhole(13, rest)
		f.check()
	})
}

func TestACrashOnAnEmptyDiskDoesNotCancelAnothersStop(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]int{"a region of 2": 2, "of 3": 3, "of 9": 9, "of 60": 60}, func(t *testing.T, size int) {
		for after := range int64(4) {
			s := inRegions(t, lossy, 4, size)
			s.Seed, s.Seeds = uint64(after), []int{0}
			f := start(t, s)
			f.until(f.midway(3))
			f.stop(4)
			f.until(f.midway(3+after) + 3*time.Second)
			f.restart(5, scenario.EmptyDisk)
			f.wantWhole(9, without(f.all, 4))
			f.check()
		}
	})
}

func TestALongCrashDoesNotCancelAnothersStop(t *testing.T) {
	testtool.Long(t)
	each(t, disks, func(t *testing.T, disk scenario.Disk) {
		for _, size := range []int{3, 9, 60} {
			for _, down := range []int64{7, 25, 60} {
				s := inRegions(t, lossy, 4, size)
				s.Seeds = []int{0}
				f := start(t, s)
				f.until(f.midway(3))
				f.Kill(5)
				f.until(f.midway(3 + down))
				f.stop(4)
				f.Start(5, disk)
				f.wantWhole(9+down, without(f.all, 4))
				f.check()
			}
		}
	})
}

// Only neighbours get a goodbye, so other contacts tell each successor of a predecessor. The cut keeps a wrong fall from being undone.
func TestAReturnOnAnEmptyDiskCancelsItsOwnStop(t *testing.T) {
	t.Parallel()
	f := start(t, inRegions(t, lossy, 40))
	f.until(f.midway(3))
	f.Cut(scenario.Nodes(38, 39))
	for _, m := range span(4, 12) {
		f.stop(m)
		f.Start(m, scenario.EmptyDisk)
	}
	f.want(10, span(0, 38), 38, 40)
	f.check()
}

// Whether the others' goodbyes leave them marked as down varies with the seed.
func TestTheLastNodeOfAFleetAnswersAfterARestart(t *testing.T) {
	for seed := range uint64(30) {
		s := inRegions(t, lossy, 4)
		s.Seed, s.Seeds = seed, []int{0} // a node waits for any other seed that it is given
		f := start(t, s)
		f.until(f.midway(3))
		f.stop(1, 2, 3)
		f.wantWhole(9, []int{0})
		f.until(f.midway(18)) // by when it has saved its state again
		f.restart(0, scenario.SameDisk)
		f.wantWhole(20, []int{0})
		f.check()
	}
}

func TestABlueGreenDeploy(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]int64{"blue stops at once": 3, "in the next epoch": 4, "later": 6}, func(t *testing.T, switchOver int64) {
		s := inRegions(t, lossy, 24)
		blue, green := span(0, 12), span(12, 24)
		for _, m := range green {
			s.Nodes[m].Spare = true
		}
		f := start(t, s)
		f.until(f.Open(3) + time.Second)
		for _, m := range green {
			f.Start(m, scenario.EmptyDisk)
		}
		f.until(f.midway(switchOver))
		f.stop(blue...)
		f.wantWhole(switchOver+6, green)
		f.check()
	})
}

func TestARollingDeployDoesNotHideAPartition(t *testing.T) {
	testtool.Long(t)
	each(t, disks, func(t *testing.T, disk scenario.Disk) {
		f := start(t, inRegions(t, lossy, 30))
		f.until(f.midway(3))
		f.Cut(scenario.Nodes(span(22, 30)...))
		for i := range 8 {
			f.until(f.midway(4 + int64(i)))
			f.stop(4+2*i, 5+2*i)
			f.Start(4+2*i, disk)
			f.Start(5+2*i, disk)
		}
		f.want(20, span(0, 22), 22, 30)
		f.check()
	})
}

func TestAStopThatNoMajoritySawIsACrash(t *testing.T) {
	t.Parallel()
	f := start(t, inRegions(t, lossy, 20, 10))
	f.until(f.midway(3))
	heal := f.Cut(scenario.Regions(1))
	f.until(f.midway(4))
	f.stop(25, 26, 27)
	f.want(11, span(20, 25), 7, 30)
	heal()
	f.want(14, without(f.all, 25, 26, 27), 27, 30)
	f.check()
}

func (f *fleet) forget(machine, region, keep int) (err error) {
	f.With(machine, func(n *node.Node, now clock.Time) { err = n.Forget(now, f.s.Regions[region], keep) })
	return err
}

func TestForgettingHalfOfALiveRegion(t *testing.T) {
	t.Parallel()
	f := start(t, inRegions(t, lossy, 20, 4))
	rest := without(f.all, span(6, 20)...)
	f.until(f.midway(3))
	for _, m := range span(6, 20) {
		f.Kill(m)
	}
	f.want(3, rest, 10, 24)
	if err := f.forget(22, 0, 5); err == nil || !strings.Contains(err.Error(), "--keep 6") || f.forget(22, 0, 20) == nil {
		t.Errorf("keeping too few gives %v, or keeping all passes", err)
	}
	if err := f.forget(22, 0, 6); err != nil {
		t.Fatal(err)
	}
	f.wantWhole(5, rest)
	f.restart(4, scenario.OldDisk)
	f.wantWhole(9, rest)
}

func TestForgetIsRefusedWhereItCouldBeWrong(t *testing.T) {
	t.Parallel()
	f := start(t, inRegions(t, lossy, 30, 12))
	f.until(f.midway(3))
	f.StepClock(8, 24*time.Hour)
	f.restart(9, scenario.SameDisk)
	if f.forget(9, 1, 0) == nil {
		t.Error("a node with no answer forgot a live region")
	}
	f.until(f.midway(4))
	if err := f.forget(8, 1, 0); err == nil || !strings.Contains(err.Error(), "clock") {
		t.Errorf("a node whose clock is a day ahead says %v", err)
	}
	f.StepClock(8, -24*time.Hour)
	f.wantWhole(6, f.all)
	f.Cut(scenario.Regions(1))
	f.want(9, span(0, 30), 30, 42)
}

func TestASideWithoutSavedStateWaitsForItsSeeds(t *testing.T) {
	each(t, map[string]bool{"until the cut heals": true, "until an operator says so": false}, func(t *testing.T, heals bool) {
		f := start(t, inRegions(t, lossy, 12))
		side := []int{0, 7}
		f.until(f.midway(3))
		heal := f.Cut(scenario.Nodes(side...))
		f.restart(0, scenario.EmptyDisk)
		f.restart(7, scenario.EmptyDisk)
		wantPartial := func() {
			want := []string{sim.Address(1).String(), sim.Address(2).String()}
			if a := f.final(6, side); a.Status != node.Partial || a.Expected != 2 || !slices.Equal(a.UnreachedSeeds, want) {
				t.Errorf("they say %+v", a)
			}
		}
		wantPartial()
		if heals {
			heal()
			f.wantWhole(10, f.all)
		} else {
			f.With(7, func(n *node.Node, now clock.Time) { testtool.Must(t, n.ForgetSeeds(now)) })
			f.wantWhole(10, side)
		}
		wantPartial()
	})
}

func TestAJoinerInheritsThatTheSeedsWereReached(t *testing.T) {
	t.Parallel()
	f := start(t, inRegions(t, lossy, 30))
	f.until(f.midway(3))
	f.Kill(1)
	f.Kill(2)
	f.restart(9, scenario.EmptyDisk)
	f.want(4, without(f.all, 1, 2), 28, 30)
}

func TestEveryCloneIsExpected(t *testing.T) {
	t.Parallel()
	s := inRegions(t, lossy, 2)
	all := []int{0, 1, s.AddSpare(1, 0), s.AddSpare(1, 0)}
	f := startWith(t, s, sim.Options{Unfed: true})
	f.Start(all[2], scenario.EmptyDisk)
	f.Start(all[3], scenario.EmptyDisk)
	f.until(f.midway(3))
	confirmed := 0
	for _, m := range all {
		if f.request(m, 1).Counted {
			confirmed++
		}
	}
	f.wantRequests(f.want(3, all, 2, 4), confirmed, 0)
}

func TestACloneIsCountedOnceItIsAlone(t *testing.T) {
	t.Parallel()
	s := inRegions(t, lossy, 10)
	twin := s.AddSpare(9, 0)
	f := start(t, s)
	f.until(f.midway(2))
	f.Start(twin, scenario.EmptyDisk)
	f.until(f.Close(4) - 100*ms)
	f.Kill(9)
	f.wantWhole(5, append(span(0, 9), twin))
	f.check()
}

func TestRegionsThatCannotBothBe(t *testing.T) {
	names := map[uint32]string{}
	var older, newer string
	for i := 0; older == ""; i++ {
		newer = fmt.Sprint("site-", i)
		older, names[ident.RegionOf(newer)] = names[ident.RegionOf(newer)], newer
	}
	type pair struct {
		first, second, word string
		counted             int
	}
	each(t, map[string]pair{"one hash": {older, newer, "hash", 10}, "another case": {"fra", "FRA", "case", 11}}, func(t *testing.T, c pair) {
		s := inRegions(t, lossy, 10, 1)
		s.Nodes[10].Spare = true
		f := startWith(t, s, sim.Options{Unfed: true, Configure: func(m int, cfg *node.Config) {
			if cfg.Region = c.first; m == 10 {
				cfg.Region = c.second
			}
		}})
		f.until(f.midway(2))
		f.Start(10, scenario.EmptyDisk)
		f.want(4, f.all, c.counted, c.counted)
		if f.wantLogged(10, node.ProblemRegion, c.word, c.first); f.request(10, 1).Counted != (c.counted == 11) {
			t.Errorf("its receipt is %+v", f.request(10, 1))
		}
	})
}

func TestARegionOverTheLimitIsRefused(t *testing.T) {
	t.Parallel()
	s := inRegions(t, ordinary, 3, 1)
	s.Nodes[3].Spare = true
	f := startWith(t, s, sim.Options{Unfed: true, Configure: func(m int, cfg *node.Config) {
		if m > 0 {
			return
		}
		// Saved state of format 1 from the future, with no contacts and as many regions as there may be.
		cfg.Saved = wire.AppendInt(append(binary.AppendVarint([]byte{1}, 4e9), 0, 0, 0, 0, 0), ident.MaxRegions)
		cfg.Saved = append(wire.AppendBytes(cfg.Saved, cfg.Region), 3, 0)
		for i := range ident.MaxRegions - 1 {
			cfg.Saved = append(wire.AppendBytes(cfg.Saved, fmt.Sprint("site-", i)), 1, 0)
		}
	}})
	f.until(f.midway(2))
	f.Start(3, scenario.EmptyDisk)
	f.want(4, f.all, 3, ident.MaxRegions+2)
	f.wantLogged(3, node.ProblemRegion, "16384 regions", "--region")
	if r := f.request(3, 1); r.Counted || !strings.Contains(r.Reason, "limit") {
		t.Errorf("its receipt is %+v", r)
	}
	if sent := slices.Max(f.Record().Traffic[4].Sent); sent > 200_000 {
		t.Errorf("a node sends %d bytes in an epoch", sent)
	}
}
