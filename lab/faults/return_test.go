package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// An old disk has the first save, which comes after the seeds have replied and before any total.
func TestStateSavedBeforeAnyTotalDoesNotMakeASideWhole(t *testing.T) {
	t.Parallel()
	f := start(t, inRegions(t, ordinary, 6, 4, 2))
	side := []int{8, 9}
	f.until(f.midway(3))
	heal := f.Cut(scenario.Nodes(side...))
	for _, m := range side {
		f.restart(m, scenario.OldDisk)
	}
	if a := f.final(6, side); a.Status != node.Partial {
		t.Errorf("they say %+v", a)
	}
	heal()
	f.wantWhole(11, f.all)
}

// The nodes come back behind a cut, on disks that do not know of their stops. The second cut keeps a wrong fall from being undone.
func TestAReturnThatAMinoritySawFirstCancelsItsStop(t *testing.T) {
	t.Parallel()
	f := start(t, inRegions(t, lossy, 30))
	deployed := span(10, 14)
	f.until(f.midway(3))
	f.stop(deployed...)
	f.until(f.midway(4))
	heal := f.Cut(scenario.Nodes(deployed...))
	for _, m := range deployed {
		f.Start(m, scenario.SameDisk)
	}
	f.until(f.Open(7) + time.Second)
	heal()
	f.until(f.Open(8) + 2*time.Second)
	f.Cut(scenario.Nodes(span(24, 30)...))
	f.want(7, span(0, 24), 30, 30)
	f.want(12, span(0, 24), 24, 30)
}

func TestAWindowFindsTheEpochWithTheLowestCoverage(t *testing.T) {
	t.Parallel()
	f := unfed(t, 20)
	rest := span(0, 10)
	f.until(f.midway(3))
	f.confirm(f.all)
	f.stop(span(10, 20)...)
	for epoch := int64(8); epoch <= 9; epoch++ {
		f.until(f.midway(epoch))
		f.confirm(rest[epoch-8:])
	}
	f.wantWhole(9, rest)
	var window *node.Window
	f.With(0, func(n *node.Node, now clock.Time) {
		n.Read(now, node.Ask{Epoch: new(f.Base() + 9), Window: 2 * f.Length}, func(r node.Result, err error) {
			testtool.Must(t, err)
			window = r.Window
		})
	})
	f.until(f.Now() + time.Second)
	requests := summary.Key{Kind: summary.Counter, Name: "requests"}
	if window == nil || window.MostExpected != 20 || window.Lowest[requests] != (summary.Coverage{Whole: 10, Expected: 20}) {
		t.Errorf("with 10 of 20 and 9 of 10, the window is %+v", window)
	}
}
