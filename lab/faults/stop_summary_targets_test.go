package faults

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// settlesPastACut stops the last machine early in epoch 4, and cuts others off from just before the close until after the last call.
func (f *fleet) settlesPastACut(cut []int) {
	f.t.Helper()
	stopper := len(f.all) - 1
	f.until(f.Open(4) + time.Second)
	f.confirm(f.all)
	f.stop(stopper)
	f.until(f.Close(4) - 100*ms)
	heal := f.Cut(scenario.Nodes(cut...))
	f.until(f.Close(4) + 8*time.Second)
	heal()
	rest := without(without(f.all, cut...), stopper)
	if a := f.final(4, rest); a.Total.Counted < len(rest) {
		f.t.Errorf("the answer counts only %d of the nodes that run on its side", a.Total.Counted)
	}
	f.wantSettled(4, without(f.all, stopper), len(f.all), 0, 1)
}

func TestAStoppedNodeSettlesThoughItsRegionIsCutOff(t *testing.T) {
	testtool.Long(t)
	each(t, map[string][2]int{"a small region": {8, 5}, "a large one": {80, 70}}, func(t *testing.T, sizes [2]int) {
		inFleets(t, 4, func(t *testing.T, o scenario.Options) {
			f := startWith(t, inRegions(t, o, sizes[:]...), sim.Options{Unfed: true, Unchecked: true})
			f.settlesPastACut(span(sizes[0], len(f.all)-1))
		})
	})
}

func TestStoppedNodesSeriesSettleThoughTheirRegionIsCutOff(t *testing.T) {
	testtool.Long(t)
	// After a lost datagram a summary may go to a hand-over target in another region, and is then counted there.
	each(t, map[string]int{"adopted in their region": 22, "adopted anywhere": 24}, func(t *testing.T, most int) {
		inFleets(t, 4, func(t *testing.T, o scenario.Options) {
			f := startTenanted(t, o, 20000, 60, 12, 10, 8)
			f.after(3, 7*time.Second)
			f.watch(span(0, 3))
			if most == 22 {
				f.Impair(scenario.LinkFault{From: scenario.Nodes(28, 29), To: scenario.Regions(0, 1), Loss: 1})
			}
			f.stop(28)
			f.stop(29)
			f.after(4, -100*ms)
			heal := f.Cut(scenario.Regions(2))
			f.after(4, 8*time.Second)
			heal()
			f.after(5, 8*time.Second)
			counted := min(max(f.final(4, span(0, 22)).Total.Counted, 22), most)
			f.want(4, span(0, 22), counted, 30)
			f.wantAllHits(span(0, 28))
			f.hits[4] = f.hits[4] / 30 * counted
			f.wantHits(4)
		})
	})
}

// If their stops reached the rest and their starts did not, 26 of 28 would pass for the whole fleet.
func TestNodesThatRestartBeforeTheirRegionIsCutOffStayExpected(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inFleets(t, 4, func(t *testing.T, o scenario.Options) {
		f := startWith(t, inRegions(t, o, 13, 13, 4), sim.Options{Unfed: true, Unchecked: true})
		f.until(f.Open(4) + time.Second)
		f.confirm(f.all)
		for _, m := range []int{28, 29} {
			f.stop(m)
			f.Start(m, scenario.SameDisk)
			f.until(f.Now() + 1500*ms)
		}
		heal := f.Cut(scenario.Regions(2))
		f.wantRequests(f.want(4, span(0, 26), 26, 30), 26, 0)
		for epoch := int64(5); epoch < 13; epoch++ {
			f.want(epoch, span(0, 26), 26, 30)
		}
		heal()
		f.wantSettled(4, span(0, 26), 30, 0, 2)
		f.wantSettled(4, span(26, 30), 30, 0, 2)
	})
}

// Hand-over targets that are back in time bring the stop with the readings.
func TestAStopIsTakenOffThoughItsRegionIsLate(t *testing.T) {
	t.Parallel()
	inFleets(t, 4, func(t *testing.T, o scenario.Options) {
		f := startWith(t, inRegions(t, o, 8, 5), sim.Options{Unfed: true, Unchecked: true})
		f.until(f.Open(4) + time.Second)
		f.confirm(f.all)
		f.stop(12)
		f.until(f.Close(4) - 100*ms)
		heal := f.Cut(scenario.Regions(1))
		f.until(f.Close(4) + 4*time.Second)
		heal()
		f.wantRequests(f.want(4, span(0, 12), 13, 13), 13, 1)
		f.wantWhole(11, span(0, 12))
	})
}

func TestAStoppedNodeSettlesThoughAllItsHandOverTargetsAreCutOff(t *testing.T) {
	t.Parallel()
	f, others := unfed(t, 13), span(0, 12)
	hash := func(m int) uint64 { return ident.Of(f.s.Regions[0], f.s.Nodes[m].Name).Node }
	slices.SortFunc(others, func(a, b int) int { return cmp.Compare(hash(a)^hash(12), hash(b)^hash(12)) })
	f.settlesPastACut(others[:5])
}

// The hosts stall for 350 ms in every 500, from 2 s before the close. With no cut they count every node all the same.
func TestNodesThatReturnToStarvedHostsAreCounted(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	untilOneFails(30, func(t *testing.T, seed uint64) {
		f := startTenanted(t, scenario.Options{Seed: seed, Day: scenario.Lossy}, 20000, 60, 8, 7)
		f.after(3, 240*ms)
		f.watch(span(0, 3))
		heal := f.Cut(scenario.Nodes(8+int(seed%6), 14))
		for at := -2 * time.Second; at < 13*time.Second; at += 500 * ms {
			f.after(7, at+10*ms)
			for _, m := range f.all {
				f.Pause(m)
			}
			f.after(7, at+360*ms)
			for _, m := range f.all {
				f.Resume(m)
			}
			if at == 0 {
				heal()
			}
		}
		f.after(8, 8*time.Second)
		f.wantHits(7)
	})(t)
}
