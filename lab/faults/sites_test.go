package faults

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// These fleets have too many regions for a total to list.

// inSites returns a lossy fleet of 240 nodes in 120 sites, of which the largest has 9 nodes and most have one or two.
func inSites(t *testing.T, o sim.Options) *fleet {
	t.Helper()
	testtool.Long(t)
	return startWith(t, plan(t, scenario.Options{Day: scenario.Lossy, Nodes: 240, Sites: 120}), o)
}

// machinesIn returns the machines of some regions.
func (f *fleet) machinesIn(regions ...int) []int {
	return slices.DeleteFunc(slices.Clone(f.all), func(m int) bool { return !slices.Contains(regions, f.s.Nodes[m].Region) })
}

// root returns the maker of epoch 3, once that has run.
func (f *fleet) root() int {
	f.until(f.midway(1))
	f.With(0, func(n *node.Node, _ clock.Time) { n.KeepTraces() })
	f.until(f.Close(3) + 2*time.Second)
	maker := f.traceOf(0, 3).Totals[0].Maker
	return slices.IndexFunc(f.all, func(m int) bool { return f.addressOf(m) == maker })
}

// wantEveryRegion demands that a breakdown names each region, with all its nodes expected, and so many requests of each that is counted.
func (f *fleet) wantEveryRegion(r node.Result, counted []int, requests int) {
	f.t.Helper()
	if len(r.Regions) != len(f.s.Regions) {
		f.t.Fatalf("the breakdown has %d regions of %d", len(r.Regions), len(f.s.Regions))
	}
	for _, got := range r.Regions {
		machines := f.machinesIn(slices.Index(f.s.Regions, got.Name))
		nodes, sum := len(machines)-len(without(machines, counted...)), 0
		if m, _ := got.Figures.Metric(summary.Counter, "requests"); m != nil {
			sum = int(m.Total().Int64())
		}
		if got.Counted != nodes || got.Expected != len(machines) || sum != nodes*requests {
			f.t.Errorf("%s has %d of %d nodes and %d requests; want %d of %d", got.Name, got.Counted, got.Expected, sum, nodes, len(machines))
		}
	}
}

func TestManySitesAreWholeFromTheFirstEpochInASmallTotal(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]scenario.Options{
		"of many sizes":         {Nodes: 240, Sites: 120},
		"too small to be roots": {Nodes: 400, Sites: 400, Layout: scenario.Equal},
		"partly behind NAT":     {Nodes: 240, Sites: 120, NAT: 0.3},
	}, func(t *testing.T, o scenario.Options) {
		o.Day = scenario.Lossy
		f := start(t, plan(t, o))
		for epoch := range int64(5) {
			if a := f.wantWhole(epoch+1, f.all); len(a.Total.Regions()) > total.AllListed || len(a.Total.Listed())+a.Total.Others.Regions != o.Sites {
				t.Errorf("epoch %d has %d rows, and %+v", epoch+1, len(a.Total.Regions()), a.Total.Others)
			}
		}
		f.check()
	})
}

func TestMissingSitesAreNamed(t *testing.T) {
	each(t, map[string][]int{"a few": {30, 77, 119}, "more than a total lists": span(75, 120)}, func(t *testing.T, lost []int) {
		f := inSites(t, sim.Options{Unfed: true})
		f.until(f.midway(5))
		dead := f.machinesIn(lost...)
		for _, m := range dead {
			f.Kill(m)
		}
		rest := without(f.all, dead...)
		f.until(f.midway(7))
		f.confirm(rest)
		a := f.want(7, rest, len(rest), len(f.all))
		listed := slices.DeleteFunc(a.Total.Listed(), func(r total.Region) bool { return r.Counted > 0 })
		if len(listed) != min(len(lost), 32) || len(listed)+a.Total.Others.Missing != len(lost) {
			t.Errorf("the total lists %v as missing, and %+v", listed, a.Total.Others)
		}
		f.wantEveryRegion(f.ask(100, node.Ask{Epoch: new(f.Base() + 7), ByRegion: true}), rest, 1)
		// Among many, a site may have died with all that keep its names. The next site by id on each side is one of those.
		ring, kept := span(0, len(f.s.Regions)), []int(nil)
		slices.SortFunc(ring, func(a, b int) int { return cmp.Compare(ident.RegionOf(f.s.Regions[a]), ident.RegionOf(f.s.Regions[b])) })
		for i, site := range ring {
			if slices.Contains(lost, site) && len(without([]int{ring[(i+1)%len(ring)], ring[(i+len(ring)-1)%len(ring)]}, lost...)) > 0 {
				kept = append(kept, f.machinesIn(site)...)
			}
		}
		if named, whole := f.missing(100, roster.Silent); whole != slices.Equal(named, dead) || len(without(named, dead...))+len(without(kept, named...)) > 0 {
			t.Errorf("the missing nodes are %v (whole: %v), want %v", named, whole, dead)
		}
	})
}

func TestEachSideOfACutAmongManySitesAnswersForItself(t *testing.T) {
	each(t, map[string]func(f *fleet) []int{
		"a site of one":   func(f *fleet) []int { return f.machinesIn(118) },
		"a site of three": func(f *fleet) []int { return f.machinesIn(12) },
		"the root's site": func(f *fleet) []int { return f.machinesIn(f.s.Nodes[f.root()].Region) },
		"forty small":     func(f *fleet) []int { return f.machinesIn(span(80, 120)...) },
		"all the largest": func(f *fleet) []int { return f.machinesIn(span(0, 30)...) },
	}, func(t *testing.T, side func(*fleet) []int) {
		f := inSites(t, sim.Options{})
		cut := side(f)
		f.until(f.midway(4))
		rest, heal := without(f.all, cut...), f.Cut(scenario.Nodes(cut...))
		for epoch := int64(4); epoch <= 6; epoch++ {
			f.want(epoch, cut, len(cut), len(f.all))
			f.want(epoch, rest, len(rest), len(f.all))
		}
		for _, side := range [][]int{cut, rest} {
			counted := 0
			for _, region := range f.ask(side[len(side)-1], node.Ask{Epoch: new(f.Base() + 6), ByRegion: true}).Regions {
				counted += region.Counted
			}
			if counted != len(side) {
				t.Errorf("the regions of a side of %d count %d", len(side), counted)
			}
		}
		f.until(f.midway(9))
		heal()
		f.wantWhole(9, f.all)
		f.wantWhole(10, f.all)
		f.check()
	})
}

// The new root has only an abridged total, which does not show whether the sites that come late are in it.
func TestLateSitesAreCountedOnceAfterTheRootDies(t *testing.T) {
	each(t, map[string][]int{"a few": span(110, 120), "more than a total lists": span(80, 120)}, func(t *testing.T, late []int) {
		const epoch = 4
		f := inSites(t, sim.Options{})
		root, paused := f.root(), append(f.machinesIn(late...), f.machinesIn(25)[0])
		f.until(f.Close(epoch) - 100*ms)
		for _, m := range paused {
			f.Pause(m)
		}
		f.until(f.Close(epoch) + 2*time.Second)
		f.Kill(root)
		for _, m := range paused {
			f.until(f.Now() + 20*ms)
			f.Resume(m)
		}
		f.want(epoch, without(f.all, root), len(f.all), len(f.all))
		if r := f.ask(100, node.Ask{Epoch: new(f.Base() + epoch), ByRegion: true}); slices.ContainsFunc(r.Regions, func(r node.RegionFigures) bool { return r.Counted < r.Expected }) {
			t.Errorf("the breakdown lacks nodes: %+v", r.Total.Regions())
		}
		f.check()
	})
}

func TestManySitesRestartAtOnce(t *testing.T) {
	each(t, disks, func(t *testing.T, disk scenario.Disk) {
		f := inSites(t, sim.Options{})
		f.until(f.midway(8))
		f.killAll()
		f.startAll(f.all, disk)
		f.wantWhole(10, f.all)
		f.wantWhole(11, f.all)
		f.check()
	})
}

func TestSitesThatStayDownAfterAWholeRestartAreExpected(t *testing.T) {
	t.Parallel()
	f := inSites(t, sim.Options{})
	f.until(f.midway(8))
	f.killAll()
	first := f.machinesIn(span(0, 70)...)
	f.startAll(first, scenario.SameDisk)
	f.want(11, first, len(first), len(f.all))
	f.until(f.midway(13))
	f.startAll(without(f.all, first...), scenario.SameDisk)
	f.wantWhole(15, f.all)
	f.check()
}

func TestWindowsOfManySitesOweWhatIsCutOffAndHeal(t *testing.T) {
	each(t, map[string][]int{"one site": {118}, "forty": span(80, 120)}, func(t *testing.T, cut []int) {
		f := inSites(t, sim.Options{Unfed: true, Unchecked: true})
		last := f.lastOfAMinute(10)
		f.until(f.Open(last - 5))
		heal := f.Cut(scenario.Regions(cut...))
		for epoch := last - 5; epoch <= last; epoch++ {
			f.until(f.midway(epoch))
			f.confirm(f.all)
		}
		f.until(f.Close(last) + 130*time.Second)
		ask := node.Ask{Metrics: []string{"requests"}, Once: true, Window: time.Minute, End: f.Close(f.Base() + last)}
		if r := f.ask(100, ask); r.Final || r.Window.Owed == 0 {
			t.Errorf("inside the cut the minute is final: %v, and owes %d", r.Final, r.Window.Owed)
		}
		heal()
		f.until(f.Now() + 2*time.Minute)
		r := f.ask(100, ask)
		if m, _ := r.Figures.Metric(summary.Counter, "requests"); !r.Final || r.Window.Owed > 0 || m.Total().Int64() != int64(6*len(f.all)) {
			t.Errorf("after the heal it has %v requests, is final: %v, and owes %d", m.Total(), r.Final, r.Window.Owed)
		}
		ask.ByRegion = true
		f.wantEveryRegion(f.ask(239, ask), f.all, 6)
	})
}

func TestLabelledMetricsOfManySitesAddUpByRegion(t *testing.T) {
	t.Parallel()
	const routes = 10
	f := inSites(t, sim.Options{Unfed: true})
	for epoch := int64(3); epoch <= 5; epoch++ {
		f.until(f.midway(epoch))
		for _, m := range f.all {
			f.writeRoutes(m, routes)
		}
	}
	f.wantWhole(5, f.all)
	r := f.ask(200, node.Ask{Epoch: new(f.Base() + 5), ByRegion: true})
	if f.wantEveryRegion(r, f.all, 1); r.Total.SeriesShards == 0 {
		t.Fatal("the series travel in the headline")
	}
	for _, region := range r.Regions {
		if sum, _ := hitsIn(region.Figures); sum != routes*region.Counted {
			t.Errorf("%s has %d hits of %d nodes", region.Name, sum, region.Counted)
		}
	}
}
