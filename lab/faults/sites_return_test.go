package faults

import (
	"math/rand/v2"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestManySitesThatReturnOnEmptyDisksAreExpectedOnce(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const sites, lost, last = 81, 57, 3
	untilOneFails(30, func(t *testing.T, seed uint64) {
		f := startWith(t, plan(t, scenario.Options{Seed: seed, Nodes: sites, Sites: sites, Layout: scenario.Equal}), sim.Options{Unfed: true, Unchecked: true})
		down := without(f.all, f.s.Seeds...)
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(down), func(i, j int) { down[i], down[j] = down[j], down[i] })
		f.until(f.Open(6) + 4*time.Second)
		for _, m := range down[:lost] {
			f.Kill(m)
		}
		for i, wave := range [][]int{down[last:lost], down[:last]} {
			f.until(f.Open(7+2*int64(i)) + time.Second)
			for _, m := range wave {
				f.Start(m, scenario.EmptyDisk)
			}
		}
		f.until(f.midway(14))
		if a := f.latest(f.s.Seeds[0]); a.Expected > len(f.all) {
			t.Errorf("%d nodes run, and %d are expected", len(f.all), a.Expected)
		} else if a.Expected < len(f.all) {
			t.Errorf("only %d are expected", a.Expected)
		}
	})(t)
}
