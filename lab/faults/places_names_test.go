package faults

import (
	"regexp"
	"slices"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/lot"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

var regionSizes = map[string][]int{"one region": {12}, "three": {12, 10, 4}}

func TestPlacesOutlastARollingRestart(t *testing.T) {
	each(t, disks, func(t *testing.T, disk scenario.Disk) {
		within(t, regionSizes, func(t *testing.T, sizes []int) {
			f := startShort(t, cutOff, sizes...)
			for _, m := range f.rest {
				f.stop(m)
				f.Start(m, disk)
				f.pass(2)
			}
			f.startAll(f.spares, scenario.EmptyDisk)
			running := slices.Concat(f.rest, f.spares)
			f.want(f.At(f.Now())+1, running, len(running), len(running)+4)
		})
	})
}

// The newcomers start beside the others, so no total shows the region short of the silent nodes.
func TestPlacesOutlastARestartOfAllWhoKnewThem(t *testing.T) {
	testtool.Long(t)
	ends := map[string]func(*fleet, []int){"crash": crash, "stop": func(f *fleet, machines []int) { f.stop(machines...) }}
	each(t, ends, func(t *testing.T, end func(*fleet, []int)) {
		within(t, regionSizes, func(t *testing.T, sizes []int) {
			within(t, map[string]int64{"at once": 0, "soon": 2, "slowly": 9}, func(t *testing.T, down int64) {
				f, mates := startShort(t, cutOff, sizes...), span(0, 8)
				end(f.fleet, mates)
				f.pass(down)
				f.startAll(mates, scenario.SameDisk)
				f.startAll(f.spares, scenario.EmptyDisk)
				running := slices.Concat(f.rest, f.spares)
				f.want(f.At(f.Now())+3, running, len(running), len(running)+4)
			})
		})
	})
}

func TestARegionThatVanishesWholeKeepsItsPlaces(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]int64{"soon": 1, "after all the others have lost their disks": 0}, func(t *testing.T, after int64) {
		f := startShort(t, func(f *fleet, _ []int) { cutOff(f, span(8, 12)) }, 8, 4)
		f.pass(after)
		if after == 0 {
			f.pass(10)
			for _, m := range f.rest {
				f.stop(m)
				f.Start(m, scenario.EmptyDisk)
				f.pass(2)
			}
		}
		f.startAll(f.spares, scenario.EmptyDisk)
		running := slices.Concat(f.rest, f.spares)
		f.neverConverged(f.At(f.Now())+2, f.rest)
		f.want(f.At(f.Now())+1, running, 12, 16)
	})
}

func TestARegionThatComesBackWholeAddsNoPlaces(t *testing.T) {
	testtool.Long(t)
	each(t, disks, func(t *testing.T, disk scenario.Disk) {
		f := startShort(t, crash, 8, 4)
		f.pass(25)
		for _, m := range f.silent {
			f.Start(m, disk)
			f.pass(1)
		}
		f.wantWhole(f.At(f.Now())+2, f.all)
	})
}

func TestPlacesOutlastTheReplacementOfAllWhoKnewThem(t *testing.T) {
	t.Parallel()
	// Two of the region's four are silent. The other two are replaced at once, and then two more start.
	f := startShort(t, func(f *fleet, _ []int) { cutOff(f, span(10, 12)) }, 8, 4)
	f.stop(8, 9)
	f.startAll(f.spares[:2], scenario.EmptyDisk)
	f.pass(9)
	f.startAll(f.spares[2:], scenario.EmptyDisk)
	f.want(f.At(f.Now())+2, append(span(0, 8), f.spares...), 12, 14)
}

func TestARegionThatVanishesInALargeFleetsFirstMinuteKeepsItsPlaces(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := startShort(t, cutOff, 8, 4, 58)
	f.startAll(f.spares, scenario.EmptyDisk)
	f.want(f.At(f.Now())+3, f.rest, 70, 74)
}

// upgrade crashes four nodes of a region. It then restarts the others from saved state that has no names, and starts four newcomers.
func upgrade(t *testing.T, nodes int) {
	s := inRegions(t, lossy, nodes+4)
	rest, silent, spares := span(0, nodes-4), span(nodes-4, nodes), span(nodes, nodes+4)
	for _, m := range spares {
		s.Nodes[m].Spare = true
	}
	f := startWith(t, s, sim.Options{Unfed: true, Configure: func(_ int, cfg *node.Config) {
		// The trailer begins with the number of seeds and the length of the first, which is the only text with a dot.
		if seed := regexp.MustCompile(`(\d+\.){3}\d+:\d+`).FindIndex(cfg.Saved); seed != nil {
			cfg.Saved = cfg.Saved[:seed[0]-2]
		}
	}})
	f.until(f.midway(4))
	crash(f, silent)
	f.until(f.midway(7))
	f.stop(rest...)
	f.until(f.midway(10))
	for _, m := range rest {
		f.Start(m, scenario.SameDisk)
	}
	f.until(f.midway(16))
	for _, m := range spares {
		f.Start(m, scenario.EmptyDisk)
	}
	f.want(19, slices.Concat(rest, spares), nodes, nodes+4)
}

func TestNodesThatVanishedBeforeAnUpgradeKeepTheirPlaces(t *testing.T) {
	t.Parallel()
	upgrade(t, 12)
}

func TestNodesThatVanishedFromALargerRegionBeforeAnUpgradeKeepTheirPlaces(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	upgrade(t, 40)
}

// Twenty nodes crash before the draw, and twenty in its epoch. The newcomers start after it.
func TestPlacesInALargeRegionOutlastItsTop(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const nodes, draw = 1030, 3
	var s *scenario.Scenario
	top := func(epoch int64) uint64 { return lot.Tree{Epoch: s.Base() + epoch}.Point(ident.RegionOf(s.Regions[0])) }
	for seed := uint64(0); s == nil || top(draw-1) == top(draw); seed++ {
		s = inRegions(t, scenario.Options{Seed: seed}, nodes+20)
	}
	for _, m := range span(nodes, nodes+20) {
		s.Nodes[m].Spare = true
	}
	f := startWith(t, s, sim.Options{Unfed: true})
	f.until(f.midway(draw - 1))
	crash(f, span(nodes-20, nodes))
	f.until(f.midway(draw))
	crash(f, span(nodes-40, nodes-20))
	f.until(f.midway(draw + 1))
	for _, m := range span(nodes, nodes+20) {
		f.Start(m, scenario.EmptyDisk)
	}
	f.want(draw+2, span(0, nodes-40), nodes-20, nodes+20)
}
