package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

func TestEachSideOfAPartitionAnswersForItself(t *testing.T) {
	each(t, map[string]time.Duration{
		"cut as the window opens":   -10 * time.Second,
		"cut well before the close": -3400 * ms,
		"cut just before the close": -100 * ms,
	}, func(t *testing.T, at time.Duration) {
		f := start(t, inRegions(t, lossy, 100, 40, 30, 20, 6, 3, 1))
		// Three whole regions, and four nodes of a fourth.
		small := span(186, 200)
		large := without(f.all, small...)
		f.until(f.Close(3) + at)
		heal := f.Cut(scenario.Nodes(small...))
		for epoch := int64(3); epoch <= 6; epoch++ {
			a := f.want(epoch, large, 186, 200)
			f.wantRegion(a, 0, 100, 100)
			f.wantRegion(a, 3, 16, 20)
			f.wantRegion(a, 4, 0, 6)
			a = f.want(epoch, small, 14, 200)
			f.wantRegion(a, 0, 0, 100)
			f.wantRegion(a, 3, 4, 20)
			f.wantRegion(a, 6, 1, 1)
		}
		f.until(f.Open(9) - ms)
		heal()
		f.wantWhole(9, f.all)
		f.check()
	})
}

func TestALoneNodeAnswersForItself(t *testing.T) {
	t.Parallel()
	f := start(t, inRegions(t, lossy, 20, 10))
	f.until(f.midway(3))
	f.Cut(scenario.Nodes(9))
	for epoch := int64(3); epoch <= 8; epoch++ {
		f.want(epoch, []int{9}, 1, 30)
		f.want(epoch, without(f.all, 9), 29, 30)
	}
	f.check()
}

// minutes makes hours of simulated time affordable.
var minutes = scenario.Options{Epoch: time.Minute}

func TestAMinorityNeverBelievesItIsTheWhole(t *testing.T) {
	testtool.Long(t)
	each(t, map[string][]int{
		"a region":             span(8, 12),
		"part of each region":  {0, 1, 8},
		"exactly half of each": {0, 1, 2, 3, 8, 9},
	}, func(t *testing.T, small []int) {
		s := inRegions(t, minutes, 8, 4)
		s.Seeds = []int{small[0], small[1], 7}
		f := start(t, s)
		f.until(f.midway(3))
		f.Cut(scenario.Nodes(small...))
		// For three hours, one node after another restarts, with each kind of disk.
		kinds := []scenario.Disk{scenario.SameDisk, scenario.EmptyDisk, scenario.OldDisk}
		for turn, epoch := 0, int64(5); epoch < 185; turn, epoch = turn+1, epoch+10 {
			f.until(f.midway(epoch))
			f.restart(small[turn%len(small)], kinds[turn/2%len(kinds)])
			f.want(epoch+2, small, len(small), 12)
		}
		// Then all of them at once.
		for _, m := range small {
			f.restart(m, scenario.SameDisk)
		}
		f.want(f.At(f.Now())+2, small, len(small), 12)
		for _, p := range f.Record().Processes {
			for _, a := range p.Answers {
				if slices.Contains(small, p.Node) && a.Epoch > 3 && a.Figures != nil && a.Expected != 12 {
					t.Fatalf("#%d expects %d in epoch %d", p.Node, a.Expected, a.Epoch)
				}
			}
		}
		f.check()
	})
}

func TestAHealCountsEveryoneWithTheSeedsDown(t *testing.T) {
	testtool.Long(t)
	type split struct {
		sizes []int
		apart func(machine int) bool
		epoch time.Duration
	}
	odd := func(m int) bool { return m%2 == 1 }
	each(t, map[string]split{
		"regions, for an hour":            {[]int{12, 6, 4, 1}, func(m int) bool { return m >= 18 }, time.Minute},
		"one node, for an hour":           {[]int{12, 6}, func(m int) bool { return m == 7 }, time.Minute},
		"interleaved halves, for an hour": {[]int{15, 6}, odd, time.Minute},
		"regions, for ten minutes":        {[]int{20, 10, 8, 1}, func(m int) bool { return m >= 30 }, 10 * time.Second},
		"interleaved halves of 100":       {[]int{83, 20}, odd, 10 * time.Second},
	}, func(t *testing.T, c split) {
		f := start(t, inRegions(t, scenario.Options{Day: scenario.Lossy, Epoch: c.epoch}, c.sizes...))
		live := without(f.all, f.s.Seeds...)
		f.until(f.midway(3))
		heal := f.Cut(scenario.Nodes(slices.DeleteFunc(slices.Clone(live), func(m int) bool { return !c.apart(m) })...))
		for _, m := range f.s.Seeds {
			f.Kill(m)
		}
		f.until(f.Open(65) - ms)
		heal()
		for epoch := int64(65); epoch <= 68; epoch++ {
			if a := f.final(epoch, live); a.Total.Counted != len(live) {
				t.Errorf("window %d after the heal counts %d of the %d that are up", epoch-64, a.Total.Counted, len(live))
			}
		}
		f.check()
	})
}

func TestANodeThatNeverReachedAPeerGivesNoFigures(t *testing.T) {
	each(t, map[string]int{"an ordinary node": 7, "one of the seeds": 0}, func(t *testing.T, lost int) {
		f := start(t, inRegions(t, ordinary, 12))
		heal := f.Cut(scenario.Nodes(lost))
		for epoch := int64(2); epoch <= 8; epoch++ {
			f.wantWhole(epoch, without(f.all, lost))
			for _, a := range []node.Answer{f.Answer(lost, epoch), f.latest(lost)} {
				if a.Status != node.NotConverged || a.Total != nil || a.Reason == "" {
					t.Fatalf("it says %+v", a)
				}
			}
		}
		f.wantLogged(lost, node.ProblemNoPeers, "--join")
		f.until(f.Open(11) - ms)
		heal()
		f.wantWhole(11, f.all)
		if f.shows(lost, node.ProblemNoPeers) {
			t.Error("it still says that no peer answers")
		}
		f.check()
	})
}

// A firewall that drops what comes in leaves nodes that send for ever and never hear a reply.
// They are not connected, so the others owe them no place, but may count those whose parts arrive.
func TestDeafNodesDoNotKeepTheRestFromConverging(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]int{"one in 25": 25, "one in 3": 3}, func(t *testing.T, every int) {
		s := plan(t, scenario.Options{Nodes: 300, Layout: scenario.World, Day: scenario.Lossy, Warmup: 3})
		var deaf []int
		for m := 3; m < 300; m += every {
			deaf = append(deaf, m)
		}
		s.Links = append(s.Links, scenario.LinkFault{
			During: scenario.Span{From: s.Calendar().Close(3) - 8*time.Second, To: s.Calendar().Close(7) + 5*time.Second},
			From:   scenario.Everyone(), To: scenario.Nodes(deaf...), Loss: 1, OneWay: true,
		})
		f := start(t, s)
		hearing := without(f.all, deaf...)
		for epoch := int64(3); epoch <= 5; epoch++ {
			counted := f.final(epoch, hearing).Total.Counted
			if counted < len(hearing) {
				t.Errorf("epoch %d counts %d, but %d nodes hear", epoch, counted, len(hearing))
			}
			f.want(epoch, hearing, counted, 300)
			for _, m := range deaf {
				f.want(epoch, []int{m}, 1, 300)
			}
		}
		f.wantWhole(9, f.all)
		// Deaf nodes could make up the number, so the checker must know each hearing node to be in the answer.
		report := f.check()
		for _, e := range report.Epochs[3:6] {
			if !e.Owed || e.Connected != len(hearing) || e.Wait.Pairs != len(hearing) || e.Wait.Infinite > 0 {
				t.Errorf("epoch %d: want all %d hearing nodes to end on an answer that counts them all, got %d connected, owed %v, %+v",
					e.Epoch, len(hearing), e.Connected, e.Owed, e.Wait.Times)
			}
			t.Logf("epoch %d counts %d of the %d deaf nodes", e.Epoch, e.Answer.Figures.Counted-len(hearing), len(deaf))
		}
		t.Logf("the slowest waited %v", report.Wait.Max)
	})
}
