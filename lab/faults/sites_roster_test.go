package faults

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// loneSites returns a lossy fleet that has a site for each node.
func loneSites(t *testing.T, sites int) *scenario.Scenario {
	testtool.Long(t)
	t.Parallel()
	s := plan(t, scenario.Options{Day: scenario.Lossy, Nodes: sites, Sites: sites, Layout: scenario.Equal})
	s.Seeds = span(0, 3)
	return s
}

func TestAFleetGrowsToManySitesAndShrinksAgain(t *testing.T) {
	s, first := loneSites(t, 80), without(span(0, 40), 39)
	for _, m := range span(40, 80) {
		s.Nodes[m].Spare = true
	}
	f := start(t, s)
	f.until(f.midway(3))
	f.Kill(39)
	f.until(f.Open(5) + time.Second)
	f.startAll(span(40, 80), scenario.EmptyDisk)
	for epoch := int64(6); epoch <= 8; epoch++ {
		if a := f.want(epoch, without(span(0, 80), 39), 79, 80); !a.Total.IsAbridged() {
			t.Errorf("epoch %d lists every site", epoch)
		}
	}
	f.stop(span(40, 80)...)
	if a := f.want(f.At(f.Now())+roster.StopEpochs+2, first, 39, 40); a.Total.HasRest() || a.Departed != 40 {
		t.Errorf("%d have departed, and the rows are %+v", a.Departed, a.Total.Regions())
	}
	f.check()
}

func TestManySitesAreUpgradedOneAfterAnother(t *testing.T) {
	s := loneSites(t, 70)
	for _, m := range span(10, 70) {
		s.Nodes[m].Spare = true
	}
	f := startWith(t, s, sim.Options{Unfed: true, Configure: func(_ int, cfg *node.Config) {
		// Saved state of format 1, with no contacts.
		cfg.Saved = wire.AppendInt(append(binary.AppendVarint([]byte{1}, 10*s.Base()), 0, 0, 0, 0, 0), len(s.Regions))
		for _, region := range s.Regions {
			cfg.Saved = append(wire.AppendBytes(cfg.Saved, region), 1, 0)
		}
	}})
	for m := 10; m < 69; m++ {
		f.until(f.Now() + 700*ms)
		f.Start(m, scenario.SameDisk)
	}
	last := f.At(f.Now()) + 3
	f.wantRegion(f.want(last, span(0, 69), 69, 70), s.Nodes[69].Region, 0, 1)
	for epoch := int64(1); epoch < last; epoch++ {
		if a := f.Answer(0, epoch); a.Expected != 70 {
			t.Errorf("epoch %d expects %d", epoch, a.Expected)
		}
	}
	testtool.Must(t, f.forget(5, f.s.Nodes[69].Region, 0))
	f.wantWhole(f.At(f.Now()), span(0, 69))
	f.wantWhole(f.At(f.Now())+2*roster.StopEpochs, span(0, 69))
}

// No neighbour is left of the sites in the middle of the stretch, so no census can name them.
func TestAStretchOfSitesKeepsItsPlacesBesideNewcomers(t *testing.T) {
	s := loneSites(t, 90)
	for _, m := range span(86, 90) {
		s.Nodes[m].Spare = true
	}
	f, stretch := start(t, s), onRing(s, span(3, 86))[:30]
	f.until(f.midway(4))
	rest, heal := without(f.all, stretch...), f.Cut(scenario.Nodes(stretch...))
	if a := f.want(5, rest, 56, 86); a.Total.Census()[0].Lacking == 0 {
		t.Fatal("every site is named")
	}
	f.startAll(span(86, 90), scenario.EmptyDisk)
	f.want(f.At(f.Now())+2, rest, 60, 90)
	f.Leave(rest[len(rest)-1])
	f.want(f.At(f.Now())+2, rest[:40], 59, 89)
	heal()
	f.wantWhole(f.At(f.Now())+1, without(span(0, 90), rest[len(rest)-1]))
}

func TestForgettingOneOfManySites(t *testing.T) {
	f := start(t, loneSites(t, 80))
	f.until(f.midway(4))
	crash(f, span(78, 80))
	f.want(6, span(0, 78), 78, 80)
	testtool.Must(t, f.forget(5, f.s.Nodes[79].Region, 0))
	testtool.Must(t, f.forgetNodes(5, 78))
	f.wantWhole(f.At(f.Now())+2, span(0, 78))
	f.wantWhole(f.At(f.Now())+2*roster.StopEpochs, span(0, 78))
}

// onRing returns machines in the order of their regions' ids.
func onRing(s *scenario.Scenario, machines []int) []int {
	return slices.SortedFunc(slices.Values(machines), func(a, b int) int {
		return int(ident.RegionOf(s.RegionName(a))) - int(ident.RegionOf(s.RegionName(b)))
	})
}

func startAgeing(t *testing.T, s *scenario.Scenario) *fleet {
	return startWith(t, s, sim.Options{Unfed: true, Unchecked: true, Configure: func(_ int, cfg *node.Config) { cfg.ForgetAfter = agesAfter * s.Epoch }})
}

func TestAStretchOfSitesDoesNotAgeOutWithAnEarlierOne(t *testing.T) {
	s := loneSites(t, 86)
	f, ring := startAgeing(t, s), onRing(s, span(3, 86))
	f.until(f.midway(4))
	crash(f, ring[:8])
	f.until(f.midway(agesAfter + 2))
	f.Cut(scenario.Nodes(ring[30:55]...))
	rest := without(f.all, slices.Concat(ring[:8], ring[30:55])...)
	f.want(agesAfter+6, rest, 53, 84)
	// The sites that still have a neighbour stay, as any absent region does.
	f.want(2*agesAfter+6, rest, 53, 65)
}

func TestAFewSitesThatAreCutOffAsOthersAgeOutKeepTheFleetsPlaces(t *testing.T) {
	s := loneSites(t, 86)
	f, ring := startAgeing(t, s), onRing(s, span(3, 86))
	f.until(f.midway(4))
	crash(f, ring[:8])
	f.until(f.midway(agesAfter + 4))
	f.Cut(scenario.Nodes(ring[30:55]...))
	f.want(agesAfter+7, ring[30:55], 25, 84)
}

func TestSitesThatAreBackHideNoStretchThatGoesInThatEpoch(t *testing.T) {
	testtool.Long(t)
	type away struct{ epochs, newcomers, twice int }
	each(t, map[string]away{"grown": {3, 4, 0}, "aged out": {agesAfter + 4, 0, 14}}, func(t *testing.T, c away) {
		s := plan(t, scenario.Options{Day: scenario.Lossy, Nodes: 100, Sites: 100, Layout: scenario.Equal})
		s.Seeds = span(0, 3)
		ring := onRing(s, span(3, 100))
		first, second, spares := ring[:20], ring[40:60], ring[8:8+c.newcomers]
		for _, m := range spares {
			s.Nodes[m].Spare = true
		}
		s.Seeds = append(s.Seeds, first[:4]...)
		f := startAgeing(t, s)
		f.until(f.midway(4))
		heal := f.Cut(scenario.Nodes(first...))
		f.startAll(spares, scenario.EmptyDisk)
		swap := int64(4 + c.epochs)
		f.until(f.midway(swap))
		heal()
		crash(f, second)
		for epoch := swap + 1; epoch < swap+4; epoch++ {
			// Sites that may have aged out may be expected twice.
			if a := f.final(epoch, span(0, 3)); a.Total.Counted != 80 || a.Expected < 100 || a.Expected > 100+c.twice {
				t.Errorf("epoch %d counts %d of %d", epoch, a.Total.Counted, a.Expected)
			}
		}
		f.startAll(second, scenario.SameDisk)
		f.wantWhole(f.At(f.Now())+2, span(0, 100))
	})
}

func TestAListSaysThatItLacksSitesThatHaveLeft(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]int{"many stay": 76, "few stay": 40}, func(t *testing.T, stay int) {
		s := plan(t, scenario.Options{Day: scenario.Lossy, Nodes: 80, Sites: 80, Layout: scenario.Equal})
		s.Seeds = span(0, 3)
		f := startAgeing(t, s)
		f.until(f.midway(4))
		for _, m := range span(stay, 80) {
			f.Leave(m)
			f.until(f.Now() + 2*time.Second)
		}
		f.wantWhole(f.At(f.Now())+2*roster.StopEpochs, span(0, stay))
		for _, m := range span(0, 5) {
			if left, whole := f.missing(m, roster.Left); len(left) < 80-stay && whole {
				t.Errorf("#%d lists %d of the %d that have left, as if they were all", m, len(left), 80-stay)
			}
			if up, _ := f.members(m, roster.Query{State: roster.Up, Limit: 100}); len(up) != stay {
				t.Errorf("#%d lists %d nodes that are up", m, len(up))
			}
		}
	})
}

func TestNodesThatLeaveDistantSitesAreListed(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := plan(t, scenario.Options{Day: scenario.Lossy, Nodes: 140, Sites: 70, Layout: scenario.Equal})
	f, leavers := startAgeing(t, s), []int{20, 51, 82, 113}
	f.until(f.midway(4))
	for _, m := range leavers {
		f.Leave(m)
	}
	f.wantWhole(4+2*roster.StopEpochs, without(f.all, leavers...))
	if left, whole := f.missing(0, roster.Left); len(left) != len(leavers) || !whole {
		t.Errorf("%v are listed, and whole is %v", left, whole)
	}
}
