package faults

import (
	"slices"
	"testing"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// The last region of a fleet that loses names has the machines up to 70, and then spare ones.
var elsewhere, nameless = span(0, 64), span(64, 70)

func startWithSpares(t *testing.T) *fleet {
	s := inRegions(t, lossy, 34, 20, 10, 18)
	for _, m := range span(70, 82) {
		s.Nodes[m].Spare = true
	}
	f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true, Configure: func(_ int, cfg *node.Config) { cfg.ForgetAfter = agesAfter * s.Epoch }})
	f.until(f.midway(5))
	return f
}

// loseNames crashes the last region's nodes, and restarts all others but #0 on empty disks. Only the region's floor is left.
func (f *fleet) loseNames(running []int) {
	crash(f, running)
	f.until(f.Now() + 2*f.Length)
	crash(f, elsewhere[1:])
	f.startAll(elsewhere[1:], scenario.EmptyDisk)
	f.until(f.Now() + 3*f.Length)
}

func TestNewcomersDoNotTakePlacesWhoseNamesAreLost(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]int{"fewer": 2, "as many": 6, "more": 9}, func(t *testing.T, newcomers int) {
		f, spares := startWithSpares(t), span(70, 70+newcomers)
		f.loseNames(nameless)
		f.startAll(spares, scenario.EmptyDisk)
		first, running := f.At(f.Now()), slices.Concat(elsewhere, spares)
		f.want(first, elsewhere, 64, 70+newcomers)
		for epoch := first + 1; epoch < first+agesAfter; epoch++ {
			f.want(epoch, running, len(running), 70+newcomers)
		}
		// One voter among newcomers looks like a node that is cut off, so the places do not age out by themselves.
		f.want(first+agesAfter+2, running, len(running), 70+newcomers)
		f.obeyNoQuorum(0)
		f.wantWhole(f.At(f.Now())+2, running)
	})
}

func TestAPlaceWhoseNameIsLostAgesOutInAQuorum(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f, spares := startWithSpares(t), span(70, 82)
	f.loseNames(nameless)
	f.startAll(spares, scenario.EmptyDisk)
	running := slices.Concat(elsewhere, spares)
	f.want(f.At(f.Now())+1, running, len(running), len(running)+len(nameless))
	testtool.Must(t, f.operate(0, f.s.Regions[3], len(spares)+1, nil))
	forgotten := f.At(f.Now())
	for epoch := forgotten + 2; epoch <= forgotten+agesAfter; epoch++ {
		f.want(epoch, running, len(running), len(running)+1)
	}
	f.wantWhole(forgotten+agesAfter+2, running)
}

func TestNodesWhoseNamesAreLostAreKnownOnceAllAreBack(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := startWithSpares(t)
	f.loseNames(nameless)
	f.startAll(nameless[:2], scenario.EmptyDisk)
	f.want(f.At(f.Now())+1, elsewhere, 66, 72)
	f.startAll(nameless[2:], scenario.EmptyDisk)
	f.wantWhole(f.At(f.Now())+1, f.all)
}

func TestNamesCanBeLostTwice(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := startWithSpares(t)
	f.loseNames(nameless)
	f.startAll(span(70, 73), scenario.EmptyDisk)
	f.want(f.At(f.Now())+1, elsewhere, 67, 73)
	f.loseNames(span(70, 73))
	f.startAll(span(73, 77), scenario.EmptyDisk)
	f.want(f.At(f.Now())+2, elsewhere, 68, 77)
}

func TestAReplacedNodesDiskDoesNotStandForLostNames(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := startWithSpares(t)
	f.stop(64)
	f.until(f.midway(7))
	f.Start(70, scenario.EmptyDisk)
	f.wantWhole(11, without(span(0, 71), 64))
	f.loseNames(span(65, 71))
	f.Start(64, scenario.SameDisk)
	if a := f.final(f.At(f.Now())+2, elsewhere); a.Expected < 71 {
		t.Errorf("%d nodes are expected, of 71", a.Expected)
	}
}
