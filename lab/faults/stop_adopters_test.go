package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// countedPastACut stops the last machine early in epoch 4, and cuts others off from just before the close until after the last call.
func (f *fleet) countedPastACut(cut []int) {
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
	if a := f.final(4, rest); a.Total.Counted <= len(rest) {
		f.t.Errorf("the answer counts only the %d nodes that run on its side", a.Total.Counted)
	}
}

func TestAStoppedNodeIsCountedThoughAllItsAdoptersAreCutOff(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A stopped node's readings go out of reach with the three peers that took them", "counts only the", func(t *testing.T) {
		unfed(t, 8, 5).countedPastACut(span(8, 12))
	})
}

// The hosts stall for 350 ms in every 500, from 2 s before the close. With no cut they count every node all the same.
func TestNodesThatReturnToStarvedHostsAreCounted(t *testing.T) {
	t.Parallel()
	known.Bug(t, "Nodes that return from a long cut to starved hosts can be left out", "confirmed hits", untilOneFails(30, func(t *testing.T, seed uint64) {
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
	}))
}
