package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestForgetKeepsAsManyAsItIsTold(t *testing.T) {
	t.Parallel()
	f := startWith(t, inRegions(t, scenario.Options{Seed: 1, Day: scenario.Lossy}, 8, 6, 6), sim.Options{Unfed: true, Unchecked: true})
	f.until(f.midway(5))
	crash(f, span(14, 20))
	f.until(f.midway(9))
	if err := f.forget(0, 2, 3); err != nil {
		t.Fatal(err)
	}
	f.want(12, span(0, 14), 14, 17)
}

func TestASecondForgetInOneEpochHolds(t *testing.T) {
	t.Parallel()
	f := startWith(t, inRegions(t, ordinary, 8, 6, 6), sim.Options{Unfed: true, Unchecked: true})
	f.until(f.midway(5))
	crash(f, span(16, 20))
	f.until(f.midway(9))
	for _, keep := range []int{4, 2} {
		if err := f.forget(0, 2, keep); err != nil {
			t.Fatal(err)
		}
		f.until(f.Now() + time.Second)
	}
	f.wantWhole(12, span(0, 16))
}

func TestCrashedNodesAgeOutThoughTheirRegionRestartsOnEmptyDisks(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := startWith(t, inRegions(t, ordinary, 4, 4), sim.Options{Unfed: true, Unchecked: true})
	f.until(f.midway(5))
	crash(f, []int{7})
	for epoch := int64(60); epoch < 300; epoch += 90 {
		f.until(f.midway(epoch))
		f.stop(4, 5, 6)
		f.startAll(span(4, 7), scenario.EmptyDisk)
	}
	f.wantWhole(300, span(0, 7))
}

func TestAnyNodesThatReturnTakeThePlacesThatWereKept(t *testing.T) {
	each(t, map[string][]int{"the first": {14, 15, 16}, "the last": {17, 18, 19}}, func(t *testing.T, back []int) {
		f := startWith(t, inRegions(t, lossy, 8, 6, 6), sim.Options{Unfed: true, Unchecked: true})
		f.until(f.midway(5))
		crash(f, span(14, 20))
		f.until(f.midway(9))
		testtool.Must(t, f.forget(0, 2, 3))
		f.want(12, span(0, 14), 14, 17)
		f.startAll(back[:2], scenario.SameDisk)
		f.want(18, span(0, 14), 16, 17)
		f.Start(back[2], scenario.EmptyDisk)
		f.wantWhole(24, append(span(0, 14), back...))
	})
}
